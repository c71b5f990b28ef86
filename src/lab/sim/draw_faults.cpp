// The faults of a run. They overlap freely: the checker reads the machines' state, not this plan.
#include <utility>

#include "sim/draw.h"
#include "sim/impostor.h"
#include "sim/taps.h"

namespace tessera::sim {
namespace {

// A drawn run has no more.
std::string names_of(const Hosts& hosts, const Network& network) {
  std::string names;
  for (HostId host = 0; host < network.hosts(); ++host)
    if (hosts[host]) names += " " + network.name(host);
  return names;
}

class FaultDraw {
 public:
  FaultDraw(World& world, Tally& drawn) : world_(world), random_(world.random), drawn_(drawn) {}

  Time draw(const std::vector<Time>& block_times, Family family) {
    using D = FaultDraw;
    if (random_.chance(0.15)) amnesia(random_.one_of(block_times));
    for (int count = random_.one_of({0, 1, 1, 2, 2, 3, 4, 6}); count > 0; --count) {
      draw_spell(block_times);
      (this->*random_.one_of(
                  {&D::crash,          &D::crash,        &D::crash_at_a_write, &D::crash_at_a_write,
                   &D::lose_disk,      &D::lose_disk,    &D::lose_disk,        &D::fill_disk,
                   &D::pause_relay,    &D::step_clock,   &D::partition,        &D::partition,
                   &D::cut_mesh_link,  &D::cut_client,   &D::cut_client,       &D::blind_pool,
                   &D::restart_client, &D::pause_client, &D::change_port,      &D::echo,
                   &D::relay_lies,     &D::client_lies}))();
    }
    // Decided apart, so that a seed without one is the same run as before these were drawn.
    if (Dice(world_.options.seed).below(20) == 0) hand_over();
    for (ClientHost& client : world_.clients) {
      if (client.spec().serves_mbit) servers_.push_back(&client);
    }
    if (!servers_.empty()) trouble_neighbours(block_times);
    if (family == Family::rogues) abuse_attestations(block_times);
    if (family == Family::rogues && Dice(~world_.options.seed).below(2) == 0)
      abuse_serving_ports(block_times);
    if (family == Family::impostors) impersonate(block_times);
    for (ClientHost& client : world_.clients) {
      if (!client.hidden.empty()) hijack_pool(client, block_times);
    }
    if (!world_.clients[0].hidden.empty() && random_.chance(0.5)) hijack_one_way();
    if (Dice dice(world_.options.seed * 3 + 1); dice.below(10) == 0) fail_device(block_times, dice);
    return last_;
  }

 private:
  void draw_spell(const std::vector<Time>& block_times) {
    // Faults often come together, which is when they are dangerous.
    if (begin_ == Time{} || random_.chance(0.6)) {
      // So is the moment when a block is on its way.
      begin_ = random_.chance(0.5) ? random_.one_of(block_times) : random_.between(1s, kLastEvent);
    }
    begin_ += random_.between(0ms, random_.one_of<Duration>({20ms, 300ms}));
    end_ = begin_ + random_.between(10ms, random_.one_of<Duration>({300ms, 3s, 7s}));
    if (random_.chance(0.1)) end_ = kForever;
  }

  RelayHost& any_relay() { return world_.relay(random_.below(world_.relays.size())); }
  ClientHost& any_client() { return world_.clients[random_.below(world_.clients.size())]; }
  Part any_part() { return random_.one_of({Part::all, Part::all, Part::fast, Part::slow}); }
  // Never empty.
  Hosts some_relays() { return {random_.between(1, (uint64_t{1} << world_.relays.size()) - 1)}; }

  void schedule(std::string_view kind, Scheduler::Action begin, Scheduler::Action end = [] {}) {
    ++drawn_[kind];
    last_ = std::max(last_, end_ == kForever ? begin_ : end_);
    world_.scheduler.at(begin_, std::move(begin));
    world_.scheduler.at(end_, std::move(end));
  }

  // `make` is called when the fault begins.
  void schedule_taps(std::string_view kind, const std::function<std::vector<Tap>()>& make) {
    auto ids = std::make_shared<std::vector<TapId>>();
    schedule(
        kind,
        [&world = world_, kind, make, ids] {
          for (const Tap& tap : make()) {
            world.trace.event("{} begins:{} to{}", kind, names_of(tap.from, world.network),
                              names_of(tap.to, world.network));
            ids->push_back(world.network.add_tap(tap));
          }
        },
        [&world = world_, kind, ids] {
          world.trace.event("{} ends", kind);
          for (const TapId id : *ids) world.network.remove_tap(id);
        });
  }

