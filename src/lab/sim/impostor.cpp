#include "sim/impostor.h"

#include "sim/forger.h"
#include "sim/taps.h"
#include "sim/world.h"
#include "transfer/tracking/header_pages.h"
#include "wire/dispatch.h"

namespace tessera::sim {
namespace {

using ledger::Entry;

constexpr uint16_t kSiblings = 1100;
constexpr uint32_t kClaimedBytes = 100'000;

class Impostor final : wire::Outbox {
 public:
  Impostor(World& world, wire::RelayId relay, Imposture imposture)
      : world_(world), relay_(relay), forger_(world), tree_(world.blocks.params()) {
    for (const Block& block : world.blocks.all()) tree_.add(block.header, WallTime::max());
    if (imposture == Imposture::siblings) {
      while (side_count_ < kSiblings) mine_on(*tree_.best()->parent, ++side_count_);
      return;
    }
    ledger::Anchor made_up = tree_.anchor_at(tree_.best());
    made_up.header.parent.bytes.fill(0xab);
    made_up.height = 5'000'000;
    made_up.work.words[3] = 256;
    tree_ = ledger::HeaderTree(tree_.params(), made_up);
    while (tree_.size() < 200) mine_on(*tree_.best(), 0);
  }

  void falsify(wire::Holdings& holdings) const {
    const Entry& tip = *tree_.best();
    holdings = {.tip = {tip.header, kClaimedBytes},
                .height = tip.height,
                .work = tip.work,
                .inventory = 1,
                .side_count = side_count_};
  }

  // False if the true relay is not to see the packet.
  bool answer(const Packet& packet) {
    question_ = &packet;
    std::optional<wire::Channel> back = forger_.channel_back(packet, *this);
    if (!back) return true;
    const auto describe = [&](const ledger::Hash& block) {
      return std::optional(wire::BlockInfo{tree_.find(block)->header, kClaimedBytes});
    };
    return !wire::dispatch(
        *wire::Sealed::split(packet.bytes), [](const wire::Request& /*request*/) {},
        [&](const wire::Describe& ask) {
          transfer::send_descriptions(*back, tree_, ask, describe);
        },
        [&](const wire::GetHeaders& ask) {
          transfer::send_headers(*back, tree_, ask, [](const Entry&) { return true; });
        },
        [&](const wire::GetChain& ask) {
          transfer::send_chain(*back, tree_, *tree_.best(), 1, ask);
        },
        [&](const wire::AskCheckpoint& /*ask*/) { send_checkpoint(*back); });
  }

 private:
  void mine_on(const Entry& parent, uint32_t tag) {
    ledger::Header header = parent.header;
    header.parent = parent.hash;
    header.merkle_root = ledger::sha256d(bytes_of(tag));
    header.bits = tree_.next_bits(&parent);
    ++header.time;
    while (!has_claimed_work(header, header.hash(), tree_.params())) ++header.nonce;
    tree_.add_checked(header, header.hash());
  }

  // It gives its own signature in the name of every relay, and twice.
  void send_checkpoint(wire::Channel& back) {
    wire::Votes message{tree_.anchor_at(tree_.root())};
    const wire::Vote own =
        wire::vote_for(message.anchor, relay_, tree_.params(), world_.relay_keys[relay_]);
    while (message.votes.size() < message.votes.capacity() - 1) {
      const auto name = static_cast<wire::RelayId>(message.votes.size() % world_.relays.size());
      message.votes.push_back({name, own.signature});
    }
    back.send(message);
    transfer::send_chain(back, tree_, *tree_.best(), 1, {message.anchor.height + 1});
  }

  void send_train(const wire::Path& /*path*/, ByteView train, size_t stride) override {
    for (size_t at = 0; at < train.size(); at += stride) {
      const ByteView datagram = train.subspan(at, std::min(stride, train.size() - at));
      world_.network.inject({question_->to, question_->from, question_->destination,
                             question_->source, Bytes(datagram.begin(), datagram.end())},
                            1ms);
    }
  }

  World& world_;
  wire::RelayId relay_;
  Forger forger_;
  ledger::HeaderTree tree_;
  uint16_t side_count_ = 0;
  const Packet* question_ = nullptr;
};

}  // namespace

std::vector<Tap> impostor(World& world, wire::RelayId relay, Imposture imposture) {
  const auto liar = std::make_shared<Impostor>(world, relay, imposture);
  return {lying_relay(world, relay, [liar](wire::Holdings& holdings) { liar->falsify(holdings); }),
          {~world.relay_hosts(), only(relay), Harm::impairs,
           [liar](Packet& packet) { return liar->answer(packet); }}};
}

}  // namespace tessera::sim
