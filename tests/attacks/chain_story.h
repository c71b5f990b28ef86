// A stage with serving clients. In a hijack only the first keeps the relays, each of the others
// reaches only those next to it in the line, and the pool and the node reach only the last.
#pragma once

#include "story.h"
#include "wire/neighbour_messages.h"

namespace tessera::sim {

class ChainStory : public Story {
 protected:
  explicit ChainStory(size_t count = 4, const WorldOptions& options = {.block_bytes = kBlockBytes})
      : Story(options) {
    while (servers.size() < count) servers.push_back(&world.add_client({.serves_mbit = 200}));
  }

  // Nobody is named: they find each other through the relays.
  void SetUp() override {
    Story::SetUp();
    const auto acquainted = [&](const ClientHost& client) {
      return std::ranges::all_of(servers, [&](const ClientHost* server) {
        return server == &client || client.knows(*server);
      });
    };
    ASSERT_TRUE(
        world.run_until([&] { return std::ranges::all_of(world.clients, acquainted); }, 10s));
    world.run_for(1s);
  }

  Hosts stranded() const { return world.client_hosts() & ~only(servers.front()->host()); }
  Interference hijack() { return separate(stranded(), relays()); }
  Interference line_up() {
    std::vector<Tap> taps;
    for (size_t place = 0; place + 1 < servers.size(); ++place) {
      Hosts beyond = only(pool.host()) | only(node.host());
      for (size_t far = place + 2; far < servers.size(); ++far) beyond.set(servers[far]->host());
      std::ranges::copy(both_ways(cut(only(servers[place]->host()), beyond)),
                        std::back_inserter(taps));
    }
    return apply(taps);
  }

  // Counts what is sent, whether or not it arrives.
  Tap counting(Hosts from, Hosts to, wire::Type type, size_t& count) {
    return {from, to, Harm::none, [type, &count](Packet& packet) {
              count += wire::type_of(packet.bytes) == type;
              return true;
            }};
  }

  std::vector<ClientHost*> servers;
};

}  // namespace tessera::sim
