#include "neighbours/finder.h"

#include "wire/networks.h"

namespace tessera::neighbours {
namespace {

// A server is known within 10 s of being listed. The first rounds come sooner.
constexpr uint64_t kReviewsPerRound = 8;
constexpr uint64_t kReviewsPerNearest = 8 * kReviewsPerRound;
// With fewer, the nearest relay is asked in every round.
constexpr size_t kEnoughNeighbours = 12;

}  // namespace

void Finder::on_list(wire::RelayId relay, const wire::Endpoint& from,
                     const wire::NeighbourList& list, Instant now) {
  if (list.nonce != nonce_) return;
  if (relay == nearest_) {
    nearest_answered_ = true;
    // Each node is the client of two relays, and needs a byte from only one.
    herd_seconds_per_byte_ = list.herd_ns_per_byte * 1e-9 / 2;
  }
  const auto add = [&](const wire::Endpoint& address, Origin::Kind kind) {
    // A relay on the Internet must not point a client at the hosts of that client's own network.
    const wire::Scope scope = scope_of(address);
    if (scope == wire::Scope::global || (scope == wire::Scope::local && scope == scope_of(from))) {
      neighbourhood_.add(address, {kind, relay}, now);
    }
  };
  for (const wire::Endpoint& address : list.near) add(address, Origin::Kind::near);
  for (const wire::Endpoint& address : list.far) add(address, Origin::Kind::far);
}

void Finder::review(uint64_t turn, Instant now) {
  if (turn % kReviewsPerNearest == 0) nearest_answered_ = false;
  if (turn % (turn <= 4 ? 2 : kReviewsPerRound) != 0) return;
  // What is near depends on the address that asks, which must be the one that neighbours see.
  std::vector<RelayPath> paths = setup_.host.relay_paths(now);
  std::erase_if(paths, [&, working = paths](const RelayPath& path) {
    return !setup_.is_shown(path.source->channel.path, working);
  });
  if (paths.empty()) return;

  nonce_ = setup_.entropy.word();
  // If no relay has listed anyone, another's sample will show the first server as well.
  const bool none_listed = neighbourhood_.members().empty() && paths.size() > 1;
  const bool few = neighbourhood_.answering() < kEnoughNeighbours && !none_listed;
  const bool moved = std::exchange(nearest_, paths.front().relay) != paths.front().relay;
  if (moved || few || turn <= kReviewsPerRound || !nearest_answered_) {
    paths.front().source->channel.send(wire::AskNeighbours{nonce_});
  }
  // A relay lists only the family by which it is asked.
  if (setup_.keeps_reserve && neighbourhood_.reserve().empty()) {
    const auto unshown = std::ranges::find_if(paths, [&](const RelayPath& path) {
      return path.source->channel.path.local != setup_.pools_local;
    });
    if (unshown != paths.end()) unshown->source->channel.send(wire::AskNeighbours{nonce_});
  }
  if (const size_t others = paths.size() - 1; others > 0) {
    const RelayPath& other = paths[1 + round_++ % others];
    // The first server is to be known within 10 s.
    if (turn <= kReviewsPerRound || none_listed)
      return other.source->channel.send(wire::AskNeighbours{nonce_});
    setup_.host.ask_at_leisure(other, nonce_, now);
  }
}

}  // namespace tessera::neighbours
