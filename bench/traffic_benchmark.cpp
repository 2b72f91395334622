// The cost and the accuracy of recording each server's traffic; see docs/traffic.md.
#include <benchmark/benchmark.h>

#include <random>

#include "io/clock.h"
#include "node/traffic/traffic_recorder.h"
#include "node/traffic/traffic_store.h"
#include "packet/builder.h"
#include "rules/formats/parser.h"
#include "tests/unit/lab/temporary_directory.h"

namespace seawall::traffic {
namespace {

constexpr size_t kServersPerAddress = 90;
constexpr size_t kBatchSize = 250;
constexpr int64_t kStartTime = 1'800'000'000;  // The start of an hour.
constexpr size_t kFilterCount = 16;

PacketSpec make_packet(size_t server_index) {
  return {.source = parse_address("192.0.2.1"),
          .destination = Address::from_ipv4(0x0a01'0001 + server_index / kServersPerAddress),
          .destination_port = static_cast<uint16_t>(27'000 + server_index % kServersPerAddress)};
}

std::shared_ptr<const rules::RuleSet> make_rules(size_t server_count) {
  std::string text = "version = 1\n[[protected]]\nprefix = \"10.1.0.0/16\"\n";
  for (size_t index = 0; index < server_count; ++index) {
    const PacketSpec packet = make_packet(index);
    text += fmt::format("[[server]]\naddress = \"{}\"\nname = \"{}\"\nservices = [\"udp/{}\"]\n",
                        to_string(packet.destination), index, packet.destination_port);
  }
  return std::make_shared<rules::RuleSet>(rules::parse_rules(text, "rules.toml"));
}

double measure_milliseconds(const auto& task) {
  const Instant start = read_clock();
  task();
  return std::chrono::duration<double, std::milli>(read_clock() - start).count();
}

/// One worker forwards a million packets per second for one slice, to servers whose rates fall as 1 / rank.
void record_slice(benchmark::State& state) {
  constexpr size_t kBatchesPerRead = 1000;
  constexpr int64_t kReadCount = std::chrono::seconds(TrafficSlice::kSeconds) / TrafficRecorder::kReadInterval;
  const size_t server_count = state.range(0);
  const auto rules = make_rules(server_count);
  std::vector<Bytes> datagrams;
  std::vector<double> weights;
  for (size_t index = 0; index < server_count; ++index) {
    datagrams.push_back(build_datagram(make_packet(index)));
    weights.push_back(1.0 / static_cast<double>(index + 1));
  }
  std::discrete_distribution<size_t> choose_server(weights.begin(), weights.end());
  std::mt19937 random(std::random_device{}());
  const std::array<filter::Verdict, kBatchSize> verdicts{};
  for (auto _ : state) {
    attacks::TrafficSampler sampler;
    TrafficRecorder recorder({}, {&sampler});
    std::vector<double> counts(server_count);
    const Instant start{std::chrono::hours(1)};
    Instant now = start;
    double recorder_ms = 0;
    recorder.read_samples(rules, now, 1000 * kStartTime);
    for (int64_t read = 1; read <= kReadCount; ++read) {
      for (size_t batch_index = 0; batch_index < kBatchesPerRead; ++batch_index) {
        std::array<ByteView, kBatchSize> batch;
        for (ByteView& datagram : batch) {
          const size_t index = choose_server(random);
          datagram = datagrams[index];
          ++counts[index];
        }
        sampler.sample_batch(batch, verdicts, rules.get(), now);
        now += Duration(TrafficRecorder::kReadInterval) / kBatchesPerRead;
      }
      const int64_t wall_time_ms = 1000 * kStartTime + read * TrafficRecorder::kReadInterval.count();
      recorder_ms += measure_milliseconds([&] { recorder.read_samples(rules, now, wall_time_ms); });
    }
    TrafficSlice slice = decode_slice(*recorder.find_slice(kStartTime, kStartTime));
    const auto compute_error = [&](size_t index) {
      const SeriesKey key = make_series_key(KeyedHash({}), "", std::to_string(index));
      return static_cast<double>(slice.rows[key].volume.forwarded_packets) / counts[index] - 1;
    };
    double square_sum = 0;
    for (size_t index = 80; index < 100; ++index) square_sum += compute_error(index) * compute_error(index);
    state.counters["recorder_ms_per_second"] = recorder_ms / TrafficSlice::kSeconds;
    state.counters["busiest_error_percent"] = 100 * compute_error(0);
    state.counters["rank_90_packets_per_second"] = counts[90] / TrafficSlice::kSeconds;
    state.counters["rank_90_rms_error_percent"] = 100 * std::sqrt(square_sum / 20);
  }
}

/// A voter stores one slice per minute for `range(1)` minutes, in which every server has traffic and a tenth has drops.
void store_slices(benchmark::State& state) {
  const size_t server_count = state.range(1);
  const int64_t minute_count = state.range(0);
  const KeyedHash hash({});
  TrafficSlice report;
  for (size_t index = 0; index < server_count; ++index) {
    TrafficRow& row = report.rows[make_series_key(hash, "", std::to_string(index))] = {{3000, 360'000}};
    if (index % 10 == 0) row += {{0, 0, 5000, 2'000'000}, {{1, 5000}}};
  }
  const Bytes encoded = encode_slice(report);
  for (auto _ : state) {
    const lab::TemporaryDirectory directory;
    TrafficStore store(directory.get_path());
    state.counters["collect_16_filters_ms"] = measure_milliseconds([&] {
      std::vector<std::pair<size_t, TrafficSlice>> reports;
      reports.reserve(kFilterCount);
      for (size_t id = 0; id < kFilterCount; ++id) reports.emplace_back(id, decode_slice(encoded));
      store.add_reports(kStartTime, reports);
    });
    state.counters["slice_bytes"] =
        static_cast<double>(file_size(std::filesystem::directory_iterator(directory.get_path())->path()));
    for (int64_t minute = 1; minute < minute_count; ++minute)
      store.add_reports(kStartTime + 60 * minute, {{0, report}});
    const int64_t end_time = kStartTime + 60 * minute_count;
    store.compact_slices(end_time);
    state.counters["read_series_ms"] = measure_milliseconds([&] {
      const auto points = store.read_series(make_series_key(hash, "", "10"), 1, kStartTime, end_time);
      if (std::ssize(points) != minute_count ||
          points.back().row.volume != attacks::Volume{3000, 360'000, 5000, 2'000'000}) {
        state.SkipWithError("wrong series");
      }
    });
  }
}

BENCHMARK(record_slice)->ArgName("servers")->Arg(900)->Arg(45'000)->Iterations(1)->Unit(benchmark::kMillisecond);
BENCHMARK(store_slices)
    ->ArgNames({"minutes", "servers"})
    ->Args({10, 900})
    ->Args({1440, 45'000})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace seawall::traffic
