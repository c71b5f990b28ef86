// Four relays' overviews, joined by links with no delay, and clients that only report.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "overview/views/summary.h"

namespace tessera::overview {

using Said = wire::Report::Route;

// 10.AS.NUMBER.0/24. With no map, each /16 stands for an AS.
inline wire::Network network(uint64_t as, uint64_t number = 0) {
  return wire::kIpv4Network | uint64_t{10} << 40 | as << 32 | number << 24;
}

struct Member {
  uint64_t tag = 0;
  wire::Network network = 0;
  std::string pool;
  std::string site;
  Instant started;
  std::optional<Said> route = Said::relay;  // Nothing: it is silent.
  std::vector<std::pair<ledger::Hash, Instant>> blocks;
  uint32_t height = 0;
};

class Network {
 public:
  static constexpr wire::RelayId kRelays = 4;

  Network() {
    for (wire::RelayId id = 0; id < kRelays; ++id) roster_->relays.push_back({id});
    for (const char* name : {"north", "south", "<b>west</b>"}) roster_->pools.push_back({name});
    for (wire::RelayId id = 0; id < kRelays; ++id) start(id);
  }

  void start(wire::RelayId id) {
    vitals.at(id) = {.advertising = true};
    relays.at(id) =
        std::make_unique<Overview>(id, roster_, ++serial_, [this, id](const News& news) {
          wire::DatagramBuffer buffer;
          Writer out(ByteSpan(buffer).first(wire::kMaxPayload));
          wire::encode(out, news);
          for (wire::RelayId peer = 0; peer < kRelays; ++peer) {
            if (peer != id && relays.at(peer) && sides.at(peer) == sides.at(id))
              relays.at(peer)->on_news(id, wire::parse<News>(out.written()).value(), now);
          }
        });
  }
  const wire::Roster& roster() const { return *roster_; }
  // Relay I is then at 198.18.I.1.
  void give_addresses(int second = 18) {
    for (wire::RosterRelay& relay : roster_->relays)
      relay.addresses = {
          wire::parse_endpoint(fmt::format("198.{}.{}.1:8400", second, relay.id)).value()};
  }
  Member& add(wire::Network where, const std::string& pool = "", const std::string& site = "") {
    return members.emplace_back(Member{++serial_, where, pool, site, now});
  }
  // Four in each network, and fifty in each AS.
  void add_nodes(size_t count) {
    for (size_t i = 0; i < count; ++i) add(network(i / 50, i % 50 / 4));
  }
  void set_route(size_t first, size_t count, std::optional<Said> route, size_t step = 1) {
    for (size_t i = 0; i < count; ++i) members.at(first + i * step).route = route;
  }
  // It enters by relay 0, and relay I has it 10 * I ms later.
  ledger::Hash mine(const std::string& pool, bool claimed = true) {
    const ledger::Hash hash = ledger::sha256(bytes_of(++serial_));
    for (wire::RelayId id = 0; id < kRelays; ++id) {
      const Instant given = now + id * 10ms;
      if (!relays.at(id)) continue;
      Block block{.hash = hash, .passages = {{id, given, given, given + 5ms, given + 6ms}}};
      if (id == 0) block.set_origin({pool, claimed});
      relays.at(id)->on_passage(block);
    }
    return hash;
  }

  void run(Duration time) {
    for (const Instant end = now + time; now < end;) {
      now += Overview::kTick;
      for (const Member& member : members) {
        if ((now.time_since_epoch() / 1s + member.tag) % 6 == 0) report(member);
      }
      for (wire::RelayId id = 0; id < kRelays; ++id) {
        if (relays.at(id)) relays.at(id)->tick(vitals.at(id), now);
      }
    }
    for (const auto& relay : relays) {
      if (relay) relay->check();
    }
  }
  // To the first two of its relays that run.
  void report(const Member& member) {
    if (!member.route) return;
    wire::Report report{member.tag,
                        static_cast<uint32_t>((now - member.started) / 100ms + 1),
                        *member.route,
                        {},
                        {member.site.begin(), member.site.end()},
                        member.height};
    for (const auto& [block, held] : member.blocks) {
      if (held <= now && now < held + 16s)
        report.blocks.push_back({wire::short_name(block), wire::to_wire_ms(now - held)});
    }
    for (size_t turn = 0, told = 0; turn < kRelays && told < 2; ++turn) {
      const auto& relay = relays.at((member.tag / 6 + turn) % kRelays);
      if (!relay || relay.get() == unreachable) continue;
      relay->on_report(report, member.network, member.pool, now);
      ++told;
    }
  }

  // As another program reads it.
  Record record(wire::RelayId id = 0, Overview::Part part = Overview::Part::findings) const {
    const WallTime wall(now.time_since_epoch() / 1ms * 1ms);
    return parse_record(to_bytes(relays.at(id)->record(part, now, wall))).value();
  }
  Json incidents(wire::RelayId id = 0) const { return incidents_of(record(id)); }

  Instant now{1000h};
  std::array<std::unique_ptr<Overview>, kRelays> relays;
  std::array<Vitals, kRelays> vitals;
  std::array<int, kRelays> sides{};
  const Overview* unreachable = nullptr;  // for clients
  std::deque<Member> members;

 private:
  std::shared_ptr<wire::Roster> roster_ = std::make_shared<wire::Roster>();
  uint64_t serial_ = 0;
};

}  // namespace tessera::overview
