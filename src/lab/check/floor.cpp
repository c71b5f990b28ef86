#include "check/floor.h"

#include <limits>
#include <ranges>

namespace tessera::check {
namespace {

// A full data datagram as an IP packet; and on a relay's port, where Ethernet's framing counts too.
constexpr double kPacketBytes = wire::kDataBytes + 28;
constexpr double kFrameBytes = kPacketBytes + 38;

Duration time_to_carry(double block_bytes, double mbit) {
  if (mbit == 0) return {};
  return from_seconds(block_bytes * kPacketBytes / wire::kPieceBytes * 8 / (mbit * 1e6));
}

// The history names a block by its hash, which a plan does not know.
const scenario::PlannedBlock& planned_for(const scenario::Plan& plan, const Record& submit) {
  return *std::ranges::min_element(plan.blocks, {}, [&](const scenario::PlannedBlock& block) {
    return std::pair(std::chrono::abs(block.at - submit.at), block.pool != submit.who);
  });
}

bool follows_a_sibling(const Facts& facts, const BlockFacts& block) {
  return std::ranges::any_of(facts.blocks, [&](const BlockFacts& other) {
    return other.valid && other.submit->parent == block.submit->parent &&
           other.number < block.number;
  });
}

}  // namespace

Floor::Floor(const PlannedDuties& duties, const BlockTiming& timing)
    : duties_(duties), timing_(timing), submit_(*duties.facts.blocks[timing.block].submit) {
  const scenario::Plan& plan = duties.plan;
  const scenario::TransactionMix& mix = planned_for(plan, submit_).transactions;
  const auto bytes = static_cast<double>(submit_.amount);
  private_bytes_ = bytes * mix.unseen_percent / 100;
  public_bytes_ = bytes - private_bytes_;
  if (follows_a_sibling(duties.facts, duties.facts.blocks[timing.block]))
    public_bytes_ *= 1 - mix.shared_percent / 100;
  unsent_bytes_ = public_bytes_;
  for (const scenario::PlannedClient& pool : plan.clients | std::views::drop(plan.scenario.nodes))
    unsent_bytes_ *= 1 - pool.known_tx_percent / 100;
  upload_ = time_to_carry(private_bytes_ + unsent_bytes_,
                          plan.clients[plan.scenario.client_of_pool(submit_.who)].uplink_mbit);
}

Duration Floor::first_relay() const {
  return std::min(kForever, upload_ + std::ranges::min(timing_.light.relays));
}

double Floor::lacking_bytes(uint32_t client, Stock stock) const {
  if (client == duties_.plan.scenario.client_of_pool(submit_.who)) return 0;
  const double unknown = 1 - duties_.plan.clients[client].known_tx_percent / 100;
  return private_bytes_ + unknown * (stock == Stock::mempool ? public_bytes_ : unsent_bytes_);
}

Duration Floor::of_client(uint32_t client, Stock stock) const {
  const Duration download =
      time_to_carry(lacking_bytes(client, stock), duties_.plan.clients[client].downlink_mbit);
  return std::min(kForever, upload_ + timing_.light.clients[client] + download);
}

double Floor::all_uplinks() const {
  const scenario::Plan& plan = duties_.plan;
  double mbit = 0;
  for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay) {
    if (timing_.light.relays[relay] < kForever && duties_.live[relay].contains(submit_.at))
      mbit += plan.scenario.fronts_per_relay * plan.scenario.relay_port_mbit[relay] * kPacketBytes /
              kFrameBytes;
  }
  for (const uint32_t id : timing_.timed) {
    const scenario::PlannedClient& client = plan.clients[id];
    if (!client.serves) continue;
    if (client.uplink_mbit == 0) return std::numeric_limits<double>::infinity();
    mbit += client.uplink_mbit;
  }
  return mbit;
}

Duration Floor::of_block(Stock stock) const {
  Duration last{};
  double bytes = 0;
  for (const uint32_t client : timing_.timed) {
    const Duration floor = of_client(client, stock);
    if (floor == kForever) continue;
    last = std::max(last, floor);
    bytes += lacking_bytes(client, stock);
  }
  return bytes == 0 ? last : std::max(last, first_relay() + time_to_carry(bytes, all_uplinks()));
}

}  // namespace tessera::check
