// Real BIRD routers, one for each AS, against the simulator and the emitted configuration.
#include <gmock/gmock.h>

#include <boost/algorithm/string/erase.hpp>
#include <nlohmann/json.hpp>

#include "plan_cli/shell.h"
#include "routing/attack.h"
#include "routing/small_graphs.h"
#include "support/paths.h"

namespace tessera::plan {
namespace {

using namespace routing;

// Gao-Rexford policy in BIRD's language. Router N is AS N, so the lowest AS wins ties.
class Routers {
 public:
  explicit Routers(const AsGraph& graph) : graph_(graph) {}

  // A forged path ends with `claimed_origin`.
  void originate(Asn as, const std::string& prefix, std::optional<Asn> claimed_origin = {}) {
    const auto path = claimed_origin ? fmt::format("bgp_path.prepend({});", *claimed_origin) : "";
    routes_[as] += fmt::format(
        "protocol static {{ ipv{} {{ import filter {{ {} accept; }}; }}; route {} blackhole; }}\n",
        prefix.find(':') == std::string::npos ? 4 : 6, path, prefix);
  }
  void leak(Asn as, const std::string& prefix) {
    exports_[as] += fmt::format("\n# later: {}\n", match(prefix, "accept"));
  }
  void filter(Asn as, const std::string& prefix) { imports_[as] += match(prefix, "reject"); }
  // Follows the emitted file's steps. Its sessions take the place of the ordinary ones among
  // `ases`.
  void install_pinning(const std::vector<Asn>& ases) {
    for (const Asn as : ases) imports_[as] += "if tessera_more_specific() then reject;";
    pinned_ = ases;
  }

  const Scratch& folder() const { return folder_; }

  void run() {
    for (AsId as = 0; as < graph_.size(); ++as) {
      folder_.write(fmt::format("{}.conf", graph_.asn(as)), config(as));
    }
    const Finished finished =
        run_in(folder_, "'" TESSERA_SOURCE_DIR "/tests/plan/plan_cli/run-routers'");
    ASSERT_EQ(finished.exit_code, 0) << "Needs bird2, and root or user namespaces.\n"
                                     << finished.err;
  }

  // Walks the kernels' tables. `prefixes` are those that cover the address, longest first.
  std::vector<Asn> path(Asn as, const std::vector<std::string>& prefixes) const {
    const auto routes = nlohmann::json::parse(read_text(folder_ / fmt::format("{}.routes", as)));
    for (const std::string& prefix : prefixes) {
      for (const auto& route : routes) {
        if (route["dst"] != prefix) continue;
        if (!route.contains("gateway")) return {as};
        const std::string gateway = route["gateway"];
        auto rest = path(std::stoi(gateway.substr(gateway.find_last_of(".:") + 1)), prefixes);
        rest.insert(rest.begin(), as);
        return rest;
      }
    }
    return {};
  }

 private:
  static std::string match(const std::string& prefix, const char* verdict) {
    return fmt::format("if net.type = NET_IP4 then {{ if net = {} then {}; }}", prefix, verdict);
  }
  bool is_pinned(Asn as) const { return std::ranges::count(pinned_, as) > 0; }

  std::string config(AsId as) {
    const Asn asn = graph_.asn(as);
    std::string text = is_pinned(asn) ? fmt::format("include \"pinned/AS{}.conf\";\n", asn) : "";
    text += fmt::format(R"(router id 10.0.0.{};
      protocol device {{}}
      protocol kernel {{ ipv4 {{ export all; }}; }}
      protocol kernel {{ ipv6 {{ export all; }}; }}
      {})",
                        asn, routes_[asn]);
    constexpr int kCustomer = 300;
    for (const auto& [neighbours, preference] : {std::pair(graph_.customers(as), kCustomer),
                                                 {graph_.peers(as), 200},
                                                 {graph_.providers(as), 100}}) {
      for (const Asn neighbour : graph_.asns(neighbours)) {
        if (is_pinned(asn) && is_pinned(neighbour)) continue;
        const auto policy = fmt::format(
            "next hop self; import filter {{ {} bgp_local_pref = {}; accept; }}; export filter {{ "
            "{} "
            "if {} || source = RTS_STATIC then accept; if bgp_local_pref = {} then accept; reject; "
            "}};",
            imports_[asn], preference, exports_[asn], preference == kCustomer, kCustomer);
        for (const auto& [family, lan] : {std::pair("ipv4", "10.0.0."), {"ipv6", "fd00::"}}) {
          text += fmt::format(
              "protocol bgp {{ local as {0}; neighbor {1}{2} as {2}; connect delay time 1; "
              "error wait time 1, 2; {3} {{ {4} }}; }}\n",
              asn, lan, neighbour, family, policy);
        }
      }
    }
    return text;
  }

