#include "virtual_time/relay/front_process.h"

#include "daemon/feed_link.h"
#include "daemon/readers.h"

namespace tessera::virtual_time {

using feed::kQueues;

FrontProcess::FrontProcess(Supervisor& supervisor, Instant start)
    : threads(supervisor.hardware.part, supervisor.hardware.busy, start),
      supervisor_(supervisor),
      machine_(supervisor.hardware.part),
      loop_(threads.add("front loop", [this](Thread&, Instant now) { return take_turn(now); })),
      clients_(machine_, supervisor.outbox(kQueues.front()), supervisor.config.serving_threads,
               supervisor.hardware.busy["front send"]),
      front_({supervisor.keyring, supervisor.cache, supervisor.shared.fast, supervisor.order,
              supervisor.shared.port, clients_, supervisor.shared.limits,
              !supervisor.hardware.dial}) {
  for (const gate::Queue queue : kQueues) supervisor.queue(queue).readers = {&loop_};
}

FrontProcess::~FrontProcess() {
  for (const gate::Queue queue : kQueues) supervisor_.queue(queue).readers.clear();
}

void FrontProcess::tend_feed(Instant now) {
  using daemon::FeedLink;
  Hardware& hardware = supervisor_.hardware;
  const bool lost = !feed_ || feed_->line->closed ||
                    (hardware.dial && now > feed_->heard() + FeedLink::kPatience);
  if (!lost || now < dial_at_) return;
  dial_at_ = now + FeedLink::kDialGap;
  auto [own, other] = FeedEnd::pair(machine_, hardware.dial ? &hardware.feed_cut : nullptr);
  feed_ = std::move(own);
  feed_->reader = &loop_;
  front_.attach(feed_->line, now);
  hardware.dial ? hardware.dial(std::move(other)) : supervisor_.knock("", std::move(other));
}

// Reading and advancing are turns of their own, so that advance() is told the time after reading.
Instant FrontProcess::take_turn(Instant now) {
  tend_feed(now);
  if (!has_read_) clients_.flush();
  has_read_ = !has_read_ && has_input(now);
  Instant next = now;
  if (has_read_) {
    read(now);
  } else {
    machine_.charge(model::cost::kFrontTurn);
    next = front_.advance(now);
    supervisor_.shared.front_send_failures = clients_.buffer().failures;
  }
  feed_->write();
  return has_input(now) ? now : std::min(next, feed_->next_arrival());
}

bool FrontProcess::can_read(size_t rank, Instant now) {
  return !supervisor_.queue(kQueues[rank]).empty() &&
         front_.room(static_cast<feed::Rank>(rank), now) >= ReceiveQueue::kBatch;
}

bool FrontProcess::has_input(Instant now) {
  bool any = feed_->next_arrival() <= now;
  for (size_t rank = 0; rank < kQueues.size(); ++rank) any |= can_read(rank, now);
  return any;
}

void FrontProcess::read(Instant now) {
  const size_t fed = feed_->read(now);
  machine_.charge(model::cost::kFedByte.of(fed) +
                  model::cost::kCipherByte.of(supervisor_.hardware.dial ? fed : 0));
  for (size_t rank = 0; rank < kQueues.size(); ++rank) {
    const auto take = [&](const wire::Path& path, ByteView datagram, Instant arrived) {
      machine_.charge(model::cost::kFastDatagram + model::cost::kGateByte.of(datagram.size()));
      front_.receive(static_cast<feed::Rank>(rank), path, datagram, arrived);
    };
    for (size_t left = daemon::kClientBatches[rank]; left > 0 && can_read(rank, now); --left)
      supervisor_.queue(kQueues[rank]).read(take);
  }
}

}  // namespace tessera::virtual_time
