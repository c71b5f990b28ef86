#include "check/backlogs.h"

#include "check/duties.h"

namespace tessera::check {

void find_backlogs(std::vector<RelayConditions>& relays, const Facts& facts) {
  for (const BlockFacts& block : facts.blocks) {
    if (!block.valid) continue;
    std::vector<Spans> held;
    held.reserve(relays.size());
    for (const RelayConditions& relay : relays)
      held.push_back(on_disk(block.held[held.size()], relay));
    const Spans exists = scenario::at_least(1, held);
    for (size_t relay = 0; relay < relays.size(); ++relay)
      relays[relay].lacks.push_back({exists & ~held[relay], scenario::replay_time(block.bytes)});
  }
  for (uint32_t id = 0; RelayConditions & relay : relays) {
    for (const Span& life : relay.slow_running)
      relay.yet_to_advertise |= Span{life.begin, facts.first_statement(id, life.begin)};
    ++id;
  }
}

}  // namespace tessera::check