  const AsGraph& graph_;
  Scratch folder_;
  std::map<Asn, std::string> routes_;
  std::map<Asn, std::string> imports_;
  std::map<Asn, std::string> exports_;
  std::vector<Asn> pinned_;
};

// Each attack has a /23 of its own, so all run at once. Returns the prefixes, longest first.
std::vector<std::string> stage(Routers& routers, const AsGraph& graph, const Attack& attack,
                               size_t number) {
  const std::string network = fmt::format("10.{}.{}.0", 1 + number / 128, number % 128 * 2);
  const std::string whole = network + "/23";
  const std::string part = network + "/24";
  const Asn victim = graph.asn(attack.victim);
  const Asn attacker = graph.asn(attack.attacker);
  routers.originate(victim, whole);
  routers.filter(victim, part);
  if (attack.kind == AttackKind::kSamePrefix) routers.originate(attacker, whole);
  if (attack.kind == AttackKind::kMoreSpecific) routers.originate(attacker, part);
  if (attack.kind == AttackKind::kForgedOrigin) routers.originate(attacker, whole, victim);
  if (attack.kind == AttackKind::kRouteLeak) routers.leak(attacker, whole);
  return {part, whole};
}

TEST(Bird, RoutesAsTheSimulatorSays) {
  const AsGraph graph = graph_of({peers(1, 2), sells(1, 3), sells(1, 4), sells(2, 4), sells(2, 5),
                                  peers(3, 4), peers(4, 5), sells(3, 6), sells(3, 7), sells(4, 7),
                                  sells(4, 8), sells(5, 8), sells(5, 9), sells(6, 10), sells(1, 10),
                                  peers(7, 8), peers(9, 10), peers(6, 9), peers(11, 7)});
  Routers routers(graph);
  std::vector<std::pair<Attack, std::vector<std::string>>> attacks;
  for (const AttackKind kind : {AttackKind::kSamePrefix, AttackKind::kMoreSpecific,
                                AttackKind::kForgedOrigin, AttackKind::kRouteLeak}) {
    for (AsId victim = 0; victim < graph.size(); ++victim) {
      for (AsId attacker = 0; attacker < graph.size(); ++attacker) {
        if (victim == attacker) continue;
        const Attack attack{kind, victim, attacker};
        attacks.emplace_back(attack, stage(routers, graph, attack, attacks.size()));
      }
    }
  }
  ASSERT_NO_FATAL_FAILURE(routers.run());

  std::map<Outcome, int> seen;
  for (const auto& [attack, prefixes] : attacks) {
    const std::vector<Outcome> predicted = outcomes(graph, attack);
    for (AsId as = 0; as < graph.size(); ++as) {
      const std::vector<Asn> path = routers.path(graph.asn(as), prefixes);
      Outcome real = path.empty() ? Outcome::kNone : Outcome::kVictim;
      if (std::ranges::count(path, graph.asn(attack.attacker)) > 0) real = Outcome::kAttacker;
      ++seen[predicted[as]];
      EXPECT_TRUE(predicted[as] == Outcome::kTie ? real != Outcome::kNone : real == predicted[as])
          << "kind " << static_cast<int>(attack.kind) << ", victim " << graph.asn(attack.victim)
          << ", attacker " << graph.asn(attack.attacker) << ", path "
          << testing::PrintToString(path);
    }
  }
  EXPECT_EQ(seen.size(), 4);
  EXPECT_LT(seen[Outcome::kTie], seen[Outcome::kVictim] / 2);
}

// Relays 10 and 11 and the pool 20 all peer, and buy transit from AS1. The attacker, AS2, peers
// with AS10. It claims relay 11's prefixes, spare ones too, and a part of the pool's.
class BirdPinning : public testing::Test {
 protected:
  BirdPinning() {
    for (const Asn as : {11, 2}) {
      routers_.originate(as, "198.51.100.0/24");
      routers_.originate(as, "2001:db8:11::/48");
      routers_.originate(as, "198.51.101.0/24");
      routers_.originate(as, "2001:db8:12::/48");
    }
    routers_.originate(2, "198.51.101.128/25");
    routers_.originate(10, "192.0.2.0/24");
    routers_.originate(20, "10.20.0.0/16");
    routers_.originate(2, "10.20.5.0/24");
  }
  void expect_packets_from_10_at(Asn for_relay, Asn for_pool) const {
    EXPECT_THAT(routers_.path(10, {"198.51.100.0/24"}), testing::ElementsAre(10, for_relay));
    EXPECT_THAT(routers_.path(10, {"2001:db8:11::/48"}), testing::ElementsAre(10, for_relay));
    EXPECT_THAT(routers_.path(10, {"198.51.101.128/25", "198.51.101.0/24"}),
                testing::ElementsAre(10, for_relay));
    EXPECT_THAT(routers_.path(10, {"2001:db8:12::/48"}), testing::ElementsAre(10, for_relay));
    EXPECT_THAT(routers_.path(10, {"10.20.5.0/24", "10.20.0.0/16"}),
                testing::ElementsAre(10, for_pool));
  }

