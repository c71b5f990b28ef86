// Admitted clients who take all that they can get. They read only the start of each train, so
// they cost the host far less than they cost the relays.
#include <deque>

#include "adversary/attackers.h"
#include "wire/lanes.h"

namespace tessera::adversary {
namespace {

// For each client and relay: 1 MB. The last of them is for an old block.
constexpr uint32_t kOpenRequests = 4;
// A request that is neither served nor refused by then is given up, and another is sent.
constexpr Duration kRequestLife = 1s;
constexpr Duration kSubscribeGap = 1s;
// One thread takes all that eight relays send to 1,000 clients. More only speed up admission.
constexpr uint32_t kClientsPerThread = 4000;

struct OldBlock {
  ledger::Hash hash;
  uint32_t bytes = 0;
};

class Greed final : public Tactic {
 public:
  Greed(const GreedyOrder& order, uint32_t members, uint32_t targets)
      : order_(order),
        targets_(targets),
        appetites_(size_t{members} * targets),
        hungry_since_(members, kNever) {
    for (const ledger::BlockPtr& block : order.old_blocks) {
      old_blocks_.push_back({block->hash(), static_cast<uint32_t>(block->bytes().size())});
    }
  }

  void visit(Contact& contact, Instant now) override {
    if (now < order_.strike) return;
    Appetite& appetite = appetites_[contact.index];
    for (uint32_t slot = 0; slot < (order_.modest ? 1 : kOpenRequests); ++slot) {
      if (now >= appetite.ask_again[slot]) ask(contact, slot, now);
    }
    // Ten times as often as an honest client, and always for the whole announcement.
    if (!order_.modest) contact.channel.send(wire::Poll{});
    if (now < appetite.subscribe_again) return;
    appetite.subscribe_again = now + kSubscribeGap;
    const uint16_t pushed = order_.modest ? 0 : UINT16_MAX;
    contact.channel.send(wire::Subscribe{{}, false, pushed, pushed});
  }

  bool starts_again(uint32_t member, Instant now) override {
    if (!order_.renew || hungry_since_[member] > now - kRequestLife) return false;
    hungry_since_[member] = kNever;
    std::ranges::fill(std::span(appetites_).subspan(size_t{member} * targets_, targets_),
                      Appetite{});
    return true;
  }

  void on_served(Contact& contact, uint64_t token, Instant now) override {
    hungry_since_[contact.index / targets_] = kNever;
    Appetite& appetite = appetites_[contact.index];
    appetite.lacks -= std::min(appetite.lacks, wire::kMaxRequestBytes);
    ask(contact, token % kOpenRequests, now);
  }

  void on_sealed(Contact& contact, const wire::Sealed& sealed, Instant now) override {
    if (sealed.type() != wire::Type::request_status) return;
    const auto status = wire::parse<wire::RequestStatus>(sealed.payload);
    if (!status) return;
    Instant& ask_again = appetites_[contact.index].ask_again[status->token % kOpenRequests];
    if (status->state != wire::RequestStatus::State::queued) {
      ask_again = kLongAgo;
    } else if (order_.modest) {
      ask_again = now + status->wait_ms * 1ms + kRequestLife;
    }
  }

 private:
  struct Appetite {
    std::array<Instant, kOpenRequests> ask_again{};
    Instant subscribe_again{};
    // Of a modest client: the tip that it knows, and what it still wants of it from this relay.
    ledger::Hash tip{};
    uint32_t lacks = 0;
  };

  void ask(Contact& contact, uint32_t slot, Instant now) {
    if (!contact.tip) return;
    Appetite& appetite = appetites_[contact.index];
    const ledger::Hash tip = contact.tip->header.hash();
    if (std::exchange(appetite.tip, tip) != tip)
      appetite.lacks = contact.tip->body_bytes / std::max(targets_, order_.all_targets);
    if (order_.modest && appetite.lacks == 0) return;
    const uint64_t token = ++requests_ * kOpenRequests + slot;
    if (slot + 1 == kOpenRequests && !old_blocks_.empty()) {
      const uint64_t draw = model::scramble(token);
      const OldBlock& old = old_blocks_[draw / 2 % old_blocks_.size()];
      contact.channel.send(grasping_request(old.hash, old.bytes, token),
                           draw % 2 == 0 ? wire::Type::archive_request : wire::Type::request);
    } else {
      contact.channel.send(
          grasping_request(tip, order_.modest ? appetite.lacks : contact.tip->body_bytes, token));
    }
    appetite.ask_again[slot] = now + kRequestLife;
    Instant& hungry_since = hungry_since_[contact.index / targets_];
    hungry_since = std::min(hungry_since, now);
  }

