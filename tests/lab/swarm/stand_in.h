// A loopback socket in a relay's place, with a roster that names it.
#pragma once

#include <thread>

#include "net/udp.h"
#include "wire/channel.h"

namespace tessera {

class StandIn {
 public:
  struct Arrival {
    wire::Endpoint from;
    Bytes bytes;
    Instant at;
  };

  wire::RosterRelay relay(wire::RelayId id = 0) const {
    return {.id = id, .keys = {key_.public_key()}, .addresses = {address()}};
  }
  wire::RosterPtr roster() const {
    return std::make_shared<wire::Roster>(wire::Roster{ledger::ChainParams::tessera(), {relay()}});
  }
  wire::Endpoint address() const { return net::local_address(socket_.get()); }

  // Datagrams until `enough` says so, or until `patience` is over.
  template <class Enough>
  std::vector<Arrival> listen(Enough enough, Duration patience = 30s) {
    std::vector<Arrival> arrivals;
    for (const Instant end = monotonic_now() + patience;
         !enough(arrivals) && monotonic_now() < end;) {
      const size_t read = receiver_.receive(socket_.get(), [&](auto from, ByteView bytes, auto) {
        arrivals.push_back({from, {bytes.begin(), bytes.end()}, monotonic_now()});
      });
      if (read == 0) std::this_thread::sleep_for(200us);
    }
    return arrivals;
  }
  std::vector<Arrival> take(size_t count, Duration patience = 30s) {
    return listen([&](const auto& arrivals) { return arrivals.size() >= count; }, patience);
  }

  void answer_hello(const Arrival& hello) {
    wire::DatagramBuffer buffer;
    const auto nonce = wire::parse<wire::Hello>(wire::unsealed_payload(hello.bytes)).value().nonce;
    outbox_.send({hello.from},
                 wire::frame(buffer, wire::Cookie{nonce, 7, key_.public_key().epoch()}));
    outbox_.flush();
  }

 private:
  wire::SecretKey key_{wire::SecretKey::random_seed()};
  Descriptor socket_ = net::bind_udp(*wire::parse_endpoint("127.0.0.1"));
  net::Receiver receiver_;
  net::UdpOutbox outbox_{{socket_.get()}};
};

}  // namespace tessera
