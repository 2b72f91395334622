#include "lab/checker/findings.h"

#include <algorithm>

namespace seawall::lab {

void CheckResult::merge(const CheckResult& other) {
  sample_count += other.sample_count;
  violation_count += other.violation_count;
  overflow_loss_count += other.overflow_loss_count;
  for (const std::string& example : other.examples) {
    if (examples.size() < kExampleCountMax) examples.push_back(example);
  }
}

void Findings::merge(const Findings& other) {
  for (size_t index = 0; index < kPromiseCount; ++index) checks[index].merge(other.checks[index]);
  undecided.merge(other.undecided);
  late_sessions.count += other.late_sessions.count;
  late_sessions.excused_count += other.late_sessions.excused_count;
  late_sessions.longest_wait = std::max(late_sessions.longest_wait, other.late_sessions.longest_wait);
  expiry_sample_count += other.expiry_sample_count;
  inconclusive_probe_count += other.inconclusive_probe_count;
  for (size_t index = 0; index < excused_losses.size(); ++index) {
    excused_losses[index].packet_count += other.excused_losses[index].packet_count;
    excused_losses[index].probe_count += other.excused_losses[index].probe_count;
  }
}

uint64_t Findings::count_violations() const {
  uint64_t count = 0;
  for (const CheckResult& check : checks) count += check.violation_count;
  return count;
}

}  // namespace seawall::lab
