#include "neighbours/lines.h"

namespace tessera::neighbours {
namespace {

// A line mostly fails for all neighbours at once, so the first few show whether another works.
constexpr size_t kTriedPerReview = 4;
// For a watch, a description and a request, across the world.
constexpr Duration kTimeOnALine = 2s;

}  // namespace

std::optional<uint16_t> Lines::next_for(const Neighbour& neighbour) const {
  if (is_stand_in(neighbour.address())) return std::nullopt;
  for (size_t step = 1; step <= setup_.locals.size(); ++step) {
    const auto line = static_cast<uint16_t>((neighbour.tried_line() + step) % setup_.locals.size());
    if (line != neighbour.line() && is_ipv4(setup_.locals[line]) == is_ipv4(neighbour.address()))
      return line;
  }
  return std::nullopt;
}

void Lines::review(Instant now) {
  if (setup_.pool || setup_.locals.size() < 2) return;
  std::optional<uint64_t> bytes;
  if (setup_.host.is_in_want(now)) bytes = setup_.fetcher.counters().data_bytes;
  const bool starves = std::exchange(bytes_in_failure_, bytes) == bytes && bytes;
  const std::vector<RelayPath> relays = setup_.host.relay_paths(now);
  const Neighbourhood::Members& members = neighbourhood_.members();
  for (size_t seen = 0, tried = 0; seen < members.size() && tried < kTriedPerReview; ++seen) {
    Neighbour& member = *members[turn_++ % members.size()];
    const auto by_its_line = [&](const RelayPath& each) {
      return each.source->channel.path.local == member.line();
    };
    const bool line_is_dead = !relays.empty() && std::ranges::none_of(relays, by_its_line);
    const bool due =
        starves ? now >= member.moved() + kTimeOnALine : member.given_up() && line_is_dead;
    if (const auto line = due ? next_for(member) : std::nullopt) {
      member.try_line(*line, now);
      ++tried;
    }
  }
}

}  // namespace tessera::neighbours
