#include "rules/formats/inventory.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "rules/changes/change_request.h"
#include "rules/formats/parser.h"
#include "rules/formats/server_edit_json.h"

namespace seawall::rules {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Spec make_spec(const std::string& servers = "") {
  return parse_rules(
      "version = 1\nprotected = [{prefix = '192.0.2.0/24'}]\nlimits.large = {}\nserver = [" + servers + "]", "test");
}

constexpr const char* kTwoServers = R"(
  {address = "192.0.2.1", name = "a, b", services = ["tcp/22", "udp/27015-27020:source"], limits = "large"},
  {address = "192.0.2.2", services = ["tcp/80", "tcp/443"]})";

/// Returns the servers after the primary, whose set is `current`, has applied an import that was read beside `earlier`.
std::vector<Server> import_servers(std::string_view text, const Spec& earlier, const Spec& current,
                                   bool removes_all_others = false) {
  const Inventory inventory = parse_inventory(text, "a.csv", earlier);
  const ServerEdit edit{inventory.servers, {}, true, removes_all_others, inventory.omitted_settings};
  const ChangeRequest request =
      decode_request(encode_request({.operation = parse_server_edit(format_server_edit(edit))}));
  return apply_server_edit(current, std::get<ServerEdit>(request.operation)).servers;
}

TEST(Inventory, KeepsTheProfileAndTimeoutThatAnEditSetAfterTheFileWasRead) {
  const Spec earlier = make_spec("{address = '192.0.2.1', services = ['udp/1', 'udp/2:source', 'udp/3']}");
  const Spec current = make_spec("{address = '192.0.2.1', services = ['udp/1:source@long', 'udp/2', 'udp/3:source']}");
  EXPECT_EQ(import_servers("ip,protocol,ports,services\n192.0.2.1,udp,1 2,udp/3", earlier, current),
            make_spec("{address = '192.0.2.1', services = ['udp/1:source@long', 'udp/2', 'udp/3']}").servers);
  EXPECT_EQ(import_servers("ip,protocol,ports,profile\n192.0.2.1,udp,1,", earlier, current),
            make_spec("{address = '192.0.2.1', services = ['udp/1@long']}").servers);
}

TEST(Inventory, JoinsConsecutivePortsOnlyAboveTheLimitAndKeepsTheirProfiles) {
  std::string text = "ip,port\n";
  for (int port = 1000; port < 2000; ++port) {
    if (port == 1512) {
      EXPECT_EQ(import_servers(text, make_spec(), make_spec()).at(0).policy->services.size(), 1024);
    }
    text += fmt::format("192.0.2.1,{}\n", port);
  }
  const Spec expected =
      make_spec("{address = '192.0.2.1', services = ['tcp/1000-1999', 'udp/1000-1001:source', 'udp/1002-1999']}");
  const Spec listed = make_spec("{address = '192.0.2.1', services = ['udp/1000:source', 'udp/1001:source']}");
  EXPECT_EQ(import_servers(text, listed, listed), expected.servers);
  EXPECT_EQ(import_servers(text, expected, expected), expected.servers);
}

TEST(Inventory, ReadsWhatSpreadsheetsSave) {
  for (const char* text : {
           "address,name,services,limits\n192.0.2.1,\"a, b\",tcp/22 "
           "udp/27015-27020:source,large\n192.0.2.2,,\"tcp/80,tcp/443\"",
           "\xEF\xBB\xBFsep=;\r\nServers of May;;;\r\n;;;\r\nIP Address;Host name;Services;Limits;\r\n"
           " 192.0.2.1 ;a, b;\"TCP/22\nudp/27015-27020:source\";large;\r\n;;;\r\n192.0.2.2;;tcp/80, tcp/443;;\r\n",
           "Port\tProtocol\tProfile\tIP\tName\tLimits\n22\tTCP\t\t192.0.2.1\ta, b\n27015 - "
           "27020\tUDP\tsource\t192.0.2.1\t\tlarge\n"
           "80,443\ttcp\t\t192.0.2.2\n",
       }) {
    EXPECT_EQ(parse_inventory(text, "a.csv", make_spec()).servers, make_spec(kTwoServers).servers) << text;
  }
}

