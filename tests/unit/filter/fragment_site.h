#pragma once

#include <deque>
#include <set>

#include "filter/fragments/fragment_exchange.h"
#include "packet/fragment.h"
#include "packet/parser.h"
#include "tests/unit/filter/test_filter.h"

namespace seawall::filter {

/// Returns the fragments of a datagram of the flow of `spec`, by offset. Each has `size` bytes of it.
inline std::vector<Bytes> build_fragments(PacketSpec spec, uint16_t identification, size_t count = 3,
                                          size_t size = 1232) {
  const Bytes payload(size, 'x');
  std::vector<Bytes> fragments;
  spec.identification = identification;
  spec.has_transport_checksum = false;
  for (size_t index = 0; index < count; ++index) {
    spec.fragment_offset = static_cast<uint16_t>(index * size);
    spec.has_more_fragments = index + 1 < count;
    spec.payload = ByteView(payload).subspan(packet_detail::get_transport_header_size(spec));
    fragments.push_back(build_datagram(spec));
  }
  return fragments;
}

/// Filters that exchange their notices, on one simulated clock, and a record of what they forward.
class FragmentSite {
 public:
  struct Node {
    explicit Node(const std::string& more_rules) : test(more_rules) {}

    TestFilter test;
    FragmentExchange exchange{test.state.fragment_buffer};
    bool is_connected = true;  ///< To the other filters.
    bool is_used = true;       ///< By the routers.
    Duration send_delay{};     ///< Of its messages to the other filters. With the maximum they are lost.
    bool sends_echoes = true;  ///< Without them, it sends no releases either, like a holder of commit f719d86.
  };

  explicit FragmentSite(size_t filter_count = 1, const std::string& more_rules = "") {
    for (size_t index = 0; index < filter_count; ++index) {
      BatchContext& context = nodes.emplace_back(more_rules).test.context;
      context.holds_fragments = true;
      context.filters_in_use = filter_count;
    }
    run_sweeps();
  }

  void add_session(const PacketSpec& spec, ProofLevel proof = ProofLevel::kStrong) {
    for (Node& node : nodes) node.test.add_session(spec, proof);
  }
  void push_rules(const std::string& more_rules) {
    for (Node& node : nodes) node.test.push_rules(more_rules);
  }

  void send_batch(std::span<const ByteView> datagrams, size_t filter_index = 0) {
    TestFilter& test = nodes[filter_index].test;
    record_batch(test.filter, test.filter.classify_batch(datagrams, test.context));
  }
  void send_fragment(ByteView fragment, size_t filter_index = 0) { send_batch({&fragment, 1}, filter_index); }
  /// Sends the first fragment to the first filter and the others to the last, as some routers do.
  void send_fragments(const std::vector<Bytes>& fragments, bool is_reversed = false) {
    for (size_t step = 0; step < fragments.size(); ++step) {
      const size_t index = is_reversed ? fragments.size() - 1 - step : step;
      send_fragment(fragments[index], index == 0 ? 0 : nodes.size() - 1);
    }
  }

  void advance_time(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ = std::min(end, now_ + FragmentBuffer::kSweepInterval);
      for (Node& node : nodes) node.test.context.now = now_;
      if (now_ >= sweep_time_ + FragmentBuffer::kSweepInterval) run_sweeps();
    }
  }

  /// Returns how many datagrams the servers have received completely from `source`.
  int count_complete_datagrams(const Address& source) const {
    return complete_counts_.contains(source) ? complete_counts_.at(source) : 0;
  }
  /// Returns how many datagrams occupy the servers' reassembly memory.
  size_t count_incomplete_datagrams() const { return incomplete_datagrams_.size(); }

  std::deque<Node> nodes;
  std::map<Reason, int> counts;
  std::vector<Bytes> forwarded;  ///< The first kRecordedCountMax packets.
  size_t notice_count = 0;
  /// The most fragments from one of a datagram to its next one. Linux allows 64 for each source.
  size_t fragment_distance_max = 0;

 private:
  static constexpr size_t kRecordedCountMax = 1000;

