// The rules of the kernel gate. It runs before a datagram is queued, so a flood never takes a
// client's place.
//
// `choose_queue` picks the queue on a client port. It trusts what the datagram claims and changes
// nothing, since it may be shown a whole train by its first datagram. `judge_client` then judges
// each datagram, cheapest check first: form, pass, MAC, repeat, share, budget. Only a genuine
// datagram that has not been seen is charged, so nobody can spend another's share. `judge_peer`
// lets in genuine datagrams of the roster's relays.
//
// What neighbours have carried is judged as if it had come from the address that it names, if it
// has the voucher for that. So it is charged to whoever sealed it, and never to a carrier.
//
// A copy that arrives first must not make the original look repeated unless it does all that the
// original would. So one that would be answered by another path is let in, uncharged, on the budget
// of those who are over their share.
//
// gate.bpf.cpp compiles them for the kernel, and the lab for its virtual relays. Each defines the
// five functions that are only declared here. This file uses no library.
#pragma once

#include "gate/state.h"

namespace tessera::gate {

// The last three only call the functions of the same names that end in `_here`. entries.bpf.c has
// the reason.
State& state();
uint64_t now_ns();
extern "C" {
int over_share(const fastpath::Payer* payer, const fastpath::Tariff* tariff, uint64_t now);
int find_sender(const wire::Envelope* envelope, wire::Secret* secret);
int is_vouched(const fastpath::Payer* payer, uint64_t voucher);
}
static_assert(sizeof(fastpath::Payer) == 32 && sizeof(fastpath::Tariff) == 24 &&
              sizeof(wire::Envelope) == 24);

using fastpath::SenderKind;
using fastpath::Verdict;
using wire::Type;

inline constexpr uint64_t kSecond = 1'000'000'000;

// A debt can reach twice the burst, so whoever keeps up a higher rate stays over the share.
constexpr fastpath::Tariff rate(uint64_t per_s, uint64_t burst) {
  const uint64_t cost = kSecond / per_s;
  return {static_cast<int64_t>(cost), burst * cost, 2 * burst * cost};
}

// What a datagram says of itself, and where it would go if that is true.
struct Claim {
  wire::Envelope envelope;  // of a join, only the first four fields
  fastpath::Payer payer;
  fastpath::Tariff tariff;
  Queue queue;
  Queue overflow;  // when over its share
};

// Each kind of datagram has accounts of its own.
enum Account : uint8_t { kJoins, kUnproven, kPolls, kRequests, kSlow, kBlind };

inline bool of_ipv4(const wire::Endpoint& endpoint) {
  return (wire::address_word(endpoint, 0) |
          ((wire::address_word(endpoint, 1) & UINT32_MAX) ^ 0xffff0000)) == 0;
}

template <class Datagram>
Verdict read_envelope(const Datagram& packet, wire::Envelope& envelope) {
  const bool sound = packet.size() >= sizeof envelope + wire::kMacBytes &&
                     packet.read(0, envelope) && envelope.version == wire::kVersion;
  return sound ? Verdict::accepted : Verdict::malformed;
}

// An honest client joins once, polls at most once a second, and makes six to a hundred requests a
// block. One pool key may serve sixteen machines, and upload the largest block four times at once.
inline void route(Claim& claim, Account account, bool pool, bool senior) {
  claim.payer.realm = account * 4 + pool * 2 + senior;
  claim.overflow = Queue::over_share;
  if (account == kJoins) {
    claim.queue = Queue::joins;
    claim.tariff = rate(1, 8);
  } else if (account == kUnproven) {
    claim.queue = senior ? Queue::unproven : Queue::juniors;
    claim.tariff = pool ? rate(320, 640) : rate(20, 40);
  } else if (account == kPolls) {
    claim.queue = pool ? Queue::requests : senior ? Queue::polls : Queue::juniors;
    claim.tariff = pool ? rate(800, 1600) : rate(50, 100);
  } else if (account == kRequests) {
    claim.queue = senior ? Queue::requests : Queue::juniors;
    claim.tariff = pool ? rate(1600, 8192) : rate(100, 512);
  } else {
    claim.overflow = Queue::slow_crowd;
    claim.queue = pool                         ? Queue::slow_pools
                  : senior && account == kSlow ? Queue::slow_nodes
                                               : Queue::slow_crowd;
    claim.tariff = pool ? rate(200'000, 16'384) : rate(200, 1024);
  }
}

// Checks all that needs no secret of the sender's, and takes off a carrier's head.
template <class Datagram>
Verdict read_claim(Datagram& packet, uint64_t now, Claim& claim) {
  const wire::Envelope& envelope = claim.envelope;
  if (read_envelope(packet, claim.envelope) != Verdict::accepted) return Verdict::malformed;
  const bool carried = static_cast<Type>(envelope.type) == Type::carried;
  uint64_t voucher = 0;
  claim.payer.from = packet.source();
  if (carried) {
    wire::CarriedHead head{};
    packet.read(0, head);
    if (head.unused != 0 || head.way.carriers == 0 ||
        of_ipv4(head.from) != of_ipv4(claim.payer.from))
      return Verdict::misdirected;
    claim.payer.from = head.from;
    voucher = head.voucher;
    packet.skip(sizeof(wire::CarriedHead));
    if (read_envelope(packet, claim.envelope) != Verdict::accepted) return Verdict::malformed;
  }
  const auto type = static_cast<Type>(envelope.type);
  claim.queue = claim.overflow = Queue::hellos;
  if (type == Type::hello && !carried) return Verdict::accepted;
  const bool slow = wire::is_slow_path_type(envelope.type);
  const bool join = type == Type::join && !carried;
  if (!slow && !join && type != Type::poll && type != Type::request) return Verdict::misdirected;

  claim.payer.id = join ? envelope.pass : envelope.id;
  const bool vouched = !carried || is_vouched(&claim.payer, voucher) != 0;
  if (!vouched && !slow) return Verdict::unproven;
  claim.payer.proven =
      vouched && wire::pass_is_valid(envelope.pass, state().pass_key, claim.payer.from,
                                     join ? 0 : envelope.id, wire::tick_at(now));
  const bool pool = !join && envelope.epoch == 0;
  const bool senior = pool || (!join && envelope.admitted < state().senior_before);
  Account account = kUnproven;
  if (claim.payer.proven) {
    account = join ? kJoins : slow ? kSlow : type == Type::poll ? kPolls : kRequests;
  } else if (join && envelope.pass == 0) {
    account = kJoins;
  } else if (wire::may_be_blind(type, pool) || (carried && vouched && type == Type::report)) {
    // A client that hears no relay can get no pass, so its voucher must do. See wire/report.h.
    account = kBlind;
  } else if (type != Type::poll) {
    return Verdict::unproven;
  }
  route(claim, account, pool, senior);
  return Verdict::accepted;
}

inline int over_share_here(const fastpath::Payer* payer, const fastpath::Tariff* tariff,
                           uint64_t now) {
  const fastpath::Shares shares(state().shares, State::kShareLines, state().pass_key);
  return shares.charge(*payer, *tariff, now) ? 1 : 0;
}

// The sender's kind, or -1 if the key is unknown.
inline int find_sender_here(const wire::Envelope* envelope, wire::Secret* secret) {
  const fastpath::KeyTable& keys = state().keys[state().current_keys & 1];
  if (envelope->epoch == 0) {
    const fastpath::KeyTable::Member* member = keys.member(envelope->id);
    if (member == nullptr) return -1;
    *secret = member->secret;
    return static_cast<int>(member->kind);
  }
  const fastpath::KeyTable::Master* master = keys.master(envelope->epoch);
  if (master == nullptr) return -1;
  *secret =
      wire::derive_secret(master->secret, {envelope->id, envelope->admitted, envelope->epoch, 0});
  return static_cast<int>(SenderKind::node);
}

inline int is_vouched_here(const fastpath::Payer* payer, uint64_t voucher) {
  return state().keys[state().current_keys & 1].vouches(voucher, payer->from, payer->id) ? 1 : 0;
}

// `mac` is set if the datagram is genuine and from the kind of sender that this port takes.
template <class Datagram>
Verdict authenticate(const Datagram& packet, const wire::Envelope& envelope, bool mesh,
                     uint64_t& mac) {
  wire::Secret secret{};
  const int kind = find_sender(&envelope, &secret);
  if (kind < 0) return Verdict::forged;
  mac = packet.mac(secret);
  if (mac == 0) return Verdict::forged;
  return (kind == static_cast<int>(SenderKind::peer)) == mesh ? Verdict::accepted
                                                              : Verdict::misdirected;
}

// The place of a datagram in the table of those seen. The hash is keyed, so that nobody can look
// for two that push each other out.
class Sighting {
 public:
  // `kind` keeps the sightings of one datagram apart. `path` is that of its answer.
  Sighting(uint64_t mac, uint64_t kind, uint32_t path = 0)
      : hash_(wire::SipHash(state().pass_key).add(mac).add(kind).finish(16)), path_(path) {}

