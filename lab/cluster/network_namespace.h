#pragma once

#include <filesystem>
#include <string>

namespace seawall::lab {

/// Moves the calling thread, and so every thread and process that it starts, to a network namespace with no route out.
void enter_network_namespace(const std::filesystem::path& log_path);

/// Runs a shell script that configures that namespace, and returns its output, which replaces the file `log_path`.
std::string run_network_script(const std::string& script, const std::filesystem::path& log_path);

}  // namespace seawall::lab
