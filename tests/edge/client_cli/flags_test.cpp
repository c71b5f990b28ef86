// `--config`, `keygen`, and what is refused of the flags for TCP.
#include "client_cli/rig.h"
#include "config/key_file.h"

namespace tessera::e2e {
namespace {

class Flags : public Rig {
 protected:
  std::filesystem::path config(const std::string& text) {
    write_file(scratch_ / "client.toml", bytes_of_text(text));
    return scratch_ / "client.toml";
  }
  static void expect_refusal(const Command& command, const std::string& message) {
    const Finished finished = run(command);
    EXPECT_EQ(finished.code, 2);
    EXPECT_THAT(finished.err, testing::HasSubstr(message));
  }
};

TEST_F(Flags, AFileGivesFlagsAndTheCommandLineWins) {
  start_relays();
  const auto file = config(fmt::format(R"(roster = "{}"
state = "state"
blocks = "unused"
history = 7
relays-only = true
headers = false
metrics = 0
neighbour = ["127.0.0.1:9", "tcp://127.0.0.1:9"])",
                                       files_.roster_file().string()));
  const Process follower(
      {"tessera-client", "follow", "--blocks", scratch_ / "blocks", "--config", file});
  ASSERT_TRUE(eventually([&] { return last(follower, "status", "state") == "fresh"; }))
      << follower.err();
  const Json status =
      Json::parse(run({"tessera-client", "status", "--json", "--state", scratch_ / "state"}).out);
  EXPECT_EQ(status["neighbours"][0]["address"], "127.0.0.1:9");
  EXPECT_EQ(status["neighbours"][1]["address"], "tcp://127.0.0.1:9");
  EXPECT_TRUE(exists(scratch_ / "blocks"));
  EXPECT_FALSE(exists(scratch_ / "unused"));
}

TEST_F(Flags, AFilesMistakesAreNamed) {
  create(2, "", kRegtest);
  for (const auto& [text, message] : {
           std::pair{"\nnode_rcp = 'x'", "client.toml:2"},
           {"config = 'other.toml'", "config"},
           {"relays_only = 'yes'", "client.toml:1"},
           {"state = ['a', 'b']", "one value"},
           {"on_tip = 'a'\non-tip = 'b'", "twice"},
           {"serve = '127.0.0.1:9'\nserve_outside_port = 1.5", "client.toml:2"},
           {"serve_tcp = '127.0.0.1:9'", "--serve"},
       }) {
    expect_refusal(client("bridge", {"--config", config(text)}), message);
  }
  expect_refusal(client("follow", {"--config", scratch_ / "absent"}), "absent");
}

TEST_F(Flags, AnEmptyPathIsRefused) {
  create(2, "", kRegtest);
  for (const std::string flag : {"--state", "--key", "--blocks", "--mempool", "--config"})
    expect_refusal(client("follow", {flag, ""}), flag + ": the path is empty");
  expect_refusal(client("bridge", {"--rpc", "0", "--rpc-credentials", ""}), "the path is empty");
}

TEST_F(Flags, NothingThatWouldPassByAProxyIsTaken) {
  create(2, "", kRegtest);
  const Command bridge = client("bridge", {"--listen", "0", "--proxy", "socks5://127.0.0.1:9"});
  expect_refusal(bridge, "[[server]]");
  for (const auto& [flag, value] : {std::pair{"--neighbour", "127.0.0.1:9"},
                                    {"--serve", "127.0.0.1:9"},
                                    {"--bind", "127.0.0.1"},
                                    {"--hidden-bind", "127.0.0.2"},
                                    {"--connect", "node.test:9"},
                                    {"--node-rpc", "http://node.test:9"}}) {
    expect_refusal(bridge + Command{"--neighbour", "tcp://a.test:9", flag, value}, "proxy");
  }
  expect_refusal(client("follow", {"--proxy", ""}), "socks5://HOST:PORT");
  expect_refusal(client("follow", {"--neighbour", "tcp://a.test"}), "tcp://HOST:PORT");
}

TEST_F(Flags, KeygenWritesAKeyAndReplacesNone) {
  const Command keygen{"tessera-client", "keygen", scratch_ / "pool.key"};
  const Finished first = run(keygen);
  expect_refusal(keygen, "exists already");
  EXPECT_EQ(first.out,
            config::to_text(config::load_key(scratch_ / "pool.key").public_key()) + "\n");
}

}  // namespace
}  // namespace tessera::e2e
