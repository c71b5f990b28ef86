#include "neighbours/neighbour.h"

#include "transfer/push/lanes.h"
#include "wire/catalogue.h"

namespace tessera::neighbours {
namespace {

constexpr Duration kWatchPeriod = wire::kWatchLife / 3 - 1s;
constexpr Duration kGreetPeriod = wire::kGreetingLife - kWatchPeriod;
constexpr Duration kReplyLife = 3s;
// Until it is measured, it may be on the other side of the world.
constexpr Duration kAssumedRtt = 350ms;
// It runs beside a node, and is at its busiest just when a block comes.
constexpr Duration kLeeway = 50ms;
// One that was named may simply have been started later.
constexpr Duration kNamedRetry = 1s;

}  // namespace

Neighbour::Neighbour(const wire::Path& path, uint8_t place, Origin its_origin, const Setup& setup,
                     Instant now)
    : source(std::make_shared<transfer::Source>(transfer::Source{
          .channel = {.outbox = &setup.outbox,
                      .path = path,
                      .session = {.credential = {.id = setup.entropy.word() << 8 | place,
                                                 .admitted = wire::kTakesWords}}},
          .link = setup.downlink,
          .path = transfer::PathEstimator(kAssumedRtt, leeway_of(path, kLeeway)),
          .neighbour = true})),
      origin(its_origin),
      stripe(transfer::owned_stripe(path.remote)),
      joined(now),
      stamps_(setup.entropy.word()),
      poll_at_(now) {}

bool Neighbour::authenticates(const wire::Sealed& sealed) const {
  const wire::Session& session = source->channel.session;
  return greeted_ != kLongAgo && sealed.envelope.id == session.credential.id &&
         (sealed.authentic(session.secret) || sealed.authentic(former_secret_));
}

bool Neighbour::on_answer(uint64_t nonce, Instant arrived) {
  const std::optional<Instant> sent = stamps_.made_within(nonce, kReplyLife, arrived);
  if (!sent || *sent < answered_) return false;
  if (std::exchange(answered_, *sent) < *sent) source->path.on_answer(arrived - *sent);
  source->usable = true;
  source->answered = arrived;
  return true;
}

bool Neighbour::on_greeting(const wire::Greeting& greeting, uint16_t local, Instant arrived) {
  // Its secret holds only for the address that it came to.
  if (local != line()) {
    if (local != tried_line_ || !stamps_.made_within(greeting.nonce, kReplyLife, arrived))
      return false;
    source->channel.path.local = local;
    source->backoff = {};
    moved_ = arrived;
    answered_ = watched_ = kLongAgo;
  }
  if (!on_answer(greeting.nonce, arrived)) return false;
  // The doubt was needless, and a new secret would cost a watch and the lanes' pushes meanwhile.
  if (watched_ == answered_ && arrived < greeted_ + kGreetPeriod) return true;
  wire::Session& session = source->channel.session;
  const bool renewed = session.secret.k0 != greeting.secret.k0;
  if (renewed || greeted_ == kLongAgo)
    former_secret_ = greeted_ == kLongAgo ? greeting.secret : session.secret;
  session.secret = greeting.secret;
  session.credential.epoch = greeting.epoch;
  if (greeted_ == kLongAgo) {
    source->path.on_rate(transfer::mbit_to_bytes_per_s(std::max(greeting.kbit, 250U) / 1000.0));
  }
  greeted_ = answered_;
  if (renewed) renewed_ = arrived;
  if (renewed || !watch_owed_) {
    unanswered_ = 0;
    poll_at_ = owes_a_watch() ? arrived : greeted_ + kGreetPeriod;
  }
  return true;
}

void Neighbour::on_watching(const wire::Watching& watching, Instant arrived) {
  // An earlier poll may have stated another interest.
  if (!on_answer(watching.nonce, arrived) || answered_ + 1ms < polled_) return;
  unanswered_ = 0;
  watched_ = answered_;
  if (poll_at_ == kLongAgo) return;
  watch_owed_ = false;
  poll_at_ = polled_ + kWatchPeriod;
}

void Neighbour::on_have(Instant arrived) {
  if (unanswered_ > 0 || poll_at_ < polled_ + kWatchPeriod) return;
  if (interest_ == Interest::none && stated_ != interest_) return poll_within(0s);
  const Instant latest = std::min(polled_ + 2 * kWatchPeriod, greeted_ + kGreetPeriod);
  poll_at_ = std::max(poll_at_, std::min(arrived + kWatchPeriod, latest));
}

bool Neighbour::may_have_checked(Instant now) {
  if (checks_.free_at() > now + 500ms) return false;
  checks_.charge(1, now);
  return true;
}

// Under load, relays drop out of reach and back. So a late watch stands until it costs a datagram.
void Neighbour::set_interest(Interest interest) {
  interest_ = interest;
  if (interest == stated_) return;
  if (interest == Interest::none && stated_ == Interest::late) return;
  if (!given_up()) poll_at_ = kLongAgo;
}

void Neighbour::try_line(uint16_t local, Instant now) {
  tried_line_ = local;
  wire::DatagramBuffer buffer;
  source->channel.outbox->send({address(), local},
                               wire::frame(buffer, wire::Greet{stamps_.make(now)}));
}

void Neighbour::end() {
  ended_ = true;
  source->usable = false;
}

void Neighbour::poll(wire::Watch watch, Instant now) {
  transfer::PathEstimator& path = source->path;
  if (unanswered_ > 0 && now >= polled_ + path.rtt() + path.margin()) path.on_timeout(polled_, now);
  watch.nonce = stamps_.make(now);
  watch.interest = interest_;
  watch_owed_ = owes_a_watch();
  stated_ = interest_;
  if (has_session(now) && watch_owed_) source->channel.send(watch);
  // Silence may mean that it has restarted, or that this client's port has changed. Polls may
  // follow each other sooner than a path that was once slow times out.
  const bool doubted = std::exchange(doubted_, false) || path.misses() > 0 || unanswered_ > 1;
  if (!watch_owed_ || doubted || now >= greeted_ + kGreetPeriod) {
    wire::DatagramBuffer buffer;
    source->channel.outbox->send(source->channel.path,
                                 wire::frame(buffer, wire::Greet{watch.nonce}));
  }
  polled_ = now;
  ++unanswered_;
  if (given_up()) source->usable = false;
  const Duration rest = origin.kind == Origin::Kind::named ? kNamedRetry : kWatchPeriod;
  poll_at_ = now + (given_up() ? rest : path.timeout());
}

}  // namespace tessera::neighbours
