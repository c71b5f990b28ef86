#include "sim/taps.h"

#include <utility>

#include "sim/forger.h"
#include "sim/world.h"
#include "transfer/coding/prepared_block.h"
#include "wire/carried.h"

namespace tessera::sim {
namespace {

// The largest drawn block is under 300 datagrams. So this many come only if the answers to copies
// draw more copies than there were. The real gate drops repeats, but clients and servers have none.
constexpr int kStormPerSecond = 2000;

bool carries_data(const Packet& packet) {
  const auto carried = wire::Carried::split(packet.bytes);
  const auto type = wire::type_of(carried && !carried->is_upload() ? carried->rest : packet.bytes);
  return type == wire::Type::data || type == wire::Type::upload ||
         type == wire::Type::carried_upload || type == wire::Type::block_slice;
}

void alter(Dice& random, Bytes& payload) {
  if (payload.empty() || random.chance(0.1)) {
    payload.resize(random.below(2 * payload.size() + 40));
    return;
  }
  // Most fields that steer the receiver lie near the start.
  const size_t reach = random.chance(0.5) ? std::min<size_t>(payload.size(), 64) : payload.size();
  for (uint64_t count = random.between(1, 3); count > 0; --count) {
    payload[random.below(reach)] =
        random.one_of<uint8_t>({0, 1, 0x7f, 0xff, static_cast<uint8_t>(random.roll())});
  }
}

// Turns a relay's announcements into false ones on their way out.
class FalseAnnouncer {
 public:
  FalseAnnouncer(World& world, wire::RelayId relay, Falsify falsify)
      : world_(world),
        forger_(world),
        key_(world.relay_keys[relay]),
        falsify_(std::move(falsify)) {}

  bool operator()(Packet& packet) {
    if (packet.tampered) return true;  // The relay cannot sign what was altered after it left.
    if (auto notice = sealed_message<wire::Notice>(packet)) {
      notice->announcement = falsify(notice->announcement);
      forger_.reseal(packet, wire::Type::notice, encoded(*notice));
    } else if (auto reply = sealed_message<wire::PollReply>(packet)) {
      reply->rest = falsify(reply->rest);
      forger_.reseal(packet, wire::Type::poll_reply, encoded(*reply));
    }
    return true;
  }

 private:
  ByteView falsify(ByteView truth) {
    auto said = wire::peek<wire::Announcement>(truth);
    if (!said) return truth;
    Bytes& signed_lie = lies_[said->seq];
    if (signed_lie.empty()) {
      falsify_(said->holdings);
      signed_lie = wire::sign(*said, world_.blocks.params(), key_);
    }
    return signed_lie;
  }

  World& world_;
  Forger forger_;
  const wire::SecretKey& key_;
  Falsify falsify_;
  std::map<uint64_t, Bytes> lies_;  // by seq
};

class FalseHoldings {
 public:
  FalseHoldings(World& world, Lie lie) : world_(world), lie_(lie) {}

