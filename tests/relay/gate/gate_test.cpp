// Real datagrams through the loaded gate, on loopback. The tests are skipped without CAP_BPF.
#include "gate/gate.h"

#include <gmock/gmock.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <map>
#include <thread>

#include "fastpath/rig.h"
#include "gate/xdp_port.h"
#include "net/udp.h"
#include "wire/report.h"

namespace tessera::gate {
namespace {

using fastpath::Caller;
using fastpath::framed;
using fastpath::Verdict;

struct Outcome {
  Verdict verdict;
  std::optional<Queue> queue;
  bool operator==(const Outcome&) const = default;
};
void PrintTo(const Outcome& outcome, std::ostream* out) {
  *out << fastpath::kVerdictNames[static_cast<size_t>(outcome.verdict)] << " into "
       << (outcome.queue ? static_cast<int>(*outcome.queue) : -1);
}
Outcome into(Queue queue) { return {Verdict::accepted, queue}; }

// A client port's sockets, and a sender.
struct Port {
  explicit Port(const char* host) : sender(net::bind_udp(*wire::parse_endpoint(host))) {
    address = *wire::parse_endpoint(host);
    for (int& socket : group) {
      socket = owned.emplace_back(net::bind_udp(address, {.reuse_port = true})).get();
      address = net::local_address(socket);
    }
  }

  void send(const wire::Endpoint& to, ByteView train, size_t stride) const {
    net::UdpOutbox outbox({sender.get()});
    outbox.send_train({to}, train, stride);
    outbox.flush();
  }

  // Waits for `count` datagrams, and tells where they were.
  std::map<Queue, size_t> drain(size_t count) {
    std::map<Queue, size_t> found;
    for (const Instant end = monotonic_now() + 5s; count > 0 && monotonic_now() < end;) {
      for (size_t i = 0; i < kQueues; ++i) {
        count -= receiver.receive(group[i], [&](auto&&...) { ++found[static_cast<Queue>(i)]; });
      }
    }
    return found;
  }

  Descriptor sender;
  wire::Endpoint address{};
  std::vector<Descriptor> owned;
  std::array<int, kQueues> group{};
  net::Receiver receiver;
};

class GateTest : public testing::TestWithParam<const char*>, protected fastpath::Rig {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "it needs privileges, to load the gate";
    gate.emplace(true);
    gate->load_keys(*keyring);
    gate->guard_clients(door.group);
    gate->guard_mesh(mesh.get());
    now = monotonic_now();
    senior = admit(here);
    now += 250ms;
    junior = {here, keyring->issue(99, senior.session.credential.admitted + 1)};
    now = monotonic_now();
    prove(senior);
    prove(junior);
    gate->set_senior_before(junior.session.credential.admitted);
  }

  using Counts = std::array<uint64_t, fastpath::kVerdicts>;
  Counts counts() const {
    Counts counts{};
    for (size_t i = 0; i < counts.size(); ++i) counts[i] = gate->count(static_cast<Verdict>(i));
    return counts;
  }

  Verdict verdict_on(ByteView datagram, const wire::Endpoint& to) {
    const Counts before = counts();
    door.send(to, datagram, datagram.size());
    for (const Instant end = monotonic_now() + 5s; counts() == before && monotonic_now() < end;) {
      std::this_thread::yield();
    }
    const Counts after = counts();
    return static_cast<Verdict>(std::ranges::mismatch(before, after).in1 - before.begin());
  }

  Outcome offer(ByteView datagram) {
    const Verdict verdict = verdict_on(datagram, door.address);
    if (verdict != Verdict::accepted) return {verdict};
    const auto found = door.drain(1);
    return {verdict, found.empty() ? std::nullopt : std::optional(found.begin()->first)};
  }