  GreedyOrder order_;
  uint32_t targets_;
  std::vector<Appetite> appetites_;    // by contact
  std::vector<Instant> hungry_since_;  // by member: its first request since it was last served
  std::vector<OldBlock> old_blocks_;
  uint64_t requests_ = 0;
};

class LaneGreed final : public Tactic {
 public:
  LaneGreed(const GreedyOrder& order, size_t contacts) : order_(order), holds_(contacts) {}

  void visit(Contact& contact, Instant now) override {
    Hold& hold = holds_[contact.index];
    const bool has_struck = now >= order_.strike;
    if (now >= hold.renew_at) {
      hold.renew_at = now + (has_struck && !order_.modest ? kSubscribeGap : kRenewalGap);
      contact.channel.send(wire::Subscribe{});
      contact.channel.send(wire::HoldLanes{.terms = {.object = wire::Object::body,
                                                     .passed_on = wire::kLanes,
                                                     .line_kbit = kLineKbit,
                                                     .most_bytes = UINT32_MAX},
                                           .lanes = {wire::Lane{}}});
    }
    if (!contact.tip) return;
    const ledger::Hash tip = contact.tip->header.hash();
    const bool is_new = std::exchange(hold.tip, tip) != tip;
    if (!has_struck || !hold.granted || (order_.modest && !is_new)) return;
    for (uint8_t stripe = 1; stripe < wire::kLanes; ++stripe) {
      contact.channel.send(wire::AskStripe{.block = tip,
                                           .object = wire::Object::body,
                                           .stripe = stripe,
                                           .kbit = kLineKbit,
                                           .ranges = {{0, kMostStripePieces * wire::kPieceBytes}}});
    }
  }

  void on_sealed(Contact& contact, const wire::Sealed& sealed, Instant /*now*/) override {
    if (sealed.type() != wire::LanesHeld::kType) return;
    if (const auto held = wire::parse<wire::LanesHeld>(sealed.payload))
      holds_[contact.index].granted = held->granted > 0;
  }

 private:
  static constexpr Duration kRenewalGap = wire::kSubscriptionLife / 3;
  static constexpr uint32_t kLineKbit = 100'000;
  static constexpr uint32_t kMostStripePieces = 1000;

  struct Hold {
    Instant renew_at = kLongAgo;
    ledger::Hash tip{};
    bool granted = false;
  };

  GreedyOrder order_;
  std::vector<Hold> holds_;  // by contact
};

class Greedy final : public Attack {
 public:
  Greedy(const Scope& scope, const GreedyOrder& order) {
    for (uint32_t first = 0; first < order.clients; first += kClientsPerThread) {
      const uint32_t members = std::min(kClientsPerThread, order.clients - first);
      if (order.lanes) {
        tactics_.push_back(std::make_unique<LaneGreed>(order, members * scope.relays.size()));
      } else {
        tactics_.push_back(std::make_unique<Greed>(order, members, scope.relays.size()));
      }
      groups_.emplace_back(scope, first, members, *tactics_.back(), order.join_gap);
    }
  }

  Tally tally() const override {
    Tally total;
    for (const Attackers& group : groups_) group.add_to(total);
    return total;
  }

 private:
  std::vector<std::unique_ptr<Tactic>> tactics_;
  std::deque<Attackers> groups_;
};

}  // namespace

std::unique_ptr<Attack> greedy(const Scope& scope, const GreedyOrder& order) {
  check_enclosed(scope);
  return std::make_unique<Greedy>(scope, order);
}

}  // namespace tessera::adversary
