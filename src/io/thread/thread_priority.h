#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace seawall {

enum class ThreadPriority : uint8_t {
  kControl,  ///< Replication and BFD: short bursts that must preempt the workers.
  kLoading,  ///< Long work on a future control thread: kPacket if the process may raise it again, else kControl.
  kPacket,   ///< Packet workers: kControl outweighs them without starving them.
  kNormal,   ///< Everything else.
};

/// Names the calling thread (at most 15 characters) and sets its scheduling priority, which new threads inherit.
///
/// With CAP_SYS_NICE, kControl is above the process's initial priority. Without it, kNormal is below, and a thread
/// cannot return from kNormal to kControl: control threads must then be started by a control thread.
void configure_thread(const char* name, ThreadPriority priority);

/// In ascending order of precedence.
enum class RealTimePriority : uint8_t { kNone, kPacket, kBfd };

/// Lets the calling thread preempt every thread of a lower `priority` at once. kNone restores its ThreadPriority.
/// Returns false, and changes nothing, if that exceeds RLIMIT_RTPRIO.
bool set_real_time_priority(RealTimePriority priority);

/// Returns the cores that the calling thread may use.
std::vector<unsigned> list_allowed_cores();

/// Restricts the calling thread to `core`. Throws an Error if the process may not use that core.
void pin_thread(unsigned core);

/// Adds `cores` to the affinity of the calling thread, or removes them unless it has no other core.
void set_cores_allowed(std::span<const unsigned> cores, bool are_allowed);

/// Removes `cores` from the affinity of each thread of the process that has another core, so not from pinned threads.
void exclude_threads_from_cores(std::span<const unsigned> cores);

}  // namespace seawall
