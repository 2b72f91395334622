#pragma once

#include <memory>
#include <vector>

#include "io/datagram/datagram_port.h"
#include "lab/traffic/attacks/attacker.h"

namespace seawall::lab {

/// Opens one socket per lab thread at the cluster's next hop, or on loopback if agents play that. The kernel spreads
/// its packets evenly over them.
std::vector<std::unique_ptr<DatagramPort>> open_next_hop(const Site& site);

/// Reads what the filters forward to one thread's socket, and passes each packet to the thread that sent it.
class Receiver {
 public:
  Receiver(ShardContext& context, Attacker& attacker, std::unique_ptr<DatagramPort> port);

  void receive_packets();
  /// Records in the history whether the socket has overflowed or a send has failed since the last call.
  void check_socket_drops();

 private:
  void handle_datagram(ByteView datagram, Instant arrival);
  void handle_challenge(const Challenge& challenge);
  void hand_over_deliveries();

  ShardContext& context_;
  Attacker& attacker_;
  std::unique_ptr<DatagramPort> port_;
  std::vector<Deliveries> outboxes_;
  uint64_t known_drop_count_ = 0;
  Instant last_drop_check_;
};

}  // namespace seawall::lab
