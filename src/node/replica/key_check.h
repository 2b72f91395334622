#pragma once

#include "node/workers/worker_context.h"

namespace seawall {

/// Keeps a node from starting with other hash keys than its data directory was written with. Its image would fail the
/// digest check, and a cluster in which that happens everywhere would continue without any session.
class KeyCheck {
 public:
  /// Throws an Error if the data directory records the fingerprint of another key.
  explicit KeyCheck(const WorkerContext& context);

  /// Call it once the table is loaded. In a directory without a fingerprint the image is the only evidence, so this
  /// throws the same Error if `has_digest_mismatch`.
  void record_fingerprint(bool has_digest_mismatch) const;
  [[nodiscard]] bool has_fingerprint() const { return is_recorded_; }

 private:
  [[noreturn]] void refuse_start() const;

  std::filesystem::path path_;
  std::string content_;
  bool is_recorded_ = false;
};

}  // namespace seawall
