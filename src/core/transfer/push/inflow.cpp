#include "transfer/push/inflow.h"

#include "transfer/coding/packer.h"
#include "transfer/push/lane_table.h"

namespace tessera::transfer {
namespace {

using wire::kPieceBytes;

constexpr uint8_t kMostMends = 2;
constexpr uint8_t kMostStrikes = 4;
// A parent's own lanes, two rounds of what it asks for, and then what it is asked for.
constexpr int kLoadsOfPatience = 4;
// An overflowing queue loses more than a third of so many. A poor line loses less.
constexpr uint32_t kLeastFloodedPieces = 16;

Duration time_for(uint32_t bytes, uint32_t kbit) {
  return from_seconds(bytes / kbit_to_bytes_per_s(kbit));
}

void strike(Parent& parent) { parent.strikes += parent.strikes < kMostStrikes ? 1 : 0; }

}  // namespace

Inflow::Inflow(CargoPtr cargo, Lanes& lanes, Assembler& assembler, FetchCounters& counters,
               Instant now)
    : cargo_(std::move(cargo)),
      lanes_(lanes),
      counters_(counters),
      decoder_(std::make_unique<ObjectDecoder>(assembler, cargo_->manifest, cargo_->object)),
      began_(now) {
  for (const ParentPtr& parent : lanes_.parents()) {
    const wire::LaneTerms& terms = parent->told.terms;
    for (const wire::Lane& lane : lanes_in_use(parent->granted(), layout())) {
      Flow& flow = flows_.at(lane.stripe);
      const bool unasked = cargo_->manifest.object_for(terms.object) == cargo_->object;
      const uint32_t kbit = lane_kbit(terms, lane, layout());
      unasked ? await(flow, parent, kbit, now) : call(flow, parent, kbit, false, now);
    }
  }
}

// How long all of its lanes take with this block.
Duration Inflow::load_of(const Parent& parent) const {
  const wire::Manifest& manifest = cargo_->manifest;
  const auto time = [&](wire::Object object, int usual_ms) {
    const uint32_t bytes = manifest.of(manifest.object_for(object)).bytes;
    return Duration(usual_ms * 1ms) * (bytes / StripeLayout::kMostNeeded) /
           int64_t{kUsualStripeBytes};
  };
  const wire::LanesHeld& said = parent.said;
  return std::clamp<Duration>(time(wire::Object::head, said.load_ms - said.bodies_ms) +
                                  time(wire::Object::body, said.bodies_ms),
                              0s, LaneTable::kMostLoad);
}

// A parent with no relay has had to wait for its own parents likewise.
void Inflow::await(Flow& flow, const ParentPtr& parent, uint32_t kbit, Instant now) {
  const int steps = 1 + std::min<int>(parent->said.hops, 1);
  const Instant expected = now + kPatience + steps * load_of(*parent);
  const Instant begin_by = expected + steps * kPatience + parent->source->path.margin();
  flow = {State::awaited, parent,   kbit,    lanes_.counts_on(*parent) ? expected : now,
          false,          begin_by, begin_by};
  flow.token = stripe_token(parent->source->channel.session, cargo_->manifest, cargo_->object,
                            stripe_of(flow));
  flow.missing.add({0, layout().sent_bytes()});
}

void Inflow::ask(Flow& flow, RangeSet ranges) {
  wire::AskStripe ask{cargo_->block, cargo_->object, stripe_of(flow), flow.kbit};
  for (const Range& range : ranges.take_front(UINT32_MAX, ask.ranges.capacity()))
    ask.ranges.push_back(range);
  flow.parent->source->channel.send(ask);
}

void Inflow::call(Flow& flow, const ParentPtr& parent, uint32_t kbit, bool proven, Instant now) {
  await(flow, parent, kbit, now);
  flow.asked = true;
  flow.counts_until = now + parent->source->path.timeout() + load_of(*parent) / 2;
  flow.begin_by = flow.counts_until;
  // To give up on one that has sent some would waste that, and turn a herd on the relays.
  flow.due = flow.counts_until + kPatience + (proven ? kLoadsOfPatience * load_of(*parent) : 0s);
  ask(flow, flow.missing);
}

bool Inflow::on_follows(const ParentPtr& parent, const wire::StripeFollows& follows, Instant now) {
  Flow& flow = flows_.at(follows.stripe);
  if (flow.parent != parent || (!open() && layout().needed > 1)) return false;
  begin(flow, now);
  flow.holds_object = follows.holds_object;
  for (Flow& each : flows_) {
    if (each.parent == parent && follows.holds_object) each.counts_until = each.begin_by;
  }
  return true;
}

void Inflow::begin(Flow& flow, Instant now) {
  if (std::exchange(flow.begun, true) || flow.state == State::done) return;
  flow.state = State::awaited;
  flow.due = flow.begin_by = now + 2 * kLaneBurst + flow.parent->source->path.margin();
}

void Inflow::end(Flow& flow, State state, Instant now) {
  flow.state = state;
  Source& source = *flow.parent->source;
  source.link->on_slowed_train(std::exchange(flow.train, {}), 0, now);
  if (state == State::late && !flow.asked) strike(*flow.parent);
  if (state == State::late) return;
  flow.parent->strikes = 0;
  source.delivered = now;
}

void Inflow::take_piece(Flow& flow, uint32_t offset, ByteView piece, Instant arrived) {
  using enum ObjectDecoder::Outcome;
  Source& source = *flow.parent->source;
  counters_.data_bytes += piece.size();
  counters_.duplicate_bytes += piece.size();
  if (flow.state == State::done || offset >= layout().sent_bytes() || offset % kPieceBytes != 0 ||
      piece.size() != kPieceBytes || !flow.missing.contains(offset))
    return;
  flow.missing.remove({offset, offset + kPieceBytes});
  ++flow.pieces;
  flow.passed = std::max(flow.passed, offset / kPieceBytes + 1);
  // Only its first train shows the line's rate.
  if (flow.passed <= train_pieces(flow.kbit)) source.link->on_datagram(flow.train, arrived);
  if (!open()) {
    if (flow.pieces >= layout().data_pieces) end(flow, State::done, arrived);
    return;
  }

  const uint8_t stripe = stripe_of(flow);
  const ObjectDecoder::Outcome outcome = decoder_->add(stripe, offset, piece);
  if (outcome != ignored) {
    counters_.duplicate_bytes -= piece.size();
    counters_.neighbour_bytes += source.neighbour ? piece.size() : 0;
  }
  grown_ |= outcome == checked || outcome == whole;
  if (outcome == wrong) {
    ++counters_.failed_checks;
    flow.parent->strikes = kMostStrikes;
    source.lied = source.neighbour;
    for (const ParentPtr liar = flow.parent; Flow & each : flows_) {
      if (each.parent != liar || each.state == State::done) continue;
      if (&each != &flow) ask(each, {});
      decoder_->forget(stripe_of(each));
      each = {};
    }
  } else if (outcome == checked) {
    end(flow, State::done, arrived);
    cargo_->early.at(stripe) = decoder_->stripe(stripe);
  } else if (outcome == whole) {
    end(flow, State::done, arrived);
    cargo_->whole = decoder_->object();
    cargo_->early = {};
    close();
  }
}

bool Inflow::on_data(const wire::DataHeader& header, Reader chunks, bool known_address,
                     Instant arrived) {
  const auto flow = std::ranges::find(flows_, header.token, &Flow::token);
  if (flow == flows_.end() || (flow->parent->source->neighbour && !known_address)) return false;
  begin(*flow, arrived);
  const uint32_t before = flow->pieces;
  for_each_chunk(chunks, [&](uint32_t offset, ByteView piece) {
    if (flow->parent) take_piece(*flow, offset, piece, arrived);
  });
  if (flow->state != State::awaited || flow->pieces == before) return true;

  const Duration gap = flow->parent->source->path.margin() +
                       2 * time_for(train_pieces(flow->kbit) * kPieceBytes, flow->kbit);
  const Duration pace =
      2 * time_for(layout().sent_bytes(), flow->kbit) * flow->pieces / layout().pieces();
  flow->due = flow->begin_by + load_of(*flow->parent) + pace;
  // The loss of its end shows only by silence.
  if (header.left < train_pieces(flow->kbit))
    flow->due = std::min(flow->due, arrived + (header.left == 0 ? 0s : gap));
  return true;
}

void Inflow::on_due(Flow& flow, Instant now) {
  if (!open() || 2 * flow.pieces < layout().data_pieces || flow.mends++ == kMostMends)
    return end(flow, State::late, now);
  ask(flow, flow.missing);
  flow.due = flow.begin_by = now + flow.parent->source->path.timeout();
}

// The parent that should bring one more stripe soonest; null if none has shown that it can.
ParentPtr Inflow::helper(Helper least) const {
  ParentPtr best;
  Duration lowest = Duration::max();
  for (const Flow& shown : flows_) {
    if (shown.pieces == 0 || shown.parent->source->lied) continue;
    const Helper its = shown.holds_object                  ? Helper::whole
                       : lanes_.is_upstream(*shown.parent) ? Helper::upstream
                                                           : Helper::any;
    if (its < least || (least == Helper::guess && !shown.parent->source->neighbour)) continue;
    Duration cost = shown.parent->source->path.rtt() + (shown.holds_object ? 0s : kPatience);
    bool failed = false;
    for (const Flow& flow : flows_) {
      if (flow.parent != shown.parent) continue;
      failed |= flow.state == State::late && (flow.begun || (flow.asked && shown.holds_object));
      cost += flow.state == State::awaited ? kLaneBurst : 0s;
    }
    if (!failed && cost < lowest) std::tie(best, lowest) = std::pair(shown.parent, cost);
  }
  return best;
}

void Inflow::ask_for_more(Instant now) {
  const auto counts = [&](const Flow& flow) { return flow.counts(now); };
  if (std::ranges::count_if(flows_, counts) >= layout().needed) return;
  const bool moves = helper(Helper::whole) != nullptr;
  const Helper least = moves ? Helper::whole : starves() ? Helper::any : Helper::upstream;
  const ParentPtr first = helper(least);
  const auto stays = [&](const Flow& flow) {
    return flow.counts(now) ||
           (flow.state == State::awaited && flow.asked && (!moves || flow.parent == first));
  };
  ptrdiff_t more = layout().needed - std::ranges::count_if(flows_, stays);
  if (!first || more++ <= 0) return;

  // The new ones share the line with what is left of the others. A lane that has moved is stopped,
  // or it could overflow the line by beginning after all. A server takes that risk.
  auto stripes = static_cast<double>(more);
  for (Flow& flow : flows_) {
    if (stays(flow)) {
      stripes += static_cast<double>(flow.missing.bytes()) / layout().sent_bytes();
    } else if (flow.state == State::awaited && moves && lanes_.terms().passed_on == 0) {
      ask(flow, {});
      end(flow, State::late, now);
    }
  }
  const auto kbit = static_cast<uint32_t>(lanes_.terms().line_kbit / stripes);
  for (const State state : {State::free, State::late}) {
    for (Flow& flow : flows_) {
      if (flow.state != state || (flow.asked && now >= flow.due)) continue;
      // Each of a server's parents has some other stripes by now, and nobody knows which.
      const bool guesses = more-- <= 0;
      const ParentPtr parent = helper(guesses ? Helper::guess : least);
      if (guesses && (!parent || lanes_.terms().passed_on == 0)) return;
      if (flow.begun) ask(flow, {});
      decoder_->forget(stripe_of(flow));
      call(flow, parent ? parent : first, kbit, true, now);
    }
  }
}

bool Inflow::is_flooded() const {
  const auto lossy = std::ranges::count_if(flows_, [](const Flow& flow) {
    return flow.passed >= kLeastFloodedPieces && 3 * flow.pieces < 2 * flow.passed;
  });
  return 2 * lossy > layout().needed + 1;
}

bool Inflow::flows() const {
  return open() && (layout().needed > 1 || std::ranges::any_of(flows_, [](const Flow& flow) {
                      return flow.state == State::awaited && flow.begun;
                    }));
}

// The spares of a single stripe have come before a stop could arrive. They are still judged.
void Inflow::close() {
  if (!std::exchange(decoder_, nullptr) || layout().needed == 1) return;
  for (Flow& flow : flows_) {
    if (flow.state != State::awaited && flow.state != State::late) continue;
    if (cargo_->whole && flow.state == State::awaited && !flow.asked && flow.pieces == 0)
      strike(*flow.parent);
    const uint32_t unsent = (layout().pieces() - flow.passed) * kPieceBytes;
    if (flow.pieces == 0 || time_for(unsent, flow.kbit) > flow.parent->source->path.rtt())
      ask(flow, {});
    flow.state = State::done;
  }
}

void Inflow::postpone(Duration time) {
  for (Flow& flow : flows_) {
    if (flow.state != State::awaited || flow.begun || flow.asked) continue;
    for (Instant* limit : {&flow.counts_until, &flow.begin_by, &flow.due}) *limit += time;
  }
}

Instant Inflow::advance(Instant now) {
  for (Flow& flow : flows_) {
    if (flow.state == State::awaited && now >= flow.due) on_due(flow, now);
    // The question may have been lost.
    if (open() && flow.state == State::awaited && flow.asked && !flow.begun &&
        now >= flow.begin_by) {
      flow.begin_by = now + kPatience + flow.parent->source->path.timeout();
      ask(flow, flow.missing);
    }
  }
  if (open() && is_flooded()) {
    double pieces = 0;
    for (const Flow& flow : flows_) pieces += flow.pieces;
    lanes_.on_flood(pieces * kWireBytesPerDatagram / to_seconds(now - began_ + kLaneBurst));
    close();
  }
  if (open() && layout().needed > 1 && now < began_ + kLimit) ask_for_more(now);
  if (now >= began_ + kLimit || (layout().needed > 1 && starves())) close();

  Instant next = kNever;
  for (const Flow& flow : flows_) {
    if (flow.state != State::awaited || !open()) continue;
    next = std::min({next, flow.due, began_ + kLimit});
    if (!flow.begun && flow.asked) next = std::min(next, flow.begin_by);
    if (!flow.begun && now < flow.counts_until) next = std::min(next, flow.counts_until);
  }
  return next;
}

}  // namespace tessera::transfer
