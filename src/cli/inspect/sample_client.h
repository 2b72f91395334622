#pragma once

#include <string>
#include <vector>

#include "cli/common/command.h"
#include "filter/sampling/sampler.h"

namespace seawall {

/// What `top`, `capture` and `coverage` ask of the filters.
struct SampleRequest {
  filter::SamplerOptions sampler;
  Duration duration = std::chrono::seconds(1);
  std::vector<std::string> filter_names;  ///< Empty for all filters.
  uint64_t bytes_max = UINT64_MAX;        ///< A filter stops soon after it has sent this much.
};

/// Adds --duration, --address and --filter, which fill `request`. Its duration is the default.
void add_sample_options(CLI::App& command, SampleRequest& request, const std::string& address_option = "--address");

struct FilterSamples {
  std::string filter_name;
  Bytes encoded;
  std::vector<filter::Sample> samples;  ///< They refer to `encoded`.
};

struct SiteSamples {
  std::vector<FilterSamples> filters;
  std::vector<std::string> missing_filter_names;
  std::vector<std::string> omitted_filter_names;  ///< Those that SampleRequest::filter_names does not select.
};

/// Samples the filters concurrently. Prints why a filter is missing, and throws an Error if all are.
SiteSamples collect_samples(const CommonOptions& common, const SampleRequest& request);

/// Returns a text such as "drop deny_rule (rule memcached)".
std::string format_verdict(const filter::NamedVerdict& verdict);

}  // namespace seawall
