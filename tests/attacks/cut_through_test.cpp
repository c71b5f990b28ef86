// A pool reaches only relay 0, which passes its push on to the others as it comes.
#include "attacks/story.h"
#include "wire/passed_offer.h"

namespace tessera::sim {
namespace {

class CutThrough : public Story {
 protected:
  static constexpr size_t kBytes = 140'000;
  // An undisturbed block is everywhere in 0.1 s, and a request that fails costs more than the rest.
  static constexpr Duration kPrompt = 300ms;

  CutThrough() : Story({.block_bytes = kBytes}) {}

  const Block& mine_and_send_most_ahead() {
    const Block& block = mine({.bytes = kBytes});
    std::vector<ledger::TxPtr> transactions = miner::loose_transactions(*block.block);
    transactions.resize(transactions.size() - 10);
    pool.send_ahead(transactions);
    world.run_for(3s);
    return block;
  }
  // `pass` is told whether relay 0 has offered the whole block yet.
  Interference tap_the_mesh(Harm harm, const std::function<bool(Packet&, bool offered)>& pass) {
    return apply({{only(0), others, harm, [pass, offered = Hosts()](Packet& packet) mutable {
                     if (sealed_message<wire::PeerOffer>(packet)) offered.set(packet.to);
                     return pass(packet, offered[packet.to]);
                   }}});
  }
  bool reaches_the_others(const Block& block) {
    pool.submit(block);
    return world.run_until(
        [&] { return world.relays[1].holds(block) && world.relays[2].holds(block); }, kPrompt);
  }
  uint64_t passed() { return world.relays[0].report().events["pushes_passed"]; }

  const Hosts others = relays() & ~only(0);
  const Interference far = separate(only(pool.host()), others);
};

TEST_F(CutThrough, PeersNeedNothingElseOfTheFirstRelay) {
  const Block& block = mine_and_send_most_ahead();
  const auto dies = tap_the_mesh(Harm::impairs, [](Packet&, bool offered) { return !offered; });
  EXPECT_TRUE(reaches_the_others(block));
}

TEST_F(CutThrough, APushOfWhichNothingComesHoldsNothingUp) {
  const Block& block = mine_and_send_most_ahead();
  const auto loses = tap_the_mesh(Harm::none, [](Packet& packet, bool offered) {
    return offered || wire::type_of(packet.bytes) != wire::Type::upload;
  });
  EXPECT_TRUE(reaches_the_others(block));
  EXPECT_EQ(passed(), 1);
}

TEST_F(CutThrough, WrongBytesSpoilNoOtherDownload) {
  const Block& block = mine_and_send_most_ahead();
  Forger forger(world);
  const auto spoils = tap_the_mesh(Harm::none, [&](Packet& packet, bool offered) {
    const auto sealed = wire::Sealed::split(packet.bytes);
    if (offered || !sealed || sealed->type() != wire::Type::upload) return true;
    Bytes payload(sealed->payload.begin(), sealed->payload.end());
    payload[payload.size() / 2] ^= 1;
    return forger.reseal(packet, wire::Type::upload, payload);
  });
  EXPECT_TRUE(reaches_the_others(block));
  EXPECT_EQ(passed(), 1);
}

TEST_F(CutThrough, ANodesPushIsNotPassedOn) {
  const Block& block = mine_and_send_most_ahead();
  node.submit(block);
  EXPECT_TRUE(arrives(block, 2s));
  EXPECT_EQ(passed(), 0);
}

}  // namespace
}  // namespace tessera::sim