  void operator()(wire::Holdings& holdings) {
    const Block* tip = world_.blocks.find(holdings.tip.header.hash());
    if (tip == nullptr) return;
    switch (lie_) {
      case Lie::wrong_digests:
        return world_.random.fill(
            {reinterpret_cast<uint8_t*>(holdings.tip.digests.data()), sizeof holdings.tip.digests});
      case Lie::wrong_size:
        holdings.tip.body_bytes = world_.random.one_of<uint32_t>(
            {0, 81, holdings.tip.body_bytes - 1, holdings.tip.body_bytes + 1, 300'000, UINT32_MAX});
        return;
      case Lie::huge_size:
        holdings.tip.body_bytes = world_.blocks.params().max_block_bytes;
        return;
      case Lie::inflated_work:
        holdings.work = holdings.work + ledger::Work{{uint64_t{1} << 40}};
        return;
      case Lie::withheld_tip:
        // The miner can build on nothing below the end of the prefix.
        if (const Block& base = world_.blocks.prefix_tip(); tip->height < base.height) tip = &base;
        return name_as_tip(withheld_child(*tip), holdings);
      default:
        return name_as_tip(world_.blocks.prefix_tip(), holdings);
    }
  }

 private:
  const Block& withheld_child(const Block& parent) {
    const Block*& child = withheld_[parent.index];
    if (child == nullptr) child = &world_.blocks.mine({.parent = parent.hash});
    return *child;
  }

  static void name_as_tip(const Block& block, wire::Holdings& holdings) {
    holdings.tip = transfer::PreparedBlock(block.block).info();
    holdings.height = block.height;
    holdings.work = block.work;
  }

  World& world_;
  Lie lie_;
  std::map<size_t, const Block*> withheld_;  // by the parent's index
};

}  // namespace

Tap cut(Hosts from, Hosts to) { return {from, to}; }

Tap heavy_loss(World& world, Hosts from, Hosts to, double loss) {
  return {from, to, Harm::impairs, [&world, loss](Packet&) { return !world.random.chance(loss); }};
}

Tap delay(World& world, Hosts from, Hosts to, Duration by) {
  const Harm harm = by > 2 * kStaleDeadline ? Harm::severs : Harm::impairs;
  return {from, to, harm, [&world, by, harm](Packet& packet) {
            // What is injected passes no other tap, so a worse one must win here.
            if (world.network.harm(packet.from, packet.to) == harm)
              world.network.inject(packet, by);
            return false;
          }};
}

Tap tamper(World& world, Hosts from, Hosts to) {
  return {from, to, Harm::severs, [&world](Packet& packet) {
            model::tamper(packet.bytes, world.random);
            packet.tampered = true;
            return true;
          }};
}

Tap block_bodies(Hosts from, Hosts to) {
  return {from, to, Harm::impairs, [](Packet& packet) { return !carries_data(packet); }};
}

Tap take_addresses_but(const World& world, size_t spared) {
  return {world.client_hosts(), world.relay_hosts(), Harm::none, [&world, spared](Packet& packet) {
            return packet.destination == world.roster->relays[packet.to].addresses[spared];
          }};
}

Tap garble(World& world, Hosts from, Hosts to, double share) {
  world.observer.expect_lies_from(from);
  return {from, to, Harm::impairs, [&world, share, forger = Forger(world)](Packet& packet) mutable {
            const auto sealed = wire::Sealed::split(packet.bytes);
            if (!sealed || !world.random.chance(share)) return true;
            Bytes payload(sealed->payload.begin(), sealed->payload.end());
            alter(world.random, payload);
            forger.reseal(packet, sealed->type(), payload);
            return true;
          }};
}

Recording record(World& world, Hosts from, Hosts to) {
  auto recording = std::make_shared<std::vector<Packet>>();
  world.network.add_tap({from, to, Harm::none, [&world, recording](Packet& packet) {
                           // To deliver one that never arrived would be a delay, and no replay.
                           if (world.network.harm(packet.from, packet.to) == Harm::none)
                             recording->push_back(packet);
                           return true;
                         }});
  return recording;
}

Tap replay(World& world, Hosts from, Hosts to, const Recording& recording, bool instead) {
  // Only what is older than the attack: a fresh datagram sent on is no replay.
  const auto old = std::make_shared<std::map<std::pair<HostId, HostId>, model::Replayer<Packet>>>();
  for (const Packet& packet : *recording)
    (*old)[{packet.from, packet.to}].place_for(packet.bytes) = packet;
  const auto sent = std::make_shared<std::map<std::tuple<HostId, HostId, int64_t>, int>>();
  return {from, to, instead ? Harm::severs : Harm::none,
          [&world, old, sent, instead](Packet& packet) {
            const Packet* copy = (*old)[{packet.from, packet.to}].pick(world.random);
            // Two attackers who each sent a copy would double the traffic at each round by
            // themselves.
            if (copy == nullptr || std::exchange(packet.answered_by_replay, true)) return !instead;
            // A puppet may answer one datagram with many, and that is no fault of the product.
            const Hosts product = world.relay_hosts() | world.client_hosts();
            if (++(*sent)[{packet.from, packet.to, world.now() / 1s}] <= kStormPerSecond) {
              world.network.inject(*copy, 1ms);
            } else if (product[packet.from] && product[packet.to]) {
              world.observer.fail("amplification", "replays have set off a storm from {} to {}",
                                  world.network.name(packet.from), world.network.name(packet.to));
            }
            return !instead;
          }};
}

Tap lying_relay(World& world, wire::RelayId relay, Falsify falsify) {
  world.observer.expect_lies_from(only(relay));
  world.relay(relay).heeds_clients = false;
  return {only(relay), ~world.relay_hosts(), Harm::impairs,
          FalseAnnouncer(world, relay, std::move(falsify))};
}

Tap lying_relay(World& world, wire::RelayId relay, Lie lie) {
  Tap tap = lying_relay(world, relay, FalseHoldings(world, lie));
  if (lie == Lie::withheld_tip) world.observer.expect_withheld_tip();
  if (lie == Lie::corrupt_data) {
    tap.pass = [](Packet& packet) {
      constexpr size_t kFirstByte = 2 + wire::kDataHeaderBytes + wire::kChunkHeaderBytes;
      if (carries_data(packet) && packet.bytes.size() > kFirstByte) packet.bytes[kFirstByte] ^= 1;
      return true;
    };
  }
  return tap;
}

Tap reversed(Tap tap) {
  std::swap(tap.from, tap.to);
  return tap;
}

Interference::Interference(Network& network, const std::vector<Tap>& taps) : network_(network) {
  for (const Tap& tap : taps) taps_.push_back(network.add_tap(tap));
}

void Interference::lift() {
  for (const TapId tap : std::exchange(taps_, {})) network_.remove_tap(tap);
}

}  // namespace tessera::sim
