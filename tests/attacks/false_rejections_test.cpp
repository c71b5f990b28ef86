// Near relays call a valid block rejected, while the honest ones are still at work on it.
#include "story.h"
#include "wire/carried.h"

namespace tessera::sim {
namespace {

class FalseRejections : public Story {
 protected:
  static constexpr size_t kBytes = 1'500'000;  // 4 s of the thin uplink
  static constexpr Line kThin{.up_mbit = 3};

  // The checker's deadline for a chain allows nothing for a volunteer's thin uplink.
  FalseRejections() : Story({.relays = 5, .block_bytes = kBytes, .has_deadlines = false}) {}

  // The first so many relays take nothing from that client, and reject each of its offers.
  Interference lie_to(const ClientHost& client, wire::RelayId count) {
    std::vector<Tap> taps;
    for (wire::RelayId relay = 0; relay < count; ++relay) {
      world.observer.expect_lies_from(only(relay));
      taps.push_back({only(client.host()), only(relay), Harm::impairs,
                      [this, relay](Packet& packet) { return hear(relay, packet); }});
      taps.push_back({only(relay), only(client.host()), Harm::impairs,
                      [this, relay](Packet& packet) { return reject(relay, packet); }});
    }
    return apply(taps);
  }
  std::optional<Submitted> result_of(ClientHost& client, const Block& block,
                                     Duration timeout = 20s) {
    client.submit(block, {.timeout = timeout});
    if (!world.run_until([&] { return client.result(block) != nullptr; }, timeout + 1s)) return {};
    return client.result(block)->state;
  }

  ClientHost& thin = world.add_client({.line = kThin});

 private:
  bool hear(wire::RelayId relay, const Packet& packet) {
    if (const auto offer = sealed_message<wire::Offer>(packet)) heard_[relay].push_back(*offer);
    return wire::type_of(packet.bytes) != wire::Type::upload;
  }
  bool reject(wire::RelayId relay, Packet& packet) {
    auto status = sealed_message<wire::OfferStatus>(packet);
    if (!status) return wire::type_of(packet.bytes) != wire::UploadRequest::kType;
    for (const wire::Offer& offer : std::exchange(heard_[relay], {})) {
      const Bytes word = wire::sign(wire::Rejection{relay, offer.nonce, offer.info},
                                    world.roster->chain, world.relay_keys[relay]);
      Packet copy = packet;
      EXPECT_TRUE(forger_.reseal(copy, wire::Type::receipt, encoded(wire::SignedReceipt{word})));
      world.network.inject(copy, 1ms);
    }
    status->state = wire::OfferStatus::State::rejected;
    return forger_.reseal(packet, wire::Type::offer_status, encoded(*status));
  }

  Forger forger_{world};
  std::map<wire::RelayId, std::vector<wire::Offer>> heard_;
};

TEST_F(FalseRejections, DoNotEndASlowUpload) {
  const auto lies = lie_to(thin, 2);
  EXPECT_EQ(result_of(thin, mine({.bytes = kBytes})), Submitted::saved);
}

TEST_F(FalseRejections, NorDoThoseOfMostRelays) {
  const auto lies = lie_to(thin, 3);
  EXPECT_EQ(result_of(thin, mine({.bytes = kBytes})), Submitted::saved);
}

TEST_F(FalseRejections, AreNoVerdictAtATimeOut) {
  const auto lies = lie_to(thin, 2);
  EXPECT_EQ(result_of(thin, mine({.bytes = kBytes}), 1s), Submitted::timed_out);
}

TEST_F(FalseRejections, NorWhileTheOthersWaitForTheParent) {
  const auto lies = lie_to(thin, 2);
  const Block& parent = mine({.bytes = 1000});
  const Block& child = mine_on(parent);
  thin.submit(child);
  world.run_for(5s);
  pool.submit(parent);
  ASSERT_TRUE(world.run_until([&] { return thin.result(child) != nullptr; }, 5s));
  EXPECT_EQ(thin.result(child)->state, Submitted::saved);
}

TEST_F(FalseRejections, DoNotEndAVolunteersSlowUpload) {
  ClientHost& volunteer = world.add_client({.line = kThin, .serves_mbit = 1000});
  ClientHost& victim = world.add_client();
  for (const RelayHost& relay : world.relays)
    world.network.link(volunteer.host(), relay.id()).delay = relay.id() < 2 ? 5ms : 40ms;
  victim.name_neighbour(volunteer);
  const auto hijack = separate(only(victim.host()), relays());
  world.start_all();
  world.run_for(3s);
  const auto lies = lie_to(volunteer, 2);
  EXPECT_EQ(result_of(victim, mine({.bytes = kBytes})), Submitted::saved);
}

}  // namespace
}  // namespace tessera::sim
