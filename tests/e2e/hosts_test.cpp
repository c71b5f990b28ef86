// Settings that `check` passes must run, on servers as they come.
#include "config/addresses.h"
#include "e2e/network.h"
#include "net/udp.h"

namespace tessera::e2e {
namespace {

class Hosts : public Network {
 protected:
  void SetUp() override {
    create(2);
    plain_ = read_text(files_.relay_file(0));
  }
  // CLIENTS and MESH stand for relay 0's ports on the roster.
  void set(std::string_view settings) const {
    const wire::RosterRelay& self = files_.roster->relays.front();
    const std::string more =
        fmt::format(fmt::runtime(settings), fmt::arg("CLIENTS", self.addresses.front().port),
                    fmt::arg("MESH", self.mesh_addresses.front().port));
    write_file(files_.relay_file(0), bytes_of_text(plain_ + more + "\n"));
  }

  std::string plain_;
};

TEST_F(Hosts, WildcardsWorkAloneTogetherAndInAnyOrder) {
  if (!std::filesystem::exists("/proc/net/if_inet6")) GTEST_SKIP() << "This host has no ::1.";
  set("[lab]\nallow_no_gate = true");
  start(1);
  bool first = true;
  for (const std::string settings :
       {"listen = ['[::]:{CLIENTS}']\nmesh_listen = ['[::]:{MESH}']",
        "listen = ['0.0.0.0:{CLIENTS}', '[::]:{CLIENTS}']\nmesh_listen = ['0.0.0.0:{MESH}']",
        "listen = ['127.0.0.1:{CLIENTS}', '0.0.0.0:{CLIENTS}']\n"
        "mesh_listen = ['[::1]:{MESH}', '127.0.0.1:{MESH}', '127.0.0.1:{MESH}']"}) {
    SCOPED_TRACE(settings);
    set(settings + "\n[lab]\nallow_no_gate = true");
    ASSERT_THAT(operate("check", 0), Succeeds());
    start(0);
    ASSERT_TRUE(becomes_ready(0));
    EXPECT_THAT(operate("check", 0), Succeeds());
    if (std::exchange(first, false)) submit_prefix();
    extend(1, 3000, {"--relay", "0"});
    crash(0);
  }
}

TEST_F(Hosts, CheckRefusesWhatCouldNotRun) {
  const Descriptor taken = net::bind_udp(*wire::parse_endpoint("127.0.0.1"));
  const std::string taken_list = config::to_text({net::local_address(taken.get())});
  for (const auto& [settings, message] : std::vector<std::pair<std::string, std::string>>{
           {"listen = '0.0.0.0:{MESH}'", "cannot share"},
           {"listen = '192.0.2.1:{CLIENTS}'", "for listen: Cannot assign"},
           {"mesh_listen = " + taken_list, "for mesh_listen: Address already in use"},
           {"control_socket = 'missing/control'", "for control_socket: No such file"},
           {"control_socket = 'relay.key'", "is not a socket"},
           {"data_dir = 'relay.key/data'", "for data_dir: Not a directory"},
           {"xdp_interfaces = ['absent0']", "absent0 for xdp_interfaces: No such device"},
           {"uplink_mbit = 1e-300", "must be from"},
           {"[validator]\nurl = 'http://127.0.0.1:1'\ncredentials_file = '.'", "readable by"}}) {
    plain_ = "id = 0\nroster = '../roster.toml'\nkeys = 'relay.key'\nmonitor = 'off'\n";
    set(settings);
    EXPECT_THAT(operate("check", 0), Exits(2, message)) << settings;
  }
}

TEST_F(Hosts, CheckRefusesDataThatARestartWouldRefuse) {
  set("");
  start(0);
  start(1);
  ASSERT_TRUE(becomes_ready(0));
  submit_prefix();
  EXPECT_THAT(operate("check", 0), Succeeds());
  set("[validator]\nurl = 'http://127.0.0.1:1'");
  EXPECT_THAT(operate("check", 0), Exits(2, "another kind of validator"));
}

TEST_F(Hosts, ARosterAddressThatTheServerLacksIsTakenOnTheWildcard) {
  replace_in(files_.roster_file(), "127.0.0.1", "192.0.2.1");
  EXPECT_THAT(operate("check", 0), Exits(0, "clients  [\"0.0.0.0:"));
}

// NOLINTNEXTLINE(bugprone-command-processor): each line is the test's own.
int shell(const std::string& line) { return std::system(line.c_str()); }

TEST_F(Hosts, TheUplinkIsTheInterfacesSpeedUnlessItIsSet) {
  EXPECT_THAT(operate("check", 0), Exits(0, "uplink   uncapped"));
  if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "it needs privileges, to make namespaces";
  ASSERT_EQ(shell("ip link set lo up && ip link add port type veth peer name other && "
                  "ip address add 192.0.2.1/24 dev port && ip link set port up"),
            0);
  set("listen = '192.0.2.1:{CLIENTS}'");
  EXPECT_THAT(operate("check", 0), Exits(0, "uplink   10000 Mbit/s, the speed of port"));
  set("listen = '192.0.2.1:{CLIENTS}'\nuplink_mbit = 250");
  EXPECT_THAT(operate("check", 0), Exits(0, "uplink   250 Mbit/s\n"));
}

// The card states no speed, as a bridge without ports does not.
TEST_F(Hosts, TheUplinkIsThatOfTheRouteAndNeverATunnelsClaim) {
  if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP();
  ASSERT_EQ(shell("ip link set lo up && ip link add card up type bridge && "
                  "ip address add 10.9.0.2/24 dev card && "
                  "ip link add port up type veth peer name other && ip link set other up && "
                  "ip address add 10.9.1.2/24 dev port && ip tuntap add vpn mode tun && "
                  "ip address add 10.9.2.2/24 dev vpn && ip link set vpn up"),
            0);
  replace_in(files_.roster_file(), "127.0.0.1", "192.0.2.1");
  for (const auto& [way, uplink] : {std::pair("card", "uplink   uncapped"),
                                    {"port", "uplink   10000 Mbit/s, the speed of port"},
                                    {"vpn", "uplink   uncapped"}}) {
    ASSERT_EQ(shell(fmt::format("ip route replace default dev {}", way)), 0);
    EXPECT_THAT(operate("check", 0), Exits(0, uplink)) << way;
  }
}

TEST_F(Hosts, AnAddressIsNotItsOwnBecauseItCanBeBound) {
  if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP();
  ASSERT_EQ(shell("ip link set lo up && echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind && "
                  "echo 1 >/proc/sys/net/ipv6/ip_nonlocal_bind"),
            0);
  replace_in(files_.roster_file(), "127.0.0.1", "192.0.2.1");
  replace_in(files_.roster_file(), "[::1]", "[2001:db8::1]");
  EXPECT_THAT(operate("check", 0), Exits(0, "clients  [\"0.0.0.0:"));
  EXPECT_THAT(operate("check", 0), Exits(0, "\"[::]:"));
  set("listen = '10.9.0.2:{CLIENTS}'");
  EXPECT_THAT(operate("check", 0), Exits(0, "is not an address of this host"));
}

TEST_F(Hosts, AnAddressIsNotItsOwnBecauseItsRouteIsLocal) {
  if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP();
  ASSERT_EQ(shell("ip link set lo up && ip route add local 2001:db8::/64 dev lo"), 0);
  replace_in(files_.roster_file(), "[::1]", "[2001:db8::1]");
  EXPECT_THAT(operate("check", 0), Exits(0, "\"[::]:"));
}

}  // namespace
}  // namespace tessera::e2e