std::vector<Server> parse_port_cell(const std::string& cell) {
  return parse_inventory("ip;protocol;ports\n192.0.2.1;tcp;" + cell, "a.csv", make_spec()).servers;
}

TEST(Inventory, ReadsShortPortsWithoutSpaces) {
  EXPECT_EQ(parse_port_cell("25,465,587"), parse_port_cell("25, 465, 587"));
  EXPECT_EQ(parse_port_cell("21 22 443"), parse_port_cell("21, 22, 443"));
  EXPECT_EQ(parse_port_cell("53,123,161-162"), parse_port_cell("53, 123, 161-162"));
  EXPECT_EQ(parse_port_cell("22,443,8080,8443"), parse_port_cell("22, 443, 8080, 8443"));
  for (const char* cell : {"25,565", "25,565,25,575", "80,27,015", "80, 25,565", "1000-25,565", "80,25,565-25,575"}) {
    EXPECT_THAT([&] { parse_port_cell(cell); }, ThrowsMessage<Error>(HasSubstr("ambiguous"))) << cell;
  }
}

TEST(Inventory, APortWithoutAProtocolColumnIsForTcpAndUdp) {
  EXPECT_EQ(parse_inventory("id,ip,ip_alias,port,name\n1,192.0.2.1,NULL,25565,b\n", "a.csv", make_spec()).servers,
            make_spec(R"({address = "192.0.2.1", name = "b", services = ["tcp/25565", "udp/25565"]})").servers);
}

TEST(Inventory, TransferredServerKeepsTheProfileAndTimeoutOfItsPorts) {
  const Spec spec = make_spec(R"({address = "192.0.2.1", name = "a", services = ["udp/27015:source@long"]})");
  EXPECT_EQ(import_servers("ip,name,protocol,port\n192.0.2.2,a,udp,27015\n", spec, spec),
            make_spec(R"({address = "192.0.2.2", name = "a", services = ["udp/27015:source@long"]})").servers);
}

TEST(Inventory, JoinsTheConsecutivePortsOfOneCell) {
  std::string text = "ip,ports\n192.0.2.1,";
  for (int port = 20'000; port < 20'600; ++port) text += std::to_string(port) + " ";
  const Spec spec = make_spec("");
  EXPECT_EQ(import_servers(text, spec, spec),
            make_spec("{address = '192.0.2.1', services = ['tcp/20000-20599', 'udp/20000-20599']}").servers);
}

TEST(Inventory, SecondImportKeepsTheProfileOfJoinedRanges) {
  Spec spec = make_spec("{address = '192.0.2.1', services = ['udp/1000-1001:source', 'udp/1002-1003:source']}");
  std::string text = "ip,ports\n";
  for (int port = 1000; port < 2200; port += 2)
    text += "192.0.2.1," + std::to_string(port) + "-" + std::to_string(port + 1) + "\n";
  spec.servers = import_servers(text, spec, spec);
  const std::vector<Server> reimported = import_servers(text, spec, spec);
  EXPECT_EQ(reimported, spec.servers);
}

TEST(Inventory, RequestStatesOnceThatAllPortsKeepTheirSettings) {
  const Inventory inventory =
      parse_inventory("ip,ports\n192.0.2.1,22 80 443 2022 9987 25565 27015 30033\n", "a.csv", make_spec(kTwoServers));
  const ServerEdit edit{inventory.servers, {}, true, false, inventory.omitted_settings};
  const nlohmann::json server = format_server_edit(edit).at("add").at(0);
  EXPECT_EQ(server.at("keep_profile").dump(), "true");
  EXPECT_EQ(server.at("keep_timeout").dump(), "true");
}

