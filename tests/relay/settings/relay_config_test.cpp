#include "settings/relay_config.h"

#include <sys/mman.h>

#include "config/key_file.h"
#include "deployment/deployment.h"
#include "support/scratch.h"

namespace tessera::settings {
namespace {

using namespace config;
using namespace deployment;

class RelayFile : public testing::Test {
 protected:
  RelayConfig load(std::string_view more, std::string_view keys = "'relay-0/relay.key'") const {
    return load_relay_config(scratch_.write(
        "relay.toml", fmt::format("id = 0\nroster = 'roster.toml'\nkeys = {}\n{}", keys, more)));
  }

  Scratch scratch_;
  Deployment made_ = create_deployment(scratch_ / "", {.relays = {{}, {}}});
};

TEST_F(RelayFile, DefaultsAreSafe) {
  const RelayConfig config = load("");
  EXPECT_TRUE(wire::is_loopback(*config.monitor));
  EXPECT_EQ(config.retain_blocks, 0);
  EXPECT_FALSE(config.lab.allow_no_gate);
  EXPECT_EQ(config.data_dir, scratch_ / "data");
}

TEST_F(RelayFile, NeedsTheRostersKey) {
  EXPECT_THAT([&] { load("", "'relay-1/relay.key'"); },
              Refuses(":3: keys must include the secret"));
  EXPECT_THAT([&] { load("", "['relay-0/relay.key', 'relay-0/relay.key']"); }, Refuses("twice"));
  EXPECT_EQ(load("", "['relay-1/relay.key', 'relay-0/relay.key']").keys.size(), 2);
}

TEST_F(RelayFile, AReloadRefusesWhatNeedsARestart) {
  const RelayConfig running = load("");
  load("[lab]\nclock_skew_s = -1.5");
  EXPECT_EQ(reload_relay_config(running).lab.clock_skew, -1500ms);
  load("data_dir = 'elsewhere'");
  EXPECT_THAT([&] { reload_relay_config(running); }, Refuses("changing data_dir needs a restart"));
  load("floor_dir = '.'");
  EXPECT_THAT([&] { reload_relay_config(running); }, Refuses("changing floor_dir needs a restart"));
}

TEST_F(RelayFile, AReloadDoesNotMindThatTheCoresHaveChanged) {
  RelayConfig running = load("");
  ++running.validation_threads;
  EXPECT_NO_THROW(reload_relay_config(running));
  load("validation_threads = 1");
  EXPECT_THAT([&] { reload_relay_config(running); }, Refuses("validation_threads needs a restart"));
}

TEST_F(RelayFile, AChildInheritsTheSettingsInForceAndNotTheFiles) {
  const Descriptor memory(memfd_create("settings", 0));
  share_config(memory.get(), load("uplink_mbit = 1000  # The longer of the two."));
  const RelayConfig accepted = load("uplink_mbit = 5");
  share_config(memory.get(), accepted);
  std::filesystem::remove_all(scratch_ / "");
  const RelayConfig inherited = read_shared_config(memory.get());
  EXPECT_EQ(inherited.uplink_mbit, 5);
  EXPECT_EQ(inherited.keys.at(0).public_key(), accepted.keys.at(0).public_key());
}

TEST(KeyFile, IsPrivateAndNeverOverwritten) {
  const Scratch scratch;
  const wire::SecretKey key = create_key(scratch / "key");
  EXPECT_THAT([&] { create_key(scratch / "key"); }, Refuses("never overwritten"));
  EXPECT_EQ(load_key(scratch / "key").public_key(), key.public_key());
  std::filesystem::permissions(scratch / "key", std::filesystem::perms{0640});
  EXPECT_THAT([&] { load_key(scratch / "key"); }, Refuses("chmod 600"));
}

TEST(KeyFile, TakesFilesAsPeopleSaveThem) {
  const Scratch scratch;
  wire::Seed seed;
  seed.fill(0xaa);
  const auto file = scratch.write("key", "\xEF\xBB\xBF" + std::string(64, 'A') + "\r\n\r\n", 0600);
  EXPECT_EQ(load_key(file).public_key(), wire::SecretKey(seed).public_key());
  EXPECT_THAT([&] { load_key(scratch.write("short", "abcd", 0600)); }, Refuses("not a key file"));
}

}  // namespace
}  // namespace tessera::settings
