// Relays are upgraded one at a time, ahead of their clients. Release 0.1.0 drops any message that
// has a field that it does not know.
#include "story.h"

namespace tessera::sim {
namespace {

class OlderRelease : public Story {
 protected:
  static constexpr size_t kBytes = 300'000;

  OlderRelease() : Story({.block_bytes = kBytes}) {}

  template <class Message, class Field>
  void leave_off(Packet& packet, std::optional<Field> Message::* field) {
    if (auto message = sealed_message<Message>(packet)) {
      (*message.*field).reset();
      forger_.reseal(packet, Message::kType, encoded(*message));
    }
  }
  // Makes these hosts' offers and subscriptions those of 0.1.0.
  Tap speaks_older(Hosts hosts) {
    return {hosts, relays(), Harm::none, [this](Packet& packet) {
              leave_off(packet, &wire::Offer::rtt_ms);
              leave_off(packet, &wire::Subscribe::backup);
              return true;
            }};
  }
  // Fails if a relay sends these hosts anything newer.
  Tap hears_older(Hosts hosts) {
    return {relays(), hosts, Harm::none, [this](Packet& packet) {
              if (auto request = sealed_message<wire::Request>(packet)) {
                EXPECT_FALSE(request->received);
                // The client behind the tap is today's, and must see progress.
                request->received = ++requests * 10'000;
                forger_.reseal(packet, wire::Type::request, encoded(*request));
              } else if (const auto offer = sealed_message<wire::Offer>(packet)) {
                ++offers;
                EXPECT_FALSE(offer->rtt_ms);
              } else if (const auto notice = sealed_message<wire::Notice>(packet)) {
                pushes += notice->data_follows;
                EXPECT_EQ(notice->padding.bytes, 0);
              }
              return true;
            }};
  }

  int requests = 0;
  int offers = 0;
  int pushes = 0;

 private:
  Forger forger_{world};
};

TEST_F(OlderRelease, ItsClientsSubmitAndArePushedTo) {
  ClientHost& submitter = world.add_client();
  ClientHost& follower = world.add_client();
  const Hosts older = only(submitter.host()) | only(follower.host());
  const auto taps = apply({speaks_older(older), hears_older(older)});
  submitter.start();
  follower.start();
  world.run_for(3s);
  const Block& block = mine({.bytes = kBytes});
  submitter.submit(block);
  EXPECT_TRUE(arrives(block, 3s));
  EXPECT_GT(requests, 0);
  EXPECT_GT(pushes, 0);
}

TEST_F(OlderRelease, ItsRelaysUnderstandTheirPeers) {
  const auto taps = apply({hears_older(relays())});
  const auto away = separate(only(0), only(2));
  const Block& block = mine({.bytes = kBytes});
  pool.submit(block, {.first = {0}, .only_first = true});
  EXPECT_TRUE(arrives(block, 3s));
  EXPECT_GT(offers, 0);
  EXPECT_GT(requests, 0);
}

}  // namespace
}  // namespace tessera::sim
