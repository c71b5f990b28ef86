// What becomes of an honest server's datagrams behind each kind of rogue.
#include "adversary/rogue.h"

#include <gmock/gmock.h>

#include "miner/miner.h"
#include "swarm/stand_in.h"
#include "transfer/coding/packer.h"
#include "wire/neighbour_messages.h"

namespace tessera::adversary {
namespace {

using testing::IsEmpty;

class RogueTest : public testing::Test, public wire::Outbox {
 protected:
  RogueTest() {
    wire::DatagramBuffer buffer;
    bad_->send(kWatcher, wire::frame(buffer, wire::Greeting{.secret = kSecret}));
    honest_.send(wire::Attested{.attestation = bytes_of_text("first proof")});
    const wire::PollReply reply{.state = wire::PollReply::State::changed,
                                .rest = bytes_of_text("first tip")};
    bad_->receive({}, honest_.seal(buffer, reply), now_);
    sent_.clear();
  }

  void turn(std::optional<RogueKind> kind) {
    kind_ = kind;
    bad_->advance(now_);
  }
  // The payloads of this type that a watcher would accept, since the last call.
  template <class Message>
  std::vector<Message> heard() {
    kept_ = std::exchange(sent_, {});
    std::vector<Message> messages;
    for (const Bytes& datagram : kept_) {
      const auto sealed = wire::Sealed::split(datagram);
      if (sealed && sealed->type() == Message::kType && sealed->authentic(kSecret))
        messages.push_back(wire::parse<Message>(sealed->payload).value());
    }
    return messages;
  }
  std::vector<Bytes> serve_three_pieces() {
    const std::array ranges{wire::Range{0, 3 * wire::kPieceBytes}};
    transfer::TrainBuffer buffer;
    transfer::Packer({}, forgery_.body, ranges).send_train(honest_, buffer);
    return std::exchange(sent_, {});
  }
  void send_train(const wire::Path& /*path*/, ByteView train, size_t stride) override {
    for (; !train.empty(); train = train.subspan(sent_.back().size())) {
      append(sent_.emplace_back(), train.first(std::min(stride, train.size())));
    }
  }

  static constexpr wire::Secret kSecret{1, 2};
  static constexpr wire::Path kWatcher{.remote = {.port = 9}, .local = 1};
  wire::RosterPtr roster_ = StandIn().roster();
  miner::Mined mined_ = miner::Miner(roster_->chain, {.block_bytes = 5000})
                            .mine({.bytes = 5000, .flaw = miner::Flaw::overpay});
  Forgery forgery_{mined_.bytes, mined_.work, mined_.height, *roster_};
  Instant now_{1s};
  std::optional<RogueKind> kind_;
  std::vector<Bytes> sent_;
  std::vector<Bytes> kept_;
  std::unique_ptr<swarm::Middleman> bad_ =
      rogue({1, [this](Instant) { return kind_; }, [this](Instant) { return &forgery_; }}, *this);
  wire::Channel honest_{
      .outbox = bad_.get(), .path = kWatcher, .session = {.secret = kSecret}, .to_client = true};
};

TEST_F(RogueTest, SilentStillTalksToRelaysAndLeaveDoesNot) {
  turn(RogueKind::silent);
  EXPECT_THAT(serve_three_pieces(), IsEmpty());
  bad_->send({}, Bytes(50));
  EXPECT_EQ(std::exchange(sent_, {}).size(), 1);
  turn(RogueKind::leave);
  bad_->send({}, Bytes(50));
  EXPECT_THAT(sent_, IsEmpty());
  EXPECT_FALSE(bad_->receive({}, Bytes(50), now_));
  turn(std::nullopt);
  EXPECT_EQ(serve_three_pieces().size(), 3);
}

TEST_F(RogueTest, StallAnnouncesAndTrickles) {
  turn(RogueKind::stall);
  honest_.send(wire::Have{});
  EXPECT_EQ(heard<wire::Have>().size(), 1);
  EXPECT_EQ(serve_three_pieces().size(), 1);
  EXPECT_THAT(serve_three_pieces(), IsEmpty());
  bad_->advance(now_ + 250ms);
  EXPECT_EQ(serve_three_pieces().size(), 1);
}

TEST_F(RogueTest, CorruptSpoilsEveryPiece) {
  const std::vector<Bytes> right = serve_three_pieces();
  turn(RogueKind::corrupt);
  EXPECT_THAT(serve_three_pieces(), testing::Pointwise(testing::Ne(), right));
}

TEST_F(RogueTest, PaddedGivesATrueBranchOfTheGreatestLength) {
  turn(RogueKind::padded);
  wire::DatagramBuffer buffer;
  wire::Channel asker{.session = {.secret = kSecret}};
  const auto passed = bad_->receive(kWatcher, asker.seal(buffer, wire::AskAttestation{{1}}), now_);
  const wire::Sealed sealed = wire::Sealed::split(passed.value()).value();
  ASSERT_TRUE(sealed.authentic(kSecret));
  const wire::Nonce nonce = wire::parse<wire::AskAttestation>(sealed.payload).value().nonce;
  const wire::Branch above{{2}, {3}};
  honest_.send(wire::Attested{.nonce = nonce, .branch = above});
  const wire::Attested answer = heard<wire::Attested>().at(0);
  EXPECT_EQ(answer.branch.size(), answer.branch.capacity());
  EXPECT_EQ(wire::root_of({1}, answer.branch), wire::root_of(nonce, above));
}

TEST_F(RogueTest, WithholdingPassesOnlyAttestations) {
  turn(RogueKind::withholding);
  honest_.send(wire::Have{});
  EXPECT_THAT(serve_three_pieces(), IsEmpty());
  honest_.send(wire::Attested{});
  EXPECT_EQ(heard<wire::Attested>().size(), 1);
}

TEST_F(RogueTest, OldRepeatsItsFirstWordsUnderATrueSeal) {
  turn(RogueKind::old);
  honest_.send(wire::Have{.announcement = bytes_of_text("new tip")});
  EXPECT_TRUE(
      std::ranges::equal(heard<wire::Have>().at(0).announcement, bytes_of_text("first tip")));
  honest_.send(wire::Attested{.attestation = bytes_of_text("new proof")});
  const std::vector<wire::Attested> proofs = heard<wire::Attested>();
  ASSERT_EQ(proofs.size(), 1);
  EXPECT_TRUE(std::ranges::equal(proofs[0].attestation, bytes_of_text("first proof")));
}

TEST_F(RogueTest, InvalidAnnouncesAndServesABlockThatNoRelaySigned) {
  turn(RogueKind::invalid);
  const ByteView claim = heard<wire::Have>().at(0).announcement;
  EXPECT_EQ(wire::peek<wire::Announcement>(claim).value().holdings.tip.header.hash(), mined_.hash);
  EXPECT_FALSE(wire::verify<wire::Announcement>(claim, *roster_));
  wire::DatagramBuffer buffer;
  wire::Channel watcher{.session = {.secret = kSecret}};
  EXPECT_FALSE(bad_->receive(
      kWatcher, watcher.seal(buffer, wire::Request{.block = mined_.hash, .ranges = {{0, 5000}}}),
      now_));
  EXPECT_EQ(sent_.size(), 5);
}

}  // namespace
}  // namespace tessera::adversary
