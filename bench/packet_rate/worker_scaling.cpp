#include "bench/packet_rate/worker_scaling.h"

#include <fmt/core.h>

#include <deque>
#include <future>
#include <latch>
#include <thread>

#include "bench/packet_rate/packet_loops.h"
#include "io/clock.h"
#include "io/thread/thread_priority.h"

namespace seawall::bench {
namespace {

/// Always has a batch of an IPv4 flood from new addresses, and discards the output.
class FloodPort final : public DatagramPort {
 public:
  explicit FloodPort(const Workload& workload) {
    const Bytes payload(40);
    for (Slot& slot : pool_) {
      PacketSpec spec = make_attack_packet(random_, workload);
      spec.payload = payload;
      slot.size = write_datagram(spec, {}, slot.bytes);
    }
  }

  std::span<const Datagram> receive(Duration /*timeout*/) override {
    constexpr size_t kSourceOffset = kDatagramIpOffset + 12;
    for (size_t index = 0; index < batch_.size(); ++index) {
      Slot& slot = buffers_[index] = pool_[next_index_++ % pool_.size()];
      store_big_endian_32(&slot.bytes[kSourceOffset], make_remote_address(mix_bits(next_index_), false).to_ipv4());
      batch_[index] = {{slot.bytes.data(), slot.size}, &kVethRouter};
    }
    return batch_;
  }
  void send_flows(std::span<const ByteView> /*payloads*/, std::span<const uint32_t> /*flow_hashes*/,
                  const Endpoint& /*destination*/) override {}
  void interrupt() override {}
  void add_companion(const DatagramPort& /*other*/) override {}
  int get_descriptor() const override { return -1; }
  Endpoint get_local_endpoint() const override { return kVethFilter; }
  const DatagramCounters& get_counters() const override { return counters_; }
  uint64_t read_drop_count() const override { return 0; }

 private:
  static constexpr size_t kBatchSize = 256;

  struct Slot {
    std::array<uint8_t, 127> bytes;
    uint8_t size;
  };

  std::mt19937_64 random_{std::random_device{}()};
  std::vector<Slot> pool_ = std::vector<Slot>(size_t{1} << 17);
  uint64_t next_index_ = random_();
  std::array<Slot, kBatchSize> buffers_{};
  std::array<Datagram, kBatchSize> batch_{};
  DatagramCounters counters_;
};

/// Returns million packets per second.
double measure_rate(Site& site, Loop loop, const Workload& workload, std::span<const unsigned> cores,
                    Duration duration) {
  std::deque<Channel> channels(cores.size());
  std::stop_source stop;
  std::latch start(std::ssize(cores));
  std::vector<std::future<uint64_t>> workers;
  workers.reserve(cores.size());
  for (size_t index = 0; index < cores.size(); ++index) {
    workers.push_back(std::async(std::launch::async, [&, index] {
      pin_thread(cores[index]);
      auto port = std::make_unique<FloodPort>(workload);
      start.arrive_and_wait();
      return run_packet_loop(loop, site, std::move(port), kVethNextHop, channels[index], stop.get_token());
    }));
  }
  const auto count_packets = [&] {
    uint64_t count = 0;
    for (const Channel& channel : channels) count += channel.received_count.load(std::memory_order_relaxed);
    return std::pair{count, read_clock()};
  };
  start.wait();
  std::this_thread::sleep_for(duration / 2);  // The budgets' bursts end.
  const auto [first_count, first_time] = count_packets();
  std::this_thread::sleep_for(duration);
  const auto [last_count, last_time] = count_packets();
  stop.request_stop();
  for (auto& worker : workers) {
    if (const uint64_t hit_count = worker.get(); hit_count != 0)
      throw Error("{} attack packets hit a session", hit_count);
  }
  return static_cast<double>(last_count - first_count) /
         std::chrono::duration<double, std::micro>(last_time - first_time).count();
}

}  // namespace

void measure_worker_scaling(Site& site, const std::vector<unsigned>& cores, size_t worker_count, Duration duration) {
  if (cores.size() < worker_count) throw Error("{} workers need as many cores", worker_count);
  const auto print_case = [&](std::string_view name, Loop loop, Attack attack, uint32_t target_count) {
    const Workload workload{.attack = attack, .ipv6_percent = 0, .target_count = target_count};
    const double single_rate = measure_rate(site, loop, workload, std::span(cores).first(1), duration);
    const double total_rate = measure_rate(site, loop, workload, std::span(cores).first(worker_count), duration);
    fmt::print("{:<18} {:>5} servers: {:5.1f} Mpps alone, {:6.1f} with {} workers, {:4.1f}x\n", name, target_count,
               single_rate, total_rate, worker_count, total_rate / single_rate);
    std::fflush(stdout);
  };
  // The bare loop writes nothing that is shared, so it shows what the machine allows.
  print_case("bare loop", Loop::kRoofline, Attack::kUdp, 1);
  for (const uint32_t target_count : {1U, kServerCount}) {
    print_case("UDP", Loop::kFilter, Attack::kUdp, target_count);
    print_case("SYN", Loop::kFilter, Attack::kSyn, target_count);
    print_case("UDP with shedding", Loop::kShedding, Attack::kUdp, target_count);
    print_case("SYN with shedding", Loop::kShedding, Attack::kSyn, target_count);
  }
}

}  // namespace seawall::bench
