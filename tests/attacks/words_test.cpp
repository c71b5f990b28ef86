// Behind a neighbour, blocks that are not the tip come on a relay's signed word too.
#include "attacks/chain_story.h"
#include "wire/catalogue.h"

namespace tessera::sim {
namespace {

template <class Message>
std::vector<Message> messages_in(const std::vector<Packet>& packets) {
  std::vector<Message> messages;
  for (const Packet& packet : packets) {
    if (wire::type_of(packet.bytes) != Message::kType) continue;
    messages.push_back(
        wire::parse<Message>(wire::Sealed::split(packet.bytes).value().payload).value());
  }
  return messages;
}

class Words : public ChainStory {
 protected:
  Words() : ChainStory(1) {}

  Hosts server() const { return only(servers[0]->host()); }
  Hosts victim() const { return only(node.host()); }

  // Two blocks lose a race while the node hears nothing. No announcement describes the first.
  const Block& miss_a_side_branch() {
    const Block& base = publish(mine());
    publish(mine_on(publish(mine_on(publish(mine_on(base))))));
    const auto deaf = separate(victim(), server());
    const Block& first = mine_on(base);
    const Block& second = mine_on(first);
    pool.submit(first);
    pool.submit(second);
    world.run_for(1s);
    EXPECT_TRUE(servers[0]->holds(second));
    return first;
  }
  // How often the node asks about it before it asks for its bytes.
  ptrdiff_t questions_about(const Block& block) {
    const Recording sent = record(world, victim(), server());
    EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
    const std::vector<Packet> before(
        sent->begin(), std::ranges::find(*sent, wire::Type::request, [](const Packet& each) {
          return wire::type_of(each.bytes);
        }));
    return std::ranges::count_if(messages_in<wire::Describe>(before), [&](const auto& question) {
      return std::ranges::count(question.blocks, block.hash) > 0;
    });
  }
};

TEST_F(Words, AServerHasOneForEachBlockBeforeItIsAsked) {
  const auto cut_off = separate(victim(), relays());
  world.run_for(4s);
  EXPECT_EQ(questions_about(miss_a_side_branch()), 1);
}

TEST_F(Words, WithoutOneANeighboursDescriptionIsOnlyTheLastResort) {
  const auto no_words = [](Packet& packet) {
    return wire::type_of(packet.bytes) != wire::Word::kType;
  };
  const auto cut_off = separate(victim(), relays());
  const auto earlier_release = apply({{relays(), server(), Harm::none, no_words}});
  world.run_for(4s);
  EXPECT_EQ(questions_about(miss_a_side_branch()), 2);
}

// The node has had the word on the block, and none of its bytes.
TEST_F(Words, UnderAReplacedKeyVouchForNothing) {
  const auto cut_off = separate(victim(), relays());
  world.run_for(4s);
  auto starved = apply({block_bodies(server(), victim())});
  const Block& block = mine();
  pool.submit(block);
  world.run_for(2s);
  wire::Roster roster = *world.roster;
  for (wire::RosterRelay& relay : roster.relays)
    relay.keys = {wire::SecretKey(wire::Seed{1, relay.id}).public_key()};
  node.set_roster(roster);
  world.run_for(1s);
  starved.lift();
  const auto unheard = apply({{server(), victim(), Harm::severs, [](Packet&) { return true; }}});
  EXPECT_FALSE(world.run_until([&] { return node.holds(block); }, 10s));
}

// An announcement names eight. A server of an earlier release can bring only their signed sizes.
TEST_F(Words, WithoutThemRivalsThatNoAnnouncementNamesStillCome) {
  const auto cut_off = separate(victim(), relays());
  const auto earlier_release =
      apply({{relays(), server(), Harm::none, [](Packet& packet) {
                const auto type = wire::type_of(packet.bytes);
                return type != wire::Word::kType && type != wire::Type::stripe_follows;
              }}});
  const Block& base = publish(mine());
  publish(mine_on(base));
  world.run_for(4s);
  auto deaf = separate(victim(), server());
  std::vector<const Block*> rivals(12);
  for (const Block*& rival : rivals) pool.submit(*(rival = &mine_on(base)));
  world.run_for(2s);
  deaf.lift();
  for (const Block* rival : rivals) EXPECT_TRUE(arrives(*rival, kClientDeadline));
}

}  // namespace
}  // namespace tessera::sim
