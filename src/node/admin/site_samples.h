#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "config/secrets.h"
#include "filter/sampling/sampler.h"

// The client of the filters' `GET /v1/filter/samples`.
namespace seawall {

/// What `top`, `capture`, `coverage` and a trace ask of the filters.
struct SampleRequest {
  filter::SamplerOptions sampler;
  Duration duration = std::chrono::seconds(1);
  std::vector<std::string> filter_names;  ///< Empty for all filters.
  uint64_t bytes_max = UINT64_MAX;        ///< A filter stops soon after it has sent this much.
  std::string server;                     ///< A name or ADDRESS:PORT, which the filters resolve. Empty for any.
  bool is_for_customer = false;           ///< Such requests leave half of a filter's samplers to the operator.
};

struct FilterSamples {
  std::string filter_name;
  Bytes encoded;
  std::vector<filter::Sample> samples;  ///< They refer to `encoded`.
};

struct SiteSamples {
  std::vector<FilterSamples> filters;
  std::vector<std::string> missing_filter_names;
  std::vector<std::string> failures;              ///< Parallel to missing_filter_names.
  std::vector<std::string> omitted_filter_names;  ///< Those that SampleRequest::filter_names does not select.
};

/// Samples the filters of `cluster` concurrently. Throws if one refuses SampleRequest::server.
SiteSamples fetch_site_samples(const ClusterConfig& cluster, const Secrets& secrets, const SampleRequest& request);

/// Returns a text such as "drop deny_rule (rule memcached)".
std::string format_verdict(const filter::NamedVerdict& verdict);

/// Returns `verdict`, `is_refusal`, `is_observed`, `reason`, `rule` and `description`.
nlohmann::ordered_json describe_verdict(const filter::NamedVerdict& verdict);

/// Adds up the samples that satisfy `is_selected` by protocol, client address, server port and verdict. A packet
/// without valid ports has the ports 0.
nlohmann::ordered_json build_trace_rows(const SiteSamples& site, const std::function<bool(const Packet&)>& is_selected);

}  // namespace seawall
