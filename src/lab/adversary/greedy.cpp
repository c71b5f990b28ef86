// Admitted clients who take all that they can get. They read only the start of each train, so
// they cost the host far less than they cost the relays.
#include <deque>

#include "adversary/gang.h"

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
  Greed(size_t contacts, std::vector<OldBlock> old_blocks, Instant strike)
      : appetites_(contacts), old_blocks_(std::move(old_blocks)), strike_(strike) {}

  void visit(Contact& contact, Instant now) override {
    if (now < strike_) return;
    Appetite& appetite = appetites_[contact.index];
    for (uint32_t slot = 0; slot < kOpenRequests; ++slot) {
      if (now >= appetite.ask_again[slot]) ask(contact, slot, now);
    }
    // Ten times as often as an honest client, and always for the whole announcement.
    contact.channel.send(wire::Poll{});
    if (now < appetite.subscribe_again) return;
    appetite.subscribe_again = now + kSubscribeGap;
    contact.channel.send(wire::Subscribe{{}, false, UINT16_MAX, UINT16_MAX});
  }

  void on_served(Contact& contact, uint64_t token) override {
    ask(contact, token % kOpenRequests, monotonic_now());
  }

  void on_sealed(Contact& contact, const wire::Sealed& sealed) override {
    if (sealed.type() != wire::Type::request_status) return;
    const auto status = wire::parse<wire::RequestStatus>(sealed.payload);
    if (!status || status->state == wire::RequestStatus::State::queued) return;
    appetites_[contact.index].ask_again[status->token % kOpenRequests] = kLongAgo;
  }

 private:
  struct Appetite {
    std::array<Instant, kOpenRequests> ask_again{};
    Instant subscribe_again{};
  };

  void ask(Contact& contact, uint32_t slot, Instant now) {
    if (!contact.tip) return;
    const uint64_t token = ++requests_ * kOpenRequests + slot;
    if (slot + 1 == kOpenRequests && !old_blocks_.empty()) {
      const uint64_t draw = swarm::scramble(token);
      const OldBlock& old = old_blocks_[draw / 2 % old_blocks_.size()];
      contact.channel.send(grasping_request(old.hash, old.bytes, token),
                           draw % 2 == 0 ? wire::Type::archive_request : wire::Type::request);
    } else {
      contact.channel.send(
          grasping_request(contact.tip->header.hash(), contact.tip->body_bytes, token));
    }
    appetites_[contact.index].ask_again[slot] = now + kRequestLife;
  }

  std::vector<Appetite> appetites_;
  std::vector<OldBlock> old_blocks_;
  Instant strike_;
  uint64_t requests_ = 0;
};

class Greedy final : public Attack {
 public:
  Greedy(const Arena& arena, uint32_t clients, const std::vector<OldBlock>& old_blocks,
         Instant strike) {
    for (uint32_t first = 0; first < clients; first += kClientsPerThread) {
      const uint32_t members = std::min(kClientsPerThread, clients - first);
      Greed& greed = tactics_.emplace_back(members * arena.relays.size(), old_blocks, strike);
      gangs_.emplace_back(arena, first, members, greed);
    }
  }

  Tally tally() const override {
    Tally total;
    for (const Gang& gang : gangs_) gang.add_to(total);
    return total;
  }

 private:
  std::deque<Greed> tactics_;
  std::deque<Gang> gangs_;
};

}  // namespace

std::unique_ptr<Attack> greedy(const Arena& arena, uint32_t clients,
                               std::vector<ledger::BlockPtr> old_blocks, Instant strike) {
  check_enclosed(arena);
  std::vector<OldBlock> old(old_blocks.size());
  std::ranges::transform(old_blocks, old.begin(), [](const ledger::BlockPtr& block) {
    return OldBlock{block->hash(), static_cast<uint32_t>(block->bytes().size())};
  });
  return std::make_unique<Greedy>(arena, clients, old, strike);
}

}  // namespace tessera::adversary
