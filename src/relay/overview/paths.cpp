#include "overview/paths.h"

namespace tessera::overview {
namespace {

using Mark = wire::Reach::Mark;

// Two repeats may be lost.
constexpr Duration kWordLife = 4 * Paths::kRepeat;

}  // namespace

// Of one prefix of clients, on one address.
struct Paths::Votes {
  uint32_t reached = 0;
  std::vector<Instant> losses;
};

void Paths::set_roster(wire::RosterPtr roster) {
  roster_ = std::move(roster);
  const uint16_t digest = wire::Reach::digest_of(*roster_);
  if (std::exchange(digest_, digest) != digest) words_.clear();
  count_ = 0;
  for (const wire::RosterRelay& relay : roster_->relays) count_ += relay.addresses.size();
}

bool Paths::on_reach(uint64_t tag, const wire::Reach& reach, Instant at) {
  // A peer's word may overtake its news of the client.
  if (reach.roster != digest_ || (words_.size() >= Census::kMostClients && !census_.has(tag)))
    return false;
  if (const Client* client = census_.find(tag); client != nullptr && client->route != Route::relay)
    return false;
  Word& word = words_[tag];
  if (word.reach.marks == reach.marks && at < word.told + kRepeat) return false;
  std::erase_if(word.losses,
                [&](const auto& loss) { return reach.mark(loss.first) != Mark::lost; });
  for (size_t i = 0; i < count_; ++i) {
    if (reach.mark(i) == Mark::lost && word.reach.mark(i) != Mark::lost)
      word.losses.emplace_back(i,
                               at - std::min<Duration>(int64_t{reach.lost_ds} * 100ms, kHistory));
  }
  word.reach = reach;
  word.told = at;
  return true;
}

void Paths::advance(Instant now) {
  if (now < swept_ + kRepeat) return;
  swept_ = now;
  erase_if(words_, [&](const auto& each) {
    const Client* client = census_.find(each.first);
    if (client == nullptr) return now >= each.second.told + kRepeat;
    return client->incident == 0 && now >= each.second.told + kWordLife;
  });
}

bool Paths::is_judged(wire::RelayId relay, Instant now) const {
  if (witnesses_.watching_since(relay) > now - kSilence) return false;
  const Witnesses::Relay& its = witnesses_.relays().at(relay);
  return now >= its.site_heard + Witnesses::kBreak ||
         std::ranges::all_of(its.site.fronts, [](const FrontsNews::Front& front) {
           return front.state == FrontsNews::Front::State::serving;
         });
}

// It is lost since enough clients have lost it, so no one of them can date that back.
void Paths::judge(Address& address, std::vector<Instant> losses, size_t voters) {
  // A loss is reported for as long as it lasts and an answer for 15 s, so the first alone would
  // make much of a few lasting losses of an address that is seldom tried.
  const size_t enough = std::max<size_t>({(address.reached_by + address.lost_by) / 20, voters / 100,
                                          std::clamp<size_t>(voters, 1, 2)});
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
    if (!is_judged(all[i].relay, now)) continue;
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