TEST(Inventory, ReadsWhatHostingPanelsExport) {
  const Spec expected = make_spec(R"(
    {address = "192.0.2.1", name = "a", services = ["udp/27015:source"], limits = "large"},
    {address = "192.0.2.1", name = "b", services = ["tcp/25565", "udp/25565"]})");
  for (const char* text : {
           "IP:Port,Name,Protocol,Profile,Limits\n192.0.2.1:27015,a,UDP,Source,LARGE\n192.0.2.1:25565,b,,Generic,"
           "Default",
           "ADDRESS,NAME,SERVICES,LIMITS\n192.0.2.1/32,a,UDP/27015:SOURCE,Large\n192.0.2.1:25565,b,tcp/25565 udp/25565",
       }) {
    EXPECT_EQ(parse_inventory(text, "a.csv", make_spec()).servers, expected.servers) << text;
  }
  const Spec ipv6 = parse_rules(
      "version = 1\nprotected = [{prefix = '2001:db8::/32'}]\n"
      "server = [{address = '2001:db8::1', services = ['tcp/80', 'udp/80']}]",
      "test");
  for (const char* text : {"address\n[2001:DB8::1]:80\n", "ip,services\n2001:db8::1/128,tcp/80 udp/80"}) {
    EXPECT_EQ(parse_inventory(text, "a.csv", ipv6).servers, ipv6.servers) << text;
  }
}

TEST(Inventory, ListsEveryBadRow) {
  EXPECT_THAT(
      [] {
        parse_inventory("ip,services\nx,tcp/1\n192.0.2.1,tcp/1\n192.0.2.1,tcp/1:x\n192.0.2.1,tcp/2\n192.0.2.2,",
                        "a.csv", make_spec());
      },
      ThrowsMessage<Error>(
          AllOf(HasSubstr("3 rows"), HasSubstr("a.csv:2:"), HasSubstr("a.csv:4:"), HasSubstr("a.csv:6:"))));
}

TEST(Inventory, TellsACommentFromANameThatStartsWithAHash) {
  EXPECT_THAT(parse_inventory("name,ip,services\n# Europe\n#1 Dust,192.0.2.1,tcp/22", "a.csv", make_spec()).servers,
              ElementsAre(testing::Field(&Server::name, "#1 Dust")));
}

TEST(Inventory, ReportsIgnoredColumns) {
  EXPECT_THAT(parse_inventory("ip,rack,services\n192.0.2.1,R1,tcp/22", "a.csv", make_spec()).ignored_columns,
              ElementsAre("rack"));
}

TEST(Inventory, RefusesMistakesWithTheirLine) {
  const std::vector<std::array<std::string, 3>> cases{
      {"192.0.2.1,tcp/22", "a.csv:1:", "no header row"},
      {"ip,services\n", "a.csv:1:", "no row follows"},
      {"ip,name\n192.0.2.1,a", "a.csv:2:", "no open port"},
      {"ip,address,services\n", "a.csv:1:", "mean the same"},
      {"title\nip,services\n\n192.0.3.1,tcp/22", "a.csv:4:", "outside every protected prefix"},
      {"ip,services\n192.0.2.1,tcp/22,tcp/23", "a.csv:2:", "beyond the header"},
      {"ip,services\n192.0.2.1,", "a.csv:2:", "no open port"},
      {"ip,port,protocol\n192.0.2.1,22", "a.csv:2:", "fill in both"},
      {"ip,protocol,port\n192.0.2.1,udp,\"27,015\"", "a.csv:2:", "ambiguous"},
      {"ip;protocol;port\n192.0.2.1;udp;27,015-27,020", "a.csv:2:", "ambiguous"},
      {"ip;protocol;port\n192.0.2.1;udp;80, 27 115 - 27 120", "a.csv:2:", "ambiguous"},
      {"ip,services,limits\n192.0.2.1,tcp/22,default\n192.0.2.1,tcp/23,large", "a.csv:3:", "make them agree"},
      {"ip,services,limits\n192.0.2.1,tcp/22,larg", "a.csv:2:", R"(did you mean "large")"},
      {"ip,services,name\n192.0.2.1,tcp/22,a\n192.0.2.1,tcp/20-23,b", "a.csv:3:", "overlaps"},
      {"ip,services,name\n192.0.2.1,tcp/22,a\n192.0.2.1,tcp/23,\n192.0.2.1,tcp/24,b", "a.csv:4:", "name each row"},
      {"ip,services\n192.0.2.0/30,tcp/22", "a.csv:2:", "several addresses"},
      {"ip,services\n192.0.2.1:80,tcp/22", "a.csv:2:", "lack the port 80"},
      {"ip,services,name\n192.0.2.1,tcp/22,caf\xe9", "a.csv:2:", "not UTF-8"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { parse_inventory(entry[0], "a.csv", make_spec()); },
                ThrowsMessage<Error>(AllOf(HasSubstr(entry[1]), HasSubstr(entry[2]))))
        << entry[0];
  }
}

