#pragma once

#include <stop_token>

#include "lab/traffic/players/accountant.h"
#include "lab/traffic/players/departures.h"
#include "lab/traffic/players/streams.h"
#include "lab/traffic/receiver.h"

namespace seawall::lab {

/// One lab thread: an equal part of the sessions, attacks and probes, run in one batch per interval.
class Shard {
 public:
  Shard(Site& site, unsigned index, std::unique_ptr<DatagramPort> next_hop_port);

  void run(const std::stop_token& stop);

 private:
  /// The threads' batches begin at even distances. If they drifted, their bursts would at times coincide.
  Instant get_next_batch_time() const;
  void run_batch();
  void begin_batch(Stage stage);
  void publish_statistics();

  ShardContext context_;
  Pacer pacer_;
  Uplink uplink_{context_};
  Mirror mirror_{context_, uplink_};
  Interleaver interleaver_{context_, uplink_};
  Population population_{context_, uplink_, interleaver_, mirror_};
  PropagationMeter meter_{context_, population_};
  Joins joins_{context_, population_, meter_};
  Streams streams_{context_, population_, joins_};
  Departures departures_{context_, population_};
  Prober prober_{context_, population_, uplink_};
  Attacker attacker_{context_, uplink_, interleaver_, mirror_, prober_};
  Accountant accountant_{context_, uplink_, mirror_, population_, joins_, meter_};
  Receiver receiver_;
  Instant next_publication_;
};

}  // namespace seawall::lab
