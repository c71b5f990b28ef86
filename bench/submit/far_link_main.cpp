// Stands between one client and its relays, as the lab's model of a far, narrow link. It takes at
// 127.0.0.2:PORT what is meant for 127.0.0.1:PORT.
#include <fmt/format.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "base/error.h"
#include "net/udp.h"
#include "swarm/last_mile.h"

namespace tessera {
namespace {

struct Datagram {
  Instant due;
  wire::Path path;
  Bytes bytes;
};
struct Direction {
  swarm::Lane lane;
  std::deque<Datagram> on_the_way;
};

wire::Endpoint loopback(int host, uint16_t port) {
  return wire::parse_endpoint(fmt::format("127.0.0.{}:{}", host, port)).value();
}

[[noreturn]] void carry(const std::vector<uint16_t>& ports, const swarm::LinkSpec& spec,
                        Duration delay) {
  std::vector<Descriptor> sockets;
  std::vector<int> descriptors;
  std::vector<pollfd> waits;
  for (const uint16_t port : ports) {
    descriptors.push_back(sockets.emplace_back(net::bind_udp(loopback(2, port))).get());
    waits.push_back({descriptors.back(), POLLIN, 0});
  }
  net::UdpOutbox outbox(descriptors);
  net::Receiver receiver;
  swarm::Counters counters;
  Direction up{{spec, swarm::Direction::from_client, model::SmallDice(1, 0), counters}};
  Direction down{{spec, swarm::Direction::to_client, model::SmallDice(1, 1), counters}};
  wire::Endpoint client{};
  for (;;) {
    poll(waits.data(), waits.size(), 1);
    for (size_t i = 0; i < ports.size(); ++i) {
      const wire::Endpoint relay = loopback(1, ports[i]);
      receiver.receive(descriptors[i], [&](const wire::Endpoint& from, ByteView bytes, Instant) {
        if (from != relay) client = from;
        Direction& way = from == relay ? down : up;
        const Instant out =
            way.lane.carry(bytes.size() + swarm::header_bytes(from), monotonic_now());
        if (out == kNever) return;
        way.on_the_way.push_back({out + delay,
                                  {from == relay ? client : relay, static_cast<uint16_t>(i)},
                                  {bytes.begin(), bytes.end()}});
      });
    }
    for (std::deque<Datagram>* queue : {&up.on_the_way, &down.on_the_way}) {
      for (; !queue->empty() && queue->front().due <= monotonic_now(); queue->pop_front()) {
        outbox.send(queue->front().path, queue->front().bytes);
      }
    }
    outbox.flush();
  }
}

}  // namespace
}  // namespace tessera

int main(int argc, char** argv) {
  return tessera::run_program("far_link", [&] {
    CLI::App app("Delays and limits the datagrams between a client and relays on loopback.");
    std::vector<uint16_t> ports;
    double rtt_ms = 0;
    tessera::swarm::LinkSpec spec;
    app.add_option("ports", ports)->required();
    app.add_option("--rtt-ms", rtt_ms);
    app.add_option("--mbit", spec.uplink_mbit, "The rate each way");
    CLI11_PARSE(app, argc, argv);
    spec.downlink_mbit = spec.uplink_mbit;
    tessera::carry(ports, spec, tessera::from_seconds(rtt_ms / 2000));
  });
}