  struct Reassembly {
    std::set<uint16_t> offsets;
    size_t received_size = 0;
    size_t size = SIZE_MAX;
    size_t last_position = 0;
  };
  struct SentMessage {
    NodeId source;
    NodeId target;
    soft_state::EncodedMessage encoded;
  };

  void run_sweeps() {
    sweep_time_ = now_;
    soft_state::Context context{.now = now_};
    for (size_t index = 0; index < nodes.size(); ++index) context.used_filters.set(index, nodes[index].is_used);
    for (size_t index = 0; index < nodes.size(); ++index) {
      TestFilter& test = nodes[index].test;
      std::vector<FragmentGroup> groups;
      test.state.fragment_buffer.sweep_datagrams(now_, nodes.size(), groups);
      if (!groups.empty()) record_batch(test.filter, test.filter.classify_fragment_groups(groups, test.context));
      context.other_filters = soft_state::NodeSet((uint64_t{1} << nodes.size()) - 1).reset(index);
      context.send_encoded = [&](NodeId target, const soft_state::EncodedMessage& message) {
        if (!nodes[index].is_connected || !nodes[target].is_connected || nodes[index].send_delay == Duration::max()) {
          return nodes[index].exchange.handle_disconnection(target);
        }
        messages_.emplace(now_ + nodes[index].send_delay, SentMessage{static_cast<NodeId>(index), target, message});
      };
      nodes[index].exchange.send_reports(context);
      deliver_messages();
    }
  }

  void deliver_messages() {
    for (; !messages_.empty() && messages_.begin()->first <= now_; messages_.erase(messages_.begin())) {
      const auto& [source, target, encoded] = messages_.begin()->second;
      soft_state::Message message = soft_state::decode_message(*encoded);
      if (auto* report = std::get_if<soft_state::FragmentReport>(&message)) {
        if (!nodes[source].sends_echoes)
          std::erase_if(report->notices, std::mem_fn(&soft_state::FragmentNotice::is_release));
        notice_count += report->notices.size();
        nodes[target].exchange.handle_report(source, *report, now_);
      } else if (nodes[source].sends_echoes) {
        nodes[target].exchange.handle_echo(source, std::get<soft_state::FragmentEcho>(message), now_);
      }
    }
  }

  void record_batch(Filter& filter, std::span<const Verdict> verdicts) {
    for (size_t index = 0; index < verdicts.size(); ++index) {
      ++counts[verdicts[index].reason];
      if (!verdicts[index].is_forwarded()) continue;
      const ByteView datagram = filter.get_datagrams()[index];
      if (forwarded.size() < kRecordedCountMax) forwarded.emplace_back(datagram.begin(), datagram.end());
      if (filter.get_packet(index).fragment != Fragment::kNone) reassemble_fragment(filter.get_packet(index));
    }
    filter.free_fragments();
  }

  void reassemble_fragment(const Packet& packet) {
    const auto [key, range] = read_fragment_header(packet);
    const auto position = incomplete_datagrams_.try_emplace({key.source, key.identification}).first;
    Reassembly& datagram = position->second;
    ++fragment_count_;
    if (!datagram.offsets.empty()) {
      fragment_distance_max = std::max(fragment_distance_max, fragment_count_ - datagram.last_position);
    }
    datagram.last_position = fragment_count_;
    EXPECT_TRUE(datagram.offsets.insert(range.offset).second) << "a duplicate at offset " << range.offset;
    datagram.received_size += range.size;
    if (range.is_last) datagram.size = range.get_end();
    if (datagram.received_size != datagram.size) return;
    ++complete_counts_[key.source];
    incomplete_datagrams_.erase(position);
  }

  Instant now_{std::chrono::hours(1)};
  Instant sweep_time_;
  std::multimap<Instant, SentMessage> messages_;  ///< By their arrival time.
  size_t fragment_count_ = 0;
  std::map<std::pair<Address, uint32_t>, Reassembly> incomplete_datagrams_;
  std::map<Address, int> complete_counts_;
};

}  // namespace seawall::filter
