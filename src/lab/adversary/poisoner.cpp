// Admitted attackers who offer bad blocks, and answer the relays' requests for them.
#include <deque>

#include "adversary/attackers.h"
#include "miner/miner.h"
#include "transfer/packer.h"
#include "transfer/prepared_block.h"
#include "transfer/sketch.h"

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
  wire::BlockInfo info;  // what is claimed
  Bytes sent;            // what is uploaded, which may end early
  Instant until;
  uint64_t judged_by = 0;  // a bit for each target
};

class Poison final : public Poisoner, Tactic {
 public:
  explicit Poison(const Scope& scope)
      : targets_(scope.relays.size()), attackers_(scope, 0, kAttackers, *this) {}

  void offer(Bytes body) override {
    const wire::BlockInfo info = transfer::describe_bytes(body, 0);
    start(info, std::move(body));
  }

  // One attacker describes the altered body, and another hides it behind the true description.
  void offer_mutant(const ledger::Block& block) override {
    Bytes flipped(block.bytes().begin(), block.bytes().end());
    flipped[(flipped.size() + sizeof(ledger::Header)) / 2] ^= 1;
    const auto mutation = static_cast<miner::Mutation>(mutants_++ % 3);
    offer(miner::mutate(block, mutation).value_or(flipped));
    start(transfer::describe_bytes(block.bytes(), transfer::make_sketch(block).size()),
          std::move(flipped));
  }

  // One attacker claims no sketch, so it is asked for the body. Another never sends its sketch.
  void offer_stalled(const ledger::Block& block) override {
    const ByteView half = block.bytes().first(block.bytes().size() / 2);
    wire::BlockInfo info = transfer::describe_bytes(block.bytes(), 0);
    start(info, {half.begin(), half.end()});
    info.sketch_bytes = transfer::make_sketch(block).size();
    start(info, {half.begin(), half.end()});
  }

  Tally tally() const override {
    Tally total{.offers = offers_};
    attackers_.add_to(total);
    return total;
  }

 private:
  void start(const wire::BlockInfo& info, Bytes sent) {
    attackers_.post([this, info, sent = std::move(sent)]() mutable {
      const uint32_t member = next_member_++ % kAttackers;
      std::deque<BadBlock>& blocks = blocks_[member];
      if (blocks.size() == kOffersEach) blocks.pop_front();
      blocks.push_back({info.header.hash(), info, std::move(sent), monotonic_now() + kOfferLife});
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
        contact.channel.send(wire::Offer{.info = block.info});
      }
    }
  }

  void on_sealed(Contact& contact, const wire::Sealed& sealed) override {
    using State = wire::OfferStatus::State;
    if (sealed.type() == wire::Type::offer_status) {
      const auto status = wire::parse<wire::OfferStatus>(sealed.payload);
      BadBlock* block = status ? find(contact, status->block) : nullptr;
      if (block != nullptr &&
          (status->state == State::rejected || status->state == State::received)) {
        block->judged_by |= bit_of(contact);
      }
    } else if (sealed.type() == wire::Type::request) {
      if (const auto message = wire::parse<wire::UploadRequest>(sealed.payload))
        upload(contact, message->request);
    }
  }

  void upload(Contact& contact, const wire::Request& request) {
    const BadBlock* block = find(contact, request.block);
    if (block == nullptr || request.part != wire::Part::body) return;
    std::vector<wire::Range> ranges;
    for (wire::Range range : request.ranges) {
      range.end = std::min<uint32_t>(range.end, block->sent.size());
      if (range.begin < range.end) ranges.push_back(range);
    }
    // A reply that is cut short still promises the rest.
    const uint32_t withheld =
        transfer::count_datagrams({request.ranges.data(), request.ranges.size()}) -
        transfer::count_datagrams(ranges);
    transfer::Packer packer({.token = request.token}, block->sent, ranges, withheld);
    while (!packer.done()) packer.send_train(contact.channel, train_);
  }

  size_t targets_;
  uint32_t mutants_ = 0;
  uint32_t next_member_ = 0;
  std::array<std::deque<BadBlock>, kAttackers> blocks_;
  transfer::TrainBuffer train_{};
  std::atomic<uint64_t> offers_ = 0;
  Attackers attackers_;
};

}  // namespace

std::unique_ptr<Poisoner> poisoner(const Scope& scope) {
  check_enclosed(scope);
  return std::make_unique<Poison>(scope);
}

}  // namespace tessera::adversary
