#include "virtual_time/relay/sockets.h"

#include "transfer/coding/packer.h"

namespace tessera::virtual_time {
namespace {

// What Linux counts against a socket's buffer for a packet, beyond its payload.
constexpr size_t kOverheadBytes = 800;

size_t true_size(const Packet& packet) { return packet.size + kOverheadBytes; }
Duration cost_of_send(size_t bytes) {
  return model::cost::kRelaySend + model::cost::kRelaySendByte.of(bytes);
}

}  // namespace

ReceiveQueue::~ReceiveQueue() {
  while (!empty()) machine_.pool().give_back(pop());
}

bool ReceiveQueue::push(const wire::Path& path, ByteView datagram, Instant ready) {
  if (bytes_ >= kSocketBytes) return false;
  Packet* packet = waiting_.emplace_back(machine_.pool().copy_of(datagram));
  packet->path = path;
  packet->at = machine_.now();
  bytes_ += true_size(*packet);
  for (Thread* reader : readers) reader->wake(ready);
  return true;
}

Packet* ReceiveQueue::pop() {
  Packet* packet = waiting_.front();
  waiting_.pop_front();
  bytes_ -= true_size(*packet);
  return packet;
}

void RelayPort::Outbox::send_train(const wire::Path& path, ByteView train, size_t stride) {
  port_.machine_.charge(cost_of_send(train.size()));
  send_at(port_.machine_.now(), path, train, stride);
}

void CrewOutbox::send_train(const wire::Path& path, ByteView train, size_t stride) {
  using net::SendCrew;
  if (own_left_ > 0 && std::ranges::max(free_at_) <= machine_.now()) {
    --own_left_;
    return outbox_.send_train(path, train, stride);
  }
  own_left_ = 0;
  Instant& free_at = free_at_[SendCrew::thread_for(path.remote, free_at_.size())];
  free_at = std::max(free_at, machine_.now() + model::cost::kWakeUp);
  const Duration beyond_batches =
      free_at - machine_.now() - cost_of_send(SendCrew::kBatches * SendCrew::kBatchBytes);
  machine_.charge(
      std::max(beyond_batches,
               model::cost::kHandOver + model::cost::kHandOverByte.of(copies_ ? train.size() : 0)));
  busy_ += cost_of_send(train.size());
  outbox_.send_at(free_at += cost_of_send(train.size()), path, train, stride);
}

void CrewOutbox::send_made(const wire::Path& /*path*/, Maker make) {
  copies_ = false;
  make(*this);
  copies_ = true;
}

void RelayPort::Outbox::send_at(Instant at, const wire::Path& path, ByteView train, size_t stride) {
  Part& machine = port_.machine_;
  SendBuffer& buffer = port_.buffers_[buffer_];
  if (buffer.full() && when_full_ == WhenFull::drop) {
    ++buffer.failures;
    return;
  }
  Packet* packet = machine.pool().copy_of(train);
  packet->stride = stride;
  packet->path = path;
  buffer.bytes += true_size(*packet);
  port_.entering_.push(at, {packet, addresses_.at(path.local), buffer_});
}

RelayPort::RelayPort(Part& machine, double mbit, double packets_per_s, size_t send_buffers)
    : machine_(machine),
      line_({.uplink_mbit = mbit}, swarm::Direction::from_client, swarm::SmallDice(0, 0),
            counters_),
      buffers_(send_buffers) {
  if (packets_per_s > 0) policer_.emplace(packets_per_s, model::port_burst_packets(packets_per_s));
}

void RelayPort::step() {
  if (entering_.next() < next_exit()) return enter(entering_.pop());
  leave(queue_.front());
  queue_.pop_front();
}

void RelayPort::enter(const Departure& sent) {
  Packet* whole = sent.packet;
  const auto queue = [&](ByteView part, Instant exit) {
    Packet* packet = part.size() == whole->size ? whole : machine_.pool().copy_of(part);
    packet->stride = whole->stride;
    packet->path = whole->path;
    packet->at = exit;
    buffers_[sent.buffer].bytes += true_size(*packet);
    queue_.push_back({packet, sent.from, sent.buffer});
  };
  // Each datagram meets a limit on packets alone.
  const size_t unit = policer_ ? whole->stride : whole->size;
  for (size_t offset = 0; offset < whole->size; offset += unit) {
    line_.carry_train(whole->bytes().subspan(offset, std::min(unit, whole->size - offset)),
                      whole->stride, transfer::framing_bytes(whole->path), machine_.now(), queue);
  }
  buffers_[sent.buffer].bytes -= true_size(*whole);
  if (queue_.empty() || queue_.back().packet != whole) machine_.pool().give_back(whole);
}

void RelayPort::leave(const Departure& sent) {
  buffers_[sent.buffer].bytes -= true_size(*sent.packet);
  if (!lets_in()) return machine_.pool().give_back(sent.packet);
  machine_.send(sent.from, wire::Endpoint(sent.packet->path.remote), sent.packet);
}

}  // namespace tessera::virtual_time
