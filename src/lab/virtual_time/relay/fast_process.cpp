#include "virtual_time/relay/fast_process.h"

#include "virtual_time/simulation.h"

namespace tessera::virtual_time {

FastProcess::FastProcess(Supervisor& supervisor, Instant start)
    : threads(supervisor.hardware.part, supervisor.hardware.busy, start),
      supervisor_(supervisor),
      path_({supervisor.keyring, supervisor.cache, supervisor.shared.port, supervisor.shared.fast,
             supervisor.order, supervisor.shared.limits.fast},
            start, Simulation::wall_at(start)),
      data_(supervisor.outbox(daemon::kDataQueue, RelayPort::WhenFull::wait)) {
  threads.shared_cores = supervisor.hardware.fast_cores;
  for (const daemon::QueueReader& reader : daemon::kReaders) add_reader(reader);
  for (unsigned i = 0; i < supervisor.config.serving_threads; ++i) {
    servers_.push_back(&threads.add("fast serve", std::bind_front(&FastProcess::serve, this)));
  }
}

FastProcess::~FastProcess() {
  for (ReceiveQueue* queue : queues_) queue->readers.clear();
}

void FastProcess::add_reader(const daemon::QueueReader& reader) {
  const std::string name = fmt::format("fast {}", reader.name);
  RelayPort::Outbox outbox = supervisor_.outbox(reader.replies_through());
  std::vector<Thread*> helpers(reader.helpers(supervisor_.config.serving_threads));
  for (Thread*& helper : helpers) {
    helper = &threads.add(name, [this, &reader, outbox](Thread&, Instant now) mutable {
      return read(reader, outbox, now) == ReceiveQueue::kBatch ? now : kNever;
    });
  }
  Thread& thread = threads.add(name, [this, &reader, outbox, helpers, since_nap = daemon::Batch{}](
                                         Thread& self, Instant now) mutable {
    const size_t count = read(reader, outbox, now, &since_nap);
    if (count > 0 && count < ReceiveQueue::kBatch)
      self.nap(
          reader.nap_after(std::exchange(since_nap, {}), supervisor_.shared.fast.is_short(now)));
    if (count == ReceiveQueue::kBatch && !helpers.empty()) {
      std::ranges::rotate(helpers, helpers.begin() + 1);
      helpers.front()->wake(supervisor_.hardware.part.now());
    }
    return supervisor_.queue(reader.queue).empty() ? kNever : now;
  });
  queues_.emplace_back(&supervisor_.queue(reader.queue))->readers.push_back(&thread);
}

size_t FastProcess::read(const daemon::QueueReader& reader, wire::Outbox& outbox, Instant now,
                         daemon::Batch* tally) {
  Part& machine = supervisor_.hardware.part;
  ReceiveQueue& queue = supervisor_.queue(reader.queue);
  const size_t count = queue.read([&](const wire::Path& path, ByteView datagram, Instant) {
    machine.charge(model::cost::kFastDatagram);
    if (tally != nullptr) tally->add(datagram);
    path_.receive(path, datagram, now, outbox);
  });
  if (count > 0 && path_.waiting() > 0) {
    for (Thread* server : servers_) server->wake(machine.now());
  }
  return count;
}

Instant FastProcess::serve(Thread& self, Instant now) {
  supervisor_.hardware.part.charge(model::cost::kFastServe);
  // The kernel wakes a sender when there is room, which is at least a train's time later.
  const Instant next = data_.buffer().full() ? now + 1ms : path_.serve(now, data_, buffer_);
  if (next != kNever && next > now) self.nap(next - now + model::cost::kWakeUp);
  return next;
}

}  // namespace tessera::virtual_time
