#include "client/life_signs.h"

#include <ranges>

#include "client/submit/likely_carriers.h"
#include "client/timers.h"

namespace tessera::client {
namespace {

// The polls of one beat go within this.
constexpr Duration kBeat = kPollPeriod / 2;
// Any one relay may drop what it should pass on.
constexpr size_t kPassers = 2;

bool takes_signs(const Contact& contact) {
  return contact.listed() && contact.has_session() && contact.is_pool();
}

bool is_direct(const Contact& contact, Instant now) {
  const transfer::Source* path = contact.best_source(now);
  return path != nullptr && !contact.carrier_of(*path) && !contact.failing(now);
}

std::vector<wire::Session> sessions_of(const Contact& contact) {
  std::vector<wire::Session> sessions;
  if (!takes_signs(contact)) return sessions;
  sessions.push_back(contact.session().value());
  if (const auto other = contact.other_session()) sessions.push_back(*other);
  return sessions;
}

}  // namespace

wire::SignedLife LifeSigns::sign(const ledger::Hash& block, bool is_claim) const {
  const Options& options = context_.options;
  // So a pool can add a spare bridge, which needs --site, and stay the same site.
  const std::string_view site = options.site.empty() ? std::string_view("default") : options.site;
  const wire::Life life{block, options.follow ? wire::site_mark_of(site) : 0, is_claim};
  wire::SignedLife bytes;
  copy_bytes(wire::sign(life, options.roster->chain, options.pool_key.value()), bytes);
  return bytes;
}

const wire::SignedLife* LifeSigns::sign_tip(Instant now) {
  if (!context_.options.pool_key || !context_.options.follow) return nullptr;
  // It has never had the block of a checkpoint.
  if (const ledger::Entry& tip = progress_.tip();
      progress_.complete_work() >= tip.work && (tip.parent != nullptr || tip.height == 0))
    whole_ = {tip.hash, tip.work};
  const ledger::Hash block = named_.value_or((own_.work >= whole_.work ? own_ : whole_).block);
  if (block == ledger::Hash{}) return nullptr;
  if (std::exchange(signed_block_, block) != block) signed_ = sign(block, false);
  if (now >= beat_ + kBeat) {
    beat_ = now;
    told_.reset();
  }
  return &signed_;
}

LifeSigns::Submitted* LifeSigns::find(const ledger::Hash& block) {
  const auto found = std::ranges::find(submitted_, block, &Submitted::block);
  return found != submitted_.end() ? &*found : nullptr;
}

void LifeSigns::on_submitting(const ledger::Header& header, wire::Claim claim) {
  if (!context_.options.pool_key || claim == wire::Claim::passed_on) return;
  const ledger::Hash block = header.hash();
  if (find(block) == nullptr) submitted_.push_front({block});
  if (claim != wire::Claim::mined) return;
  find(block)->is_claimed = true;
  const ledger::Entry* parent = tree_.find(header.parent);
  if (parent == nullptr && header.parent != own_.block) return;
  const ledger::Work work =
      (parent != nullptr ? parent->work : own_.work) + ledger::work_of(header.bits);
  if (work > std::max(own_.work, whole_.work)) own_ = {block, work};
}

void LifeSigns::on_claimed(const ledger::Hash& block, Instant now) {
  Submitted* submitted = find(block);
  if (submitted != nullptr && !std::exchange(submitted->is_claimed, true))
    send_claim(*submitted, now);
}

// The neighbour may offer the block to any relay, and by way of another the claim would come late.
// So each gets it with the first offer, and one in turn with each repeat.
void LifeSigns::before_deposit(const ledger::Hash& block, const wire::Path& neighbour) {
  Submitted* submitted = find(block);
  if (submitted == nullptr || !submitted->is_claimed) return;
  const wire::SignedLife claim = sign(block, true);
  for (size_t left = std::exchange(submitted->was_deposited, true) ? 1 : contacts_.size(); left > 0;
       --left)
    send(contacts_[turn_++ % contacts_.size()], neighbour, claim);
}

void LifeSigns::on_delivered(const ledger::Hash& block, wire::RelayId to, Instant now) {
  Submitted* submitted = find(block);
  if (submitted == nullptr || submitted->delivered_to) return;
  submitted->delivered_to = to;
  send_claim(*submitted, now);
}

void LifeSigns::send_claim(const Submitted& submitted, Instant now) {
  if (!submitted.is_claimed || !submitted.delivered_to) return;
  const wire::Alive alive{sign(submitted.block, true)};
  std::vector<const Contact*> relays;
  for (const Contact& contact : contacts_) {
    if (!takes_signs(contact)) continue;
    if (!context_.options.follow) {
      // It has just started and pushed blindly, so it does not know which relay was first.
      for (const transfer::SourcePtr& path : contact.sources()) path->channel.send(alive);
    } else if (contact.best_source(now) != nullptr) {
      relays.push_back(&contact);
    }
  }
  std::ranges::sort(relays, {}, [&](const Contact* each) {
    return std::tuple(each->id() != submitted.delivered_to, each->failing(now),
                      each->best_source(now)->path.rtt(), each->id());
  });
  for (const Contact* relay : relays | std::views::take(kPassers))
    relay->best_source(now)->channel.send(alive);
}

void LifeSigns::on_rejected(const ledger::Hash& block) {
  if (block == own_.block) own_ = {};
}

uint64_t LifeSigns::out_of_reach(Instant now) const {
  uint64_t relays = 0;
  for (const Contact& contact : contacts_) {
    if (contact.listed() && !is_direct(contact, now)) relays |= uint64_t{1} << contact.id();
  }
  return relays;
}

void LifeSigns::ride(const Contact& contact, transfer::Source& path, wire::WaitingRiders& riders,
                     Instant now) {
  const wire::SignedLife* life = takes_signs(contact) ? sign_tip(now) : nullptr;
  if (life == nullptr || told_[contact.id()]) return;
  wire::Alive alive{*life};
  if (told_.count() < kPassers) alive.pass_to = out_of_reach(now);
  told_.set(contact.id());
  if (!neighbours_.all().surveyor().is_known() || !riders.add(alive)) path.channel.send(alive);
}

void LifeSigns::send(const Contact& contact, const wire::Path& carrier,
                     const wire::SignedLife& life) {
  Detour detour(context_.outbox, contact.id());
  detour.carrier = carrier;
  for (const wire::Session& session : sessions_of(contact)) {
    wire::Channel channel{
        .outbox = &detour, .path = carrier, .session = session, .counter = counter_};
    channel.send(wire::Alive{life, UINT64_MAX});
    counter_ = channel.counter;
  }
}

// The way in use comes first.
LifeSigns::Ways LifeSigns::detours(Instant now) const {
  Ways ways;
  const auto add = [&](wire::RelayId relay, const wire::Path& carrier) {
    const auto contact = std::ranges::find(contacts_, relay, &Contact::id);
    if (contact != contacts_.end()) ways.emplace_back(&*contact, carrier);
  };
  const neighbours::Chain& chain = neighbours_.all().chain();
  if (chain.guide() != nullptr) add(chain.guides_relay(), chain.guide()->source->channel.path);
  for (const Contact& contact : contacts_) {
    const transfer::Source* path = contact.best_source(now);
    if (const auto carrier = path != nullptr ? contact.carrier_of(*path) : std::nullopt)
      add(contact.id(), *carrier);
  }
  if (ways.empty()) return ways;
  // The first's carrier may reach other relays, and other carriers may reach any.
  for (const Contact& contact : contacts_) {
    if (&contact != ways[0].first) add(contact.id(), wire::Path(ways[0].second));
  }
  for (const auto& [port, relay] : likely_carriers(neighbours_.all().neighbourhood())) {
    if (relay && port != ways[0].second) add(*relay, port);
  }
  return ways;
}

void LifeSigns::review(Instant now) {
  const wire::SignedLife* life = sign_tip(now);
  if (life == nullptr ||
      std::ranges::any_of(contacts_, [&](auto& each) { return is_direct(each, now); }))
    return;
  const Ways ways = detours(now);
  if (!ways.empty()) send(*ways[0].first, ways[0].second, *life);
  if (ways.size() < 2) return;
  const auto& [contact, carrier] = ways[1 + turn_++ % (ways.size() - 1)];
  send(*contact, carrier, *life);
}

}  // namespace tessera::client
