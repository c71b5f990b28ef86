// A fast path with everything around it, and the clients' side of its protocol.
#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "fastpath/fast_path.h"
#include "fastpath/joins.h"
#include "miner/miner.h"
#include "store/chain.h"
#include "store/memory_disk.h"

namespace tessera::fastpath {

// Keeps what is sent.
struct Tray final : wire::Outbox {
  struct Item {
    wire::Endpoint to;
    Bytes bytes;
  };
  void send_train(const wire::Path& path, ByteView train, size_t stride) override {
    ++trains;
    for (size_t at = 0; at < train.size(); at += stride) {
      const ByteView datagram = train.subspan(at, std::min(stride, train.size() - at));
      items.push_back({path.remote, {datagram.begin(), datagram.end()}});
    }
  }
  std::vector<Item> items;
  size_t trains = 0;
};

inline wire::SecretKey key_number(uint8_t number) { return wire::SecretKey(wire::Seed{number}); }

// Each number has a /24 of its own.
inline wire::Endpoint address_number(uint32_t number) {
  return *wire::parse_endpoint(
      fmt::format("{}.{}.{}.1:4000", 10 + (number >> 16), (number >> 8) & 255, number & 255));
}

template <class Message>
Bytes framed(const Message& message) {
  wire::DatagramBuffer buffer;
  const ByteView bytes = wire::frame(buffer, message);
  return {bytes.begin(), bytes.end()};
}

// Someone who speaks to a relay in a session.
struct Caller {
  wire::Endpoint address;
  wire::Session session;
  wire::Pass pass = 0;
  uint32_t counter = 0;

  template <class Message>
  Bytes seal(const Message& message, wire::Type type = Message::kType) {
    Tray tray;
    wire::Channel{&tray, {}, session, false, pass, ++counter}.send(message, type);
    return tray.items.at(0).bytes;
  }

  // The message, if the relay sealed one of this type for this caller. It points into `datagram`.
  template <class Message>
  std::optional<Message> open(ByteView datagram) const {
    const auto sealed = wire::Sealed::split(datagram);
    if (!sealed || !sealed->to_client() || sealed->type() != Message::kType ||
        !sealed->authentic(session.secret)) {
      return std::nullopt;
    }
    return wire::parse<Message>(sealed->payload);
  }

  void take_ticket(ByteView datagram) {
    const wire::Welcome welcome = open<wire::Welcome>(datagram).value();
    session = {welcome.ticket,
               wire::toggle_hidden(welcome.hidden_secret, session.secret, welcome.ticket)};
    pass = welcome.pass;
  }
};

// Makes validated blocks.
class Mint {
 public:
  Mint() {
    for (const ledger::BlockPtr& block : miner_.prefix()) chain_.accept(block);
  }
  store::ValidBlock next(size_t bytes) {
    return chain_.accept(miner_.mine({.bytes = bytes, .huge_transactions = bytes > 50'000}).block)
        .block.value();
  }

 private:
  ledger::ChainParams params_ = ledger::ChainParams::tessera();
  store::MemoryDisk disk_;
  store::Chain chain_{disk_, params_};
  miner::Miner miner_{params_, {.block_bytes = 20'000}};
};

// Relay 0 of two, with one pool.
// Name it last among base classes: UBSan takes a base that lies a megabyte into its object for
// damage.
struct Rig {
  static constexpr WallTime kWall{std::chrono::sys_days{std::chrono::year{2027} / 1 / 1}};
  const wire::SecretKey relay_key = key_number(1);
  const wire::SecretKey peer_key = key_number(2);
  const wire::SecretKey pool_key = key_number(3);
  std::vector<wire::SecretKey> joining_keys{relay_key};
  Heirs heirs;
  wire::Roster roster{.relays = {{0, {relay_key.public_key()}}, {1, {peer_key.public_key()}}},
                      .pools = {{"pool", {pool_key.public_key()}}}};

  Instant now{1000s};
  std::unique_ptr<Keyring> keyring = std::make_unique<Keyring>(wire::Secret{7, 8});
  Bytes memory = Bytes(Cache::memory_for(2'000'000));
  Cache cache{memory};
  transfer::Port port;
  State state;
  Sizes sizes;
  std::vector<ShareLine> accounts{sizes.share_lines};
  Order order{state, accounts, cache, keyring->pass_key()};
  std::optional<FastPath> path;

  explicit Rig(double port_bytes_per_s = kUncappedBytesPerS, Sizes chosen = kSmallSizes)
      : port(port_bytes_per_s), sizes(chosen) {
    keyring->load(roster, 0, std::array{relay_key});
    restart(kWall);
  }

  void restart(WallTime wall) {
    path.emplace(Setup{*keyring, cache, port, state, order, sizes}, now, wall);
  }

  // A join takes all three of its steps at once.
  Verdict receive(const wire::Endpoint& from, ByteView datagram, wire::Outbox& outbox) {
    const wire::Delivery delivery = wire::Delivery::unwrap({from}, datagram);
    if (wire::type_of(delivery.datagram) != wire::Type::join)
      return path->receive({from}, datagram, now, outbox);
    wire::Join join;
    if (const Verdict form = check_join(*keyring, delivery, now, join); form != Verdict::accepted)
      return form;
    const std::optional<wire::Session> agreed = agree_join(joining_keys, join);
    if (!agreed) return Verdict::forged;
    wire::Channel{&outbox, {from}, *agreed, true}.send(fastpath::admit(
        *keyring, state, heirs, join, *agreed, state.admission_time(now), from, now));
    return Verdict::accepted;
  }

  // The immediate answers to a datagram.
  std::vector<Tray::Item> tell(const wire::Endpoint& from, ByteView datagram) {
    Tray tray;
    receive(from, datagram, tray);
    return tray.items;
  }
  Verdict judge(const wire::Endpoint& from, ByteView datagram) {
    Tray tray;
    return receive(from, datagram, tray);
  }

  // Goes through hello and join.
  Caller admit(const wire::Endpoint& address) {
    const Bytes answer = tell(address, framed(wire::Hello{})).at(0).bytes;
    const auto cookie = wire::parse<wire::Cookie>(wire::unsealed_payload(answer)).value();
    const auto join =
        wire::start_join(ledger::sha256(bytes_of(address)).bytes, relay_key.public_key()).value();
    Caller caller{address, join.session};
    caller.take_ticket(
        tell(address, framed(wire::Join{cookie.epoch, cookie.cookie, join.one_time_public}))
            .at(0)
            .bytes);
    return caller;
  }

  Caller member(const wire::SecretKey& key, const wire::Endpoint& address) const {
    const wire::PublicKey& relay = relay_key.public_key();
    Caller caller{address, wire::member_session(key.agree(relay).value(), key.public_key(), relay)};
    prove(caller);
    return caller;
  }

  void prove(Caller& caller) const {
    caller.pass = keyring->pass_for(caller.address, caller.session.credential.id, now);
  }
};

}  // namespace tessera::fastpath
