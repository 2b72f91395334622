#pragma once

#include <string>

#include "cli/common/command.h"
#include "node/admin/site_samples.h"

namespace seawall {

/// Adds --duration, --address and --filter, which fill `request`. Its duration is the default.
void add_sample_options(CLI::App& command, SampleRequest& request, const std::string& address_option = "--address");

/// Samples the filters concurrently. Prints why a filter is missing, and throws an Error if all are.
SiteSamples collect_samples(const CommonOptions& common, const SampleRequest& request);

}  // namespace seawall
