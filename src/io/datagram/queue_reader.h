#pragma once

#include <poll.h>

#include <vector>

#include "base/file_descriptor.h"
#include "io/datagram/datagram_pacer.h"
#include "io/datagram/receive_queue.h"

namespace seawall {

/// Reads one worker's queues, with work stealing: the room that they leave in a batch is filled from the other
/// workers' queue with the oldest packet. Neither a slow core nor one heavy outer flow then overflows a queue while
/// another worker is idle. See journal/work-stealing.md.
class QueueReader {
 public:
  /// Two workers that read one queue can reorder its packets, so a worker that keeps up is left alone.
  static constexpr Duration kStealAge = std::chrono::microseconds(500);
  /// Applies instead if the reader has stolen nothing for kStealHoldDuration. One burst then stays with its worker: a
  /// server discards a datagram whose fragments a whole batch has separated.
  static constexpr Duration kFirstStealAge = std::chrono::milliseconds(3);
  static constexpr Duration kStealHoldDuration = std::chrono::milliseconds(20);

  QueueReader(size_t reader_index, Duration receive_interval);

  /// The queues must exist until the next call.
  void set_queues(std::vector<ReceiveQueue*> own_queues, std::vector<ReceiveQueue*> other_queues);

  // See DatagramPort.
  std::span<const Datagram> receive(Duration timeout);
  Duration get_backlog_age() const { return backlog_.value_or(Duration{}); }
  const ReceiveBatch& get_batch() const { return batch_; }
  void set_routed_sources(std::span<const FrameSource> sources) { batch_.set_routed_sources(sources); }
  void interrupt() const;
  void add_companion(int descriptor) { poll_descriptors_.push_back({descriptor, POLLIN}); }

 private:
  /// Returns when it began.
  Instant read_queues();
  void steal_packets(Instant now);
  /// Returns whether an own queue became readable.
  bool wait_for_input(Duration timeout);

  ReceiveBatch batch_;
  ReceivePacer pacer_;
  FileDescriptor interrupt_event_;
  std::vector<ReceiveQueue*> own_queues_;
  std::vector<ReceiveQueue*> other_queues_;
  /// The own queues, the interrupt event and the companions.
  std::vector<pollfd> poll_descriptors_{{interrupt_event_.get(), POLLIN}};
  Backlog backlog_;
  Instant steal_hold_end_ = Instant::min();
  /// The next waits are short, because another worker's queue had packets.
  unsigned short_wait_count_ = 0;
};

}  // namespace seawall
