#pragma once

#include <vector>

#include "node/workers/worker_context.h"
#include "session/hint.h"

// Keeps a filter's answered TCP challenges across its restart, because no other filter may be running to return them.
// The file only saves clients a retry, so both functions log a failure instead of throwing.
namespace seawall {

void store_challenge_answers(const WorkerContext& context, std::vector<Hint> answers);

/// Removes the file. Returns no answers if it is older than an answer's lifetime.
std::vector<Hint> load_challenge_answers(const WorkerContext& context);

}  // namespace seawall
