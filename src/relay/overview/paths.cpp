#include "overview/paths.h"

namespace tessera::overview {
namespace {

using Mark = wire::Reach::Mark;

// Two repeats may be lost.
constexpr Duration kWordLife = 4 * Paths::kRepeat;
constexpr size_t kMostListings = 16;
// A client calls an address reached for 15 s, and a peer passes that on within one.
constexpr Duration kAnswerLife = 17s;

// A loss is reported for as long as it lasts and an answer for 15 s, so the first alone would make
// much of a few lasting losses of an address that is seldom tried.
size_t enough_of(size_t trying, size_t voters) {
  return std::max({trying / 20, voters / 100, std::clamp<size_t>(voters, 1, 2)});
}

}  // namespace

// Of one prefix of clients, on one address.
struct Paths::Votes {
  uint32_t reached = 0;
  std::vector<Instant> losses;
};

void Paths::set_roster(wire::RosterPtr roster) {
  roster_ = std::move(roster);
  Listing present{wire::Reach::digest_of(*roster_)};
  if (!listings_.empty() && listing().digest == present.digest) return;
  words_.clear();
  for (const wire::RosterRelay& relay : roster_->relays) {
    for (const wire::Endpoint& address : relay.addresses)
      present.addresses.emplace_back(relay.id, address);
  }
  spared_.assign(present.addresses.size(), kNever);
  std::erase_if(listings_, [&](const Listing& each) { return each.digest == present.digest; });
  if (listings_.size() == kMostListings) listings_.pop_front();
  listings_.push_back(present);
  for (Listing& each : listings_) {
    each.places.clear();
    for (const auto& address : present.addresses) {
      const auto found = std::ranges::find(each.addresses, address);
      each.places.push_back(found != each.addresses.end() ? found - each.addresses.begin()
                                                          : SIZE_MAX);
    }
  }
}

std::optional<wire::Reach> Paths::under_present_roster(const wire::Reach& reach) const {
  const auto its = std::ranges::find(listings_, reach.roster, &Listing::digest);
  if (its == listings_.end()) return std::nullopt;
  wire::Reach present{listing().digest, reach.lost_ds};
  for (size_t i = 0; i < its->places.size(); ++i) present.set_mark(i, reach.mark(its->places[i]));
  return present;
}

bool Paths::on_reach(uint64_t tag, const wire::Reach& told, Instant at) {
  const std::optional<wire::Reach> present = under_present_roster(told);
  // A peer's word may overtake its news of the client.
  if (!present || (words_.size() >= Census::kMostClients && !census_.has(tag))) return false;
  const wire::Reach& reach = *present;
  if (const Client* client = census_.find(tag); client != nullptr && client->route != Route::relay)
    return false;
  Word& word = words_[tag];
  if (word.reach.marks == reach.marks && at < word.told + kRepeat) return false;
  std::erase_if(word.losses,
                [&](const auto& loss) { return reach.mark(loss.first) != Mark::lost; });
  for (size_t i = 0; i < listing().addresses.size(); ++i) {
    if (reach.mark(i) == Mark::lost && word.reach.mark(i) != Mark::lost)
      word.losses.emplace_back(i,
                               at - std::min<Duration>(int64_t{reach.lost_ds} * 100ms, kHistory));
  }
  word.reach = reach;
  word.told = at;
  return true;
}

// It must be well for all, since losses linger when the front is back.
void Paths::find_spared(Instant now) {
  for (size_t i = 0; i < listing().addresses.size(); ++i) {
    const Witnesses::Relay& relay = witnesses_.relays().at(listing().addresses[i].first);
    if (now >= relay.lacked_front + Witnesses::kBreak || spared_[i] == relay.lost_front) continue;
    size_t reaching = 0;
    size_t failing = 0;
    for (const auto& [tag, word] : words_) {
      const Mark mark = word.reach.mark(i);
      reaching += mark == Mark::reached && word.told >= relay.lost_front + kAnswerLife ? 1 : 0;
      failing += mark == Mark::lost ? 1 : 0;
    }
    const size_t enough = enough_of(reaching + failing, words_.size());
    if (reaching >= enough && failing < enough) spared_[i] = relay.lost_front;
  }
}

void Paths::advance(Instant now) {
  find_spared(now);
  if (now < swept_ + kRepeat) return;
  swept_ = now;
  erase_if(words_, [&](const auto& each) {
    const Client* client = census_.find(each.first);
    if (client == nullptr) return now >= each.second.told + kRepeat;
    return client->incident == 0 && now >= each.second.told + kWordLife;
  });
}

bool Paths::is_judged(size_t address, Instant now) const {
  const Witnesses::Relay& relay = witnesses_.relays().at(listing().addresses[address].first);
  return relay.watching_since <= now - kSilence && relay.drained <= now - kLinger &&
         (relay.lacked_front <= now - kLinger || spared_[address] == relay.lost_front);
}

// It is lost since enough clients have lost it, so no one of them can date that back.
void Paths::judge(Address& address, std::vector<Instant> losses, size_t voters) {
  const size_t enough = enough_of(address.reached_by + address.lost_by, voters);
  if (losses.size() < enough) {
    if (address.reached_by > address.lost_by) address.is_lost = false;
    return address.networks.clear();
  }
  std::ranges::nth_element(losses, losses.begin() + static_cast<ptrdiff_t>(enough - 1));
  address.is_lost = true;
  address.since = losses[enough - 1];
  std::ranges::sort(address.networks, [](const Network& a, const Network& b) {
    return std::tie(b.clients, a.prefix) < std::tie(a.clients, b.prefix);
  });
}

std::vector<Paths::Address> Paths::addresses(Instant now) const {
  std::vector<Address> all = tally(false, now);
  if (std::ranges::all_of(all, [](const Address& each) { return each.is_lost.has_value(); }))
    return all;
  const std::vector<Address> former = tally(true, now);
  for (size_t i = 0; i < all.size(); ++i) {
    if (!all[i].is_lost && former[i].is_lost == true) all[i] = former[i];
  }
  return all;
}

std::vector<Paths::Address> Paths::tally(bool with_cut_off, Instant now) const {
  std::vector<Address> all;
  for (const wire::RosterRelay& relay : roster_->relays) {
    for (const wire::Endpoint& address : relay.addresses)
      all.push_back({relay.id, address, census_.prefix_of(wire::network_of(address))});
  }
  std::vector<std::pair<const Prefix*, const Word*>> voters;
  std::map<Prefix, std::vector<Votes>> prefixes;  // in which anything is lost
  for (const Client& client : census_.clients()) {
    const auto word = words_.find(client.tag);
    const bool is_cut_off = route_of(client, now) != Route::relay;
    if (word == words_.end() || client.has_left || (is_cut_off && !with_cut_off)) continue;
    voters.emplace_back(&client.prefix, &word->second);
    for (const auto& [index, since] : word->second.losses) {
      if (is_cut_off && since + wire::kReportPeriod > client.direct) continue;
      ++all[index].lost_by;
      prefixes.try_emplace(client.prefix, all.size()).first->second[index].losses.push_back(since);
    }
  }
  for (const auto& [prefix, word] : voters) {
    const auto votes = prefixes.find(*prefix);
    for (size_t i = 0; i < all.size(); ++i) {
      if (word->reach.mark(i) != Mark::reached) continue;
      ++all[i].reached_by;
      if (votes != prefixes.end()) ++votes->second[i].reached;
    }
  }
  for (size_t i = 0; i < all.size(); ++i) {
    if (!is_judged(i, now)) continue;
    std::vector<Instant> losses;
    for (const auto& [prefix, votes] : prefixes) {
      if (votes[i].losses.size() <= votes[i].reached) continue;
      all[i].networks.push_back({prefix, static_cast<uint32_t>(votes[i].losses.size())});
      std::ranges::copy(votes[i].losses, std::back_inserter(losses));
    }
    judge(all[i], std::move(losses), voters.size());
  }
  return all;
}

}  // namespace tessera::overview
