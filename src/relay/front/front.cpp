#include "front/front.h"

#include "fastpath/joins.h"
#include "front/blocks.h"
#include "front/standing.h"
#include "front/subscribers.h"
#include "front/usage_exchange.h"
#include "gate/queue.h"
#include "transfer/coding/packer.h"
#include "wire/dispatch.h"
#include "wire/recent_seals.h"

namespace tessera::front {
namespace {

using fastpath::Verdict;
using feed::Rank;

// Polls with riders that each queue gets in a turn, which takes a quarter of a millisecond.
constexpr size_t kUpkeepBatch = 256;
// Joins over their share may fill so much of the window, which delays the others by 0.2 s at most.
constexpr uint32_t kCrowdJoins = feed::kWindows[static_cast<size_t>(Rank::joins)] / 2;

}  // namespace

class Front::Impl {
 public:
  explicit Impl(const Context& context) : context_(context) {}

  void attach(feed::LinePtr line, Instant now) {
    line_->closed = true;
    line_ = std::move(line);
    passed_ = {};
    pieces_ = {};
    counted_ = untold_ = 0;
    awaits_lease_ = false;
    told_.stamp = kLongAgo;
    send_vitals(now);
  }

  size_t room(Rank rank, Instant now) const {
    const auto index = static_cast<size_t>(rank);
    if (line_->closed || !standing_.fed(now)) return 0;
    return feed::kWindows[index] - std::min(passed_[index], feed::kWindows[index]);
  }

  void receive(Rank rank, const wire::Path& path, ByteView datagram, Instant arrived) {
    context_.fast.verdicts.add(line_->closed ? Verdict::over_budget
                                             : from_client(rank, path, datagram, arrived));
  }

  Instant advance(Instant now);
  feed::Vitals vitals(Instant now) const;
  const Standing& standing() const { return standing_; }
  const fastpath::Load& load() const { return load_; }

 private:
  uint32_t& passed(Rank rank) { return passed_.at(static_cast<size_t>(rank)); }
  Verdict from_client(Rank rank, const wire::Path& path, ByteView datagram, Instant now);
  Verdict on_join(Rank rank, const wire::Delivery& delivery, Instant now);
  bool settles(const wire::Sealed& sealed, const fastpath::Sender& sender,
               const wire::Delivery& delivery, Instant now);
  Instant take_upkeep(Instant now);
  void tell_received();
  void take(const feed::Frame& frame, Instant now);
  bool from_feed(const feed::Frame& frame, Instant now);
  void on_bulletin(const feed::Bulletin& bulletin, Instant now);
  void on_agreed(const feed::Agreed& agreed, Instant now);
  void send_paid(const wire::Path& path, ByteView train, size_t stride, Instant now);
  Instant send_vitals(Instant now);

