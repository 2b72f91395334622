#pragma once

#include <sys/types.h>

#include <set>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"

namespace seawall::bgp {

/// A BIRD 2 that ends with the thread that started it, and that needs neither a privilege nor the node's disk.
/// Every method throws an Error if the process has exited or does not answer; the owner then replaces it.
class BirdProcess {
 public:
  /// Throws an Error if BIRD is not installed.
  static void require_program();

  explicit BirdProcess(std::string config);
  BirdProcess(const BirdProcess&) = delete;
  BirdProcess& operator=(const BirdProcess&) = delete;
  ~BirdProcess() { kill_process(); }

  /// Returns once BIRD has accepted `config`. Sessions whose own settings are unchanged stay established.
  void apply_config(std::string config);
  /// `command` is one line, with its line feed.
  std::string run_command(std::string_view command);
  std::set<std::string> list_established_sessions();
  /// Copies BIRD's output to the node's log. Call it when get_output_descriptor() is readable.
  void log_output();
  int get_output_descriptor() const { return output_.get(); }

 private:
  void write_config();
  void spawn_process(const std::string& socket_path);
  void connect_control_socket(const std::string& socket_path);
  void kill_process();
  std::string read_reply();

  std::string config_;
  FileDescriptor config_file_;
  FileDescriptor output_;
  FileDescriptor control_socket_;
  pid_t pid_ = 0;
};

}  // namespace seawall::bgp
