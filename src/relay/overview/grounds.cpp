#include "overview/grounds.h"

#include <cmath>

namespace tessera::overview {
namespace {

constexpr uint32_t kMuchMiningPpm = 50'000;

uint32_t few_among(size_t clients) {
  return clients < 8 ? 2 : std::max(static_cast<int>(std::bit_width(clients)) - 3, 3);
}

}  // namespace

Grounds::Grounds(const Census& census, std::span<const Client* const> lost,
                 std::optional<size_t> least_wide, Instant now)
    : census_(census), now_(now), together_(least_wide ? kHistory : wire::kReportPeriod) {
  const size_t others = census.size() - census.in_largest_as();
  few_ = few_among(std::min(census.size(), 2 * others + 32));
  size_t detours = 0;
  uint64_t silent_ppm = 0;
  std::map<std::string_view, uint64_t> mute_ppm;
  uint64_t excused_ppm = 0;
  uint32_t worst_as = 0;
  uint64_t worst_owner = 0;
  for (const Client* client : lost) {
    if (++by_owner_[client->prefix.owner()] > worst_as) {
      ++worst_as;
      worst_owner = client->prefix.owner();
    }
    if (route_of(*client, now) != Route::none) {
      ++detours;
    } else if (client->is_pool) {
      const uint32_t ppm = census.mining_of(*client).ppm;
      silent_ppm += ppm;
      if (client->uptime_ds == 0 && client->incident == 0)
        excused_ppm = std::max(excused_ppm, mute_ppm[census.sites().at(client->tag).pool] += ppm);
    }
  }
  many_detours_ = detours >= std::clamp<size_t>(others / 100, 1, few_);
  much_mining_ = silent_ppm - excused_ppm >= kMuchMiningPpm;
  bool has_pools = false;
  std::vector<Instant> times;  // of those outside the worst AS
  for (const Client* client : lost) {
    ++by_prefix_[client->prefix.key()];
    if (client->prefix.owner() != worst_owner) times.push_back(client->direct);
    if (!stands_out(*client)) continue;
    has_pools |= client->is_pool;
    Instant& latest =
        marked_owners_.try_emplace(client->prefix.owner(), client->direct).first->second;
    latest = std::max(latest, client->direct);
  }
  const size_t wide = others / 50 + static_cast<size_t>(std::sqrt(others));
  if (times.size() < few_ || (times.size() < wide && !has_pools) || lost.size() < least_wide)
    return;
  const auto quarter = times.begin() + std::ssize(times) / 4;
  std::ranges::nth_element(times, quarter);
  wide_since_ = *quarter - together_;
  if (times.size() < wide) wide_until_ = *quarter + together_;
}

bool Grounds::stands_out(const Client& client) const {
  if (route_of(client, now_) != Route::none) return client.is_pool || many_detours_;
  return client.is_pool && much_mining_;
}

bool Grounds::is_much(uint32_t lost, uint32_t known) const {
  return lost >= std::max(few_, std::min((known + 1) / 2, few_ + known / 8));
}

bool Grounds::cover(const Client& client) const {
  const Prefix& prefix = client.prefix;
  const auto marked = marked_owners_.find(prefix.owner());
  if (marked != marked_owners_.end() &&
      std::chrono::abs(client.direct - marked->second) <= together_)
    return true;
  return stands_out(client) || (client.direct >= wide_since_ && client.direct <= wide_until_) ||
         is_much(by_prefix_.at(prefix.key()), census_.in_prefix(prefix)) ||
         is_much(by_owner_.at(prefix.owner()), census_.in_as(prefix));
}

}  // namespace tessera::overview
