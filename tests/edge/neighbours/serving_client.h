// A serving client with no relay in reach, and strangers who talk to its port by hand.
#pragma once

#include <gmock/gmock.h>

#include "client/client.h"
#include "transfer/assembler.h"
#include "transfer/coding/packer.h"
#include "transfer/fetch/source.h"
#include "transfer/fixtures.h"
#include "wire/dispatch.h"
#include "wire/neighbour_messages.h"

namespace tessera::neighbours {

inline wire::Endpoint at(std::string_view text) { return wire::parse_endpoint(text).value(); }

class ServingClient : public testing::Test, protected client::Listener {
 protected:
  static constexpr uint16_t kServing = 1;
  static constexpr double kMbit = 80;
  static constexpr WallTime kWall{std::chrono::sys_days(std::chrono::year(2100) / 1 / 1)};
  using Sent = std::vector<std::pair<wire::Path, Bytes>>;

  static miner::Miner make_miner() {
    return miner::Miner(ledger::ChainParams::tessera(), {.seed = 2, .block_bytes = 200'000});
  }

  // A fuzzer brings its own, since making one takes longer than a run.
  explicit ServingClient(miner::Miner* shared = nullptr,
                         std::vector<wire::Endpoint> locals = {at("192.0.2.1:1000")},
                         double gb_per_day = client::Serving{}.gb_per_day,
                         const client::Memory& memory = {})
      : miner(shared != nullptr ? *shared : own_miner.emplace(make_miner())) {
    auto made =
        std::make_shared<wire::Roster>(wire::Roster{.chain = ledger::ChainParams::tessera()});
    made->relays.push_back({0, {relay_key.public_key()}, {at("198.51.100.1:8400")}});
    roster = made;
    auto headers = std::make_shared<ledger::HeaderTree>(roster->chain);
    for (const auto& block : miner.prefix()) headers->add(block->header(), WallTime::max());
    const auto serving = static_cast<uint16_t>(locals.size());
    locals.push_back(at("192.0.2.1:8405"));
    node.emplace(
        client::Options{
            .roster = roster,
            .locals = locals,
            .headers = headers,
            .memory = memory,
            .serve = client::Serving{.local = serving, .mbit = kMbit, .gb_per_day = gb_per_day},
            .neighbours = {upstream_address}},
        out, assembler, static_cast<client::Listener&>(*this), now);
    for (const auto& [path, datagram] : run_for(1ms)) {
      if (wire::type_of(datagram) != wire::Type::greet) continue;
      const auto greet = wire::parse<wire::Greet>(wire::unsealed_payload(datagram));
      wire::DatagramBuffer buffer;
      node->receive(path, wire::frame(buffer, wire::Greeting{greet->nonce, {5, 6}, 1, 1'000'000}),
                    now);
    }
    for (const auto& [path, datagram] : run_for(1ms)) {
      if (path.remote != upstream_address || wire::type_of(datagram) != wire::Type::watch) continue;
      upstream = {.outbox = &in,
                  .path = path,
                  .session = {wire::Sealed::split(datagram)->credential(), {5, 6}},
                  .to_client = true};
    }
  }

  // Delivers what has been sent to the client, and returns what it sends meanwhile.
  Sent run_for(Duration duration) {
    for (const auto& [path, datagram] : in.take()) node->receive(path, datagram, now);
    for (const Instant end = now + duration; now < end;) {
      now = std::min(std::max(node->advance(now, wall), now + 1us), end);
    }
    return out.take();
  }

  // A channel from `address` to the serving port.
  wire::Channel greet(const wire::Endpoint& address) {
    wire::DatagramBuffer buffer;
    node->receive({address, kServing}, wire::frame(buffer, wire::Greet{7}), now);
    const auto greeting =
        wire::parse<wire::Greeting>(wire::unsealed_payload(out.take().back().second));
    return {.outbox = &in,
            .path = {address, kServing},
            .session = {{.id = 1, .epoch = greeting->epoch}, greeting->secret}};
  }

  Bytes announce(const transfer::PreparedBlock& block, const miner::Mined& mined,
                 const wire::SecretKey& key) const {
    return wire::sign(
        wire::Announcement{.seq = 1,
                           .heard = 1,
                           .roster_size = 1,
                           .holdings = {block.info(), mined.height, mined.work, mined.height}},
        roster->chain, key);
  }

  // The upstream neighbour answers the requests among `sent` from these bytes.
  void answer_requests(const Sent& sent, ByteView body) {
    for (const wire::Request& request : messages_to<wire::Request>(upstream_address, sent)) {
      transfer::TrainBuffer buffer;
      transfer::Packer packer({.token = request.token}, body,
                              {request.ranges.data(), request.ranges.size()});
      while (!packer.done()) packer.send_train(upstream, buffer);
    }
  }

  // The upstream neighbour claims these segments, and is asked for them.
  Sent supply(ByteView announcement, uint16_t segments, ByteView body) {
    upstream.send(wire::Have{.segments = segments, .announcement = announcement});
    Sent all;
    for (int round = 0; round < 50; ++round) {
      const Sent sent = run_for(2ms);
      answer_requests(sent, body);
      all.insert(all.end(), sent.begin(), sent.end());
    }
    return all;
  }

  // Views in them point into `sent`.
  template <class Message>
  static std::vector<Message> messages_to(const wire::Endpoint& address, const Sent& sent) {
    std::vector<Message> messages;
    for (const auto& [path, datagram] : sent) {
      const auto sealed = wire::Sealed::split(datagram);
      if (path.remote != address || !sealed) continue;
      wire::dispatch(*sealed, [&](const Message& message) { messages.push_back(message); });
    }
    return messages;
  }

  static size_t bytes_to(const wire::Endpoint& address, const Sent& sent) {
    size_t bytes = 0;
    for (const auto& [path, datagram] : sent) bytes += path.remote == address ? datagram.size() : 0;
    return bytes;
  }

  void on_block(const ledger::BlockPtr& block, const ledger::Entry& /*entry*/) override {
    delivered.push_back(block->hash());
  }

  const wire::SecretKey relay_key{wire::Seed{1}};
  const wire::Endpoint upstream_address = at("203.0.113.1:8405");
  std::optional<miner::Miner> own_miner;
  miner::Miner& miner;
  wire::RosterPtr roster;
  transfer::Recorder in;
  transfer::Recorder out;
  transfer::Assembler assembler;
  Instant now{1000s};
  WallTime wall = kWall;
  std::optional<client::Client> node;
  wire::Channel upstream;
  std::vector<ledger::Hash> delivered;
};

}  // namespace tessera::neighbours