  // Breaks the way between two groups, in one direction or both, in any of an attacker's ways.
  void sever(Hosts a, Hosts b) {
    const bool one_way = random_.chance(0.4);
    if (random_.chance(0.5)) std::swap(a, b);
    const auto apply = [&](std::string_view kind, const std::function<Tap()>& make) {
      if (one_way) ++drawn_["one-way faults"];
      schedule_taps(kind, [=] { return one_way ? std::vector{make()} : both_ways(make()); });
    };
    World& world = world_;
    switch (random_.below(8)) {
      case 0:
        return apply("tampering", [=, &world] { return tamper(world, a, b); });
      case 1:
        return apply("long delay", [=, &world, by = random_.one_of<Duration>({1s, 4s, 11s})] {
          return delay(world, a, b, by);
        });
      case 2:
        return apply("heavy loss", [=, &world] { return heavy_loss(world, a, b, 0.5); });
      case 3:
        return apply("bodies blocked", [=] { return block_bodies(a, b); });
      case 4:
        return apply("replay", [=, &world, recording = record(world, a | b, a | b)] {
          return replay(world, a, b, recording, true);
        });
      default:
        return apply("cut", [=] { return cut(a, b); });
    }
  }

  void crash() {
    const Hosts victims = random_.chance(0.25) ? some_relays() : only(any_relay().host());
    for (RelayHost& relay : world_.relays) {
      if (!victims[relay.host()]) continue;
      const auto restart = [&relay] { relay.start(); };
      if (random_.chance(0.4)) {
        schedule("power cuts", [&relay] { relay.cut_power(); }, restart);
      } else {
        schedule("kills", [&relay, part = any_part()] { relay.kill(part); }, restart);
      }
    }
  }

  void crash_at_a_write() {
    RelayHost& relay = any_relay();
    schedule("power cuts between writes",
             [&relay, changes = random_.below(8), outage = end_ - begin_] {
               relay.cut_power_after(changes, outage);
             });
  }

  // A relay announces a block that few others have, and then loses it. Chance alone seldom does it.
  void amnesia(Time block_time) {
    ++drawn_["lost disks after a lone announcement"];
    RelayHost& relay = any_relay();
    const Hosts others = world_.relay_hosts() & ~only(relay.host());
    const Hosts deprived = random_.chance(0.5) ? others : others & some_relays();
    const Time loss = block_time + random_.between(200ms, 1500ms);
    begin_ = block_time - 1ms;
    end_ = loss + random_.between(0s, random_.one_of<Duration>({100ms, 6s}));
    schedule_taps("relays kept from a block", [deprived, deaf = random_.chance(0.5)] {
      return std::vector{deaf ? cut(~deprived, deprived) : block_bodies(~deprived, deprived)};
    });
    begin_ = loss;
    end_ = begin_ + random_.between(10ms, 2s);
    for (size_t index = 0; index < 2; ++index) {
      ClientHost& pool = world_.clients[index];
      if (random_.chance(0.5)) continue;
      schedule("client restarts", [&pool] { pool.stop(); }, [&pool] { pool.start(); });
    }
    const Time restart = end_;
    if (random_.chance(0.5)) {
      // Some who remember are out of reach when it comes back.
      end_ += random_.between(2s, 5s);
      Hosts away = random_.chance(0.7) ? world_.client_hosts() : Hosts{};
      away |= others & (random_.chance(0.7) ? ~deprived : some_relays());
      schedule_taps("witnesses cut off", [away] { return both_ways(cut(away, ~away)); });
    }
    end_ = restart;
    harm_disk(relay);
  }

  void lose_disk() { harm_disk(any_relay()); }

  void harm_disk(RelayHost& relay) {
    const auto fault =
        random_.one_of({DiskFault::empty, DiskFault::empty, DiskFault::old, DiskFault::old,
                        DiskFault::flipped_byte, DiskFault::cut_file});
    world_.scheduler.at(random_.between(begin_ / 4, begin_), [&relay] { relay.back_up_disk(); });
    constexpr std::array kKinds{"empty disks", "old disks", "damaged disks", "damaged disks"};
    schedule(
        kKinds.at(static_cast<size_t>(fault)),
        [&relay, fault, part = random_.one_of({Part::all, Part::all, Part::slow})] {
          relay.kill(part);
          relay.harm_disk(fault);
        },
        [&relay] { relay.start(); });
    // Distrust must survive a second crash in the middle of the resync.
    if (end_ == kForever || !random_.chance(0.3)) return;
    begin_ = end_ + random_.between(0ms, 2s);
    end_ = begin_ + random_.between(10ms, 500ms);
    schedule(
        "crashes during a resync", [&relay] { relay.cut_power(); }, [&relay] { relay.start(); });
  }

