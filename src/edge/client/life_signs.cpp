#include "client/life_signs.h"

#include "client/submit/likely_carriers.h"
#include "client/timers.h"

namespace tessera::client {
namespace {

using State = wire::Life::State;

// One signature serves the polls of one beat.
constexpr Duration kSignLife = kPollPeriod / 2;
constexpr int kPassers = 2;
// A poll and its quick repeats have been lost.
constexpr Duration kDeafAfter = 1500ms;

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

void LifeSigns::set_time(Instant now, WallTime wall) {
  const Duration offset = wall.time_since_epoch() - now.time_since_epoch();
  clock_ = clock_ == Duration() ? offset : std::max(clock_, offset);
}

const wire::SignedLife& LifeSigns::sign(State state, Instant now) {
  if (std::exchange(state_, state) == state && now < signed_ + kSignLife) return last_;
  signed_ = std::max(now, signed_ + 1ms);
  passers_ = 0;
  const wire::Life life{(signed_.time_since_epoch() + clock_) / 1ms, state, run_};
  copy_bytes(wire::sign(life, context_.options.roster->chain, context_.options.pool_key.value()),
             last_);
  return last_;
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
  if (!speaks() || !takes_signs(contact)) return;
  wire::Alive alive{sign(standing_, now)};
  if (passers_++ < kPassers) alive.pass_to = out_of_reach(now);
  if (!neighbours_.all().surveyor().is_known() || !riders.add(alive)) path.channel.send(alive);
}

// Without a carrier, to each of its addresses.
void LifeSigns::send(const Contact& contact, const std::optional<wire::Path>& carrier,
                     const wire::SignedLife& life) {
  Detour detour(context_.outbox, contact.id());
  detour.carrier = carrier;
  for (const wire::Session& session : sessions_of(contact)) {
    wire::Channel channel{.outbox = &detour, .session = session, .counter = counter_};
    for (const wire::Path& path : carrier ? std::span(&*carrier, 1) : contact.routes()) {
      channel.path = path;
      channel.send(wire::Alive{life, UINT64_MAX});
    }
    counter_ = channel.counter;
  }
}

void LifeSigns::send_by_detours(const wire::SignedLife& life, Instant now) {
  std::vector<std::pair<const Contact*, wire::Path>> ways;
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
  if (ways.empty()) return;
  send(*ways[0].first, ways[0].second, life);
  // The first's carrier may reach other relays, and other carriers may reach any.
  for (const Contact& contact : contacts_) {
    if (&contact != ways[0].first) add(contact.id(), wire::Path(ways[0].second));
  }
  for (const auto& [port, relay] : likely_carriers(neighbours_.all().neighbourhood())) {
    if (relay && port != ways[0].second) add(*relay, port);
  }
  if (ways.size() == 1) return;
  const auto& [contact, carrier] = ways[1 + turn_++ % (ways.size() - 1)];
  send(*contact, carrier, life);
}

void LifeSigns::send_blindly(const wire::SignedLife& life) {
  for (const Contact& contact : contacts_) send(contact, {}, life);
  for (const auto& carrier : likely_carriers(neighbours_.all().neighbourhood())) {
    for (const Contact& contact : contacts_) send(contact, carrier.port, life);
  }
}

void LifeSigns::review(const Blocks& blocks, Instant now) {
  if (!speaks()) return;
  standing_ = blocks.are_stuck ? State::cut_off : State::served;
  const Instant answered = std::max(started_, neighbours_.last_answered());
  if (now < sent_ + kReviewPeriod) return;
  // An attestation's way may be long.
  const Duration patience = neighbours_.hops(now) > 0 ? wire::kWordLife : kDeafAfter;
  if (now >= answered + patience) {
    if (blocks.are_submitted) return;
    send_blindly(sign(State::cut_off, now));
    sent_ = now;
  } else if (std::ranges::none_of(contacts_, [&](auto& each) { return is_direct(each, now); })) {
    send_by_detours(sign(standing_, now), now);
    sent_ = now;
  }
}

void LifeSigns::leave(Instant now) {
  if (!speaks()) return;
  const wire::SignedLife& life = sign(State::leaving, now);
  send_by_detours(life, now);
  for (const Contact& contact : contacts_) {
    if (takes_signs(contact) && is_direct(contact, now))
      contact.best_source(now)->channel.send(wire::Alive{life, UINT64_MAX});
  }
}

}  // namespace tessera::client
