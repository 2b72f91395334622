#pragma once

#include <array>
#include <string_view>
#include <utility>

#include "base/delay_histogram.h"

namespace seawall::replication {

/// The delays between a handshake and its session, by stage. Each node measures its own stages on its own clock.
struct StageDelays {
  DelayHistogram mirror_queue;   ///< A tracker: the oldest packet of a batch waits for its worker.
  DelayHistogram summary;        ///< A tracker: a block of summaries is sent, until its owner acknowledges it.
  DelayHistogram submission;     ///< A tracker: a flow is confirmed, until the primary's decision is applied here.
  DelayHistogram insert_gate;    ///< The primary: a period in which it refuses inserts.
  DelayHistogram primary_queue;  ///< The primary: a submission of inserts waits to be sequenced.
  DelayHistogram commit;         ///< The primary: a batch is appended, until a backup has it.
  DelayHistogram stream;         ///< The primary: a batch is committed, until every ready filter reports it.
  DelayHistogram apply;          ///< A serving node: an iteration of its replication thread, with its wait for a core.
};

inline constexpr std::array<std::pair<std::string_view, DelayHistogram StageDelays::*>, 8> kStageNames{{
    {"mirror_queue", &StageDelays::mirror_queue},
    {"summary", &StageDelays::summary},
    {"submission", &StageDelays::submission},
    {"insert_gate", &StageDelays::insert_gate},
    {"primary_queue", &StageDelays::primary_queue},
    {"commit", &StageDelays::commit},
    {"stream", &StageDelays::stream},
    {"apply", &StageDelays::apply},
}};

}  // namespace seawall::replication
