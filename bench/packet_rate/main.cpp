// Measures packets per second through real sockets. bench/run prepares the network and calls this program.
//
//   generator threads --loopback or veth--> worker threads --> a next hop that discards
#include <fmt/core.h>
#include <sched.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/file.h"
#include "bench/packet_rate/conntrack_loader.h"
#include "bench/packet_rate/packet_loops.h"
#include "bench/packet_rate/reordering.h"
#include "bench/packet_rate/worker_scaling.h"
#include "io/clock.h"
#include "io/thread/thread_priority.h"
#include "node/workers/packet_ports.h"

namespace seawall::bench {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPoolBytes = size_t{256} << 20;  // The sessions that it names far exceed the processor's caches.

template <typename Enum>
Enum read_choice(const nlohmann::json& object, const char* key, std::initializer_list<std::string_view> names) {
  return static_cast<Enum>(parse_choice(object.value(key, std::string(*names.begin())), {names.begin(), names.end()}));
}

TestCase parse_test_case(const nlohmann::json& object) {
  const Workload workload;
  return {read_choice<Loop>(object, "loop", {"filter", "shedding", "roofline", "mirror", "kernel"}),
          read_choice<Path>(object, "path", {"batched", "sockets", "xdp", "routed"}),
          {object.value("player_percent", 0U),
           read_choice<Attack>(object, "attack", {"mixed", "udp", "syn", "reflection", "novagrid"}),
           object.value("ipv6_percent", workload.ipv6_percent), object.value("target_count", workload.target_count),
           object.value("is_udp_only", false)},
          object.value("datagram_size", 128U),
          object.value("worker_count", 1U),
          object.value("network_namespace", ""),
          object.value("interface_name", ""),
          object.value("sender_namespace", ""),
          object.value("napi_pid", 0),
          object.value("next_hop_napi_pid", 0),
          object.value("session_count", 0U)};
}

void pin_napi_thread(int napi_pid, unsigned core) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(core, &set);
  if (sched_setaffinity(napi_pid, sizeof(set), &set) != 0) throw_system_error("cannot pin napi_pid {}", napi_pid);
}

double read_cpu_seconds(int thread_id) {
  return std::stod(read_file(fmt::format("/proc/{}/schedstat", thread_id))) * 1e-9;
}

/// Includes the packets that the next hop's ring had no room for.
uint64_t read_transmitted_count(const std::string& interface_name) {
  const std::string table = read_file("/proc/thread-self/net/dev");
  const auto columns = split_words(std::string_view(table).substr(table.find(interface_name + ":")), " :");
  return std::stoull(std::string(columns.at(10))) + std::stoull(std::string(columns.at(12)));
}

/// One case's threads. Worker i runs on the i-th allowed core, and the generators on the following ones.
class Trial {
 public:
  explicit Trial(const TestCase& test_case) : test_case_(test_case), channels_(test_case.worker_count) {
    if (test_case.path == Path::kBatched) {
      sink_ = open_udp_port({.local = {parse_address("127.0.0.1"), 0}, .buffer_bytes = 4096});
    } else {
      enter_network_namespace(test_case.network_namespace);
      initial_transmitted_count_ = read_transmitted_count(test_case.interface_name);
      pin_napi_thread(test_case.napi_pid, cores_[0]);
      pin_napi_thread(test_case.next_hop_napi_pid, cores_.back());
      measured_thread_ids_.push_back(test_case.napi_pid);
    }
  }
  ~Trial() {
    generator_stop_.request_stop();
    worker_stop_.request_stop();
  }

  nlohmann::json measure_rate(Site& site, Duration duration) {
    if (const size_t count = 2 * channels_.size() + (sink_ ? 0 : 1); cores_.size() < count) {
      throw Error("this case needs {} cores", count);
    }
    for (size_t index = 0; index < channels_.size() && test_case_.loop != Loop::kKernel; ++index)
      start_worker(site, index);
    start_generators(test_case_.session_count != 0 ? test_case_.session_count : site.session_count);
    std::this_thread::sleep_for(duration / 4);
    const std::array<double, 3> before = read_totals();
    // A period in which other processes keep the workers from running has no rate.
    std::array<double, 3> after = before;
    for (const Instant deadline = read_clock() + 20s; after[0] == before[0] || after[2] == before[2];) {
      if (read_clock() > deadline) throw Error("the workers have processed no packet in 20 s");
      std::this_thread::sleep_for(duration);
      after = read_totals();
    }
    verify_verdicts();
    const double packet_count = after[0] - before[0];
    return {{"packets_per_second", packet_count / (after[1] - before[1])},
            {"packets_per_cpu_second", packet_count / (after[2] - before[2])}};
  }