  void fill_disk() {
    RelayHost& relay = any_relay();
    schedule(
        "full disks",
        [&relay, spare = random_.one_of<uint64_t>({0, 100, 3000})] { relay.fill_disk(spare); },
        [&relay] { relay.fill_disk(std::nullopt); });
  }

  // A block's sync fails, and a new process finds the block in the page cache. A power cut then
  // shows whether that has believed it.
  void fail_device(const std::vector<Time>& block_times, Dice& dice) {
    RelayHost& relay = world_.relay(dice.below(world_.relays.size()));
    begin_ = block_times[dice.below(block_times.size())] - 1ms;
    end_ = begin_ + 100ms + dice.below(2000) * 1ms;
    schedule(
        "failed syncs", [&relay] { relay.fail_device(true); },
        [&relay, restarts = dice.below(4) > 0] {
          if (restarts) relay.kill(Part::slow);
          relay.fail_device(false);
          relay.start();
        });
    begin_ = end_ + 500ms + dice.below(4000) * 1ms;
    end_ = begin_ + 100ms;
    schedule("power cuts", [&relay] { relay.cut_power(); }, [&relay] { relay.start(); });
  }

  void pause_relay() {
    RelayHost& relay = any_relay();
    pause(relay, any_part());
  }

  void pause(RelayHost& relay, Part part) {
    schedule(
        "relay pauses", [&relay, part] { relay.pause(part); },
        [&relay, part] { relay.resume(part); });
  }

  void step_clock() {
    const int sign = random_.one_of({-1, 1});
    const Duration skew = sign * random_.one_of<Duration>({3s, 10min, 3h, 24h * 400});
    if (random_.chance(0.6)) {
      RelayHost& relay = any_relay();
      return schedule(
          "relay clock steps", [&relay, skew] { relay.set_skew(skew); },
          [&relay] { relay.set_skew({}); });
    }
    ClientHost& client = any_client();
    schedule(
        "client clock steps", [&client, skew] { client.set_skew(skew); },
        [&client] { client.set_skew({}); });
  }

  void partition() {
    ++drawn_["partitions"];
    const Hosts side = some_relays();
    // Relays on neither side reach everyone.
    sever(side, ~side & (random_.chance(0.7) ? world_.relay_hosts() : some_relays()));
  }

  void cut_mesh_link() {
    const Hosts one = only(any_relay().host());
    sever(one, only(any_relay().host()) & ~one);
  }

  void cut_client() {
    ++drawn_["clients cut off"];
    const Hosts clients = random_.chance(0.2) ? world_.client_hosts() : only(any_client().host());
    sever(clients, random_.chance(0.6) ? world_.relay_hosts() : some_relays());
  }

  // A client is cut off first by the network and then by the relays' stopping, or the other way
  // round. The two overlap by so little that a poll may be answered in between.
  void hand_over() {
    ++drawn_["cuts that hand over to stops"];
    const Time change = random_.between(4s, kLastEvent);
    std::array<std::pair<Time, Time>, 2> spells{
        {{change - random_.between(1s, 4s), change + random_.between(1ms, 1s)},
         {change, change + random_.between(3s, 7s)}}};
    if (random_.chance(0.5)) std::swap(spells[0], spells[1]);
    std::tie(begin_, end_) = spells[0];
    schedule_taps("cut", [from = world_.client_hosts(), to = world_.relay_hosts()] {
      return std::vector{cut(from, to)};
    });
    std::tie(begin_, end_) = spells[1];
    const Part part = any_part();
    for (RelayHost& relay : world_.relays) pause(relay, part);
  }

  void blind_pool() {
    if (random_.chance(0.5)) begin_ = {};
    schedule_taps("blind pool", [from = world_.relay_hosts(), to = world_.clients[0].host()] {
      return std::vector{cut(from, only(to))};
    });
  }

  void restart_client() {
    ClientHost& client = any_client();
    schedule(
        "client restarts", [&client, keep = random_.chance(0.8)] { client.stop(keep); },
        [&client] { client.start(); });
  }

