#include "transfer/push/inflow.h"

#include <numeric>

#include "transfer/coding/packer.h"
#include "transfer/push/lane_table.h"

namespace tessera::transfer {
namespace {

using wire::kPieceBytes;

constexpr uint8_t kMostRepeats = 2;
// Parents that are equally well fed begin within this of each other.
constexpr Duration kLeastGain = 100ms;
constexpr ptrdiff_t kBegunAtTurn = wire::kLanes / 2 + 1;
// An overflowing queue loses more than a third of so many. A poor line loses less.
constexpr uint32_t kLeastFloodedPieces = 16;

Duration time_for(uint32_t pieces, uint32_t kbit) {
  return from_seconds(static_cast<double>(pieces * kWireBytesPerDatagram) /
                      kbit_to_bytes_per_s(kbit));
}

Duration load_of(const Parent& parent, const wire::Manifest& manifest) {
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

}  // namespace

Inflow::Inflow(CargoPtr cargo, Lanes& lanes, Assembler& assembler, FetchCounters& counters,
               Instant now)
    : cargo_(std::move(cargo)),
      lanes_(lanes),
      counters_(counters),
      decoder_(std::make_unique<ObjectDecoder>(assembler, cargo_->manifest, cargo_->object)),
      began_(now),
      lane_kbit_(lane_kbit(lanes.terms(), {.rank = 1}, layout())),
      lane_time_(time_for(layout().pieces(), lane_kbit_)),
      heard_(now) {
  for (const ParentPtr& parent : lanes_.parents()) {
    if (parent->told_at != kLongAgo || layout().needed > 1)
      senders_.push_back({parent, load_of(*parent, cargo_->manifest)});
  }
  for (Sender& sender : senders_) {
    const Parent& parent = *sender.parent;
    const wire::LaneTerms& terms = parent.told.terms;
    if (cargo_->manifest.object_for(terms.object) != cargo_->object || !takes(terms, layout()))
      continue;
    // A parent with no relay has had to wait for its own parents.
    const bool second_hand = terms.passed_on > 0 && parent.said.hops > 0;
    const Instant expected = now + (second_hand ? kPatience + sender.load : wait_at(sender));
    for (const wire::Lane& lane : lanes_in_use(parent.granted(), layout())) {
      await(flows_.at(lane.stripe),
            {.sender = &sender, .kbit = lane_kbit(terms, lane, layout()), .expected = expected});
    }
  }
  for (const Flow& flow : flows_)
    load_ += flow.sender != nullptr ? flow.sender->load / wire::kLanes : 0s;
  for (Sender& sender : senders_) {
    if (sender.parent->told_at == kLongAgo) sender.load = load_;
  }
  if (layout().needed > 1) expect_stripe_by(now);
}

// Servers and narrow lines go first.
Duration Inflow::wait_at(const Sender& sender) const {
  return sender.load / (lanes_.terms().passed_on > 0 || is_narrow(lanes_.terms()) ? 2 : 1);
}

// Questions that bring nothing must not hold up its download. One parent may pause in a stripe, but
// if several do while nothing else comes, they are probably cut off.
Instant Inflow::stalls_at() const {
  if (!open()) return kLongAgo;
  const auto is_halfway = [](const Flow& flow) {
    return flow.state == State::awaited && flow.pieces > 1;
  };
  const bool broken_off = std::ranges::count_if(flows_, is_halfway) > 1;
  return std::min(stalls_at_,
                  heard_ + kPatience + (broken_off ? kLeastGain : std::max(load_, kPatience)));
}

// Its download would try them one by one, and further questions would spend its send budget.
void Inflow::blame_silent(Instant now) {
  if (layout().object_bytes <= kLargeBytes) return;
  for (const Flow& flow : flows_) {
    if (flow.state != State::awaited || now < due_of(flow) + kLeastGain) continue;
    Source& source = *flow.sender->parent->source;
    if (std::exchange(flow.sender->free_at, kNever) != kNever && source.neighbour)
      source.backoff.on_failure(now, now);
  }
}

uint64_t Inflow::token_of(const Flow& flow, const wire::Session& session) const {
  return stripe_token(session, cargo_->manifest, cargo_->object, stripe_of(flow));
}

void Inflow::await(Flow& flow, const Flow& as) {
  flow = as;
  flow.state = State::awaited;
  const Parent& parent = *flow.sender->parent;
  flow.token = token_of(flow, parent.source->channel.session);
  flow.first_token = flow.asked ? flow.token : token_of(flow, parent.former_session());
}

void Inflow::note_begun(Flow& flow, Instant now) {
  if (std::exchange(flow.begun, std::min(flow.begun, now)) != kNever) return;
  const auto has_begun = [](const Flow& each) {
    return each.state != State::free && each.begun != kNever;
  };
  if (layout().needed < wire::kLanes || std::ranges::count_if(flows_, has_begun) < kBegunAtTurn)
    return;
  for (Flow& each : flows_) {
    if (!has_turn_) each.expected = std::min(each.expected, now + kLeastGain);
    if (!has_begun(each) || each.asked) continue;
    Sender& sender = *each.sender;
    if (sender.source->neighbour && sender.free_at != kNever)
      sender.free_at = std::min(sender.free_at, now);
  }
  has_turn_ = true;
  due_ = kLongAgo;
}

// A single stripe is quicker asked for than waited for.
void Inflow::expect_stripe_by(Instant begins) {
  const Duration slack = layout().needed > 1 ? kPatience + load_ : kLaneBurst;
  stalls_at_ = std::max(stalls_at_, begins + lane_time_ + slack);
}

Inflow::Sender* Inflow::sender_at(const Source& source) {
  const auto found = std::ranges::find(senders_, &source, &Sender::source);
  return found != senders_.end() ? &*found : nullptr;
}

// Hundreds of servers would turn to a relay at the same time.
void Inflow::note_holder(Sender& sender, Instant now) {
  if (std::exchange(sender.has, Sender::Has::all) == Sender::Has::all) return;
  const Duration handicap =
      sender.parent->source->neighbour
          ? 0s
          : std::min<Duration>(kPatience + sender.load, layout().needed * sender.load);
  sender.free_at = std::max(sender.free_at, now + sender.load + handicap);
  for (Flow& flow : flows_) {
    if (flow.sender == &sender && !has_turn_)
      flow.expected =
          std::max(now + wait_at(sender), flow.told + sender.parent->source->path.rtt());
  }
  due_ = kLongAgo;
}

void Inflow::on_claim(const Source& source, Instant now) {
  Sender* sender = sender_at(source);
  if (sender != nullptr && sender->has != Sender::Has::block_alone) note_holder(*sender, now);
}

bool Inflow::on_follows(const ParentPtr& parent, const wire::StripeFollows& follows, Instant now) {
  Sender* sender = sender_at(*parent->source);
  if (sender == nullptr) return false;
  sender->has = std::max(sender->has, Sender::Has::some);
  if (follows.holds_block && !follows.holds_object) sender->has = Sender::Has::block_alone;
  if (follows.holds_object) note_holder(*sender, now);
  Flow& flow = flows_.at(follows.stripe);
  // The lane may have been given back too late, or by a path that is cut.
  const bool welcome =
      parent->source->neighbour
          ? flow.sender == nullptr && std::ranges::count(flows_, sender, &Flow::sender) == 0
          : flow.sender != sender && flow.begun == kNever;
  if (welcome && open()) await(flow, {.sender = sender, .kbit = lane_kbit_});
  if (flow.sender != sender || flow.state == State::free) return false;
  if (flow.begun == kNever) expect_stripe_by(now);
  note_begun(flow, now);
  due_ = kLongAgo;
  return true;
}

void Inflow::end(Flow& flow, Instant now) {
  flow.state = State::done;
  Parent& parent = *flow.sender->parent;
  parent.strikes = 0;
  parent.source->delivered = now;
  parent.source->link->on_slowed_train(flow.train, 0);
  expect_stripe_by(now);
}

// What is still under way keeps its token, and so is known for a duplicate.
void Inflow::stop(Flow& flow, Instant now) {
  if (flow.state != State::awaited) return;
  Parent& parent = *flow.sender->parent;
  const Instant ends = end_of(flow, now);
  const bool late = ends > now + lane_time_ + kPatience;
  if (late) flow.sender->free_at = std::max(flow.sender->free_at, ends - lane_time_);
  if (late && layout().object_bytes > kLargeBytes) parent.strike();
  const Duration unsent = time_for(layout().pieces() - flow.passed, flow.kbit);
  if (layout().object_bytes > kLargeBytes &&
      (flow.pieces == 0 || flow.heavy_loss() > 0 || unsent > parent.source->path.rtt()))
    parent.source->channel.send(
        wire::AskStripe{cargo_->block, cargo_->object, stripe_of(flow), 0, {}, flow.heavy_loss()});
  decoder_->forget(stripe_of(flow));
  flow.state = State::free;
}

// A stream that is too slow for its lanes loses nothing, and so shows it only by their time.
void Inflow::time_streams(Instant now) {
  if (now < began_ + lane_time_ + kPatience) return;
  for (const Sender& sender : senders_) {
    uint32_t bytes = 0;
    for (const Flow& flow : flows_) bytes += flow.sender == &sender ? flow.pieces * kPieceBytes : 0;
    if (sender.source->by_stream() && bytes > StripeLayout::kBytesPerStripe)
      sender.parent->source->path.limit_rate(bytes / to_seconds(now - began_));
  }
}

// The spares of a single stripe have come before a stop could arrive. They are still judged.
void Inflow::close(Instant now) {
  if (!open()) return;
  time_streams(now);
  if (layout().needed > 1) {
    for (Flow& flow : flows_) stop(flow, now);
  }
  decoder_.reset();
}

void Inflow::take_piece(Flow& flow, uint32_t offset, ByteView piece, Instant arrived) {
  using enum ObjectDecoder::Outcome;
  Source& source = *flow.sender->parent->source;
  const uint8_t stripe = stripe_of(flow);
  const bool awaited = flow.state == State::awaited;
  const auto outcome = awaited && open() ? decoder_->add(stripe, offset, piece) : ignored;
  counters_.data_bytes += piece.size();
  if (outcome == ignored) {
    counters_.duplicate_bytes += piece.size();
    if (!awaited || open()) return;
  } else if (source.neighbour) {
    counters_.neighbour_bytes += piece.size();
  }
  if (flow.asked && !flow.sender->parent->forwards(stripe)) note_holder(*flow.sender, arrived);
  ++flow.pieces;
  flow.passed = std::max(flow.passed, offset / kPieceBytes + 1);
  note_begun(flow, arrived);
  heard_ = flow.heard = arrived;
  // Only its first train shows the line's rate.
  if (flow.passed < wire::kTrainPieces && flow.passed <= train_pieces(flow.kbit)) {
    flow.train.note_order(layout().pieces() - offset / kPieceBytes, arrived);
    source.link->on_datagram(flow.train, arrived);
  } else {
    source.link->on_arrival(arrived);
  }

  if (outcome == ignored && flow.pieces >= layout().data_pieces) end(flow, arrived);
  if (outcome == wrong) {
    ++counters_.failed_checks;
    flow.sender->parent->strikes = Parent::kMostStrikes;
    flow.sender->free_at = kNever;
    source.lied = source.neighbour;
    for (Flow& each : flows_) {
      if (each.sender == flow.sender) stop(each, arrived);
    }
    due_ = kLongAgo;
  } else if (outcome == checked) {
    end(flow, arrived);
    cargo_->early.at(stripe) = decoder_->stripe(stripe);
  } else if (outcome == whole) {
    end(flow, arrived);
    cargo_->whole = decoder_->object();
    cargo_->early = {};
    close(arrived);
  }
  grown_ |= outcome == checked || outcome == whole;
}

bool Inflow::on_data(const Pieces& pieces, bool known_address) {
  const wire::DataHeader& header = pieces.header;
  const auto flow = std::ranges::find_if(flows_, [&](const Flow& each) {
    return each.token == header.token || each.first_token == header.token;
  });
  if (flow == flows_.end() || (flow->sender->parent->source->neighbour && !known_address))
    return false;
  flow->sender->parent->source->sent_data = pieces.last;
  // Requests beside the lanes get what those leave of the line.
  if (Line& link = *flow->sender->source->link;
      layout().object_bytes > kLargeBytes && open() && link.in_flight() > 0)
    link.on_overhead(pieces.count() * kPieceBytes, pieces.first);
  // So long a loss may be of a flood.
  if (pieces.offset / kPieceBytes >= flow->passed + kLeastFloodedPieces) due_ = kLongAgo;
  const Duration gap = (pieces.last - pieces.first) / std::max<int64_t>(pieces.count() - 1, 1);
  for (uint32_t i = 0, at = 0; i < pieces.count(); ++i, at += kPieceBytes)
    take_piece(*flow, pieces.offset + at, pieces.bytes.subspan(at, kPieceBytes),
               pieces.first + i * gap);
  flow->left = header.left;
  if (header.left == 0 && flow->state == State::awaited) due_ = kLongAgo;
  return true;
}

// Of its next piece.
Instant Inflow::due_of(const Flow& flow) {
  const PathEstimator& path = flow.sender->parent->source->path;
  if (flow.begun == kNever) return flow.expected + (flow.asked ? path.margin() : 0s);
  return std::max({flow.begun, flow.heard, flow.told + path.rtt()}) + path.margin() +
         time_for(train_pieces(flow.kbit), flow.kbit);
}

Instant Inflow::end_of(const Flow& flow, Instant now) const {
  if (flow.state != State::awaited) return flow.state == State::done ? kLongAgo : kNever;
  const uint32_t lacking = layout().pieces() - flow.pieces;
  Duration rest = time_for(lacking, flow.kbit);
  if (flow.begun != kNever) {
    const Duration taken = now - flow.begun - flow.sender->parent->source->path.margin();
    rest = std::clamp<Duration>(taken * lacking / std::max(flow.pieces, 1U), rest, rest + kLimit);
  }
  const Instant resumes = now + 2 * std::max<Duration>(now - due_of(flow), 0s);
  return (flow.begun == kNever ? std::max(resumes, flow.expected) : resumes) + rest;
}

// The loss of its end shows only by silence.
Instant Inflow::repeat_at(const Flow& flow) const {
  if (flow.state != State::awaited || flow.repeats == kMostRepeats) return kNever;
  const PathEstimator& path = flow.sender->parent->source->path;
  if (flow.begun == kNever) {
    if (flow.sender->has != Sender::Has::all) return kNever;
    return std::max(flow.expected, flow.told) + path.timeout();
  }
  if (flow.left >= train_pieces(flow.kbit) || 2 * flow.pieces < layout().data_pieces) return kNever;
  return flow.left == 0 && flow.told < flow.heard ? flow.heard : due_of(flow);
}

wire::AskStripe Inflow::question(Flow& flow, Instant now) const {
  flow.told = now;
  flow.token = token_of(flow, flow.sender->source->channel.session);
  wire::AskStripe ask{cargo_->block, cargo_->object, stripe_of(flow), flow.kbit};
  ask.sure = flow.sender->has == Sender::Has::all || flow.sender->has == Sender::Has::some;
  for (const Range& range :
       decoder_->missing(stripe_of(flow)).take_front(UINT32_MAX, ask.ranges.capacity()))
    ask.ranges.push_back(range);
  return ask;
}

Inflow::Offer Inflow::best_offer(Instant now, const Sender* but) {
  Offer best;
  for (Sender& sender : senders_) {
    if (sender.has == Sender::Has::nothing || sender.free_at == kNever || &sender == but ||
        (!sender.parent->source->neighbour && sender.parent->granted().empty()))
      continue;
    const Source& source = *sender.parent->source;
    const bool holds = sender.has == Sender::Has::all;
    Instant begins =
        std::max(sender.free_at, now + source.path.rtt() + (holds ? 0s : kPatience + sender.load));
    uint32_t asked = 0;
    uint32_t owed = 0;
    bool has_sent = false;
    for (const Flow& flow : flows_) {
      if (flow.sender != &sender) continue;
      asked += flow.asked ? 1 : 0;
      has_sent |= flow.pieces > 1;
      if (flow.state != State::awaited) continue;
      begins = std::max(begins, end_of(flow, now) - lane_time_);
      ++owed;
    }
    begins += owed * sender.parent->said.lane_us * 1us;
    // The first to hold a herd's block is asked by all who watch it. And an object that no lane
    // brings is asked for because some holder has lied.
    const bool light = load_ > 0s && load_ <= kLeastGain;
    const uint32_t most = !holds ? 1 : has_sent || light ? layout().needed : 2;
    if (asked < most && begins < best.begins) best = {&sender, begins};
  }
  return best;
}

// Of one that begins now. It shares the line with all that is still to come, and not quite evenly.
Duration Inflow::stripe_time() const {
  std::array<uint32_t, wire::kCodedStripes> lacking;
  std::ranges::transform(flows_, lacking.begin(), [&](const Flow& flow) {
    return flow.state == State::done
               ? 0
               : layout().pieces() - (flow.state == State::awaited ? flow.pieces : 0);
  });
  std::ranges::sort(lacking);
  const double rest = std::reduce(lacking.begin(), lacking.begin() + layout().needed);
  const double stripes = std::min<double>(1.5 * (1 + rest / layout().pieces()), layout().needed);
  return time_for(
      layout().pieces(),
      std::min(share_kbit(stripes), layout().needed < wire::kLanes ? lane_kbit_ : UINT32_MAX));
}

// Returns when that may next be worth it.
Instant Inflow::ask_for_more(Instant now) {
  std::array<Instant, wire::kCodedStripes> ends;
  std::ranges::transform(flows_, ends.begin(), [&](const Flow& flow) { return end_of(flow, now); });
  wire::List<Flow*, wire::kCodedStripes> called;
  Instant bar = kLongAgo;  // What ends by then is good enough.
  // Until its turn, that may be anywhere in a parent's load. And where all is slow, as on a full
  // line, each question makes it slower.
  const Duration gain = std::max(kLeastGain, has_turn_ ? 0s : load_ / 2) + kLeastGain * asked_ / 4;
  const Duration takes = stripe_time();
  const auto is_good = [&](Instant its) { return its <= bar; };
  // A question brings one stripe to spare, unless uplinks are full or all would come from one.
  while (asked_ < 2 * wire::kCodedStripes) {
    const ptrdiff_t surplus = std::ranges::count_if(ends, is_good) - ptrdiff_t{layout().needed};
    const bool spare = !called.empty() && surplus >= 0;
    const Offer offer = best_offer(now, spare ? called.front()->sender : nullptr);
    if (offer.sender == nullptr ||
        (spare && (surplus > 0 || load_ > kLeastGain || offer.begins + takes > bar)))
      break;
    if (!spare) {
      bar = std::max(bar, offer.begins + takes + gain);
      if (std::ranges::count_if(ends, is_good) >= layout().needed) break;
    }
    const auto last = std::ranges::max_element(ends);
    Flow& flow = flows_.at(last - ends.begin());
    stop(flow, now);
    await(flow,
          {.sender = offer.sender, .asked = true, .kbit = lane_kbit_, .expected = offer.begins});
    *last = offer.begins + takes;
    if (offer.sender->has == Sender::Has::all && asked_ <= layout().needed)
      expect_stripe_by(now + offer.sender->parent->source->path.rtt());
    called.push_back(&flow);
    ++asked_;
  }

  // The new ones share the line with what is left of the good ones.
  double stripes = 0;
  for (const Flow& flow : flows_) {
    if (flow.state == State::awaited && is_good(ends.at(stripe_of(flow))))
      stripes += 1 - static_cast<double>(flow.pieces) / layout().pieces();
  }
  for (Sender& sender : senders_) {
    wire::List<wire::AskStripe, StripeLayout::kMostNeeded> questions;
    for (Flow* flow : called) {
      if (flow->sender != &sender) continue;
      flow->kbit = share_kbit(std::min(stripes, wire::kLanes + 2.0));
      questions.push_back(question(*flow, now));
    }
    sender.parent->source->channel.send_all(questions);
  }

  // No end moves before its stripe is due.
  Instant due = kNever;
  for (const Flow& flow : flows_) {
    if (flow.state == State::awaited && is_good(ends.at(stripe_of(flow))))
      due = std::min(due, due_of(flow));
  }
  return std::max(due, now + kLeastGain / 4);
}

void Inflow::stop_surplus(Instant now) {
  const auto runs = [&](const Flow& flow) {
    return flow.pieces > 1 &&
           end_of(flow, now) <= now + std::max(lane_time_, stripe_time()) + kLeastGain;
  };
  const ptrdiff_t surplus = std::ranges::count_if(flows_, runs) - ptrdiff_t{layout().needed};
  if (surplus < 0) return;
  std::array<Flow*, wire::kCodedStripes> order;
  std::ranges::transform(flows_, order.begin(), [](Flow& flow) { return &flow; });
  std::ranges::stable_sort(
      order, {}, [&](const Flow* flow) { return std::pair(!runs(*flow), end_of(*flow, now)); });
  for (Flow* flow : std::span(order).subspan(layout().needed + 1)) stop(*flow, now);
}

// Long enough for a new rate to take effect.
bool Inflow::lasts(const Flow& flow) const {
  return time_for(layout().pieces() - flow.passed, flow.kbit) >=
         kLeastGain + (flow.begun == kNever ? 0s : flow.sender->source->path.rtt());
}

bool Inflow::is_running(const Flow& flow, Instant now) const {
  return flow.state == State::awaited && flow.begun != kNever && lasts(flow) &&
         now < std::max(flow.begun, flow.heard) + kPatience;
}

void Inflow::count_running(Running& sum, Instant now) const {
  if (!open() || layout().object_bytes <= kLargeBytes) return;
  for (const Flow& flow : flows_) {
    if (is_running(flow, now)) sum = {sum.stripes + 1, sum.kbit + flow.kbit};
  }
}

// For each of so many of its own.
uint32_t Inflow::share_kbit(double stripes) const {
  return static_cast<uint32_t>(lanes_.terms().line_kbit / std::max(stripes + others_, 1.0));
}

void Inflow::set_rate(Flow& flow, uint32_t kbit, Instant now) {
  // Its pace so far counts as if it had always had this rate.
  if (flow.begun != kNever) flow.begun = now - (now - flow.begun) * flow.kbit / std::max(kbit, 1U);
  flow.kbit = kbit;
  // A parent that has nothing of the object yet keeps only a question.
  wire::AskStripe ask = question(flow, now);
  if (flow.begun != kNever) ask.ranges.clear();
  flow.sender->parent->source->channel.send(ask);
}

// A quarter too much fills a line's queue in 300 ms. And lanes begin up to half a second apart, so
// the last ones would leave most of a slow line idle.
void Inflow::share_line(Running all, Instant now) {
  if (!open() || layout().object_bytes <= kLargeBytes) return;
  Running own;
  count_running(own, now);
  others_ = all.stripes - own.stripes;
  const bool overflows = all.kbit / 5 * 4 > lanes_.terms().line_kbit;
  const uint32_t most = share_kbit(own.stripes);
  const ptrdiff_t awaited = std::ranges::count(flows_, State::awaited, &Flow::state);
  const uint32_t least = share_kbit(static_cast<double>(awaited));
  for (Flow& flow : flows_) {
    if (overflows && flow.kbit > most && is_running(flow, now)) {
      set_rate(flow, most, now);
    } else if (flow.state == State::awaited && flow.kbit < least / 3 * 2 && lasts(flow)) {
      set_rate(flow, least, now);
    }
  }
}

// In pieces; 0 unless it is heavy.
uint16_t Inflow::Flow::heavy_loss() const {
  return passed >= kLeastFloodedPieces && 3 * pieces < 2 * passed ? passed - pieces : 0;
}

bool Inflow::is_flooded() const {
  const auto lossy = std::ranges::count_if(flows_, &Flow::heavy_loss);
  return 2 * lossy > layout().needed + 1;
}

void Inflow::postpone(Duration time) {
  if (!has_turn_) return excuse(time);
  stalls_at_ += time;
  heard_ += time;
}

void Inflow::excuse(Duration time) {
  stalls_at_ += time;
  heard_ += time;
  for (Flow& flow : flows_) flow.expected += time;
}

Instant Inflow::advance(bool wanted, Instant now) {
  if (open() && now >= std::max(stalls_at(), heard_ + kPatience)) blame_silent(now);
  if (now < due_) return open() ? due_ : kNever;
  // Two trains say nothing of a line.
  if (open() && layout().needed > 1 && is_flooded()) {
    double pieces = 0;
    for (const Flow& flow : flows_) pieces += flow.pieces;
    const double came = pieces * kWireBytesPerDatagram / to_seconds(now - began_ + kLaneBurst);
    lanes_.on_flood(came, now);
    close(now);
  }
  if (open() && !wanted) return kNever;
  due_ = kNever;
  if (open() && layout().needed > 1) {
    due_ = ask_for_more(now);
    stop_surplus(now);
  }
  for (Flow& flow : flows_) {
    if (flow.state != State::awaited) continue;
    if (open()) {
      if (now >= repeat_at(flow)) {
        ++flow.repeats;
        flow.sender->parent->source->channel.send(question(flow, now));
      }
      due_ = std::min(due_, repeat_at(flow));
    } else if (const Instant late = flow.expected + 2 * kPatience + lane_time_; now < late) {
      due_ = std::min(due_, late);
    } else {
      flow.sender->parent->strike();
      flow.state = State::free;
    }
  }
  return open() ? due_ : kNever;
}

}  // namespace tessera::transfer