 private:
  void start_worker(Site& site, size_t index) {
    UdpPortOptions options{.local = sink_ ? Endpoint{sink_->get_local_endpoint().address} : kVethFilter};
    options.receive_interval = kWorkerReceiveInterval;
    options.offloads = test_case_.path == Path::kBatched;
    std::optional<RoutedLinkOptions> routed_link;
    if (test_case_.path == Path::kRouted) {
      routed_link = {test_case_.interface_name, test_case_.interface_name, {{kVethRouter.address, kVethNextHop}}};
    }
    auto port = PortGroup({.udp = options,
                           .xdp_interface = test_case_.path == Path::kXdp ? test_case_.interface_name : "",
                           .has_source_port_per_flow = test_case_.path != Path::kBatched,
                           .routed_link = routed_link})
                    .open_port(0);
    channels_[index].destination = port->get_local_endpoint();
    channels_[index].worker_index = index;
    channels_[index].worker_count = channels_.size();
    std::promise<int> thread_id;
    std::future<int> started = thread_id.get_future();
    workers_.push_back(std::async(std::launch::async, [&, index, port = std::move(port),
                                                       id = std::move(thread_id)]() mutable {
      id.set_value(gettid());
      pin_thread(cores_.at(index));
      return run_packet_loop(test_case_.loop, site, std::move(port), sink_ ? sink_->get_local_endpoint() : kVethNextHop,
                             channels_[index], worker_stop_.get_token());
    }));
    measured_thread_ids_.push_back(started.get());
  }

  void start_generators(uint32_t session_count) {
    const size_t worker_count = channels_.size();
    const size_t count = std::min<size_t>(cores_.size() / worker_count - (sink_ ? 1 : 2), 3) * worker_count;
    std::vector<std::future<LoadGenerator>> prepared;
    while (prepared.size() < count) {
      prepared.push_back(
          std::async(std::launch::async, [&] { return LoadGenerator(test_case_, session_count, kPoolBytes / count); }));
    }
    for (const auto& generator : prepared) generator.wait();
    for (size_t index = 0; index < count; ++index) {
      generators_.push_back(std::async(std::launch::async, [this, index, generator = prepared[index].get()]() mutable {
        pin_thread(cores_[channels_.size() + index]);
        generator.send_until_stopped(channels_[index % channels_.size()], generator_stop_.get_token());
      }));
    }
  }

  uint64_t sum_channels(std::atomic<uint64_t> Channel::* counter) const {
    uint64_t sum = 0;
    for (const Channel& channel : channels_) sum += (channel.*counter).load(std::memory_order_relaxed);
    return sum;
  }

  /// Returns packets, seconds and CPU seconds.
  std::array<double, 3> read_totals() const {
    double cpu_seconds = 0;
    for (const int thread_id : measured_thread_ids_) cpu_seconds += read_cpu_seconds(thread_id);
    return {static_cast<double>(sum_channels(&Channel::received_count)),
            std::chrono::duration<double>(read_clock().time_since_epoch()).count(), cpu_seconds};
  }

  /// Throws unless exactly the players' packets hit a session.
  void verify_verdicts() {
    generator_stop_.request_stop();
    for (auto& generator : generators_) generator.get();
    const Instant deadline = read_clock() + 2s;
    do {
      std::this_thread::sleep_for(50ms);
    } while (sum_channels(&Channel::received_count) < sum_channels(&Channel::sent_count) && read_clock() < deadline);
    worker_stop_.request_stop();
    uint64_t hit_count = 0;
    for (auto& worker : workers_) hit_count += worker.get();
    if (workers_.empty()) hit_count = read_transmitted_count(test_case_.interface_name) - initial_transmitted_count_;
    if (const uint64_t expected = sum_channels(&Channel::sent_player_count); hit_count != expected) {
      throw Error("{} packets hit a session, but players sent {}", hit_count, expected);
    }
  }

