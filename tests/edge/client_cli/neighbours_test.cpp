// Neighbours as their users run them: real processes, cut apart by the kernel's routes.
#include <net/if.h>

#include <thread>

#include "client_cli/rig.h"
#include "monitor/http.h"
#include "net/udp.h"

namespace tessera::e2e {
namespace {

using testing::HasSubstr;

bool ip(const std::string& words) {
  return run({foreign("/bin/sh"), "-c", "ip " + words}).code == 0;
}

// The relays are at 127.0.0.1. Client N is at 127.0.N.1, and serves on port 8405 if it does.
class NeighbourCommands : public Rig {
 protected:
  void SetUp() override {
    const bool own_network = if_nametoindex("lo") == 1 &&
                             if_indextoname(2, std::array<char, IF_NAMESIZE>{}.data()) == nullptr;
    if (!own_network || !ip("rule add pref 100 lookup local") || !ip("rule del pref 0")) {
      GTEST_SKIP() << "it needs privileges, to change the routes of a network namespace";
    }
    start_relays();
    ASSERT_THAT(submit_all(miner.prefix()), Succeeds());
  }

  static std::string host(int number) { return fmt::format("127.0.{}.1", number); }
  static std::string port(int number) { return host(number) + ":8405"; }
  Command on(int number, const std::string& verb, const Command& more = {}) const {
    return client(verb, Command{"--bind", host(number)} + more);
  }
  // Number 0 stands for the relays.
  static void cut(int from, int to) {
    ASSERT_TRUE(ip(fmt::format("rule add pref 10 from {} to {} blackhole", host(from), host(to))));
  }
  static void separate(int a, int b) {
    cut(a, b);
    cut(b, a);
  }
  static bool logs(const Process& bridge, const std::string& words) {
    return eventually([&] { return bridge.err().find(words) != std::string::npos; });
  }
  Json status() const {
    return Json::parse(
        run({"tessera-client", "status", "--json", "--state", scratch_ / "state"}).out);
  }
  static bool turns(const Process& follower, std::string_view state) {
    return eventually([&] { return last(follower, "status", "state") == state; });
  }
  static bool knows(const Process& follower, const std::string& address) {
    return eventually([&] {
      return last(follower, "neighbours", "addresses").dump().find(address) != std::string::npos;
    });
  }
  miner::Mined mine_at(int number, const Command& more = {}) {
    miner::Mined mined = miner.mine({.bytes = 300'000});
    EXPECT_THAT(run(on(number, "submit", more + Command{block_file(mined.bytes)})), Succeeds());
    return mined;
  }

  miner::Miner miner = small_miner();
};

TEST_F(NeighbourCommands, AHiddenAddressKeepsItsOwnStateAndBringsBlocksAlone) {
  const Process server(on(1, "follow", {"--serve", port(1)}));
  const Command flags{"--state", scratch_ / "state", "--hidden-bind", host(4)};
  const auto kept = scratch_ / "state/hidden/127.0.4.1/neighbours";
  std::optional<Process> pool(on(2, "follow", flags));
  ASSERT_TRUE(eventually([&] { return exists(kept) && file_size(kept) > 0; }));
  ASSERT_TRUE(turns(*pool, "fresh"));
  pool.reset();
  for (const int other : {0, 1}) separate(2, other);
  separate(4, 0);
  pool.emplace(on(2, "follow", flags));
  EXPECT_TRUE(reaches(*pool, mine_at(3).hash.hex()));
  EXPECT_TRUE(eventually([&] { return last(*pool, "route", "via") == "hidden"; }));
  EXPECT_TRUE(turns(*pool, "fresh"));
}

TEST_F(NeighbourCommands, ABridgeTellsWhatItsHiddenAddressBringsAndWhenItIsExposed) {
  const Process server(on(1, "follow", {"--serve", port(1)}));
  const Process bridge(on(2, "bridge",
                          {"--state", scratch_ / "state", "--hidden-bind", host(4), "--listen", "0",
                           "--rpc", "8404", "--on-trouble", "echo hook: $TESSERA_KIND"}));
  ASSERT_TRUE(logs(bridge, "tip " + miner.tip().hex()));
  ASSERT_TRUE(eventually([&] { return status()["hidden"][0]["neighbours"] == 1; }));
  for (const int other : {0, 1}) separate(2, other);
  separate(4, 0);
  // The public address has not noticed yet.
  EXPECT_TRUE(logs(bridge, "came by hidden: " + mine_at(3).hash.hex()));

  const Json call{{"method", "submitblock"}, {"params", {to_hex(miner.mine().bytes)}}};
  monitor::ask(*wire::parse_endpoint("127.0.0.1:8404"), {"POST", "/", call.dump()});
  EXPECT_TRUE(logs(bridge, "hook: exposed"));
  EXPECT_TRUE(logs(bridge, "no relay answers at the local address " + host(2)));
  std::this_thread::sleep_for(4s);
  EXPECT_EQ(status()["troubles"].size(), 2) << "the hidden address works, through its neighbour";
}

TEST_F(NeighbourCommands, OnOneWayPathsABridgesBlocksComeByRelay) {
  const Process server(on(1, "follow", {"--serve", port(1)}));
  const Process bridge(on(2, "bridge", {"--state", scratch_ / "state", "--listen", "0"}));
  ASSERT_TRUE(logs(bridge, "tip " + miner.tip().hex()));
  ASSERT_TRUE(eventually([&] { return status()["neighbours"].size() == 1; }));
  cut(2, 0);
  cut(1, 2);
  ASSERT_TRUE(logs(bridge, "route: one_way"));
  EXPECT_TRUE(logs(bridge, "came by relay: " + mine_at(3).hash.hex()));
}

using NewNetwork = Rig;

TEST_F(NewNetwork, APoolWithAHiddenAddressStaysFreshBeforeTheFirstBlock) {
  start_relays();
  const Process pool(client("follow", {"--hidden-bind", "127.0.4.1"}));
  ASSERT_TRUE(eventually([&] { return last(pool, "status", "state") == "fresh"; }));
  std::this_thread::sleep_for(6s);
  EXPECT_EQ(last(pool, "status", "state"), "fresh");
}

TEST_F(NeighbourCommands, AnAddressThatWouldNotBeHiddenIsRefused) {
  EXPECT_THAT(run(on(2, "follow", {"--hidden-bind", host(2)})), Exits(2, "given twice"));
  EXPECT_THAT(run(client("follow", {"--bind", "0.0.0.0", "--hidden-bind", host(2)})),
              Exits(2, "stands for every address"));
  EXPECT_THAT(run(client("follow", {"--hidden-bind", host(0), "--hidden-bind", "[::1]"})),
              Exits(2, "name the public one"));
  const Process without_bind(client("follow", {"--hidden-bind", host(2)}));
  EXPECT_TRUE(turns(without_bind, "fresh"));
}

TEST_F(NeighbourCommands, AClientFindsOneLosesEveryRelayAndGoesOn) {
  std::optional<Process> server(on(1, "follow", {"--serve", port(1)}));
  const Command state{"--state", scratch_ / "state"};
  Process victim(on(2, "follow",
                    state + Command{"--neighbour-events", "--on-route", "echo via $TESSERA_VIA"}));
  ASSERT_TRUE(knows(victim, port(1)));
  ASSERT_TRUE(turns(victim, "fresh"));

  separate(2, 0);
  ASSERT_TRUE(reaches(victim, mine_at(3).hash.hex()));
  std::this_thread::sleep_for(6s);  // Any relay's own word has run out.
  EXPECT_TRUE(turns(victim, "fresh"));
  EXPECT_TRUE(eventually([&] { return victim.err().ends_with("via relay\nvia neighbours\n"); }));
  EXPECT_EQ(last(victim, "route", "via"), "neighbours");
  // `submit` finds the way through the running client's neighbour.
  ASSERT_TRUE(reaches(victim, mine_at(2, state).hash.hex()));

  // It remembers the neighbour, and gets a block of its own saved that way.
  ASSERT_THAT(victim.stop(), Succeeds());
  const miner::Mined own = mine_at(2, state);
  for (const size_t relay : {0, 1}) EXPECT_TRUE(advertises(relay, own.hash));
  const Process again(on(2, "follow", state));
  EXPECT_TRUE(reaches(again, own.hash.hex()));
  EXPECT_TRUE(turns(again, "fresh"));

  server.reset();
  EXPECT_TRUE(turns(again, "stale"));
  EXPECT_TRUE(eventually([&] { return last(again, "route", "via") == "none"; }));
}

TEST_F(NeighbourCommands, AChainOfNamedOnesServesAClientThatNoRelayEverAnswered) {
  for (const int number : {2, 3, 4}) separate(number, 0);
  const Process last_one(on(4, "follow", {"--neighbour", port(3)}));
  const Process third(on(3, "follow", {"--serve", port(3), "--neighbour", port(2)}));
  const Process second(on(2, "follow", {"--serve", "0.0.0.0:8406", "--neighbour", port(1)}));
  const Process also_second(on(2, "follow", {"--serve", port(2), "--neighbour", "127.0.9.1:8406"}));
  const Process first(on(1, "follow", {"--serve", port(1)}));
  ASSERT_TRUE(reaches(last_one, miner.tip().hex()));
  EXPECT_TRUE(turns(last_one, "fresh"));
  EXPECT_TRUE(reaches(last_one, mine_at(5).hash.hex()));
  const miner::Mined own = mine_at(4, {"--neighbour", port(3), "--key", files_.pool_key_file()});
  EXPECT_TRUE(reaches(last_one, own.hash.hex()));
}

TEST_F(NeighbourCommands, RelaysOnlyKeepsToTheRelays) {
  const Process server(on(1, "follow", {"--serve", port(1)}));
  const Process strict(on(2, "follow", {"--relays-only", "--neighbour-events"}));
  const Process usual(on(3, "follow", {"--neighbour-events"}));
  ASSERT_TRUE(knows(usual, port(1)));
  ASSERT_TRUE(turns(strict, "fresh"));
  separate(2, 0);
  EXPECT_TRUE(turns(strict, "stale"));
  EXPECT_THAT(strict.events("neighbours"), testing::IsEmpty());
}

TEST_F(NeighbourCommands, APoolOrRelaysOnlyKeepsToThoseNamed) {
  const Process own(on(1, "follow", {"--serve", port(1)}));
  const Process stranger(on(2, "follow", {"--serve", port(2)}));
  const Command state{"--state", scratch_ / "state", "--neighbour-events"};
  Process earlier(on(3, "follow", state));
  ASSERT_TRUE(knows(earlier, port(2)));
  ASSERT_THAT(earlier.stop(), Succeeds());

  const Command named{"--neighbour", port(1)};
  const Process pool(on(3, "follow", named + state + Command{"--key", files_.pool_key_file()}));
  const Process strict(on(4, "follow", named + Command{"--relays-only", "--neighbour-events"}));
  ASSERT_TRUE(turns(pool, "fresh") && turns(strict, "fresh"));
  const Process usual(on(5, "follow", named + Command{"--neighbour-events"}));
  ASSERT_TRUE(knows(usual, port(2)));
  for (const int number : {3, 4}) separate(number, 0);
  const std::string mined = mine_at(5).hash.hex();
  for (const Process* follower : {&pool, &strict}) {
    EXPECT_TRUE(reaches(*follower, mined));
    EXPECT_THAT(follower->out(), testing::Not(HasSubstr(port(2))));
  }
}

TEST_F(NeighbourCommands, APortThatTheRelaysCannotReachIsNotListed) {
  separate(7, 0);
  const Process hidden(on(1, "follow", {"--serve", port(7)}));
  ASSERT_TRUE(turns(hidden, "fresh"));
  const Process open(on(2, "follow", {"--serve", port(2)}));
  const Process asker(on(3, "follow", {"--neighbour-events"}));
  ASSERT_TRUE(knows(asker, port(2)));
  EXPECT_THAT(asker.out(), testing::Not(HasSubstr(port(7))));
  EXPECT_TRUE(eventually([&] { return last(hidden, "trouble", "kind") == "serving_port"; }));
  EXPECT_THAT(open.events("trouble"), testing::IsEmpty());
}

TEST_F(NeighbourCommands, APoolHearsWhenOneOfItsAddressesDiesAndWhenItIsBack) {
  const Process pool(on(1, "bridge",
                        {"--bind", host(2), "--key", files_.pool_key_file(), "--listen", "0",
                         "--on-trouble", "echo $TESSERA_KIND ended=$TESSERA_ENDED"}));
  const auto logs = [&](const std::string& text) {
    return eventually([&] { return pool.err().find(text) != std::string::npos; });
  };
  ASSERT_TRUE(logs("route: relay"));
  separate(2, 0);
  EXPECT_TRUE(logs("warning: trouble (address): no relay answers at the local address " + host(2)));
  EXPECT_TRUE(logs("address ended=0"));
  ASSERT_TRUE(ip("rule del pref 10") && ip("rule del pref 10"));
  EXPECT_TRUE(logs("address ended=1"));
  EXPECT_THAT(pool.err(), testing::Not(HasSubstr(host(1))));
}

TEST_F(NeighbourCommands, APortOnAnotherAddressOfTheHostIsListed) {
  const Process server(on(1, "follow", {"--serve", port(7)}));
  const Process asker(on(3, "follow", {"--neighbour-events"}));
  EXPECT_TRUE(knows(asker, port(7)));
}

TEST_F(NeighbourCommands, APortBehindANatIsListedByItsOutsideNumber) {
  const std::string outside = host(1) + ":9405";
  const Descriptor nat = net::bind_udp(*wire::parse_endpoint(outside), {});
  const std::jthread forwarding([&](const std::stop_token& stop) {
    const wire::Path inside{*wire::parse_endpoint(port(1))};
    net::UdpOutbox outbox({nat.get()});
    for (Bytes buffer(wire::kMaxDatagram); !stop.stop_requested();
         std::this_thread::sleep_for(5ms)) {
      const ssize_t size = recv(nat.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (size > 0) outbox.send(inside, ByteView(buffer).first(size));
      outbox.flush();
    }
  });
  const Process server(on(1, "follow", {"--serve", port(1), "--serve-outside-port", "9405"}));
  const Process asker(on(3, "follow", {"--neighbour-events"}));
  EXPECT_TRUE(knows(asker, outside));
  EXPECT_THAT(asker.out(), testing::Not(HasSubstr(port(1))));
}

class NeighbourFlags : public Rig {};

TEST_F(NeighbourFlags, BadOnesAreRefusedByName) {
  create(2);
  for (const auto& [flags, message] : std::vector<std::pair<Command, std::string>>{
           {{"--serve", "127.0.0.1:8405", "--key", files_.pool_key_file()}, "excludes"},
           {{"--serve", "127.0.0.1"}, "--serve must be an address and a port"},
           {{"--serve", "192.0.2.1:8405"}, "192.0.2.1:8405"},
           {{"--serve", "127.0.0.1:8405", "--serve-mbit", "0"}, "--serve-mbit must be from"},
           {{"--serve", "127.0.0.1:8405", "--serve-gb-per-day", "0"},
            "--serve-gb-per-day must be above 0"},
           {{"--serve", "127.0.0.1:8405", "--serve-outside-port", "0"}, "--serve-outside-port"},
           {{"--serve-outside-port", "9405"}, "requires --serve"},
           {{"--neighbour", "224.0.0.1:8405"}, "--neighbour must name one host"},
           {{"--neighbour", "[::1]:8405", "--bind", "127.0.0.1"}, "not of the family"},
           {{"--serve", "127.0.0.1:8405", "--relays-only"}, "excludes"}}) {
    EXPECT_THAT(run(client("follow", flags)), Exits(2, message));
  }
}

}  // namespace
}  // namespace tessera::e2e