  Context context_;
  feed::LinePtr line_ = std::make_shared<feed::Line>(feed::Line{.closed = true});
  wire::RecentSeals recent_{1 << 19, context_.keyring.pass_key()};
  Standing standing_{context_};
  Blocks blocks_{context_.cache};
  Pages pages_{context_.cache};
  Subscribers subscribers_{context_, pages_};
  UsageExchange usage_{context_};
  fastpath::Load load_{context_.limits, context_.fast, context_.port, context_.limits.servers};
  std::array<uint32_t, feed::kQueues.size()> passed_{};  // and not yet taken
  fastpath::Heirs heirs_;
  transfer::Pacer early_joins_{gate::kEarlyJoinsPerS};
  feed::Stream pieces_;
  size_t counted_ = 0;  // of the bytes that wait in the line
  size_t untold_ = 0;   // of all that were counted
  feed::Vitals told_;
  bool awaits_lease_ = false;
};

Verdict Front::Impl::from_client(Rank rank, const wire::Path& path, ByteView datagram,
                                 Instant now) {
  const wire::Delivery delivery = wire::Delivery::unwrap(path, datagram);
  if (wire::type_of(delivery.datagram) == wire::Type::join) return on_join(rank, delivery, now);
  std::optional<wire::Sealed> sealed = wire::Sealed::split(delivery.datagram);
  if (!sealed || rank == Rank::joins) return Verdict::malformed;
  const std::optional<fastpath::Sender> sender =
      context_.keyring.open_delivered(*sealed, delivery, now);
  if (!sender || sender->kind == fastpath::SenderKind::peer) return Verdict::forged;

  bool settled = true;
  if (sealed->type() == wire::Type::poll) {
    for (const wire::Rider& rider : wire::riders_of(delivery.datagram)) {
      sealed->envelope.type = static_cast<uint8_t>(rider.type);
      sealed->payload = rider.message;
      settled &= settles(*sealed, *sender, delivery, now);
    }
  } else {
    settled = settles(*sealed, *sender, delivery, now);
  }
  if (settled) return Verdict::accepted;
  ++passed(rank);
  line_->out.put(feed::Datagram{rank, path, now, sender->proven_until, datagram});
  return Verdict::accepted;
}

// Returns whether the slow path need not see it.
bool Front::Impl::settles(const wire::Sealed& sealed, const fastpath::Sender& sender,
                          const wire::Delivery& delivery, Instant now) {
  if (!sender.proven) return false;
  const bool pool = sender.kind == fastpath::SenderKind::pool;
  wire::Channel channel{.outbox = &context_.clients,
                        .path = delivery.path,
                        .session = sender.session,
                        .to_client = true,
                        .counter = sealed.envelope.counter};
  // The slow path counts subscribers too, for the operator.
  wire::dispatch(sealed, [&](const wire::Subscribe& terms) {
    if (subscribers_.on_subscribe(channel, pool, terms, now, delivery.voucher.has_value()))
      line_->out.put(feed::Moved{sender.session.credential, delivery.path.remote});
  });
  return wire::dispatch(
      sealed,
      [&](const wire::HoldLanes& hold) { subscribers_.pusher().on_hold(channel, hold, now); },
      [&](const wire::AskStripe& ask) { subscribers_.pusher().on_ask(channel, ask, now); },
      [&](const wire::Follow& follow) {
        if (pages_.current().forecast != 0) subscribers_.on_follow(channel, pool, follow, now);
      });
}

Verdict Front::Impl::on_join(Rank rank, const wire::Delivery& delivery, Instant now) {
  feed::AskJoin ask{delivery.path};
  const Verdict verdict = fastpath::check_join(context_.keyring, delivery, now, ask.join);
  if (verdict != Verdict::accepted) return verdict;
  if (rank != Rank::joins && passed(Rank::joins) >= kCrowdJoins) return Verdict::over_budget;
  if (ask.join.cookie == 0) {
    // The gate does this too, but a relay may run without one.
    if (early_joins_.free_at() > now + early_joins_.time_for(gate::kEarlyJoinsBurst))
      return Verdict::over_budget;
    early_joins_.charge(1, now);
  }
  ++passed(Rank::joins);
  line_->out.put(ask);
  return verdict;
}

void Front::Impl::on_agreed(const feed::Agreed& agreed, Instant now) {
  --passed(Rank::joins);
  if (agreed.session.credential.id == 0) return context_.fast.verdicts.add(Verdict::forged);
  const auto& [path, join] = agreed.asked;
  // Whichever clock is behind would make newcomers the oldest.
  const uint32_t admitted = std::max(agreed.admitted, context_.fast.admission_time(now));
  wire::Channel channel{.session = agreed.session,
                        .to_client = true,
                        .counter = static_cast<uint32_t>(now.time_since_epoch().count())};
  wire::DatagramBuffer buffer;
  const ByteView welcome = channel.seal(buffer, admit(context_.keyring, context_.fast, heirs_, join,
                                                      agreed.session, admitted, path.remote, now));
  send_paid(path, welcome, welcome.size(), now);
}

void Front::Impl::send_paid(const wire::Path& path, ByteView train, size_t stride, Instant now) {
  assert(stride > 0);
  context_.port.charge(transfer::wire_bytes(path, train, stride), now);
  context_.clients.send_train(path, train, stride);
}

// Nothing wakes a front for riders. They can wait for its next Vitals.
Instant Front::Impl::take_upkeep(Instant now) {
  Instant next = kNever;
  for (Rank rank = Rank::nodes; fastpath::UpkeepQueue & queue : context_.fast.upkeep) {
    size_t left = kUpkeepBatch;
    for (fastpath::UpkeepQueue::Item poll; left > 0 && room(rank, now) > 0 && queue.pop(poll);
         --left) {
      // A copy of the poll has had its one answer.
      const std::optional<wire::Sealed> sealed = wire::Sealed::split(poll.datagram());
      if (sealed && !recent_.repeats(*sealed, poll.path))
        from_client(rank, poll.path, poll.datagram(), poll.arrived);
    }
    if (left == 0) next = now;
    rank = Rank::crowd;
  }
  return next;
}

void Front::Impl::on_bulletin(const feed::Bulletin& bulletin, Instant now) {
  if (bulletin.announcement.empty()) {
    subscribers_.stop_telling();
    return context_.cache.fall_silent(bulletin.silence);
  }
  context_.cache.announce(
      bulletin.announcement, bulletin.edition, bulletin.silence.floor, bulletin.silence.tip,
      std::min(bulletin.signed_at, now),
      bulletin.behind.empty() ? std::nullopt : std::optional(bulletin.behind.front()));
}

void Front::Impl::take(const feed::Frame& frame, Instant now) {
  if (!from_feed(frame, now)) throw std::logic_error("the slow path sent an unknown message");
}

void Front::Impl::tell_received() {
  untold_ += line_->in.size() - counted_;
  if (untold_ >= feed::kPieceBytes)
    line_->out.put(feed::Received{static_cast<uint32_t>(std::exchange(untold_, 0))});
}

bool Front::Impl::from_feed(const feed::Frame& frame, Instant now) {
  return frame.dispatch(
      [&](const feed::Send& send) {
        if (send.path.local >= context_.addresses) return;
        if (!context_.beside_slow_path) return send_paid(send.path, send.train, send.stride, now);
        context_.clients.send_train(send.path, send.train, send.stride);
      },
      [&](const feed::Lease& lease) {
        awaits_lease_ = false;
        standing_.on_lease(lease);
      },
      [&](const feed::Keys& keys) { context_.keyring.load_client_keys(keys.table); },
      [&](const feed::Taken& taken) { passed(taken.rank) -= taken.datagrams; },
      [&](const feed::Agreed& agreed) { on_agreed(agreed, now); },
      [&](const feed::Usage& usage) { usage_.on_usage(usage.usage, now); },
      [&](const feed::Moved& moved) { subscribers_.remove(moved.client, moved.address); },
      [&](const feed::Block& block) { pages_.locate(blocks_.add(block)); },
      [&](const feed::Publish& publish) {
        blocks_.publish(publish);
        usage_.on_block(now);
        if (publish.is_tip) standing_.on_tip(publish.block.header.hash(), now);
      },
      [&](const feed::Bulletin& bulletin) { on_bulletin(bulletin, now); },
      [&](const feed::Push& push) { subscribers_.push(*blocks_.parcel_of(push), now); },
      [&](const feed::Tell& tell) {
        subscribers_.tell({tell.announcement.begin(), tell.announcement.end()}, tell.work,
                          blocks_.arrival_of(tell), now);
        told_.pushing = true;  // as the slow path assumes
      },
      [&](const feed::Piece& piece) { pieces_.append(piece.bytes); },
      [&](const feed::OldBlock& old) { blocks_.publish(old); },
      [&](const feed::Page& page) { pages_.on_page(page); },
      [&](const feed::Outlook& outlook) { pages_.on_outlook(outlook); });
}

feed::Vitals Front::Impl::vitals(Instant now) const {
  const fastpath::State& fast = context_.fast;
  return {.stamp = now,
          .nodes = static_cast<uint32_t>(subscribers_.nodes()),
          .pools = static_cast<uint32_t>(subscribers_.pools()),
          .carried_nodes = static_cast<uint32_t>(subscribers_.carried_nodes()),
          .carried_pools = static_cast<uint32_t>(subscribers_.carried_pools()),
          .followers = static_cast<uint32_t>(subscribers_.followers()),
          .seniors = fast.seniors,
          .port_mbit =
              static_cast<uint32_t>(context_.port.ceiling() / transfer::mbit_to_bytes_per_s(1)),
          .sent_bytes = context_.port.charged(),
          .polls = fast.events[fastpath::Event::polls],
          .joins = fast.events[fastpath::Event::joins],
          .recipes = subscribers_.recipes_pushed(),
          .pushing = subscribers_.pushing(),
          // Forecasts wait for this. Without them the next block would strain the port again.
          .strained = context_.port.strained(now, fastpath::kDeadline),
          .crowded = load_.crowded(now),
          .draining = standing_.draining(),
          .drained = standing_.drained(),
          .left = standing_.left()};
}

// The forecast waits for the end of a wave, and for its first follower.
Instant Front::Impl::send_vitals(Instant now) {
  if (awaits_lease_ || line_->closed) return now + feed::kVitalsPeriod;
  if (now >= told_.stamp + feed::kVitalsPeriod || (told_.pushing && !subscribers_.pushing()) ||
      (told_.followers == 0 && subscribers_.followers() > 0)) {
    line_->out.put(told_ = vitals(now));
    awaits_lease_ = true;
  }
  return told_.stamp + feed::kVitalsPeriod;
}

Instant Front::Impl::advance(Instant now) {
  tell_received();
  // Pools are told of a block before the next one is taken.
  bool told = false;
  while (!told) {
    const std::optional<feed::Frame> frame = line_->in.take_frame();
    if (!frame) break;
    take(*frame, now);
    if (const std::optional<feed::Frame> whole = pieces_.take_frame()) take(*whole, now);
    told = frame->kind == feed::Kind::tell;
  }
  counted_ = line_->in.size();
  Instant next = context_.beside_slow_path ? kNever : context_.port.review(now);
  next = std::min(next, subscribers_.advance(now));
  if (told || (!subscribers_.pushing() && pages_.catch_up())) next = now;
  next = std::min(next, take_upkeep(now));
  if (!line_->closed && standing_.fed(now)) next = std::min(next, usage_.advance(line_->out, now));
  load_.advance({.subscribers = subscribers_.nodes()}, now);
  standing_.advance(subscribers_.pushing() || context_.fast.waiting > 0, now);
  return std::min(next, send_vitals(now));
}

Front::Front(const Context& context) : impl_(std::make_unique<Impl>(context)) {}
Front::~Front() = default;

void Front::attach(feed::LinePtr line, Instant now) { impl_->attach(std::move(line), now); }
size_t Front::room(Rank rank, Instant now) const { return impl_->room(rank, now); }

void Front::receive(Rank rank, const wire::Path& path, ByteView datagram, Instant arrived) {
  impl_->receive(rank, path, datagram, arrived);
}

Instant Front::advance(Instant now) { return impl_->advance(now); }
bool Front::fed(Instant now) const { return impl_->standing().fed(now); }

feed::Vitals Front::vitals(Instant now) const {
  feed::Vitals vitals = impl_->vitals(now);
  vitals.crowded = impl_->load().crowded_lately(now);
  return vitals;
}

const std::vector<fastpath::Load::Limit>& Front::limits() const { return impl_->load().limits(); }

}  // namespace tessera::front
