#include "scenario/scenario.h"

#include <algorithm>

namespace tessera::scenario {

std::vector<uint32_t> members(RelaySet set) {
  std::vector<uint32_t> relays;
  for (; set != 0; set &= set - 1) relays.push_back(std::countr_zero(set));
  return relays;
}

bool Partition::loses(uint32_t from, uint32_t to) const {
  const auto side_of = [&](uint32_t relay) {
    return std::ranges::find_if(sides, [&](RelaySet side) { return has(side, relay); });
  };
  const auto sender = side_of(from);
  const auto receiver = side_of(to);
  if (sender == sides.end() || receiver == sides.end()) return false;
  return one_way ? sender < receiver : sender != receiver;
}

bool Scenario::has_serving_class() const {
  return std::ranges::any_of(classes,
                             [](const ClientClass& group) { return group.serving_percent > 0; });
}

uint32_t Scenario::class_index(uint32_t client) const {
  const auto found = std::ranges::find_if(
      classes, [&](const ClientClass& group) { return client < group.first + group.count; });
  assert(found != classes.end());
  return found - classes.begin();
}

}  // namespace tessera::scenario
