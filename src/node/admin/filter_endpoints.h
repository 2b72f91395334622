#pragma once

#include <nlohmann/json_fwd.hpp>

#include "filter/sampling/sampler.h"
#include "node/admin/admin_api.h"

namespace seawall {

inline constexpr std::chrono::seconds kSamplingDurationMax{300};
inline constexpr uint32_t kSamplesPerSecondMax = 20'000;
inline constexpr uint32_t kSnapLengthMax = 2048;
inline constexpr size_t kExplainedFrameCountMax = 4096;

/// Adds `GET /v1/filter/samples` and `POST /v1/filter/explain`.
void add_filter_endpoints(AdminApi& api, filter::SamplerRegistry& samplers);

/// Classifies one Ethernet frame. Returns its `verdict`, `reason`, `description`, `rule`, `observed` and, if its flow
/// is in `table`, `session`.
nlohmann::json explain_frame(ByteView frame, filter::Filter& filter, const filter::BatchContext& context,
                             const SessionTable& table);

/// Returns the frame as the payload of a VXLAN datagram.
Bytes encapsulate_frame(ByteView frame);

}  // namespace seawall
