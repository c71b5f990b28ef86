// Admitted attackers who offer bad blocks, and answer the relays' requests for them.
#include <deque>

#include "adversary/attackers.h"
#include "adversary/false_offer.h"
#include "transfer/coding/prepared_block.h"
#include "transfer/coding/sketch.h"

namespace tessera::adversary {
namespace {

// They take turns, so a relay that has learned to distrust one still meets the others.
constexpr uint32_t kAttackers = 16;
// An offer is repeated this long, until the relay has judged it: twice the longest deadline.
constexpr Duration kOfferLife = 10s;
// Each attacker stands by its latest few, which bounds the memory at any rate of offers.
constexpr size_t kOffersEach = 4;

struct BadBlock {
  ledger::Hash hash;
  FalseOffer offer;
  Instant until;
  uint64_t judged_by = 0;  // a bit for each target
};

class Poison final : public Poisoner, Tactic {
 public:
  explicit Poison(const Scope& scope)
      : targets_(scope.relays.size()), attackers_(scope, 0, kAttackers, *this) {}

  void offer(Bytes body) override { start(FalseOffer::of(std::move(body))); }

  // One attacker describes the altered body, and another hides it behind the true description.
  void offer_mutant(const ledger::Block& block) override {
    offer(mutant_of(block, static_cast<miner::Mutation>(mutants_++ % 3)));
    start({transfer::describe_bytes(block.bytes(), transfer::make_sketch(block).size()),
           flipped(block)});
  }

  // One attacker claims no sketch, so it is asked for the body. Another never sends its sketch.
  void offer_stalled(const ledger::Block& block) override {
    FalseOffer stalled =
        FalseOffer::of({block.bytes().begin(), block.bytes().end()}, FalseOffer::Manner::stalling);
    start(stalled);
    stalled.info.sketch_bytes = transfer::make_sketch(block).size();
    start(std::move(stalled));
  }

  Tally tally() const override {
    Tally total{.offers = offers_};
    attackers_.add_to(total);
    return total;
  }

 private:
  void start(FalseOffer offer) {
    attackers_.post([this, offer = std::move(offer)]() mutable {
      const wire::BlockInfo info = offer.info;
      const uint32_t member = next_member_++ % kAttackers;
      std::deque<BadBlock>& blocks = blocks_[member];
      if (blocks.size() == kOffersEach) blocks.pop_front();
      blocks.push_back({info.header.hash(), std::move(offer), attackers_.now() + kOfferLife});
      for (Contact& contact : attackers_.contacts_of(member)) {
        if (!contact.admitted) continue;
        contact.channel.send(wire::Offer{.info = info});
        ++offers_;
      }
    });
  }

  uint64_t bit_of(const Contact& contact) const { return uint64_t{1} << contact.index % targets_; }

  BadBlock* find(const Contact& contact, const ledger::Hash& hash) {
    std::deque<BadBlock>& blocks = blocks_[contact.index / targets_];
    const auto found = std::ranges::find(blocks, hash, &BadBlock::hash);
    return found == blocks.end() ? nullptr : &*found;
  }

  void visit(Contact& contact, Instant now) override {
    for (const BadBlock& block : blocks_[contact.index / targets_]) {
      if (now < block.until && (block.judged_by & bit_of(contact)) == 0) {
        contact.channel.send(wire::Offer{.info = block.offer.info});
      }
    }
  }

  void on_sealed(Contact& contact, const wire::Sealed& sealed, Instant /*now*/) override {
    using State = wire::OfferStatus::State;
    if (sealed.type() == wire::Type::offer_status) {
      const auto status = wire::parse<wire::OfferStatus>(sealed.payload);
      BadBlock* block = status ? find(contact, status->block) : nullptr;
      if (block != nullptr &&
          (status->state == State::rejected || status->state == State::received)) {
        block->judged_by |= bit_of(contact);
      }
    } else if (sealed.type() == wire::Type::request) {
      const auto message = wire::parse<wire::UploadRequest>(sealed.payload);
      const BadBlock* block = message ? find(contact, message->request.block) : nullptr;
      if (block != nullptr) block->offer.answer(contact.channel, message->request, dice_);
    }
  }

  size_t targets_;
  uint32_t mutants_ = 0;
  uint32_t next_member_ = 0;
  std::array<std::deque<BadBlock>, kAttackers> blocks_;
  model::Dice dice_{0};
  std::atomic<uint64_t> offers_ = 0;
  Attackers attackers_;
};

}  // namespace

std::unique_ptr<Poisoner> poisoner(const Scope& scope) {
  check_enclosed(scope);
  return std::make_unique<Poison>(scope);
}

}  // namespace tessera::adversary
