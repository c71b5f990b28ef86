#include "neighbours/neighbourhood.h"

namespace tessera::neighbours {
namespace {

using Kind = Origin::Kind;

// journal/neighbour-directory.md has the reach that these numbers give.
constexpr size_t kMostNear = 8;
constexpr size_t kMostFar = 24;
constexpr size_t kWatched = 12;
// One that passes nothing on needs fewer: each costs a datagram for each block.
constexpr size_t kWatchedByALeaf = 8;
constexpr size_t kWatchedNear = 4;
// The answers to one list come within this, and are judged together.
constexpr Duration kChoiceDelay = 400ms;
constexpr Duration kChoicePeriod = 20s;
// A pool that has relays is served first there.
constexpr Duration kPoolsHandicap = 150ms;

}  // namespace

std::optional<size_t> Neighbourhood::place_for(Origin origin) const {
  std::array<size_t, wire::kMaxRelays> listed_by{};
  size_t of_kind = 0;
  for (size_t place = 0; const auto& member : members_) {
    if (member->origin.kind == origin.kind) {
      const bool failed = member->given_up() || member->source->lied;
      if (failed && origin.kind != Kind::named) return place;
      ++of_kind;
      ++listed_by[member->origin.relay];
    }
    ++place;
  }
  constexpr std::array kMost{kMostNamed, kMostNear, kMostFar};
  if (of_kind < kMost.at(static_cast<size_t>(origin.kind))) return members_.size();

  const auto fullest = std::ranges::max_element(listed_by);
  if (*fullest <= listed_by[origin.relay] + 1) return std::nullopt;
  std::optional<size_t> slowest;
  const auto time_of = [&](size_t place) { return members_[place]->source->path.expected_time(); };
  for (size_t place = 0; place < members_.size(); ++place) {
    const Origin& its = members_[place]->origin;
    if (its.kind != origin.kind || its.relay != fullest - listed_by.begin()) continue;
    if (!slowest || time_of(place) > time_of(*slowest)) slowest = place;
  }
  return slowest;
}

void Neighbourhood::add(const wire::Endpoint& address, Origin origin, Instant now) {
  const std::optional<uint16_t> local = setup_.local_for(address);
  if (!local || std::ranges::count(members_, address, &Neighbour::address) > 0) return;
  const std::optional<size_t> place = place_for(origin);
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
  ++changes_;
  due_ = kLongAgo;
}

Neighbour* Neighbourhood::sender_of(const wire::Sealed& sealed) const {
  const size_t place = Neighbour::place_in(sealed);
  const bool known = place < members_.size() && members_[place]->authenticates(sealed);
  return known ? members_[place].get() : nullptr;
}

bool Neighbourhood::on_greeting(const wire::Greeting& greeting, Instant arrived) {
  for (const auto& member : members_) {
    const bool answered = member->answers();
    if (!member->on_greeting(greeting, arrived)) continue;
    if (!answered) choose_at_ = std::min(choose_at_, arrived + (needs_.direct ? kChoiceDelay : 0s));
    due_ = kLongAgo;
    return true;
  }
  return false;
}

void Neighbourhood::on_watching(Neighbour& neighbour, const wire::Watching& watching,
                                Instant arrived) {
  if (!neighbour.answers()) due_ = choose_at_ = kLongAgo;
  neighbour.on_watching(watching, arrived);
}

void Neighbourhood::set_needs(const Needs& needs) {
  if (std::exchange(needs_, needs) != needs) due_ = choose_at_ = kLongAgo;
}

void Neighbourhood::poll_within(Neighbour& neighbour, Duration gap) {
  neighbour.poll_within(gap);
  due_ = std::min(due_, neighbour.poll_at());
}

void Neighbourhood::choose_watched(Instant now) {
  choose_at_ = now + kChoicePeriod;
  std::vector<Neighbour*> ranked;
  ranked.reserve(members_.size());
  for (const auto& member : members_) ranked.push_back(member.get());
  std::ranges::stable_sort(ranked, {}, [](const Neighbour* neighbour) {
    // One that is watched stays so until another is clearly better.
    const Duration time = neighbour->source->path.expected_time();
    return std::tuple(!neighbour->answers(), neighbour->source->lied,
                      neighbour->interest() == Interest::none ? time : time * 3 / 4);
  });
  answering_ = std::ranges::count_if(ranked, &Neighbour::answers);
  const auto is_near = [](const Neighbour* each) {
    return each->origin.kind == Kind::near && each->answers();
  };
  size_t near_left = std::min<size_t>(kWatchedNear, std::ranges::count_if(ranked, is_near));
  size_t others_left = (needs_.serves ? kWatched : kWatchedByALeaf) - near_left;
  const Interest usual = needs_.serves ? Interest::segments : Interest::blocks;
  for (Neighbour* neighbour : ranked) {
    size_t& left = is_near(neighbour) && near_left > 0 ? near_left : others_left;
    const bool watched =
        neighbour->answers() && (left > 0 || neighbour->origin.kind == Kind::named);
    if (watched && left > 0) --left;
    Interest interest = watched ? usual : Interest::none;
    if (neighbour == needs_.guide) {
      interest = setup_.assembler.knows_transactions() && !neighbour->source->lied
                     ? Interest::sketch
                     : Interest::first;
    }
    neighbour->set_interest(interest);
    neighbour->source->handicap = setup_.pool && needs_.direct ? kPoolsHandicap : 0s;
  }
}

Instant Neighbourhood::advance(const std::function<wire::Watch()>& terms, Instant now) {
  if (now < due_) return due_;
  if (now >= choose_at_) choose_watched(now);
  std::optional<wire::Watch> watch;
  due_ = choose_at_;
  for (const auto& member : members_) {
    if (now >= member->poll_at()) {
      const bool answered = member->answers();
      member->poll(watch ? *watch : watch.emplace(terms()), now);
      if (answered && !member->answers()) due_ = choose_at_ = now;
    }
    due_ = std::min(due_, member->poll_at());
  }
  return due_;
}

}  // namespace tessera::neighbours
