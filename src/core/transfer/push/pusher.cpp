#include "transfer/push/pusher.h"

#include "transfer/serve/train.h"
#include "transfer/serve/transmission.h"

namespace tessera::transfer {
namespace {

using wire::kPieceBytes;

// A tenth of the usual stripe.
constexpr uint32_t kMostMendedBytes = 16 * kPieceBytes;
// About a millisecond of system calls.
constexpr int kTrainsPerAdvance = 96;

uint64_t hash_of(const wire::Endpoint& holder) { return wire::siphash({}, bytes_of(holder)); }

// It has the size of a data datagram, so that it needs no send of its own.
void announce(wire::Channel& channel, const Cargo& cargo, uint8_t stripe) {
  wire::StripeFollows follows{cargo.object,      stripe, cargo.whole != nullptr,
                              cargo.holds_block, {},     cargo.signed_manifest};
  const size_t size = sizeof(wire::Envelope) + wire::encoded_size(follows) + wire::kMacBytes;
  follows.padding.bytes = static_cast<uint16_t>(wire::kDataBytes - size);
  channel.send(follows);
}

}  // namespace

void Pusher::on_hold(const wire::Channel& channel, const wire::HoldLanes& hold, Instant now) {
  table_.set_rate(setup_.port.rate() * setup_.part);
  table_.on_hold(channel, hold, setup_.owner.may_push(channel, now), now);
}

CargoPtr Pusher::find(const ledger::Hash& block, wire::Object object) const {
  for (const Stored& each : stored_) {
    if (each.cargo->block == block && each.cargo->object == object) return each.cargo;
  }
  return nullptr;
}

// One that was asked for before its cargo came.
Pusher::Pushes::iterator Pusher::find(const wire::Endpoint& to, const Cargo& cargo,
                                      uint8_t stripe) {
  for (auto [next, last] = by_holder_.equal_range(hash_of(to)); next != last; ++next) {
    const Push& push = next->second->second;
    if (!push.cargo && push.channel.path.remote == to && push.block == cargo.block &&
        push.object == cargo.object && push.stripe == stripe)
      return next->second;
  }
  return pushes_.end();
}

// The two objects of a block take their turns together, and blocks of one moment keep their order.
Instant Pusher::since(const ledger::Hash& block, Instant now) const {
  for (const Stored& each : stored_) {
    if (each.cargo->block == block) return each.since;
    now = std::max(now, each.since + Duration(1));
  }
  return now;
}

// A server can send no body and no missing transaction until it has all of a head. One with no
// relay may need all of a body to make its own stripe.
Pusher::Haste Pusher::haste_of(const wire::LaneTerms& terms, wire::Object object) {
  if (terms.passed_on > (object == wire::Object::head ? 0 : 1)) return Haste::waited_for;
  if (is_narrow(terms)) return Haste::narrow;
  return is_wide(terms) || terms.passed_on > 0 ? Haste::wide : Haste::in_turn;
}

void Pusher::queue(Turn turn, Push push) {
  if (setup_.outbox != nullptr) push.channel.outbox = setup_.outbox;
  const uint64_t holder = hash_of(push.channel.path.remote);
  // A holder's rank may rise between two blocks, and the later must not pass the earlier.
  for (auto [next, last] = by_holder_.equal_range(holder); next != last && !push.asked; ++next) {
    if (!next->second->second.asked) turn.rank = std::max(turn.rank, next->second->first.rank);
  }
  by_holder_.emplace(holder, pushes_.emplace(turn, std::move(push)));
  poke();
}

Pusher::Pushes::iterator Pusher::remove(Pushes::iterator push) {
  const auto [first, last] = by_holder_.equal_range(hash_of(push->second.channel.path.remote));
  by_holder_.erase(std::find_if(first, last, [&](const auto& its) { return its.second == push; }));
  return pushes_.erase(push);
}

void Pusher::add(const CargoPtr& cargo, Instant now) {
  const Instant since = this->since(cargo->block, now);
  if (const CargoPtr other = find(cargo->block, cargo->object)) {
    if (other->whole || !cargo->whole) return;
    std::erase_if(stored_, [&](const Stored& each) { return each.cargo == other; });
  }
  if (stored_.size() == kMostCargoes) stored_.pop_front();
  stored_.push_back({cargo, since});
  poke();
  const StripeLayout& layout = cargo->layout;
  for (LaneTable::Holder& holder : table_.holders(now)) {
    const auto& [serial, terms, lanes] = holder.held;
    if (cargo->manifest.object_for(terms.object) != cargo->object || !takes(terms, layout) ||
        !setup_.owner.may_push(holder.channel, now))
      continue;
    const uint32_t rank = setup_.owner.rank(holder.channel, now);
    if (!holder.clocks) {
      holder.clocks = std::make_shared<LaneTable::Holder::Clocks>();
      holder.clocks->fill(kLongAgo);
    }
    for (const wire::Lane& lane : lanes_in_use({lanes.data(), lanes.size()}, layout)) {
      uint32_t kbit = lane_kbit(terms, lane, layout);
      if (const auto asked = find(holder.channel.path.remote, *cargo, lane.stripe);
          asked != pushes_.end()) {
        kbit = asked->second.kbit;
        remove(asked);
      }
      ++holder.channel.counter;  // The copy uses this one.
      const Haste haste = layout.needed == 1                      ? Haste::brief
                          : lane.rank == 0 && terms.passed_on > 0 ? Haste::owned
                                                                  : haste_of(terms, cargo->object);
      queue({rank, haste, since, lane.rank >= wire::kLanes && terms.passed_on == 0,
             static_cast<double>(kbit) / layout.sent_bytes()},
            {holder.channel, cargo->block, cargo->object, lane.stripe,
             RangeSet({0, layout.sent_bytes()}), kbit, now + kPushLife, false, true,
             layout.needed == 1
                 ? std::make_shared<Instant>(kLongAgo)
                 : std::shared_ptr<Instant>(holder.clocks, &holder.clocks->at(lane.stripe)),
             cargo});
    }
  }
  size_t on_lanes = 0;
  for (const auto& [turn, push] : pushes_) on_lanes += push.asked ? 0 : push.rest.bytes();
  allowance_bytes_ =
      std::max({allowance_bytes_, on_lanes, table_.most_lanes() * layout.sent_bytes()});
}

void Pusher::on_block(const Cargo& head, Instant now) {
  for (LaneTable::Holder& holder : table_.holders(now)) {
    const wire::LaneTerms& terms = holder.held.terms;
    const auto [first, last] = by_holder_.equal_range(hash_of(holder.channel.path.remote));
    const bool hears_anyway = std::any_of(first, last, [&](const auto& each) {
      return each.second->second.block == head.block && !each.second->second.begun;
    });
    if (terms.object == head.object && takes(terms, head.layout) && !hears_anyway &&
        terms.passed_on == 0 && setup_.owner.may_push(holder.channel, now))
      holder.channel.send(wire::StripeFollows{
          head.object, wire::kCodedStripes, head.whole != nullptr, true, {}, head.signed_manifest});
  }
}

void Pusher::on_ask(const wire::Channel& channel, const wire::AskStripe& ask, Instant now) {
  const wire::Endpoint& from = channel.path.remote;
  ptrdiff_t waiting = 0;
  for (auto [next, last] = by_holder_.equal_range(hash_of(from)); next != last;) {
    const Pushes::iterator entry = next++->second;
    Push& push = entry->second;
    if (push.channel.path.remote != from) continue;
    if (push.block != ask.block || push.object != ask.object || push.stripe != ask.stripe) {
      waiting += push.asked ? 1 : 0;
    } else if (ask.ranges.empty() ? ask.kbit > 0
                                  : !push.begun || ask.ranges[0].size() == push.bytes->size()) {
      push.kbit = ask.kbit;
      return;  // It keeps its place. A repeat may have crossed its first train.
    } else {
      remove(entry);
    }
  }
  RangeSet ranges;
  for (const Range& range : ask.ranges) {
    if (range.begin >= range.end || range.begin % kPieceBytes != 0 || range.end % kPieceBytes != 0)
      return;
    ranges.add(range);
  }
  const LaneTable::Holder* holder = table_.find(from);
  if (ranges.empty() || (holder == nullptr && !setup_.serves_others) ||
      ask.stripe >= wire::kCodedStripes || waiting >= kMostAsked ||
      !setup_.owner.may_push(channel, now))
    return;
  const uint32_t rank = setup_.owner.rank(channel, now) + (holder == nullptr ? 1 : 0);
  if (pushes_.size() > kMostCargoes * table_.lanes() / 2 + kMostAsked) {
    if (pushes_.rbegin()->first.rank <= rank) return;
    remove(std::prev(pushes_.end()));
  }
  const Haste haste = ranges.bytes() <= kMostMendedBytes ? Haste::brief
                      : holder != nullptr                ? haste_of(holder->held.terms, ask.object)
                                                         : Haste::in_turn;
  const Turn turn{rank, haste, since(ask.block, now), true};
  queue(turn, {channel, ask.block, ask.object, ask.stripe, std::move(ranges), ask.kbit,
               now + kPushLife, true, !ask.sure});
}

// Whether its bytes are at hand. An ask may come before its cargo, and is only then judged.
bool Pusher::load(Push& push) {
  if (!push.cargo) {
    push.cargo = find(push.block, push.object);
    if (!push.cargo) return false;
    const StripeLayout& layout = push.cargo->layout;
    push.rest.remove({layout.sent_bytes(), UINT32_MAX});
    auto& accounts = std::ranges::find(stored_, push.cargo, &Stored::cargo)->asked_bytes;
    if (accounts.size() > LaneTable::kMostLanes) accounts.erase(accounts.begin());
    uint32_t& asked = accounts[hash_of(push.channel.path.remote)];
    const uint32_t stripes = layout.needed + (push.rest.bytes() <= kMostMendedBytes ? 2 : 0);
    if (asked >= stripes * layout.sent_bytes()) push.rest = {};
    asked += push.rest.bytes();
  }
  if (!push.bytes) push.bytes = push.cargo->stripe(push.stripe);
  return push.bytes && !push.rest.empty();
}

// Returns how much of the port that takes.
size_t Pusher::send_train(Push& push, Instant now) {
  wire::Channel& channel = push.channel;
  const uint64_t token =
      stripe_token(channel.session, push.cargo->manifest, push.object, push.stripe);
  const auto load = std::make_shared<std::pair<StripePtr, std::vector<Range>>>();
  Train train(channel, load);
  if (!std::exchange(push.begun, true) && push.announced)
    announce(channel, *push.cargo, push.stripe);
  const double ports_burst =
      setup_.port.rate() * to_seconds(Transmission::kBurst) / kWireBytesPerDatagram;
  const auto pieces = static_cast<uint32_t>(
      std::min<double>(train_pieces(push.kbit), std::max<double>(ports_burst, Line::kLeastTrain)));
  *load = {push.bytes, push.rest.take_front(pieces * kPieceBytes, SIZE_MAX)};
  Packer packer({.token = token}, *push.bytes, load->second, push.rest.bytes() / kPieceBytes);
  const uint32_t datagrams = train.add(packer);
  allowance_bytes_ -= std::min(allowance_bytes_, size_t{datagrams} * kPieceBytes);
  setup_.owner.on_pushed(channel, *push.cargo, datagrams, now);
  return train.wire_bytes();
}

Instant Pusher::advance(double part, Instant now) {
  if (now < due_) return due_;
  due_ = kNever;
  backlogged_ = true;
  int trains = 0;
  for (auto next = pushes_.begin(); next != pushes_.end();) {
    Push& push = next->second;
    const bool at_hand = load(push);
    if (push.rest.empty() || now >= push.expires) {
      next = remove(next);
      continue;
    }
    if (!at_hand || now < *push.ready_at) {
      due_ = std::min(due_, at_hand ? *push.ready_at : push.expires);
      ++next;
      continue;
    }
    const Instant room_at =
        std::max(free_at_ - Transmission::kBurst, setup_.port.free_at() - setup_.lead);
    if (room_at > now) return due_ = room_at + Transmission::kBurst / 2;
    if (++trains > kTrainsPerAdvance) return due_ = now;

    const size_t bytes = send_train(push, now);
    const auto time_at = [&](double rate) {
      return from_seconds(static_cast<double>(bytes) / rate);
    };
    *push.ready_at = std::max(*push.ready_at, now - Transmission::kBurst) +
                     time_at(kbit_to_bytes_per_s(push.kbit));
    free_at_ = std::max(free_at_, now) + time_at(setup_.port.rate() * part);
    setup_.port.charge(bytes, now);
  }
  backlogged_ = false;
  return due_;
}

void Pusher::check() const {
  table_.check();
  assert(by_holder_.size() == pushes_.size());
  assert(stored_.size() <= kMostCargoes);
  assert(pushes_.empty() || due_ != kNever);
}

}  // namespace tessera::transfer
