#include "slowpath/clients/announcer.h"

namespace tessera::slowpath {
namespace {

constexpr Duration kSideWaveGap = 200ms;
// A client leaves 200 ms of P8's limit unused.
constexpr Duration kClockSlack = 100ms;

}  // namespace

void Announcer::make_parcel(Arrival& arrival, const ledger::Entry& entry) {
  if (!advertising()) return;
  arrival.code();
  arrival.parcel = transfer::make_parcel(
      {context_.identity.id, entry.height, entry.work, arrival.prepared->info()}, arrival.objects,
      context_.roster().chain, context_.signing_key());
  // It may never be told as a tip. Small blocks are cheaper asked for, many at once.
  if (arrival.prepared->info().body_bytes > transfer::StripeLayout::kBytesPerStripe && current())
    unpushed_.push_back(arrival);
}

void Announcer::on_new_tip(Arrival arrival) {
  arrival_ = std::move(arrival);
  rival_.reset();
  has_rival_ = false;
}

void Announcer::on_rival(Arrival arrival, ledger::Height height) {
  arrival.rival_at = height;
  if (!std::exchange(has_rival_, true)) rival_ = std::move(arrival);
}

void Announcer::fall_silent() {
  const wire::Silence silence{floor_.work(), inventory_.tip().hash};
  if (silence_ && silence_->floor == silence.floor && silence_->tip == silence.tip) return;
  silence_ = silence;
  current_.reset();
  unpushed_.clear();
  context_.fronts.fall_silent(silence);
}

void Announcer::tell(ByteView announcement, const ledger::Work& work, std::optional<Arrival> tip) {
  if (tip) {
    for (const ledger::BlockTx& transaction : tip->prepared->block()->transactions())
      tip->is_public.push_back(forecast_.is_candidate(transaction.wtxid) ? 1 : 0);
  }
  context_.fronts.tell(announcement, work, tip);
}

void Announcer::sign(const wire::Holdings& holdings, Instant now) {
  const feed::Vitals fronts = context_.fronts.total(now);
  const auto own_mbit =
      static_cast<uint32_t>(context_.port.ceiling() / transfer::mbit_to_bytes_per_s(1));
  wire::Announcement next{.relay = context_.identity.id,
                          .seq = floor_.next_seq(),
                          .time_ms = context_.wall.time_since_epoch().count(),
                          .heard = heard_mask(),
                          .roster_size = static_cast<uint8_t>(context_.roster().relays.size()),
                          .port_mbit = std::max(fronts.port_mbit, own_mbit),
                          .crowded = fronts.crowded,
                          .holdings = holdings};
  const bool new_blocks = !current_ || current_->holdings.inventory != holdings.inventory;
  const bool new_tip = !current_ || current_->holdings.work != holdings.work;
  // It may have announced the same tip before it fell silent.
  if (new_tip)
    tip_since_ = std::clamp(current_ ? lag_.first_seen(holdings.work) : kLongAgo, now - 1h, now);
  const auto tip_age = std::chrono::ceil<std::chrono::milliseconds>(now - tip_since_);
  next.edition = current_ ? current_->edition : 0;
  next.tip_since_ms = current_ ? current_->tip_since_ms : 0;
  const bool clock_stepped = abs(next.tip_age() - tip_age) > kClockSlack;
  const bool changed = new_blocks || clock_stepped ||
                       current_->holdings.side_count != holdings.side_count ||
                       current_->heard != next.heard || current_->crowded != next.crowded ||
                       current_->port_mbit != next.port_mbit || reissue_;
  if (changed) {
    next.tip_since_ms = static_cast<uint32_t>(next.time_ms - tip_age.count());
    next.edition = static_cast<uint32_t>(context_.random()) | 1;
    context_.host.on_announced(next);
  }

  const ledger::Hash tip = holdings.tip.header.hash();
  Bytes bytes = wire::sign(next, context_.roster().chain, context_.signing_key());
  context_.fronts.announce(bytes, next.edition, holdings.work, tip, now, lag_.notice());
  mesh_.on_announced(bytes, next.edition);
  std::erase_if(unpushed_, [&](const Arrival& arrival) {
    const bool announced = arrival.parcel->manifest.work <= holdings.work;
    if (announced) context_.fronts.push(arrival);
    return announced;
  });
  // Side blocks come in runs, and each wave costs every client a wake-up, so they share one.
  untold_ |= new_blocks;
  const bool new_rival = rival_ && std::ranges::count(holdings.sides, rival_->prepared->hash()) > 0;
  if (untold_ && (new_tip || new_rival || now >= told_at_ + kSideWaveGap)) {
    if (arrival_ && arrival_->prepared->hash() != tip) arrival_.reset();
    if (new_tip || !new_rival) tell(bytes, holdings.work, std::exchange(arrival_, std::nullopt));
    if (new_rival) tell(bytes, holdings.work, std::exchange(rival_, std::nullopt));
    untold_ = false;
    told_at_ = now;
  }
  current_ = std::move(next);
  silence_.reset();
  reissue_ = false;
  refresh_at_ = untold_ ? told_at_ + kSideWaveGap : now + wire::kRefreshPeriod;
}

Instant Announcer::advance(Instant now) {
  const wire::Holdings& holdings = inventory_.holdings();
  if (resync_.done()) floor_.raise(holdings.work);
  const bool covered = floor_.covers(holdings.work);
  const std::optional<wire::Behind> was_behind = lag_.notice();
  lag_.update(covered || !current_ ? holdings.work : current_->holdings.work, advertising(), now);
  if (!resync_.done() || (!covered && !current_) || inventory_.damaged(inventory_.tip())) {
    fall_silent();
    return kNever;
  }
  // While the floor is being written, the last announcement stands.
  const wire::Holdings announced = covered ? holdings : current_->holdings;
  if (!current_ || now >= refresh_at_ || current_->holdings.inventory != announced.inventory ||
      current_->heard != heard_mask() || was_behind != lag_.notice()) {
    sign(announced, now);
  }
  return refresh_at_;
}

}  // namespace tessera::slowpath
