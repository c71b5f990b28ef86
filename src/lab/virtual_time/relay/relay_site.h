// The machines of one relay in virtual time. They are one part of the simulation, since a feed is
// quicker than the least delay between parts.
#pragma once

#include "virtual_time/relay/relay_machine.h"

namespace tessera::virtual_time {

class RelaySite final : public Part {
 public:
  using Part::Part;

  // The first is the slow path's.
  RelayMachine& add(RelayMachine::Setup setup) {
    const std::vector<wire::Endpoint> addresses = setup.addresses;
    if (machines_.empty())
      engine_.listen(setup.roster->find(setup.id)->mesh_addresses.front(), *this);
    RelayMachine& machine = machines_.emplace_back(
        engine_, *this, std::move(setup), machines_.empty() ? nullptr : &machines_.front());
    for (const wire::Endpoint& address : addresses) {
      engine_.listen(address, *this);
      listeners_[address] = &machine;
    }
    return machine;
  }

 private:
  void receive(Packet* packet) override {
    wire::Endpoint to{.port = packet->port};
    std::ranges::copy(packet->path.source, to.address);
    const auto listener = listeners_.find(to);
    (listener != listeners_.end() ? *listener->second : machines_.front()).receive(packet);
  }

  Instant run(Instant end) override {
    for (;;) {
      RelayMachine& first = *std::ranges::min_element(machines_, {}, &RelayMachine::next_event);
      const Instant next = first.next_event();
      if (next >= end) return next;
      advance_to(next);
      first.step(next);
    }
  }

  std::deque<RelayMachine> machines_;
  swarm::ByEndpoint<RelayMachine*> listeners_;
};

}  // namespace tessera::virtual_time
