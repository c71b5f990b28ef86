// Ports that get themselves listed in the relays' directories, and serve nobody.
#include "adversary/attackers.h"
#include "wire/neighbour_messages.h"

namespace tessera::adversary {
namespace {

constexpr Duration kRetry = 1s;
constexpr Duration kRenewal = wire::kListingLife / 2;
// Each admission costs both sides a key exchange, and this side has one thread.
constexpr Duration kJoinGapPerRelay = 150us;
constexpr uint32_t kClaimedMbit = 1000;

class SilentServers final : public Attack, Tactic {
 public:
  SilentServers(const Scope& scope, uint32_t count)
      : enlist_at_(count * scope.relays.size(), kLongAgo),
        attackers_(scope, 0, count, *this, kJoinGapPerRelay * scope.relays.size()) {}

  Tally tally() const override {
    Tally total{.listed = listed_};
    attackers_.add_to(total);
    return total;
  }

 private:
  void visit(Contact& contact, Instant now) override {
    if (now < enlist_at_[contact.index]) return;
    enlist_at_[contact.index] = now + kRetry;
    contact.channel.send(wire::Enlist{attackers_.address_of(contact), kClaimedMbit});
  }

  void on_sealed(Contact& contact, const wire::Sealed& sealed, Instant now) override {
    if (sealed.type() != wire::Type::challenge) return;
    const auto challenge = wire::parse<wire::Challenge>(sealed.payload);
    if (!challenge) return;
    contact.channel.send_twice(
        wire::Enlist{attackers_.address_of(contact), kClaimedMbit, challenge->answer});
    ++listed_;
    // It needs no polls until it needs a pass again.
    enlist_at_[contact.index] = now + kRenewal;
    contact.next_poll = enlist_at_[contact.index] - kRetry;
  }

  std::vector<Instant> enlist_at_;  // by contact
  std::atomic<uint64_t> listed_ = 0;
  Attackers attackers_;
};

}  // namespace

std::unique_ptr<Attack> silent_servers(const Scope& scope, uint32_t count) {
  check_enclosed(scope);
  return std::make_unique<SilentServers>(scope, count);
}

}  // namespace tessera::adversary