  // What the gate makes of it in an interface's driver.
  Verdict in_driver(ByteView datagram, const wire::Endpoint& to) {
    if (!driver) driver.emplace(*gate);
    const Counts before = counts();
    driver->send(here, to, datagram);
    for (const Instant end = monotonic_now() + 5s; counts() == before && monotonic_now() < end;) {
      if (driver->passed(datagram)) return Verdict::accepted;
    }
    const Counts after = counts();
    return static_cast<Verdict>(std::ranges::mismatch(before, after).in1 - before.begin());
  }

  // What the relay's two halves make of a datagram without the gate.
  Verdict in_user_space(ByteView datagram) {
    if (!fastpath::is_for_slow_path(datagram)) return judge(here, datagram);
    const wire::Delivery delivery = wire::Delivery::unwrap({here}, datagram);
    const auto sealed = wire::Sealed::split(delivery.datagram);
    if (!sealed) return Verdict::malformed;
    const auto sender = keyring->open_delivered(*sealed, delivery, now);
    if (!sender) return Verdict::forged;
    if (sender->kind == fastpath::SenderKind::peer) return Verdict::misdirected;
    const bool blind = may_be_blind(sealed->type(), sender->kind == fastpath::SenderKind::pool);
    const bool vouched =
        sealed->type() == wire::Report::kType && delivery.voucher && sender->vouched;
    return sender->proven || blind || vouched ? Verdict::accepted : Verdict::unproven;
  }