  const TestCase& test_case_;
  const std::vector<unsigned> cores_ = list_allowed_cores();
  std::deque<Channel> channels_;
  std::unique_ptr<DatagramPort> sink_;  ///< Never read.
  uint64_t initial_transmitted_count_ = 0;
  std::vector<int> measured_thread_ids_;
  std::stop_source generator_stop_;
  std::stop_source worker_stop_;
  std::vector<std::future<uint64_t>> workers_;
  std::vector<std::future<void>> generators_;
};

/// Prints each case with its rates, or its error, as one line of JSON.
void measure_cases(const nlohmann::json& cases, uint32_t session_count, size_t capacity_min, Duration duration) {
  std::map<size_t, Site> sites_by_capacity;
  for (nlohmann::json object : cases) {
    const TestCase test_case = parse_test_case(object);
    const size_t capacity =
        std::max(capacity_min, size_t{session_count} * (object.value("is_table_half_full", false) ? 2 : 1));
    Site& site = sites_by_capacity.try_emplace(capacity, session_count, capacity).first->second;
    try {
      // A thread of its own, because it may change its network namespace.
      object.update(
          std::async(std::launch::async, [&] { return Trial(test_case).measure_rate(site, duration); }).get());
    } catch (const Error& error) {
      object["error"] = error.what();
    }
    fmt::print("{}\n", object.dump());
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace seawall::bench

int main(int argument_count, char** arguments) {
  using namespace seawall::bench;
  spdlog::set_default_logger(spdlog::stderr_logger_mt("packet-rate"));
  spdlog::set_level(spdlog::level::warn);
  CLI::App app("Measures packet rates for bench/run.");
  uint32_t session_count = 25'000'000;
  size_t capacity = 0;
  uint32_t milliseconds = 1000;
  uint32_t entries_per_second = UINT32_MAX;
  std::string cases;
  app.add_option("--sessions", session_count)->check(CLI::Range(15U, 1'000'000'000U));
  CLI::App& measure = *app.require_subcommand(1)->add_subcommand("measure", "Run cases");
  measure.add_option("CASES", cases, "A JSON array; see parse_test_case")->required();
  measure.add_option("--capacity", capacity, "Of the session table");
  measure.add_option("--milliseconds", milliseconds, "Of each case")->check(CLI::Range(10, 60'000));
  measure.callback([&] {
    measure_cases(nlohmann::json::parse(cases), session_count, capacity, std::chrono::milliseconds(milliseconds));
  });
  bool has_competitor = false;
  CLI::App& reordering = *app.add_subcommand("reordering", "Measure how work stealing reorders players' packets");
  reordering.add_flag("--half-core", has_competitor, "A busy thread shares the first worker's core");
  reordering.add_option("--milliseconds", milliseconds)->check(CLI::Range(100, 60'000));
  reordering.callback([&] {
    const auto site = std::make_unique<Site>(session_count, session_count);
    measure_reordering(*site, seawall::list_allowed_cores(), has_competitor, std::chrono::milliseconds(milliseconds));
  });
  size_t worker_count = 16;
  CLI::App& scaling = *app.add_subcommand("scaling", "Compare the rate of many filter workers with that of one");
  scaling.add_option("--workers", worker_count)->check(CLI::Range(2, 64));
  scaling.add_option("--milliseconds", milliseconds)->check(CLI::Range(100, 60'000));
  scaling.callback([&] {
    const auto site = std::make_unique<Site>(session_count, session_count);
    measure_worker_scaling(*site, seawall::list_allowed_cores(), worker_count, std::chrono::milliseconds(milliseconds));
  });
  CLI::App& load = *app.add_subcommand("load-conntrack", "Insert the peer's sessions in this network namespace");
  load.add_option("--rate", entries_per_second)->check(CLI::PositiveNumber);
  load.callback([&] { load_conntrack_entries(session_count, entries_per_second); });
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}
