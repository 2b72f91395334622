#pragma once

#include <filesystem>
#include <string>

#include "base/time.h"
#include "config/cluster_config.h"

namespace seawall::lab {

enum class LossScope : uint8_t {
  kNodeLinks,   ///< Replication and summaries, TCP's acknowledgements included.
  kRouterLink,  ///< Traffic, mirror copies and BFD, in both directions.
};

/// Drops received packets with nftables. The lab must be in its own network namespace.
class PacketLoss {
 public:
  /// Makes the loopback interface carry TCP in packets of an Ethernet's size, so that each is lost by itself.
  static void prepare_loopback(const std::filesystem::path& work_directory);

  PacketLoss(const ClusterConfig& config, LossScope scope, double loss_fraction,
             const std::filesystem::path& work_directory);
  ~PacketLoss();
  PacketLoss(const PacketLoss&) = delete;
  PacketLoss& operator=(const PacketLoss&) = delete;

  /// The kernel ends the loss after `duration`, which is more exact than a second process.
  void start_dropping(Duration duration) const;
  bool has_dropped_packets() const;

 private:
  std::string run_nftables(const std::string& commands) const;

  std::string table_name_;
  std::filesystem::path log_path_;
};

}  // namespace seawall::lab
