#include "transfer/roster_exchange.h"

#include <gtest/gtest.h>

#include <deque>

#include "wire/dispatch.h"

namespace tessera::transfer {
namespace {

using wire::RosterPiece;

class RosterExchange : public testing::Test, wire::Outbox {
 protected:
  RosterExchange() {
    roster_.signers.keys = {signer_.public_key()};
    const std::vector<wire::Endpoint> addresses(4);
    for (wire::RelayId id = 0; id < wire::kMaxRelays; ++id) {
      roster_.relays.push_back({id, {}, addresses, addresses});
    }
    for (uint32_t serial = 1; serial <= 4; ++serial) {
      roster_.pools.resize(size_t{350} * serial, {"a pool"});
      wire::Edition edition = wire::Edition::next_of(roster_);
      edition.sign(roster_.chain, signer_);
      roster_.editions.push_back(edition.bytes());
      if (serial == 1) first_ = std::make_shared<wire::Roster>(roster_);
    }
  }

  void send_train(const wire::Path& /*path*/, ByteView datagram, size_t /*stride*/) override {
    if (lose_every_ == 0 || ++sent_ % lose_every_ != 0)
      air_.emplace_back(datagram.begin(), datagram.end());
  }
  // Asks holder 0 once, and delivers all that follows.
  void turn(RosterFetch& fetch, bool by_client) {
    wire::Channel down{.outbox = this, .to_client = by_client};
    for (fetch.ask(0, up_); !air_.empty(); air_.pop_front()) {
      wire::dispatch(
          wire::Sealed::split(air_.front()).value(),
          [&](const wire::AskRoster& ask) { given_ += send_roster(down, roster_, ask); },
          [&](const wire::AskNextRoster& ask) { given_ += send_roster(down, roster_, ask.next()); },
          [&](const RosterPiece& piece) { fetch.on_piece(0, up_, piece); });
    }
  }

  wire::SecretKey signer_{{1}};
  wire::Roster roster_{ledger::ChainParams::tessera()};
  wire::RosterPtr first_;
  wire::Channel up_{.outbox = this};
  std::deque<Bytes> air_;
  uint32_t lose_every_ = 0;
  uint32_t sent_ = 0;
  uint32_t given_ = 0;
};

TEST_F(RosterExchange, AClientIsGivenNoPoolsAndNothingOnceItIsUpToDate) {
  RosterFetch fetch(first_, false);
  turn(fetch, true);
  const wire::RosterPtr taken = fetch.take();
  ASSERT_TRUE(taken);
  EXPECT_EQ(taken->editions, roster_.editions);
  EXPECT_EQ(std::exchange(given_, 0), 3 * (roster_.editions[0].size() / RosterPiece::kBytes + 1));
  turn(fetch, true);
  EXPECT_EQ(given_, 0);
  wire::Channel down{.outbox = up_.outbox, .to_client = true};
  EXPECT_EQ(send_roster(down, roster_, {4, wire::RosterPart::pools}), 0);
}

TEST_F(RosterExchange, ARelayGetsThePoolsTooDespiteLossAndAHolderThatStalls) {
  RosterFetch fetch(first_, true);
  const Bytes junk(RosterPiece::kBytes);
  fetch.ask(1, up_);
  fetch.on_piece(1, up_, {{2}, RosterPiece::Then::more_follow, junk});
  air_.clear();
  lose_every_ = 7;
  wire::RosterPtr taken;
  for (int turns = 0; turns < 100 && !taken; ++turns) {
    turn(fetch, false);
    taken = fetch.take();
  }
  ASSERT_TRUE(taken);
  EXPECT_EQ(taken->serial(), 4);
  EXPECT_EQ(wire::choose_roster(*first_, *taken, true).roster->pools, roster_.pools);
}

// Release 0.2.0 has a hash where the link's mark is.
TEST_F(RosterExchange, AnEditionWithNoLinkIsTakenOnlyByARelayAndFromHalfOfItsPeers) {
  roster_.relays.resize(8);
  roster_.pool_lists = {wire::encode_pools(roster_.pools)};
  roster_.editions.clear();
  for (uint32_t serial = 1; serial <= 2; ++serial) {
    wire::Edition edition = wire::Edition::next_of(roster_);
    edition.content.at(sizeof serial + sizeof(ledger::Hash)) = 0;
    edition.sign(roster_.chain, signer_);
    roster_.editions.push_back(edition.bytes());
    if (serial == 1) first_ = std::make_shared<wire::Roster>(roster_);
  }
  ASSERT_FALSE(wire::Edition::last_of(roster_).has_link());
  for (const bool is_relay : {false, true}) {
    RosterFetch fetch(first_, is_relay);
    for (const HolderId peer : {1, 1, 1, 1, 2, 3, 4}) {
      EXPECT_FALSE(fetch.take());
      fetch.ask(peer, up_);
      fetch.on_piece(peer, up_, {{2}, RosterPiece::Then::done, roster_.editions[1]});
    }
    EXPECT_EQ(fetch.take() != nullptr, is_relay);
  }
}

}  // namespace
}  // namespace tessera::transfer
