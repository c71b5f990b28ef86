#include "net/udp.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <numeric>
#include <thread>

#include "base/error.h"
#include "net/send_crew.h"

namespace tessera::net {
namespace {

struct Arrival {
  wire::Endpoint from;
  Bytes bytes;
  Instant at;
};

std::vector<Arrival> collect(int socket, size_t count, Receiver::Unit unit = {}) {
  Receiver receiver(unit, 8);
  std::vector<Arrival> arrivals;
  pollfd readable{socket, POLLIN};
  while (arrivals.size() < count && poll(&readable, 1, 5000) == 1) {
    receiver.receive(socket, [&](const wire::Endpoint& from, ByteView bytes, Instant at) {
      arrivals.push_back({from, {bytes.begin(), bytes.end()}, at});
    });
  }
  return arrivals;
}

Bytes counting(size_t size) {
  Bytes bytes(size);
  std::iota(bytes.begin(), bytes.end(), uint8_t{1});
  return bytes;
}

const wire::Endpoint kLoopback = *wire::parse_endpoint("127.0.0.1");

class Udp : public testing::TestWithParam<std::tuple<const char*, bool>> {};

TEST_P(Udp, SinglesAndTrainsArriveWholeAndInOrder) {
  const auto [host, gro] = GetParam();
  const wire::Endpoint address = *wire::parse_endpoint(host);
  if (!wire::is_ipv4(address) && !std::filesystem::exists("/proc/net/if_inet6")) {
    GTEST_SKIP() << "This host has no ::1.";
  }
  const Descriptor from = bind_udp(address);
  const Descriptor to = bind_udp(address, {.gro = gro});
  const wire::Path path{local_address(to.get())};
  // More datagrams than one send may hold, and a short last one.
  const Bytes train = counting(100 * 150 + 7);

  UdpOutbox outbox({from.get()});
  outbox.send(path, counting(3));
  outbox.send_train(path, train, 100);
  outbox.send(path, counting(5));
  outbox.flush();

  const auto arrivals =
      collect(to.get(), 153, gro ? Receiver::Unit::trains : Receiver::Unit::datagrams);
  ASSERT_EQ(arrivals.size(), 153);
  EXPECT_EQ(arrivals.front().bytes, counting(3));
  EXPECT_EQ(arrivals.back().bytes, counting(5));
  Bytes joined;
  for (size_t i = 1; i <= 151; ++i) append(joined, arrivals[i].bytes);
  EXPECT_EQ(joined, train);
  EXPECT_EQ(arrivals[77].from, local_address(from.get()));
  EXPECT_EQ(outbox.failures(), 0);
}
INSTANTIATE_TEST_SUITE_P(, Udp,
                         testing::Combine(testing::Values("127.0.0.1", "::1"), testing::Bool()));

TEST(UdpOutbox, ARefusedDatagramDoesNotTakeItsBatchAlong) {
  const Descriptor socket = bind_udp(kLoopback);
  const wire::Path self{local_address(socket.get())};
  UdpOutbox outbox({socket.get()});
  outbox.send(self, counting(1));
  outbox.send({kLoopback}, counting(2));  // port 0
  outbox.send(self, counting(3));
  outbox.flush();
  EXPECT_EQ(collect(socket.get(), 2).at(1).bytes, counting(3));
  EXPECT_EQ(outbox.failures(), 1);
}

TEST(UdpOutbox, ATrainLeavesOneByOneWhereTheKernelRefusesGso) {
  const Descriptor socket = bind_udp(kLoopback);
  const int on = 1;  // GSO needs checksums.
  ASSERT_EQ(setsockopt(socket.get(), SOL_SOCKET, SO_NO_CHECK, &on, sizeof on), 0);
  const Bytes train = counting(100 * 70 + 7);
  UdpOutbox outbox({socket.get()});
  outbox.send_train({local_address(socket.get())}, train, 100);
  Bytes joined;
  for (const Arrival& arrival : collect(socket.get(), 71)) append(joined, arrival.bytes);
  EXPECT_EQ(joined, train);
  EXPECT_EQ(outbox.failures(), 0);
}

TEST(UdpOutbox, AServerOnAWildcardAnswersFromTheAddressThatWasAsked) {
  for (const char* wildcard : {"0.0.0.0", "::"}) {
    wire::Endpoint any = *wire::parse_endpoint(wildcard);
    if (!wire::is_ipv4(any) && !std::filesystem::exists("/proc/net/if_inet6")) continue;
    wire::Endpoint asked = *wire::parse_endpoint("127.0.0.9");
    asked.port = any.port = local_address(bind_udp(any).get()).port;
    const Descriptor server = bind_udp(any);
    const Descriptor client = bind_udp(kLoopback);
    UdpOutbox({client.get()}).send_train({asked}, counting(2), 1);
    UdpOutbox replies({server.get()});
    pollfd readable{server.get(), POLLIN};
    ASSERT_EQ(poll(&readable, 1, 5000), 1);
    Receiver().receive(server.get(), 0, [&](const wire::Path& path, ByteView, Instant) {
      replies.send(path, counting(5));
      replies.send_train(path, counting(200), 100);
    });
    const std::vector<Arrival> arrivals = collect(client.get(), 3);
    ASSERT_GE(arrivals.size(), 3);
    for (const Arrival& arrival : arrivals) EXPECT_EQ(arrival.from, asked) << wildcard;
  }
}

TEST(Receiver, AnOversizedDatagramStaysOversized) {
  const Descriptor socket = bind_udp(kLoopback);
  UdpOutbox({socket.get()}).send({local_address(socket.get())}, counting(9000));
  EXPECT_GT(collect(socket.get(), 1).at(0).bytes.size(), wire::kMaxDatagram);
}

TEST(Receiver, GivesTheTimeOfArrivalAndNotOfReading) {
  const Descriptor socket = bind_udp(kLoopback, {.timestamps = true});
  std::this_thread::sleep_for(200ms);  // The kernel turns its stamping on in the background.
  UdpOutbox outbox({socket.get()});
  const Instant before = monotonic_now();
  outbox.send({local_address(socket.get())}, counting(1));
  outbox.flush();
  const Instant sent = monotonic_now();
  std::this_thread::sleep_for(400ms);
  const Instant arrived = collect(socket.get(), 1).at(0).at;
  EXPECT_GT(arrived, before - 200ms);
  EXPECT_LT(arrived, sent + 200ms);
}

TEST(BindUdp, NamesAnAddressThatIsTaken) {
  const Descriptor first = bind_udp(kLoopback);
  const wire::Endpoint taken = local_address(first.get());
  EXPECT_THAT([&] { bind_udp(taken); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr(wire::to_string(taken))));
}

TEST(SendCrew, KeepsTheOrderForEachAddressAcrossItsThreadsAndTheCallers) {
  const Descriptor from = bind_udp(kLoopback);
  std::vector<Descriptor> sinks;
  while (sinks.size() < 16) sinks.push_back(bind_udp(kLoopback));
  SendCrew crew({from.get()}, 3);
  // Few enough for the least socket buffer, and more than the threads' batches hold.
  constexpr uint8_t kSends = 60;
  for (uint8_t number = 0; number < kSends; ++number) {
    for (const Descriptor& sink : sinks) {
      const wire::Path path{local_address(sink.get())};
      const auto send = [path, number](wire::Outbox& outbox) {
        outbox.send_train(path, Bytes(number % 2 == 0 ? 20 : 40, number), 20);
      };
      number % 3 == 0 ? crew.send_made(path, send) : send(crew);
    }
    if (number < 10) crew.flush();
  }
  crew.flush();
  for (const Descriptor& sink : sinks) {
    const std::vector<Arrival> arrivals = collect(sink.get(), kSends * 3 / 2);
    ASSERT_EQ(arrivals.size(), kSends * 3U / 2);
    for (size_t i = 0; i < arrivals.size(); ++i)
      EXPECT_EQ(arrivals[i].bytes, Bytes(20, (2 * i + 1) / 3));
  }
  EXPECT_EQ(crew.failures(), 0U);
}

}  // namespace
}  // namespace tessera::net
