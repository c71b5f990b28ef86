#include "fastpath/limits.h"

#include <bit>
#include <cassert>
#include <cmath>

#include "fastpath/order.h"

namespace tessera::fastpath {
namespace {

// A herd leaves two requests of each client at the relays. The busiest has an eighth of a large
// network's, and may have all of a small one's.
constexpr size_t kRequestsPerClient = 2;
constexpr size_t kSharingRelays = 8;
constexpr size_t kSmallNetwork = 16'384;
// A poll costs 5 us, so this is a quarter of a thread.
constexpr double kPollsPerThread = 50'000;
// A reply takes 120 bytes of the port, of which juniors' replies may have twice this part.
constexpr double kReplyBytes = 120;
constexpr double kPollsPart = 0.04;

}  // namespace

Limits Limits::of(const Plan& plan) {
  const size_t clients = plan.clients;
  const auto trains_in_a_life = static_cast<size_t>(
      plan.port_bytes_per_s * to_seconds(wire::kRequestLife) / wire::kMaxTrainBytes);
  // A ticket and its socket each have a debt, and an account for each block whose share lasts. More
  // than three would push out only accounts that are nearly clear.
  const double blocks = std::ceil(to_seconds(Order::kShareLife) / plan.block_interval_s);
  const size_t accounts = 2 * clients * (1 + static_cast<size_t>(std::min(blocks, 3.0)));
  // Budgets cost nothing while they are unused, so a small network has those of the default.
  const size_t many = std::max(clients, Plan{}.clients);
  const Limits limits{
      .clients = clients,
      .fast = {.waiting_requests = std::max(
                   kRequestsPerClient * std::min(clients, kSmallNetwork),
                   std::min(kRequestsPerClient * clients / kSharingRelays, trains_in_a_life)),
               .share_lines = std::bit_ceil(accounts / std::size(ShareLine{}.accounts)),
               .ticket_slots = std::bit_ceil(clients)},
      // The last relay left has them all, and a restarted client leaves its old entry behind.
      .subscribers = 2 * clients,
      // The directory is trimmed at seven eighths, so four clients in ten may serve.
      .servers = many / 2,
      // Each server asks once a second, and a signature covers a twentieth of one.
      .attestation_places = std::bit_ceil(many / 2 / 20),
      // All may start at once, and have their first headers within 3 s.
      .header_datagrams_per_s = static_cast<double>(many) / 3,
      .polls_per_s = std::min(kPollsPerThread * plan.threads,
                              plan.port_bytes_per_s * kPollsPart / kReplyBytes)};
  assert(limits.fast.ticket_slots >= clients && limits.fast.share_lines >= clients);
  return limits;
}

}  // namespace tessera::fastpath
