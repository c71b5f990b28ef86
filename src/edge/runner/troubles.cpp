#include "runner/troubles.h"

#include <fmt/ranges.h>

namespace tessera::runner {
namespace {

using Kind = Trouble::Kind;

// With kSettling, longer than the 7 s between the polls of a path that is seldom used.
constexpr Duration kAnswerLife = 4s;

void add_addresses(std::span<const client::RelayView> relays, std::vector<Trouble>& found) {
  struct Signs {
    bool answered = false;
    bool ignored = false;
  };
  std::map<std::string, Signs> addresses;
  for (const client::RelayView& relay : relays) {
    for (const client::PathView& path : relay.paths) {
      // A host may well lack one of the two families.
      if (is_wildcard(path.local)) continue;
      Signs& signs = addresses[wire::to_string(path.local)];
      signs.answered |= !path.carrier && path.answered_ago && *path.answered_ago < kAnswerLife;
      // A node polls nobody until it is admitted.
      signs.ignored |= path.unanswered > 1 || !path.answered_ago || path.carrier;
    }
  }
  for (const auto& [address, signs] : addresses) {
    if (signs.answered || !signs.ignored) continue;
    found.push_back({Kind::address, address, "no relay answers at the local address " + address});
  }
}

void add_key(std::span<const client::RelayView> relays, std::vector<Trouble>& found) {
  std::vector<unsigned> refusing;
  for (const client::RelayView& relay : relays) {
    if (relay.trouble == client::Reason::unknown_pool_key) refusing.push_back(relay.id);
  }
  if (refusing.empty()) return;
  found.push_back({Kind::key, "",
                   fmt::format("the pool's key is not taken by relay{} {}",
                               refusing.size() > 1 ? "s" : "", fmt::join(refusing, ", "))});
}

}  // namespace

std::string_view to_string(Kind kind) {
  constexpr std::array<std::string_view, Trouble::kKinds.size()> kNames{
      "address", "key", "serving_port", "node", "exposed", "kept_in"};
  return kNames.at(static_cast<size_t>(kind));
}

Trouble exposure_of(const wire::Endpoint& hidden_address) {
  const std::string address = wire::to_string(hidden_address);
  return {Kind::exposed, address,
          fmt::format("a block has left from the hidden address {}, so a hijacker may take it; "
                      "restart with another",
                      address)};
}

Trouble keeping_in(const ledger::Hash& block) {
  return {Kind::kept_in, "",
          fmt::format("block {} can get out only from a hidden address, and is not known to be the "
                      "pool's; if it is, give it to --rpc",
                      block.hex())};
}

std::string to_string(const Trouble& trouble) {
  return fmt::format("{} ({}): {}", trouble.ended ? "trouble ended" : "trouble",
                     to_string(trouble.kind), trouble.detail);
}

std::vector<Trouble> TroubleWatch::update(const Sight& sight, Instant now) {
  std::vector<Trouble> found(sight.hosts.begin(), sight.hosts.end());
  add_addresses(sight.relays, found);
  // Only a relay in reach can judge these two. Without one they stay as they were told.
  const bool direct = sight.route == client::Route::relay;
  if (direct) add_key(sight.relays, found);
  if (direct && sight.serving && sight.serving->listed_at == 0) {
    found.push_back({Kind::serving_port, "",
                     "no relay reaches the --serve port, so it serves nobody; open it to UDP in "
                     "the firewall, and forward it in any NAT"});
  }
  for (auto& [key, each] : watched_) {
    each.seen = !direct && each.told && (key.first == Kind::key || key.first == Kind::serving_port);
  }
  std::vector<Trouble> news;
  for (const Trouble& trouble : found) {
    Watched& each =
        watched_.try_emplace({trouble.kind, trouble.subject}, Watched{{}, now}).first->second;
    each.trouble = trouble;
    each.seen = true;
    if (now - each.since >= kSettling && !std::exchange(each.told, true)) news.push_back(trouble);
  }
  for (const auto& [key, each] : watched_) {
    if (!each.seen && each.told) news.emplace_back(each.trouble).ended = true;
  }
  std::erase_if(watched_, [](const auto& each) { return !each.second.seen; });
  return news;
}

std::vector<Trouble> TroubleWatch::told() const {
  std::vector<Trouble> troubles;
  for (const auto& [key, each] : watched_) {
    if (each.told) troubles.push_back(each.trouble);
  }
  return troubles;
}

}  // namespace tessera::runner