TEST(ServerEdit, AddsAndRemovesThroughJson) {
  const Spec expected = make_spec(kTwoServers);
  const ServerEdit addition{.added_servers = {expected.servers[1], expected.servers[0]}};
  EXPECT_EQ(apply_server_edit(make_spec(), parse_server_edit(format_server_edit(addition))), expected);
  EXPECT_EQ(apply_server_edit(expected, addition), expected);
  EXPECT_THAT(apply_server_edit(expected, {.removed_servers = {"a, b"}}).servers, ElementsAre(expected.servers[1]));
  EXPECT_THAT(apply_server_edit(expected, {.removed_servers = {"192.0.2.2"}}).servers,
              ElementsAre(expected.servers[0]));
}

TEST(ServerEdit, OverwritesOnlyOnRequest) {
  const Spec spec = make_spec(kTwoServers);
  ServerEdit edit{.added_servers = {{parse_address("192.0.2.1"), "new"}}};
  EXPECT_THAT([&] { apply_server_edit(spec, edit); }, ThrowsMessage<Error>(HasSubstr("--replace")));
  edit.replaces_existing = true;
  EXPECT_THAT(apply_server_edit(spec, edit).servers, ElementsAre(edit.added_servers[0], spec.servers[1]));
  edit.removes_all_others = true;
  EXPECT_EQ(apply_server_edit(spec, edit).servers, edit.added_servers);
}

TEST(Inventory, AppliesTheProfileColumnOnlyToServicesWithoutAProfile) {
  EXPECT_EQ(parse_inventory("ip,services,profile\n192.0.2.1,udp/1:generic udp/2,source", "a.csv", make_spec()).servers,
            make_spec("{address = '192.0.2.1', services = ['udp/1', 'udp/2:source']}").servers);
}

TEST(Inventory, KeepsTheSettingsThatHaveNoColumn) {
  const Spec spec = make_spec("{address = '192.0.2.1', name = 'a', services = 'udp/1:source@long', limits = 'large'}");
  const std::vector<std::array<std::string, 2>> cases{
      {"ip,services\n192.0.2.1,udp/2", "name = 'a', services = 'udp/2', limits = 'large'"},
      {"ip,proto,port,name\n192.0.2.1,udp,1,b", "name = 'b', services = 'udp/1:source@long', limits = 'large'"},
      {"ip,proto,port,name,limits,profile,timeout\n192.0.2.1,udp,1,,,,", "services = 'udp/1'"},
  };
  for (const auto& [text, expected] : cases) {
    for (const bool removes_all_others : {false, true}) {
      EXPECT_EQ(import_servers(text, spec, spec, removes_all_others),
                make_spec("{address = '192.0.2.1', " + expected + "}").servers)
          << text;
    }
  }
}

TEST(ServerEdit, RefusesAnUnnamedUpdateOfASharedAddress) {
  const Spec spec = make_spec(R"({address = "192.0.2.1", name = "a", services = "udp/1"},
                                 {address = "192.0.2.1", name = "b", services = "udp/2"})");
  const auto body = R"({"add": [{"address": "192.0.2.1", "services": ["udp/1-2"]}], "remove_others": true})"_json;
  EXPECT_THAT([&] { apply_server_edit(spec, parse_server_edit(body)); },
              ThrowsMessage<Error>(HasSubstr("give the name")));
}

TEST(ServerEdit, RefusesUnknownServersAndKeys) {
  for (const char* identifier : {"192.0.2.3", "c", ""}) {
    EXPECT_THROW(apply_server_edit(make_spec(kTwoServers), {.removed_servers = {identifier}}), Error);
  }
  EXPECT_THROW(apply_server_edit(make_spec(), {.added_servers = {{parse_address("192.0.3.1")}}}), Error);
  EXPECT_THAT([] { parse_server_edit({{"remov", {"a"}}}); },
              ThrowsMessage<Error>(HasSubstr(R"(did you mean "remove")")));
}

}  // namespace
}  // namespace seawall::rules