  void pause_client() {
    ClientHost& client = any_client();
    schedule("client pauses", [&client] { client.pause(); }, [&client] { client.resume(); });
  }

  void change_port() {
    schedule("port changes", [&client = any_client()] { client.change_port(); });
  }

  // Old datagrams arrive beside the new ones, which excuses nothing.
  void echo() {
    const Hosts from = only(random_.below(world_.relays.size() + world_.clients.size()));
    const Hosts to = ~from;
    const Recording recording = record(world_, ~Hosts{}, ~Hosts{});
    schedule_taps("replay beside the traffic", [=, &world = world_] {
      return both_ways(replay(world, from, to, recording, false));
    });
  }

  // A relay that has signed a lie is never again one that a client is owed anything by.
  void relay_lies() {
    end_ = kForever;
    schedule_taps(
        "lying relay", [&world = world_, relay = any_relay().id(), lie = random_.below(kLies + 1)] {
          return std::vector{lie < kLies ? lying_relay(world, relay, Lie(lie))
                                         : garble(world, only(relay), ~world.relay_hosts(), 0.3)};
        });
  }

  // Only a new client asks for a checkpoint, so one forgets all meanwhile. Half of the roster could
  // sign a false one, but a single relay cannot unless it is alone.
  void impersonate(const std::vector<Time>& block_times) {
    if (world_.relays.size() == 1) return;
    draw_spell(block_times);
    if (random_.chance(0.5)) begin_ = {};
    end_ = kForever;
    schedule_taps("impostors", [&world = world_, relay = any_relay().id()] {
      return impostor(world, relay, Imposture::fake_chain);
    });
    begin_ += random_.between(1s, 3s);
    end_ = begin_ + 100ms;
    ClientHost& client = any_client();
    schedule("client restarts", [&client] { client.stop(false); }, [&client] { client.start(); });
  }

  void client_lies() {
    schedule_taps("garbling client", [&world = world_, client = any_client().host()] {
      return std::vector{garble(world, only(client), world.relay_hosts(), 0.3)};
    });
  }

  ClientHost& any_server() { return *random_.one_of(servers_); }

  void trouble_neighbours(const std::vector<Time>& block_times) {
    using D = FaultDraw;
    if (random_.chance(0.85)) hijack(random_.one_of(block_times));
    for (int count = random_.one_of({0, 1, 1, 2, 3}); count > 0; --count) {
      draw_spell(block_times);
      (this->*random_.one_of({&D::break_chain, &D::break_chain, &D::restart_server, &D::move_server,
                              &D::change_servers_port, &D::turn_rogue, &D::turn_rogue,
                              &D::take_addresses}))();
    }
  }

  // One or two servers keep the relays. The rest hang on them in a line, or all reach each other.
  void hijack(Time block_time) {
    begin_ =
        random_.chance(0.3) ? block_time + random_.between(0ms, 300ms) : random_.between(2s, 8s);
    end_ = random_.chance(0.6) ? kForever : begin_ + random_.between(1s, 10s);
    Hosts lost = world_.client_hosts() & ~only(servers_.front()->host());
    if (random_.chance(0.3)) lost &= ~only(any_server().host());
    ++drawn_["hijacks"];
    sever(lost, world_.relay_hosts());
    if (random_.chance(0.4)) return;
    ++drawn_["chains of several hops"];
    std::vector<Tap> taps;
    for (const ClientHost& client : world_.clients) {
      const ClientHost& at = client.spec().serves_mbit ? client : any_server();
      Hosts beyond;
      for (const ClientHost* server : servers_) {
        beyond[server->host()] = server->index() + (&at == &client ? 1 : 0) < at.index();
      }
      std::ranges::copy(both_ways(cut(only(client.host()), beyond)), std::back_inserter(taps));
    }
    schedule_taps("cut between clients", [taps] { return taps; });
  }

