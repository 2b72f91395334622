#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "lab/scenario/scenario.h"
#include "lab/traffic/model/pacing.h"

namespace seawall::lab {

struct Event {
  Instant time;
  EventKind kind = EventKind::kFaultStarted;
  std::string subject;  ///< The name of a node or a fault.
  std::string description;
};

/// A fault or a push, for the report.
struct Period {
  Instant start;
  Instant end;
  std::string kind;
  std::string description;
};

/// Thrown by the waits of an EventLog to unwind every thread of an aborted run.
struct RunAborted {};

/// What happened in a run, shared by all of its control threads. It is also where they wait, so that one failure or
/// an interrupt ends them all.
class EventLog {
 public:
  /// `print` receives each event's description.
  explicit EventLog(std::function<void(const std::string&)> print) : print_(std::move(print)) {}

  void record_event(EventKind kind, std::string subject, std::string description);
  void record_period(Period period);
  /// Records a defect that is no violation of a promise, such as a crash.
  void record_failure(std::string description);
  /// Records that the run did not do what the scenario asks, so that it proves nothing.
  void record_invalid_reason(std::string description);
  void abort_run() { is_aborted_ = true; }

  bool is_aborted() const { return is_aborted_; }
  /// Returns whether `condition` became true within `timeout`.
  bool wait_until(const std::function<bool()>& condition, Duration timeout) const;
  void sleep_until(Instant deadline) const;
  void sleep_for(Duration duration) const;

  size_t get_event_count() const;
  /// Returns whether an event from `first_index` on has this kind and, unless it is empty, this subject.
  bool has_event(size_t first_index, EventKind kind, std::string_view subject) const;

  struct Records {
    std::vector<Event> events;
    std::vector<Period> periods;
    std::vector<std::string> failures;
    std::vector<std::string> invalid_reasons;
  };
  Records get_records() const;

 private:
  std::function<void(const std::string&)> print_;
  std::atomic<bool> is_aborted_ = false;
  mutable std::mutex mutex_;
  Records records_;
};

}  // namespace seawall::lab
