#include "tcp/port.h"

#include <gmock/gmock.h>

#include "net/udp.h"
#include "tcp/dial.h"

namespace tessera::tcp {
namespace {

class Ports : public testing::Test {
 protected:
  static constexpr size_t kPlaces = 16;
  struct Client {
    wire::Endpoint address;
    Connection connection;
    bool reads = true;
    size_t bytes = 0;
  };

  void run_until(const std::function<bool()>& holds) {
    for (const Instant end = monotonic_now() + 60s; !holds();) {
      ASSERT_LT(monotonic_now(), end);
      Polled polled;
      port.flush(now);
      port.watch(polled, now);
      for (Client& each : clients) {
        each.connection.flush(now);
        if (each.reads) each.connection.watch(polled);
      }
      poll(polled.data(), polled.size(), 1);
      port.receive(polled, now, [](const wire::Path&, ByteView, Instant) {});
      for (Client& each : clients) {
        if (!each.reads) continue;
        each.connection.receive(polled, now, [&](const wire::Path&, ByteView datagram, Instant) {
          each.bytes += datagram.size();
        });
      }
    }
  }
  // Returns once it has a place, or is refused.
  Client& connect_from(std::string_view source) {
    Dial dial({"127.0.0.1", port.address().port}, std::nullopt,
              {wire::parse_endpoint(source).value()});
    std::optional<Dial::Outcome> outcome;
    run_until([&] { return (outcome = dial.take_outcome()).has_value(); });
    Descriptor socket = std::move(outcome.value().socket);
    const wire::Endpoint address = net::local_address(socket.get());
    Client& client = clients.emplace_back(Client{address, Connection(std::move(socket), {}, now)});
    run_until([&] { return client.connection.stream().is_open() || has_ended(client); });
    return client;
  }
  static bool has_ended(const Client& client) { return !client.connection.failure().empty(); }
  void send(const Client& to, size_t bytes) {
    const Bytes train(50'000);
    for (; bytes > 0; bytes -= train.size()) port.send_train({to.address}, train, 1000);
  }

  const Instant now{1h};
  Port port{wire::parse_endpoint("127.0.0.1").value(), 1, kPlaces};
  std::deque<Client> clients;
};

TEST_F(Ports, ANetworkThatHasAllPlacesKeepsOnlyItsShare) {
  for (size_t i = 0; i < kPlaces; ++i) ASSERT_FALSE(has_ended(connect_from("127.0.1.1")));
  EXPECT_TRUE(has_ended(connect_from("127.0.1.2")));
  for (size_t i = 0; i < kPlaces / 2; ++i) EXPECT_FALSE(has_ended(connect_from("127.0.2.1")));
  EXPECT_TRUE(has_ended(connect_from("127.0.2.1")));
  EXPECT_TRUE(has_ended(connect_from("127.0.1.1")));
  EXPECT_FALSE(has_ended(connect_from("127.0.3.1")));
  EXPECT_EQ(port.connections(), kPlaces);
}

TEST_F(Ports, ThoseWhoDoNotReadLoseTheirOwnBulkOnly) {
  constexpr size_t kBytes = 5'000'000;
  Client& reader = connect_from("127.0.1.1");
  send(reader, kBytes);
  run_until([&] { return reader.bytes == kBytes; });
  while (clients.size() < kPlaces) connect_from("127.0.2.1").reads = false;
  for (const Client& each : clients) send(each, each.reads ? kBytes + 1'000'000 : kBytes);
  run_until([&] { return reader.bytes == 2 * kBytes + 1'000'000; });

  // A last datagram of one byte shows that each has had all that was kept for it.
  size_t kept = 0;
  for (Client& each : clients) {
    if (std::exchange(each.reads, true)) continue;
    port.send_train({each.address}, Bytes(1), 1);
    run_until([&] { return each.bytes % 2 == 1; });
    kept += each.bytes;
  }
  EXPECT_LE(kept, Port::kMostBulkBytes);
}

}  // namespace
}  // namespace tessera::tcp