  bool is_repeat() const { return slot() == entry(); }
  bool came_by_any_path() const { return slot() >> 32 == hash_ >> 32; }
  void record() const { slot() = entry(); }

 private:
  uint64_t entry() const { return hash_ >> 32 << 32 | path_; }
  uint64_t& slot() const { return state().seen[hash_ & (State::kSeenSlots - 1)]; }
  uint64_t hash_;
  uint32_t path_;
};

// By which a datagram would be answered. What comes blind gets no answer, so any copy will do.
template <class Datagram>
uint32_t path_of(const Datagram& packet, const Claim& claim) {
  if (!claim.payer.proven && static_cast<Type>(claim.envelope.type) != Type::poll) return 0;
  const wire::Endpoint& from = claim.payer.from;
  const wire::Endpoint to = packet.destination();
  wire::SipHash hash(state().pass_key);
  hash.add(wire::address_word(from, 0)).add(wire::address_word(from, 1));
  hash.add(wire::address_word(to, 0)).add(wire::address_word(to, 1));
  return static_cast<uint32_t>(hash.finish(36, uint64_t{from.port} << 16 | to.port));
}

inline Queue charge(const Claim& claim, uint64_t now) {
  const State::Overdrawn& slot = state().overdrawn_slot(claim.payer.id);
  if (slot.id == claim.payer.id && now < slot.until_ns) return claim.overflow;
  return over_share(&claim.payer, &claim.tariff, now) != 0 ? claim.overflow : claim.queue;
}

template <bool Spend>
bool spend(State::Budget& budget, uint64_t per_s, uint64_t burst, uint64_t now) {
  const uint64_t cost = kSecond / per_s;
  uint64_t& clear_at = budget.clear_at;
  if (clear_at > now + burst * cost) return false;
  if (!Spend) return true;
  if (clear_at < now) clear_at = now;
  __sync_fetch_and_add(&clear_at, cost);
  return true;
}

template <Queue Which, bool Spend>
bool spend(uint64_t per_s, uint64_t burst, uint64_t now) {
  return spend<Spend>(state().budgets[static_cast<size_t>(Which)], per_s, burst, now);
}

// A new block must get in, whoever has it.
template <bool Spend>
bool is_shed(const wire::Envelope& envelope, uint64_t now) {
  const auto type = static_cast<Type>(envelope.type);
  return now < state().shed_until_ns && envelope.epoch != 0 &&
         envelope.admitted >= state().shed_from && type != Type::offer && type != Type::upload &&
         !spend<Spend>(state().shed_budget, kShedPerS, kShedBurst, now);
}

// Bounds the work that strangers can cause. Joins, and the queues of senior senders within their
// shares, need no budget.
template <bool Spend>
bool within_budget(Queue queue, uint64_t now) {
  switch (queue) {
    // In a flood of 3 million a second, one hello in 30 passes, so a newcomer that sends 20 a
    // second gets in within 10 s with a chance of 99.9%.
    case Queue::hellos:
      return spend<Queue::hellos, Spend>(100'000, 4096, now);
    case Queue::juniors:
      return spend<Queue::juniors, Spend>(kJuniorsPerS, 8192, now);
    case Queue::over_share:
      return spend<Queue::over_share, Spend>(20'000, 4096, now);
    // The burst has room for a node's upload of the largest block.
    case Queue::slow_crowd:
      return spend<Queue::slow_crowd, Spend>(50'000, 8192, now);
    default:
      return true;
  }
}

template <class Datagram>
Verdict judge_client(Datagram packet) {
  if (packet.size() > wire::kMaxDatagram) return Verdict::malformed;
  const uint64_t now = now_ns();
  Claim claim{};
  if (const Verdict form = read_claim(packet, now, claim); form != Verdict::accepted) return form;
  if (!Datagram::kLastCheck) claim.tariff.cost = 0;
  const auto budgeted = [&](Queue queue) {
    return within_budget<Datagram::kLastCheck>(queue, now) ? Verdict::accepted
                                                           : Verdict::over_budget;
  };
  if (claim.queue == Queue::hellos) {
    return packet.size() == wire::kHelloBytes ? budgeted(Queue::hellos) : Verdict::malformed;
  }
  if (claim.queue == Queue::joins) {
    if (packet.size() != wire::kJoinBytes) return Verdict::malformed;
    if (claim.payer.proven) return budgeted(charge(claim, now));
    // Its source may be forged, and so is not charged.
    return spend<Queue::joins, Datagram::kLastCheck>(kEarlyJoinsPerS, kEarlyJoinsBurst, now)
               ? Verdict::accepted
               : Verdict::over_budget;
  }

  if (is_shed<false>(claim.envelope, now)) return Verdict::over_budget;
  uint64_t mac = 0;
  const Verdict genuine = authenticate(packet, claim.envelope, false, mac);
  if (genuine != Verdict::accepted) return genuine;
  const uint32_t path = path_of(packet, claim);
  Sighting sighting(mac, claim.payer.proven, path);
  if (sighting.is_repeat()) return Verdict::repeated;
  const bool copied = sighting.came_by_any_path();
  if (copied) sighting = Sighting(mac, uint64_t{path} << 2 | 2);
  if (copied && sighting.is_repeat()) return Verdict::repeated;
  if (is_shed<Datagram::kLastCheck>(claim.envelope, now)) return Verdict::over_budget;
  const Verdict verdict = budgeted(copied ? Queue::over_share : charge(claim, now));
  // Only what is let in is recorded, or a flood with a real ticket could flush the table.
  if (Datagram::kLastCheck && verdict == Verdict::accepted) sighting.record();
  return verdict;
}

template <class Datagram>
Verdict judge_peer(const Datagram& packet) {
  wire::Envelope envelope{};
  if (packet.size() > wire::kMaxDatagram || read_envelope(packet, envelope) != Verdict::accepted) {
    return Verdict::malformed;
  }
  if (envelope.epoch != 0 || (envelope.type & wire::kToClient) != 0) return Verdict::misdirected;
  uint64_t mac = 0;
  const Verdict genuine = authenticate(packet, envelope, true, mac);
  if (genuine != Verdict::accepted) return genuine;
  const Sighting sighting(mac, true);
  if (sighting.is_repeat()) return Verdict::repeated;
  if (Datagram::kLastCheck) sighting.record();
  return Verdict::accepted;
}

template <class Datagram>
Queue choose_queue(Datagram packet) {
  const uint64_t now = now_ns();
  Claim claim{};
  const Verdict form = read_claim(packet, now, claim);
  if (form != Verdict::accepted || claim.queue == Queue::hellos) return Queue::hellos;
  if (claim.queue == Queue::joins && !claim.payer.proven) return Queue::slow_crowd;
  claim.tariff.cost = 0;
  const Queue queue = charge(claim, now);
  // The fast path takes no joins.
  return claim.queue == Queue::joins && queue != Queue::joins ? Queue::slow_crowd : queue;
}

inline void count(Verdict verdict, uint32_t cpu) {
  ++state().counts[cpu % State::kCpus].of[static_cast<size_t>(verdict)];
}

}  // namespace tessera::gate