  AsGraph graph_ = graph_of({peers(10, 11), peers(10, 20), peers(11, 20), peers(10, 2),
                             sells(1, 10), sells(1, 11), sells(1, 20), sells(1, 2)});
  Routers routers_{graph_};
};

TEST_F(BirdPinning, WithoutItAPeersEqualRouteTakesTheMesh) {
  EXPECT_EQ(outcomes(graph_, {.victim = graph_.at(11), .attacker = graph_.at(2)})[graph_.at(10)],
            Outcome::kTie);
  ASSERT_NO_FATAL_FAILURE(routers_.run());
  expect_packets_from_10_at(2, 2);
}

TEST_F(BirdPinning, WithItTheHijackFails) {
  routers_.folder().write("sites.csv",
                          "role,asn,prefix,router\n"
                          "relay,10,192.0.2.0/24,10.0.0.10\n"
                          "relay,10,2001:db8:10::/48,fd00::10\n"
                          "relay,11,198.51.100.0/24,10.0.0.11\n"
                          "relay,11,198.51.101.0/24,10.0.0.11\n"
                          "relay,11,2001:db8:11::/48 2001:db8:12::/48,fd00::11\n"
                          "pool,20,10.20.0.0/16,10.0.0.20\n");
  ASSERT_EQ(run_plan(routers_.folder(), "routers --sites sites.csv --out pinned").exit_code, 0);
  routers_.install_pinning({10, 11, 20});
  ASSERT_NO_FATAL_FAILURE(routers_.run());
  expect_packets_from_10_at(11, 20);
  EXPECT_THAT(routers_.path(20, {"192.0.2.0/24"}), testing::ElementsAre(20, 10));
  EXPECT_THAT(routers_.path(1, {"192.0.2.0/24"}), testing::ElementsAre(1, 10));
}

TEST(BirdFronts, TheRouterSharesAnAddressAmongThoseThatAreReady) {
  const Scratch folder;
  folder.write("sites.csv",
               "role,asn,prefix,router\n"
               "front,10,192.0.2.1,10.0.0.2\n"
               "front,10,192.0.2.1/32,10.0.0.3\n"
               "front,10,192.0.2.1/32,10.0.0.4\n"
               "front,10,2001:db8:10::1,fd00::4\n"
               "relay,10,192.0.2.0/24,203.0.113.1\n"
               "relay,10,2001:db8:10::/48,fd01::1\n");
  ASSERT_EQ(run_plan(folder, "routers --sites sites.csv --out made").exit_code, 0);
  for (int n = 1; n <= 4; ++n) {
    std::string text =
        fmt::format("router id 10.0.0.{};\nprotocol device {{}}\nprotocol bfd {{}}\n", n);
    if (n == 1) {
      text += R"(include "made/AS10.conf";
        protocol kernel { merge paths on; ipv4 { export all; }; }
        protocol kernel { merge paths on; ipv6 { export all; }; })";
    } else {
      text += "define TESSERA_ROUTER_IPV4 = 10.0.0.1;\ndefine TESSERA_ROUTER_IPV6 = fd00::1;\n" +
              read_text(folder / fmt::format("made/AS10-front-10.0.0.{}.conf", n));
    }
    if (n == 4) text += read_text(folder / "made/AS10-front-fd00::4.conf");
    if (n != 3) boost::erase_all(text, "disabled;");
    folder.write(fmt::format("{}.conf", n), text);
  }
  const Finished finished =
      run_in(folder, "'" TESSERA_SOURCE_DIR "/tests/plan/plan_cli/run-routers'");
  ASSERT_EQ(finished.exit_code, 0) << finished.err;
  std::map<std::string, std::set<std::string>> ways;
  for (const auto& route : nlohmann::json::parse(read_text(folder / "1.routes"))) {
    for (const auto& hop : route.value("nexthops", nlohmann::json::array({route})))
      ways[route["dst"]].insert(hop["gateway"]);
  }
  EXPECT_EQ(ways, (decltype(ways){{"192.0.2.1", {"10.0.0.2", "10.0.0.4"}},
                                  {"2001:db8:10::1", {"fd00::4"}}}));

  folder.write("sites.csv", read_text(folder / "sites.csv") + "front,10,192.0.3.1,10.0.0.5\n");
  EXPECT_THAT(run_plan(folder, "routers --sites sites.csv --out made").err,
              testing::HasSubstr("in a prefix of its relay"));
}

}  // namespace
}  // namespace tessera::plan
