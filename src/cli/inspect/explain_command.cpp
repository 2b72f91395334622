#include <map>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/common/host_list.h"
#include "cli/common/progress.h"
#include "cli/inspect/capture_file.h"
#include "cli/inspect/explainer.h"
#include "node/admin/filter_endpoints.h"
#include "packet/builder.h"
#include "packet/mirror_format.h"
#include "packet/parser.h"
#include "rules/formats/syntax.h"
#include "rules/lookup/server_selection.h"

namespace seawall {
namespace {

constexpr size_t kChunkBytesMax = size_t{4} << 20;

struct ExplainOptions {
  std::vector<std::string> subject;
  std::filesystem::path rules_path;
  std::string tcp_flags = "syn";
  std::string payload;
  unsigned ttl = 64;
};

/// `text` is a name, which stands for its first port of `protocol`, or NAME:PORT.
Endpoint find_named_endpoint(const rules::Spec& spec, std::string_view text, uint8_t protocol, const Address& source) {
  std::optional<uint16_t> port;
  if (const size_t colon = text.rfind(':');
      colon != std::string_view::npos && std::ranges::count(spec.servers, text, &rules::Server::name) == 0) {
    port = parse_unsigned(text.substr(colon + 1), 0, UINT16_MAX, "port");
    text = text.substr(0, colon);
  }
  const bool has_ports = protocol == kProtocolTcp || protocol == kProtocolUdp;
  for (const rules::Server* server : rules::get_named_servers(spec, text)) {
    if (server->address.is_ipv4() != source.is_ipv4()) continue;
    if (!has_ports) return {server->address};
    for (const rules::Service& service : server->policy->services) {
      if (service.transport == static_cast<Transport>(protocol) && (!port || service.ports.contains(*port)))
        return {server->address, port.value_or(service.ports.first)};
    }
  }
  throw Error("the server {} has no such service for the IP version of {}; give ADDRESS:PORT", quote_value(text),
              to_string(source));
}

/// `spec` is needed only if the destination is a name.
Bytes build_frame(const ExplainOptions& options, const rules::Spec* spec) {
  const rules::Range protocols = rules::parse_protocol(options.subject[0]);
  if (protocols.first != protocols.last)
    throw Error("protocol {} is a range; name one", quote_value(options.subject[0]));
  const auto protocol = static_cast<uint8_t>(protocols.first);
  const auto parse_end = [&](const std::string& text) {
    return protocol == kProtocolTcp || protocol == kProtocolUdp ? parse_endpoint(text) : Endpoint{parse_address(text)};
  };
  const Endpoint source = parse_end(options.subject[1]);
  const Endpoint destination = spec == nullptr
                                   ? parse_end(options.subject[2])
                                   : find_named_endpoint(*spec, options.subject[2], protocol, source.address);
  if (source.address.is_ipv4() != destination.address.is_ipv4()) {
    throw Error("{} and {} must both be IPv4 or both be IPv6", options.subject[1], options.subject[2]);
  }
  Bytes payload;
  if (!options.payload.empty()) {
    for (const rules::MaskedByte byte : rules::parse_masked_bytes(options.payload)) payload.push_back(byte.value);
  }
  const Bytes datagram = build_datagram({.source = source.address,
                                         .destination = destination.address,
                                         .protocol = protocol,
                                         .source_port = source.port,
                                         .destination_port = destination.port,
                                         .tcp_flags = rules::parse_tcp_flags(options.tcp_flags).value,
                                         .icmp_type = static_cast<uint8_t>(protocol == kProtocolIcmp ? 8 : 128),
                                         .ttl = static_cast<uint8_t>(options.ttl),
                                         .payload = payload});
  return {datagram.begin() + kVxlanHeaderSize, datagram.end()};
}

/// Returns the inner frame if `frame` was captured outside a tunnel or a mirror, as on a node's own interface. A
/// server's own tunnel stays, because filters classify its outer packets.
Bytes remove_tunnel(ByteView frame, const rules::RuleSet& rules) {
  Packet outer{};
  if (parse_frame(frame, outer) == ParseResult::kOk &&
      (outer.protocol == kProtocolUdp || outer.protocol == kProtocolGre) && !rules.is_protected(outer.source) &&
      !rules.is_protected(outer.destination)) {
    Bytes copy(kMirrorHeadroom);
    ByteWriter(copy).write_raw(outer.get_payload());
    const ByteView datagram =
        convert_to_vxlan(std::span(copy).subspan(kMirrorHeadroom),
                         outer.protocol == kProtocolGre ? MirrorFormat::kGre : MirrorFormat::kVxlan);
    if (Packet inner{}; parse_datagram(datagram, inner, Truncation::kAllow) == ParseResult::kOk) {
      Bytes inner_frame(datagram.begin() + kVxlanHeaderSize, datagram.end());
      // A truncated copy is padded, as read_capture pads a truncated capture.
      inner_frame.resize(inner.ip_header - &datagram[kVxlanHeaderSize] + inner.ip_length);
      return inner_frame;
    }
  }
  return {frame.begin(), frame.end()};
}

std::string format_packet(const Packet& packet) {
  const std::string protocol = rules::format_protocol({packet.protocol, packet.protocol});
  const char* suffix = packet.fragment == Fragment::kNone ? "" : " fragment";
  if (packet.has_ports()) return to_string(filter::make_inbound_key(packet)) + suffix;
  return fmt::format("{} {} > {}{}", protocol, to_string(packet.source), to_string(packet.destination), suffix);
}

/// Explains `frames`, and adds each packet's text. An outbound packet gets the verdict "outbound".
nlohmann::json explain_packets(Explainer& explainer, std::span<const TimedFrame> frames) {
  nlohmann::json explanations = explainer.explain_frames(frames);
  for (size_t index = 0; index < frames.size(); ++index) {
    Packet packet{};
    const bool is_parsed = parse_frame(frames[index].frame, packet) == ParseResult::kOk;
    nlohmann::json& explanation = explanations.at(index);
    if (is_parsed && is_outbound(packet, explainer.get_rules())) {
      explanation.update({{"verdict", "outbound"},
                          {"reason", "unfiltered"},
                          {"description", "packets from the servers do not pass the filters"},
                          {"observed", false},
                          {"rule", nullptr}});
    }
    explanation["packet"] = is_parsed ? format_packet(packet) : fmt::format("{} bytes", frames[index].frame.size());
  }
  return explanations;
}

std::string format_explanation(const nlohmann::json& explanation) {
  std::string text = fmt::format("{} {}{}", explanation["verdict"].get<std::string>(),
                                 explanation["observed"].get<bool>() ? "in observe mode despite " : "",
                                 explanation["reason"].get<std::string>());
  for (const char* key : {"rule", "session"}) {
    if (explanation[key].is_string()) text += fmt::format(" ({} {})", key, explanation[key].get<std::string>());
  }
  return text;
}

void explain_tuple(Explainer& explainer, Bytes frame, bool print_json) {
  nlohmann::json explanation = explain_packets(explainer, std::array{TimedFrame{{}, std::move(frame)}}).at(0);
  explanation["rule_version"] = explainer.get_rule_version();
  if (print_json) {
    fmt::print("{}\n", explanation.dump(2));
    return;
  }
  fmt::print("{}: {}\n  {}; rule version {}\n", explanation["packet"].get<std::string>(),
             format_explanation(explanation), explanation["description"].get<std::string>(),
             explainer.get_rule_version());
}

/// Prints as it reads, so that memory does not grow with the file.
void explain_capture(Explainer& explainer, const std::filesystem::path& path, bool print_json) {
  std::map<std::string, size_t> summary;
  std::vector<TimedFrame> chunk;
  size_t chunk_bytes = 0;
  size_t number = 0;
  const auto flush_chunk = [&] {
    nlohmann::json explanations = explain_packets(explainer, std::exchange(chunk, {}));
    if (print_json && number == 0) fmt::print("{{\"rule_version\": {}, \"packets\": [", explainer.get_rule_version());
    for (nlohmann::json& explanation : explanations) {
      explanation["number"] = ++number;
      const std::string verdict = format_explanation(explanation);
      ++summary[verdict];
      if (print_json) {
        fmt::print("{}\n{}", number == 1 ? "" : ",", explanation.dump());
      } else {
        fmt::print("{:>6}  {:<52}  {}\n", number, explanation["packet"].get<std::string>(), verdict);
      }
    }
    chunk_bytes = 0;
  };
  read_capture(path, [&](Duration time, ByteView captured) {
    chunk.push_back({time, remove_tunnel(captured, explainer.get_rules())});
    chunk_bytes += chunk.back().frame.size();
    if (chunk.size() == kExplainedFrameCountMax || chunk_bytes > kChunkBytesMax) flush_chunk();
  });
  flush_chunk();
  if (print_json) {
    fmt::print("\n], \"summary\": {}}}\n", nlohmann::json(summary).dump());
    return;
  }
  fmt::print("\n{} packets under rule version {}\n", number, explainer.get_rule_version());
  for (const auto& [verdict, count] : summary) fmt::print("{:>6}  {}\n", count, verdict);
}

void run_explain(const CommonOptions& common, const ExplainOptions& options) {
  if (options.subject.size() != 1 && options.subject.size() != 3) {
    throw CLI::ValidationError("SUBJECT", "expected FILE, or PROTOCOL SOURCE DESTINATION");
  }
  const bool is_tuple = options.subject.size() == 3;
  const bool has_name = is_tuple && rules::is_server_name(options.subject[2]);
  Bytes frame = is_tuple && !has_name ? build_frame(options, nullptr) : Bytes();
  const std::unique_ptr<Explainer> explainer = run_with_progress("reading the rule set", [&] {
    return options.rules_path.empty() ? make_live_explainer(common) : make_replay_explainer(options.rules_path);
  });
  if (has_name) frame = build_frame(options, &explainer->get_rules().get_spec());
  if (is_tuple) {
    explain_tuple(*explainer, std::move(frame), common.print_json);
  } else {
    explain_capture(*explainer, options.subject[0], common.print_json);
  }
}

}  // namespace

void add_explain_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("explain", "Show the verdict, reason and rule for a 5-tuple or a capture");
  const auto options = std::make_shared<ExplainOptions>();
  command
      .add_option("SUBJECT", options->subject,
                  "A pcap or pcapng file, or a packet such as: udp 192.0.2.1:50000 203.0.113.10:27015. The destination "
                  "may be a server's NAME[:PORT]")
      ->required();
  command.add_option("--rules", options->rules_path, "Use this rule file instead of the running cluster")
      ->type_name("FILE");
  command.add_option("--tcp-flags", options->tcp_flags, "Of the packet, such as \"syn ack\"")->capture_default_str();
  command.add_option("--payload", options->payload, "Of the packet, such as \"ff ff ff ff 'getinfo'\"");
  command.add_option("--ttl", options->ttl, "Of the packet")->check(CLI::Range(0, 255))->capture_default_str();
  command.callback([common = add_common_options(command, true), options] { run_explain(*common, *options); });
}

}  // namespace seawall
