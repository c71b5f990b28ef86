// What the releases stored for a pool with a hidden address and a neighbour.
#include "runner/chains.h"
#include "runner/hidden_addresses.h"
#include "support/paths.h"

namespace tessera::runner {
namespace {

void expect_all(const client::Memory& memory, const ledger::HeaderTree& tree) {
  EXPECT_EQ(memory.tip.value().hex(),
            "04fabb01d4c3694d73f75a457681b91921db36d4aaa817171f51f0eae21ee088");
  for (const ledger::Entry* at = tree.find(*memory.tip); at->height > 60; at = at->parent)
    ASSERT_TRUE(memory.record.was_delivered(tree, *at)) << at->height;
  EXPECT_EQ(memory.relays.size(), 3);
  ASSERT_EQ(memory.neighbours.size(), 1);
  EXPECT_EQ(to_string(memory.neighbours[0].address), "127.0.0.9:9911");
  EXPECT_TRUE(memory.neighbours[0].near);
}

TEST(ReleasedState, OfAPoolWithAHiddenAddressOpensWhole) {
  const auto roster = std::make_shared<wire::Roster>(
      wire::Roster{.chain = kRegtest, .relays = {{.id = 0}, {.id = 1}, {.id = 2}}});
  for (const char* release : {"release-0.3.0", "release-6f7cb8e"}) {
    SCOPED_TRACE(release);
    const Scratch scratch;
    const Options options{.roster = roster, .state = scratch / "state"};
    copy(std::filesystem::path(TESSERA_SOURCE_DIR) / "tests/edge/runner" / release / "hiding",
         options.state, std::filesystem::copy_options::recursive);
    for (int run = 0; run < 2; ++run) {
      State state(options.state, *roster);
      expect_all(state.memory(), *state.headers());
      state.save(state.memory());
      HiddenState hidden(options, wire::parse_endpoint("127.0.3.1:1").value(), [] {});
      const client::HiddenAddress address = hidden.address();
      expect_all(address.memory, *address.headers);
      // The public address has the pool's key instead.
      EXPECT_TRUE(std::ranges::any_of(address.memory.relays,
                                      [](auto& relay) { return relay.ticket.has_value(); }));
      EXPECT_FALSE(address.exposed);
    }
  }
}

}  // namespace
}  // namespace tessera::runner