  // Its public address loses the relays and most neighbours. A hidden one may be hit like any node,
  // and may be taken once a block has left from it.
  void hijack_pool(ClientHost& pool, const std::vector<Time>& block_times) {
    const Hosts others = world_.relay_hosts() | (world_.client_hosts() & ~only(pool.host()));
    if (random_.chance(0.85)) {
      ++drawn_["pools hijacked"];
      begin_ = random_.between(0s, 8s);
      end_ = random_.chance(0.7) ? kForever : begin_ + random_.between(1s, 12s);
      sever(only(pool.host()), random_.chance(0.8) ? others : others & ~only(any_server().host()));
    }
    for (HiddenLine& line : pool.hidden) {
      if (random_.chance(0.5)) {
        draw_spell(block_times);
        if (random_.chance(0.5)) end_ = kForever;
        sever(only(line.host()), random_.chance(0.7) ? world_.relay_hosts() : others);
      }
      if (random_.chance(0.5)) continue;
      line.when_exposed = [&world = world_, host = line.host(), wait = random_.between(0s, 3s)] {
        world.scheduler.at(world.now() + wait, [&world, host] {
          world.observer.count("hidden addresses taken");
          world.network.add_tap(cut(~only(host), only(host)));
        });
      };
    }
  }

  // Some clients' datagrams reach only other clients, and only the relays' come back.
  void hijack_one_way() {
    ++drawn_["one-way hijacks"];
    begin_ = random_.between(6s, 10s);
    end_ = random_.chance(0.7) ? kForever : begin_ + random_.between(1s, 12s);
    Hosts lost = only(any_server().host());
    for (int count = 0; count < 2; ++count) lost.set(any_client().host());
    lost.reset(servers_.front()->host());
    Hosts unheard;
    if (!random_.chance(0.5)) {
      const Hosts heard = only(any_relay().host());
      unheard = some_relays() & ~heard;
    }
    schedule_taps("cut",
                  [=, relays = world_.relay_hosts(), others = world_.client_hosts() & ~lost] {
                    return std::vector{cut(lost, relays), cut(others | unheard, lost)};
                  });
  }

  void break_chain() {
    ++drawn_["chains broken"];
    const Hosts server = only(any_server().host());
    sever(server,
          ~server & (random_.chance(0.6) ? world_.client_hosts() : only(any_server().host())));
  }

  void restart_server() {
    ClientHost& server = any_server();
    schedule(
        "server restarts", [&server, keep = random_.chance(0.8)] { server.stop(keep); },
        [&server] { server.start(); });
  }

  void move_server() {
    ClientHost& server = any_server();
    const auto move = [&server] {
      server.stop();
      server.move_serving_port();
    };
    schedule("serving ports moved", move, [&server] { server.start(); });
  }

  void change_servers_port() {
    schedule("port changes", [&server = any_server()] { server.change_port(); });
  }

  void turn_rogue() {
    constexpr std::array kKinds{"rogues: silent", "rogues: stall",   "rogues: corrupt",
                                "rogues: old",    "rogues: invalid", "rogues: leave"};
    const size_t kind = random_.below(kKinds.size());
    schedule(kKinds.at(kind),
             [&server = any_server(), kind] { server.turn_rogue(adversary::RogueKind(kind)); });
  }

  void abuse_attestations(const std::vector<Time>& block_times) {
    using enum adversary::RogueKind;
    draw_spell(block_times);
    const adversary::RogueKind kind = random_.one_of({padded, withholding});
    schedule(kind == padded ? "rogues: padded" : "rogues: withholding",
             [&server = any_server(), kind] { server.turn_rogue(kind); });
  }

  void abuse_serving_ports(const std::vector<Time>& block_times) {
    using enum adversary::RogueKind;
    draw_spell(block_times);
    const adversary::RogueKind kind = random_.one_of({mute, hoarding});
    schedule("rogues: at serving ports",
             [&server = any_server(), kind] { server.turn_rogue(kind); });
  }

  // Every relay keeps one address, the same for the whole run. A client has 2 s to find it.
  void take_addresses() {
    if (world_.options.addresses_per_relay == 1) return;
    const auto finding = [from = world_.client_hosts(), to = world_.relay_hosts()] {
      return std::vector{Tap{from, to, Harm::impairs, [](Packet&) { return true; }}};
    };
    const Time end = std::exchange(end_, begin_ + kSpareAddressTime);
    schedule_taps("searches for a spare address", finding);
    end_ = end;
    schedule_taps("addresses taken", [&world = world_] {
      return std::vector{
          take_addresses_but(world, world.options.seed % world.options.addresses_per_relay)};
    });
  }

  World& world_;
  Dice& random_;
  std::vector<ClientHost*> servers_;
  Tally& drawn_;
  Time begin_{};
  Time end_{};
  Time last_{};
};

}  // namespace

Time draw_faults(World& world, const std::vector<Time>& block_times, Family family, Tally& drawn) {
  return FaultDraw(world, drawn).draw(block_times, family);
}

}  // namespace tessera::sim
