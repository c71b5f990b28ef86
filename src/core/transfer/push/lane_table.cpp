#include "transfer/push/lane_table.h"

namespace tessera::transfer {

LaneTable::LaneTable(double most_bytes_per_s, Duration life)
    : most_lanes_(std::min(
          kMostLanes,
          1 + static_cast<size_t>(most_bytes_per_s * to_seconds(kMostLoad) / kUsualStripeBytes))),
      places_(most_lanes_),
      life_(life) {
  set_rate(most_bytes_per_s);
}

LaneTable::Holder* LaneTable::find(const wire::Endpoint& address) {
  const auto found = std::ranges::find_if(
      holders_, [&](const Holder& holder) { return holder.channel.path.remote == address; });
  return found != holders_.end() ? &*found : nullptr;
}

// Its oldest.
void LaneTable::keep_places(const wire::Endpoint& address, size_t count) {
  size_t seen = 0;
  places_.remove_if(
      [&](const Place& place) { return place.channel.path.remote == address && ++seen > count; });
}

std::span<LaneTable::Holder> LaneTable::holders(Instant now) {
  std::erase_if(holders_, [&](const Holder& holder) {
    if (now >= holder.expires) keep_places(holder.channel.path.remote, 0);
    return now >= holder.expires;
  });
  return holders_;
}

void LaneTable::answer(Holder& holder, bool welcome) const {
  int64_t place = 0;
  int64_t all = 0;
  for (const Place& each : places_) {
    ++all;
    if (each.channel.path.remote == holder.channel.path.remote) place = all;
  }
  int64_t bodies = 0;
  for (const Holder& each : holders_)
    bodies += each.held.terms.object == wire::Object::body ? std::ssize(each.held.lanes) : 0;
  holder.channel.send(
      wire::LanesHeld{.serial = holder.held.serial,
                      .granted = static_cast<uint8_t>(holder.held.lanes.size()),
                      .hops = hops_,
                      .lane_us = static_cast<uint32_t>(std::min(lane_time_, kMostLoad) / 1us),
                      .place_ms = wire::to_wire_ms(place * lane_time_),
                      .load_ms = wire::to_wire_ms(welcome ? all * lane_time_ : kMostLoad),
                      .bodies_ms = wire::to_wire_ms(bodies * lane_time_)});
}

void LaneTable::on_hold(const wire::Channel& channel, const wire::HoldLanes& hold, bool welcome,
                        Instant now) {
  const auto has_no_stripe = [](wire::Lane lane) { return lane.stripe >= wire::kCodedStripes; };
  if (hold.terms.object > wire::Object::body || std::ranges::any_of(hold.lanes, has_no_stripe))
    return;
  holders(now);
  const wire::Endpoint& address = channel.path.remote;
  Holder* holder = find(address);
  if (holder == nullptr) holder = &holders_.emplace_back();

  const size_t wanted = welcome ? hold.lanes.size() : 0;
  size_t granted = std::min(holder->held.lanes.size(), wanted);
  if (granted < holder->held.lanes.size()) keep_places(address, granted);
  for (; granted < wanted; ++granted) {
    if (places_.full()) {
      const std::optional<Place> taken = places_.displace_for(wire::network_of(address));
      if (!taken) break;
      Holder& loser = *find(taken->channel.path.remote);
      loser.held.lanes.pop_back();
      answer(loser, false);
    }
    places_.add({{channel.path}});
  }
  *holder = {channel, hold, now + life_};
  holder->held.lanes.resize(granted);
  if (!hold.lanes.empty()) answer(*holder, welcome);
  std::erase_if(holders_, [](const Holder& each) { return each.held.lanes.empty(); });
}

void LaneTable::set_hops(uint8_t hops, Instant now) {
  if ((std::exchange(hops_, hops) == 0) == (hops == 0)) return;
  for (Holder& holder : holders(now)) {
    if (holder.held.terms.passed_on > 0) answer(holder);
  }
}

void LaneTable::check() const {
  [[maybe_unused]] size_t lanes = 0;
  for (const Holder& holder : holders_) {
    assert(!holder.held.lanes.empty());
    lanes += holder.held.lanes.size();
  }
  assert(lanes == places_.size());
}

}  // namespace tessera::transfer
