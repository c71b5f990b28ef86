#include "neighbours/neighbourhood.h"

#include <ranges>

#include "transfer/push/lanes.h"

namespace tessera::neighbours {
namespace {

using Kind = Origin::Kind;

// journal/neighbour-directory.md has the reach that these numbers give.
constexpr size_t kMostNear = 8;
constexpr size_t kMostFar = 24;
// Each costs a datagram for each block. With a relay in reach they matter only as a hijack begins.
constexpr size_t kWatchedBesideRelays = 4;
constexpr size_t kWatchedByALeaf = 8;
constexpr size_t kWatchedByAServer = 12;
constexpr uint64_t kReviewsPerChoice = 24;
// What is not a herd costs the relays little, and a volunteer something.
constexpr Duration kHandicapBesideRelays = 150ms;

}  // namespace

std::optional<size_t> Neighbourhood::place_for(const wire::Endpoint& address, Origin origin) const {
  // A tunnel's new connection takes the place of its last.
  if (is_stand_in(address)) {
    const auto its_host = [](const auto& member) { return host_of(member->address()); };
    return std::ranges::find(members_, host_of(address), its_host) - members_.begin();
  }
  std::array<size_t, wire::kMaxRelays> listed_by{};
  std::array<size_t, wire::kCodedStripes> owners{};
  size_t of_kind = 0;
  const auto has_failed = [](const Neighbour& each) {
    return each.given_up() || each.discredited() || each.ended();
  };
  for (const auto& member : members_) {
    if (member->origin.kind == origin.kind && !is_stand_in(member->address())) {
      ++of_kind;
      ++listed_by[member->origin.relay];
    }
    owners[member->stripe] += has_failed(*member) ? 0 : 1;
  }
  constexpr std::array kMost{kMostNamed, kMostNear, kMostFar};
  const size_t most = kMost.at(static_cast<size_t>(origin.kind));
  // In a hijack all may fail for a while, and the one relay that is left may be a liar.
  std::optional<std::pair<size_t, size_t>> failed;
  for (size_t place = 0; place < members_.size() && origin.kind != Kind::named; ++place) {
    const Origin& its = members_[place]->origin;
    if (its.kind != origin.kind || !has_failed(*members_[place])) continue;
    if (its.relay == origin.relay) return place;
    if (listed_by[origin.relay] < most / 2 || setup_.roster->find(its.relay) == nullptr)
      failed = std::max(failed, std::optional(std::pair(listed_by[its.relay], place)));
  }
  if (failed) return failed->second;
  if (of_kind < most) return members_.size();

  const Instant idle_since = tips_moved_.full() ? tips_moved_.front() : kLongAgo;
  const size_t own_owners = owners[transfer::owned_stripe(address)];
  std::optional<std::tuple<size_t, Duration, size_t>> worst;
  for (size_t place = 0; place < members_.size(); ++place) {
    const Neighbour& member = *members_[place];
    const size_t its_list = listed_by[member.origin.relay];
    const size_t its_owners = owners[member.stripe];
    if (member.origin.kind != origin.kind ||
        (member.origin.relay != origin.relay && its_list <= listed_by[origin.relay])) {
      continue;
    }
    const bool idle = std::max(member.last_of_use(), member.joined) < idle_since;
    const bool spare = member.last_of_use() == kLongAgo && its_owners > own_owners + 1;
    const bool last_owner = its_owners == 1 && own_owners > 0;
    const bool yields = (idle && !last_owner) || (spare && !member.source->parent);
    if (yields || its_list > listed_by[origin.relay] + 1)
      worst = std::max(
          worst, std::optional(std::tuple(its_owners, member.source->path.expected_time(), place)));
  }
  return worst ? std::optional(std::get<2>(*worst)) : std::nullopt;
}

void Neighbourhood::add(const wire::Endpoint& address, Origin origin, Instant now) {
  const std::optional<uint16_t> local = setup_.local_for(address);
  if (!local && setup_.keeps_reserve &&
      std::ranges::count(reserve_ | std::views::keys, address) == 0)
    reserve_.push_back({address, origin});
  const auto is_it = [&](const auto& member) {
    return member->address() == address && (!member->ended() || is_stand_in(address));
  };
  if (!local || std::ranges::any_of(members_, is_it)) return;
  const std::optional<size_t> place = place_for(address, origin);
  if (!place) return;
  if (*place == members_.size()) members_.emplace_back();
  std::shared_ptr<Neighbour>& member = members_[*place];
  if (member) {
    on_leaving_(*member);
    member->source->usable = false;
    setup_.tracker.remove_neighbour(member->holder());
    if (needs_.guide == member.get()) needs_.guide = nullptr;
  }
  member = std::make_shared<Neighbour>(wire::Path{address, *local}, static_cast<uint8_t>(*place),
                                       origin, setup_, now);
  setup_.tracker.add_neighbour(member->holder(), {member->source});
  std::vector<transfer::SourcePtr>& sources = setup_.fetcher.suppliers().neighbours;
  sources.resize(members_.size());
  sources[*place] = member->source;
  ++changes_;
  due_ = kLongAgo;
}

void Neighbourhood::end_other_family() {
  for (const auto& member : members_) {
    if (member->ended() || setup_.local_for(member->address())) continue;
    member->end();
    // That can only put it into the reserve.
    if (!member->source->lied) add(member->address(), member->origin, member->joined);
  }
}

void Neighbourhood::add_reserve(Instant now) {
  for (const auto& [address, origin] : std::exchange(reserve_, Reserve(reserve_.capacity())))
    add(address, origin, now);
}

void Neighbourhood::end(const wire::Endpoint& stand_in) {
  const auto member = std::ranges::find(members_, stand_in, &Neighbour::address);
  if (member == members_.end() || !is_stand_in(stand_in)) return;
  (*member)->end();
  choose_watched();
}

Neighbour* Neighbourhood::sender_of(const wire::Sealed& sealed) const {
  const size_t place = Neighbour::place_in(sealed);
  const bool known = place < members_.size() && members_[place]->authenticates(sealed);
  return known ? members_[place].get() : nullptr;
}

bool Neighbourhood::on_greeting(const wire::Greeting& greeting, uint16_t local, Instant arrived) {
  for (const auto& member : members_) {
    const bool answered = member->answers();
    if (!member->on_greeting(greeting, local, arrived)) continue;
    // Beside relays there is time to judge the answers to one list together.
    newcomers_ |= !answered;
    if (newcomers_ && !needs_.direct) choose_watched();
    due_ = kLongAgo;
    return true;
  }
  return false;
}

void Neighbourhood::on_watching(Neighbour& neighbour, const wire::Watching& watching,
                                Instant arrived) {
  const bool answered = neighbour.answers();
  neighbour.on_watching(watching, arrived);
  due_ = std::min(due_, neighbour.poll_at());
  if (!answered) choose_watched();
}

void Neighbourhood::set_needs(const Needs& needs, Instant now) {
  if (const ledger::Entry* tip = &setup_.host.tip(); std::exchange(tip_, tip) != tip)
    tips_moved_.push_back(now);
  if (needs == needs_) return;
  // What has taken a relay may have taken those that are close, which must then make way.
  for (const auto& member : members_) {
    if (member->close && needs.watches_all && !needs_.watches_all) member->poll_within(1s);
  }
  needs_ = needs;
  choose_watched();
}

void Neighbourhood::poll_within(Neighbour& neighbour, Duration gap) {
  neighbour.poll_within(gap);
  due_ = std::min(due_, neighbour.poll_at());
}

void Neighbourhood::review(uint64_t turn) {
  if (newcomers_ || turn % kReviewsPerChoice == 0) choose_watched();
}

void Neighbourhood::choose_watched() {
  newcomers_ = false;
  due_ = kLongAgo;
  std::vector<Neighbour*> ranked;
  ranked.reserve(members_.size());
  for (const auto& member : members_) ranked.push_back(member.get());
  std::ranges::stable_sort(ranked, {}, [](const Neighbour* neighbour) {
    // One that is close stays so until another is clearly better.
    const Duration time = neighbour->source->path.expected_time();
    return std::tuple(!neighbour->answers(), neighbour->discredited(),
                      neighbour->source->path.misses() > 1, neighbour->close ? time * 3 / 4 : time);
  });
  answering_ = std::ranges::count_if(ranked, &Neighbour::answers);
  const auto is_near = [](const Neighbour* each) {
    return each->origin.kind == Kind::near && each->answers();
  };
  const size_t most = needs_.direct ? kWatchedBesideRelays : kWatchedByALeaf;
  size_t near_left = std::min<size_t>(most / 2, std::ranges::count_if(ranked, is_near));
  size_t others_left = (needs_.serves && !needs_.direct ? kWatchedByAServer : most) - near_left;
  for (Neighbour* neighbour : ranked) {
    size_t& left = is_near(neighbour) && near_left > 0 ? near_left : others_left;
    neighbour->close = neighbour->answers() && (left > 0 || neighbour->origin.kind == Kind::named);
    if (neighbour->close && left > 0) --left;
    const bool watched = needs_.watches_all && neighbour->answers();
    neighbour->source->handicap = needs_.direct ? kHandicapBesideRelays : 0s;
    neighbour->set_interest(neighbour == needs_.guide ? Interest::news
                            : neighbour->close        ? Interest::blocks
                            : watched                 ? Interest::late
                                                      : Interest::none);
  }
}

Instant Neighbourhood::advance(const std::function<wire::Watch()>& terms, Instant now) {
  if (now < due_) return due_;
  std::optional<wire::Watch> watch;
  due_ = kNever;
  for (const auto& member : members_) {
    if (now >= member->poll_at()) {
      const bool answered = member->answers();
      member->source->channel.pass = needs_.serves ? wire::kWantsWays : 0;
      member->poll(watch ? *watch : watch.emplace(terms()), now);
      if (answered && (!member->answers() || member->source->path.misses() > 1)) choose_watched();
    }
    due_ = std::min(due_, member->poll_at());
  }
  return std::max(due_, now);
}

}  // namespace tessera::neighbours
