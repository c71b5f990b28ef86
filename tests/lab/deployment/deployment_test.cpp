#include "deployment/deployment.h"

#include <gmock/gmock.h>

#include "config/key_file.h"
#include "config/roster_file.h"
#include "settings/relay_config.h"
#include "support/scratch.h"

namespace tessera::deployment {
namespace {

using namespace config;
using namespace settings;

TEST(Deployment, EveryFileLoads) {
  const Scratch scratch;
  const Deployment made = create_deployment(scratch / "d", {.relays = {{}, {}, {}}, .pools = 2});
  EXPECT_EQ(to_text(*load_roster(made.roster_file())), to_text(*made.roster));
  EXPECT_EQ(load_key(made.pool_key_file(1)).public_key(), made.roster->pools[1].keys.current);
  for (const wire::RosterRelay& relay : made.roster->relays) {
    const RelayConfig config = load_relay_config(made.relay_file(relay.id));
    EXPECT_EQ(config.id, relay.id);
    EXPECT_EQ(config.listen, relay.addresses);
    EXPECT_EQ(config.data_dir, made.data_dir(relay.id));
    EXPECT_TRUE(wire::is_loopback(*config.monitor));
  }
}

TEST(Deployment, AnExistingOneIsLeftAlone) {
  const Scratch scratch;
  const Deployment made = create_deployment(scratch / "d", {.relays = {{}}});
  EXPECT_THAT([&] { create_deployment(made.dir, {.relays = {{}, {}}}); },
              Refuses("exists already"));
  EXPECT_EQ(to_text(*load_roster(made.roster_file())), to_text(*made.roster));
  EXPECT_FALSE(std::filesystem::exists(made.relay_dir(1)));
}

}  // namespace
}  // namespace tessera::deployment