  Port door{GetParam()};
  Descriptor mesh = net::bind_udp(*wire::parse_endpoint(GetParam()));
  const wire::Endpoint here = net::local_address(door.sender.get());
  std::optional<Gate> gate;
  std::optional<XdpPort> driver;
  Caller senior;
  Caller junior;
};

Caller without_pass(Caller caller) {
  caller.pass ^= 4;
  return caller;
}
Caller without_secret(Caller caller) {
  ++caller.session.secret.k0;
  return caller;
}
Bytes resized(Bytes bytes, size_t size) {
  bytes.resize(size);
  return bytes;
}
Bytes with_byte(Bytes bytes, size_t at, uint8_t value) {
  bytes[at] = value;
  return bytes;
}

Bytes carried_from(const wire::Endpoint& from, ByteView sealed, uint64_t voucher = 0) {
  wire::Carried carried = wire::Carried::of(sealed, 0, voucher);
  carried.head.way.carriers = 1;
  carried.head.from = from;
  wire::DatagramBuffer buffer;
  const ByteView bytes = carried.for_relay(buffer);
  return {bytes.begin(), bytes.end()};
}
struct Upload {
  static constexpr wire::Type kType = wire::Type::upload;
  wire::DataHeader header;
  TESSERA_FIELDS(header)
};

TEST_P(GateTest, AgreesWithXdpAndUserSpaceOnATableOfDatagrams) {
  Caller pool = member(pool_key, here);
  Caller peer = member(peer_key, here);
  Caller stranger = member(fastpath::key_number(50), here);
  Caller expired = senior;
  expired.pass = keyring->pass_for(here, senior.session.credential.id, now - 13s);
  Caller old_epoch = senior;
  ++old_epoch.session.credential.epoch;
  const Bytes hello = framed(wire::Hello{});
  const uint16_t epoch = relay_key.public_key().epoch();
  const Bytes join = framed(wire::Join{epoch, keyring->pass_for(here, 0, now), {9}});
  const wire::Poll poll;
  const wire::Request request;
  const wire::Subscribe subscribe;
  Caller afar = senior;
  ++afar.address.address[15];
  afar.pass = keyring->pass_for(afar.address, afar.session.credential.id, now);
  const auto carried = [&](const Bytes& sealed) {
    return carried_from(afar.address, sealed,
                        keyring->voucher_for(afar.address, afar.session.credential.id));
  };

  const std::vector<std::pair<Bytes, Outcome>> table{
      {carried(afar.seal(poll)), into(Queue::polls)},
      {carried(afar.seal(request)), into(Queue::requests)},
      {carried(afar.seal(subscribe)), into(Queue::slow_nodes)},
      {carried(without_pass(afar).seal(wire::Poll{1})), into(Queue::unproven)},
      {carried(senior.seal(wire::Request{.token = 1})), {Verdict::unproven}},
      {carried(without_secret(afar).seal(poll)), {Verdict::forged}},
      {carried_from(afar.address, afar.seal(poll), 1), {Verdict::unproven}},
      {carried_from(afar.address, afar.seal(request), 1), {Verdict::unproven}},
      {carried_from(afar.address, afar.seal(subscribe), 1), {Verdict::unproven}},
      {carried_from(afar.address, afar.seal(Upload{}), 1), into(Queue::slow_crowd)},
      {carried(without_pass(afar).seal(wire::Report{})), into(Queue::slow_crowd)},
      {carried_from(afar.address, afar.seal(wire::Report{}), 1), {Verdict::unproven}},
      {without_pass(senior).seal(wire::Report{}), {Verdict::unproven}},
      {carried(hello), {Verdict::misdirected}},
      {carried(join), {Verdict::misdirected}},
      {without_pass(senior).seal(Upload{}), into(Queue::slow_crowd)},
      {hello, into(Queue::hellos)},
      {join, into(Queue::joins)},
      {framed(wire::Join{epoch, 0, {9}}), into(Queue::slow_crowd)},
      {senior.seal(poll), into(Queue::polls)},
      {senior.seal(request), into(Queue::requests)},
      {senior.seal(subscribe), into(Queue::slow_nodes)},
      {junior.seal(poll), into(Queue::juniors)},
      {junior.seal(request), into(Queue::juniors)},
      {junior.seal(subscribe), into(Queue::slow_crowd)},
      {pool.seal(poll), into(Queue::requests)},
      {pool.seal(request), into(Queue::requests)},
      {pool.seal(subscribe), into(Queue::slow_pools)},
      {without_pass(senior).seal(poll), into(Queue::unproven)},
      {without_pass(pool).seal(poll), into(Queue::unproven)},
      {without_pass(junior).seal(poll), into(Queue::juniors)},
      {expired.seal(poll), into(Queue::unproven)},
      {without_pass(pool).seal(wire::Offer{}), into(Queue::slow_pools)},
      {without_pass(pool).seal(wire::Filler{}), {Verdict::unproven}},
      {without_pass(pool).seal(subscribe), {Verdict::unproven}},
      {without_pass(pool).seal(request), {Verdict::unproven}},
      {without_pass(senior).seal(wire::Offer{}), {Verdict::unproven}},
      {without_pass(senior).seal(request), {Verdict::unproven}},
      {expired.seal(request), {Verdict::unproven}},
      {framed(wire::Join{epoch, keyring->pass_for(here, 0, now) ^ 4, {9}}), {Verdict::unproven}},
      {without_secret(senior).seal(poll), {Verdict::forged}},
      {without_secret(senior).seal(request), {Verdict::forged}},
      {without_secret(pool).seal(wire::Offer{}), {Verdict::forged}},
      {old_epoch.seal(poll), {Verdict::forged}},
      {stranger.seal(poll), {Verdict::forged}},
      {peer.seal(poll), {Verdict::misdirected}},
      {peer.seal(wire::Offer{}), {Verdict::misdirected}},
      {senior.seal(wire::Heartbeat{}), {Verdict::misdirected}},
      {senior.seal(wire::PollReply{}), {Verdict::misdirected}},
      {with_byte(senior.seal(poll), 1, 0x90), {Verdict::misdirected}},
      {with_byte(hello, 0, wire::kVersion + 1), {Verdict::malformed}},
      {resized(hello, 1), {Verdict::malformed}},
      {resized(hello, hello.size() - 1), {Verdict::malformed}},
      {resized(hello, hello.size() + 1), {Verdict::malformed}},
      {resized(join, join.size() - 1), {Verdict::malformed}},
      {resized(senior.seal(poll), 31), {Verdict::malformed}},
      {resized(senior.seal(poll), wire::kMaxDatagram + 1), {Verdict::malformed}},
  };
  for (size_t row = 0; row < table.size(); ++row) {
    const auto& [datagram, expected] = table[row];
    EXPECT_EQ(in_driver(datagram, door.address), expected.verdict) << "row " << row;
    EXPECT_EQ(offer(datagram), expected) << "row " << row;
    EXPECT_EQ(in_user_space(datagram), expected.verdict) << "row " << row;
  }
}

TEST_P(GateTest, ChecksTheMacAtEveryLength) {
  Caller pool = member(pool_key, here);
  for (size_t size = 0; size <= wire::kMaxPayload; ++size) {
    now = monotonic_now();
    prove(pool);  // On a slow host the loop outlasts a pass.
    const Bytes payload(size, static_cast<uint8_t>(size | 1));
    Bytes datagram = pool.seal(wire::Witness{payload});
    ASSERT_EQ(in_driver(datagram, door.address), Verdict::accepted) << size;
    ASSERT_EQ(offer(datagram), into(Queue::slow_pools)) << size;
    datagram[datagram.size() - wire::kMacBytes - 1] ^= 1;
    ASSERT_EQ(in_driver(datagram, door.address), Verdict::forged) << size;
    ASSERT_EQ(offer(datagram).verdict, Verdict::forged) << size;
  }
}

TEST_P(GateTest, XdpGuardsBothPortsAndLeavesOtherTrafficAlone) {
  const wire::Endpoint to_mesh = net::local_address(mesh.get());
  const Bytes heartbeat = member(peer_key, here).seal(wire::Heartbeat{});
  EXPECT_EQ(in_driver(heartbeat, to_mesh), Verdict::accepted);
  EXPECT_EQ(verdict_on(heartbeat, to_mesh), Verdict::accepted);
  EXPECT_EQ(in_driver(heartbeat, to_mesh), Verdict::repeated);
  EXPECT_EQ(in_driver(Bytes(40, 1), here), Verdict::accepted);
  wire::Endpoint other_host = door.address;
  ++other_host.address[15];
  EXPECT_EQ(in_driver(Bytes(40, 2), other_host), Verdict::accepted);
  EXPECT_THROW(gate->guard_interface("lo"), Unavailable);
  EXPECT_THROW(gate->guard_interface("absent"), Unavailable);
}

TEST_P(GateTest, AFloodInAClientsNameCostsItNothing) {
  const Bytes captured = senior.seal(wire::Poll{});
  // The eavesdropper is first, from another port.
  Descriptor own = std::exchange(door.sender, net::bind_udp(*wire::parse_endpoint(GetParam())));
  EXPECT_EQ(offer(captured), into(Queue::unproven));
  door.sender = std::move(own);
  EXPECT_EQ(offer(captured), into(Queue::polls));
  for (int i = 0; i < 1000; ++i) {
    ASSERT_EQ(offer(captured).verdict, Verdict::repeated);
    ASSERT_EQ(offer(without_secret(senior).seal(wire::Poll{.nonce = uint64_t(i)})).verdict,
              Verdict::forged);
  }
  EXPECT_EQ(offer(senior.seal(wire::Poll{})), into(Queue::polls));
}

TEST_P(GateTest, NoCopyThatComesFirstShutsOutTheOriginal) {
  const auto copy_from_elsewhere = [&](ByteView copy) {
    Descriptor own = std::exchange(door.sender, net::bind_udp(*wire::parse_endpoint(GetParam())));
    const Outcome outcome = offer(copy);
    door.sender = std::move(own);
    return outcome;
  };
  const Bytes poll = senior.seal(wire::Poll{});
  EXPECT_EQ(copy_from_elsewhere(carried_from(here, poll, 1)).verdict, Verdict::unproven);
  EXPECT_EQ(offer(poll), into(Queue::polls));

  // Its pass has run out, so only the answer to this can bring it another.
  const Bytes unproven = without_pass(senior).seal(wire::Poll{});
  EXPECT_EQ(copy_from_elsewhere(unproven), into(Queue::unproven));
  EXPECT_EQ(offer(unproven), into(Queue::unproven));
  EXPECT_EQ(offer(unproven).verdict, Verdict::repeated);
  // Far more copies than the client's share.
  for (int i = 0; i < 200; ++i) copy_from_elsewhere(unproven);
  EXPECT_EQ(offer(without_pass(senior).seal(wire::Poll{1})), into(Queue::unproven));
}

TEST_P(GateTest, AVoucherDoesNotPassAHeadThatUserSpaceRefuses) {
  const auto carried_poll = [&](const wire::Endpoint& from) {
    const uint64_t id = senior.session.credential.id;
    Caller afar = senior;
    afar.pass = keyring->pass_for(from, id, now);
    return carried_from(from, afar.seal(wire::Poll{}), keyring->voucher_for(from, id));
  };
  for (const Bytes& copy :
       {carried_poll(*wire::parse_endpoint(is_ipv4(here) ? "[::1]:7" : "127.0.0.1:7")),
        with_byte(carried_poll(here), offsetof(wire::Way, carriers), 0),
        with_byte(carried_poll(here), offsetof(wire::CarriedHead, unused), 1)}) {
    EXPECT_EQ(offer(copy).verdict, Verdict::misdirected);
    EXPECT_NE(in_user_space(copy), Verdict::accepted);
  }
}

TEST_P(GateTest, WhatIsOverAShareGoesToALowerQueueAndHarmsNoNeighbour) {
  Caller neighbour{here, keyring->issue(77, senior.session.credential.admitted)};
  prove(neighbour);
  std::map<Queue, size_t> found;
  for (int i = 0; i < 2000; ++i) ++found[offer(senior.seal(wire::Poll{})).queue.value()];
  EXPECT_GE(found[Queue::polls], 100);
  EXPECT_GT(found[Queue::over_share], found[Queue::polls]);
  EXPECT_EQ(offer(senior.seal(wire::Request{})), into(Queue::requests));
  EXPECT_EQ(offer(neighbour.seal(wire::Poll{})), into(Queue::polls));
}

TEST_P(GateTest, AnOverdrawnTicketGoesToTheLowestQueueForAWhile) {
  gate->set_overdrawn(junior.session.credential.id, now + 1h);
  gate->set_overdrawn(senior.session.credential.id, now);
  EXPECT_EQ(offer(junior.seal(wire::Request{})), into(Queue::over_share));
  EXPECT_EQ(offer(senior.seal(wire::Request{})), into(Queue::requests));
}

TEST_P(GateTest, ThoseWhoAreShedShareASmallBudgetButCanStillSubmit) {
  gate->shed(junior.session.credential.admitted, now + 1h);
  const auto refused = [&](Caller& caller, wire::Type type) {
    const uint64_t before = gate->count(Verdict::over_budget);
    std::vector<Bytes> trains(8);
    for (Bytes& train : trains) {
      for (int i = 0; i < 60; ++i) append(train, caller.seal(wire::Poll{}, type));
    }
    for (const Bytes& train : trains) door.send(door.address, train, train.size() / 60);
    return gate->count(Verdict::over_budget) - before;
  };
  // The budget grows back if this thread stalls. Seven rounds reach no other budget.
  int rounds = 1;
  while (refused(junior, wire::Type::poll) == 0) ASSERT_LE(++rounds, 7);
  EXPECT_EQ(refused(junior, wire::Type::upload), 0);
  EXPECT_EQ(refused(senior, wire::Type::poll), 0);
  gate->shed(junior.session.credential.admitted, kLongAgo);
  EXPECT_EQ(refused(junior, wire::Type::poll), 0);
}

TEST_P(GateTest, FitsInTheSocketMemoryThatOlderKernelsAllow) {
  std::array<uint32_t, SK_MEMINFO_VARS> used{};
  socklen_t size = sizeof used;
  ASSERT_EQ(getsockopt(door.group.front(), SOL_SOCKET, SO_MEMINFO, used.data(), &size), 0);
  // Half of net.core.optmem_max before Linux 6.9; sends need some too.
  EXPECT_THAT(used[SK_MEMINFO_OPTMEM], testing::AllOf(testing::Gt(0), testing::Lt(10'240)));
}

TEST_P(GateTest, JudgesEachDatagramOfATrain) {
  Bytes train = senior.seal(wire::Poll{});
  const size_t stride = train.size();
  for (int i = 0; i < 9; ++i) append(train, without_secret(senior).seal(wire::Poll{}));
  append(train, senior.seal(wire::Poll{}));
  door.send(door.address, train, stride);
  EXPECT_EQ(door.drain(2)[Queue::polls], 2);
  EXPECT_EQ(gate->count(Verdict::forged), 9);
}

TEST_P(GateTest, TheMeshPortTakesOnlyPeersOnTheRoster) {
  const wire::Endpoint to = net::local_address(mesh.get());
  Caller peer = without_pass(member(peer_key, here));
  const Bytes heartbeat = peer.seal(wire::Heartbeat{});
  EXPECT_EQ(verdict_on(heartbeat, to), Verdict::accepted);
  EXPECT_EQ(verdict_on(heartbeat, to), Verdict::repeated);
  EXPECT_EQ(verdict_on(without_secret(peer).seal(wire::Heartbeat{}), to), Verdict::forged);
  EXPECT_EQ(verdict_on(member(pool_key, here).seal(wire::Offer{}), to), Verdict::misdirected);
  EXPECT_EQ(verdict_on(senior.seal(wire::Heartbeat{}), to), Verdict::misdirected);
  EXPECT_EQ(verdict_on(Bytes(5), to), Verdict::malformed);

  roster.relays.pop_back();
  keyring->load(roster, 0, std::array{relay_key});
  gate->load_keys(*keyring);
  EXPECT_EQ(verdict_on(peer.seal(wire::Heartbeat{}), to), Verdict::forged);
}

INSTANTIATE_TEST_SUITE_P(, GateTest, testing::Values("127.0.0.1", "::1"));

TEST(SteerByType, SortsWithoutAGate) {
  Port port("127.0.0.1");
  steer_by_type(port.group);
  Caller pool{};
  Caller node{.session = {.credential = {.epoch = 256}}};
  std::vector<std::pair<Bytes, Queue>> table{
      {framed(wire::Hello{}), Queue::hellos},
      {framed(wire::Join{}), Queue::joins},
      {node.seal(wire::Poll{}), Queue::polls},
      {pool.seal(wire::Poll{}), Queue::requests},
      {pool.seal(wire::Request{}), Queue::requests},
      {node.seal(wire::Subscribe{}), Queue::slow_nodes},
      {pool.seal(wire::Filler{}), Queue::slow_pools},
      {carried_from({}, node.seal(wire::Poll{})), Queue::polls},
      {carried_from({}, pool.seal(wire::Offer{})), Queue::slow_pools},
      {Bytes(1), Queue::hellos}};
  for (uint8_t type = 0x20; type != 0; ++type) {
    if (type == static_cast<uint8_t>(wire::Type::carried)) continue;
    Bytes datagram = node.seal(wire::Subscribe{});
    datagram[offsetof(wire::Envelope, type)] = type;
    table.emplace_back(datagram, wire::is_slow_path_type(type) ? Queue::slow_nodes : Queue::hellos);
  }
  for (const auto& [datagram, queue] : table) {
    port.send(port.address, datagram, datagram.size());
    EXPECT_EQ(port.drain(1)[queue], 1) << static_cast<int>(queue);
  }
}

}  // namespace
}  // namespace tessera::gate
