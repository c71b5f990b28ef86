#include "scenario/mesh_inlet.h"

#include "model/impairments.h"

namespace tessera::scenario {
namespace {

using model::Fate;

constexpr size_t kRememberedOfAKind = 256;

}  // namespace

MeshInlet::MeshInlet(const Plan& plan, uint32_t to)
    : plan_(plan),
      to_(to),
      dice_(plan.scenario.seed, Purpose::mesh_fate, to),
      seen_(plan.scenario.relays) {}

Fate MeshInlet::fate_of(uint32_t from, Duration at) const {
  const std::vector<Event>& events = plan_.scenario.events;
  for (const Event& event : events) {
    const auto* partition = event.as<Partition>();
    if (partition && event.when.contains(at) && partition->loses(from, to_)) return Fate::drop;
  }
  for (const auto& [index, hijack] : plan_.hijacks) {
    if (events[index].when.contains(at) && hijack.takes_mesh(from, to_)) {
      return events[index].as<Hijack>()->mode;
    }
  }
  return Fate::pass;
}

std::optional<MeshInlet::Crossed> MeshInlet::cross(uint32_t from, ByteView datagram, Duration at) {
  const MeshLink& planned = plan_.mesh[from][to_];
  const model::Link link{.delay = planned.rtt / 2, .loss = planned.loss_percent / 100};
  if (link.copies(dice_) == 0) return std::nullopt;
  const Duration delay = link.transit(dice_);
  switch (fate_of(from, at)) {
    case Fate::pass:
      if (!plan_.hijacks.empty()) {
        seen_[from]
            .place_for(datagram, kRememberedOfAKind)
            .assign(datagram.begin(), datagram.end());
      }
      return Crossed{datagram, delay};
    case Fate::delay:
      return Crossed{datagram, delay + model::kAttackDelay};
    case Fate::tamper:
      tampered_.assign(datagram.begin(), datagram.end());
      model::tamper(tampered_, dice_);
      return Crossed{tampered_, delay};
    case Fate::replay:
      if (const Bytes* old = seen_[from].pick(dice_)) return Crossed{*old, delay};
      break;
    case Fate::drop:
      break;
  }
  return std::nullopt;
}

}  // namespace tessera::scenario
