#include "net/send_crew.h"

#include <algorithm>

namespace tessera::net {

SendCrew::Sender::Sender(const std::vector<int>& sockets, Apart& apart) : outbox_(sockets) {
  for (Batch& batch : batches_) batch.sends.reserve(kBatchSends);
  thread_ = std::thread(&Sender::run, this, std::ref(apart));
}

SendCrew::Sender::~Sender() {
  {
    const std::scoped_lock lock(mutex_);
    ending_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void SendCrew::Sender::add(const wire::Path& path, ByteView train, size_t stride, Maker make) {
  assert(train.size() <= wire::kMaxTrainBytes);
  Batch& batch = batches_[handed_ % kBatches];
  const ByteSpan copy = ByteSpan(batch.bytes).subspan(batch.size, train.size());
  copy_bytes(train, copy);
  batch.size += train.size();
  batch.sends.push_back({path, copy, stride, std::move(make)});
  if (batch.size + wire::kMaxTrainBytes > kBatchBytes || batch.sends.size() == kBatchSends)
    hand_over();
}

void SendCrew::Sender::hand_over() {
  if (!batches_[handed_ % kBatches].sends.empty()) {
    std::unique_lock lock(mutex_);
    ++handed_;
    lock.unlock();
    changed_.notify_all();
    lock.lock();
    changed_.wait(lock, [&] { return handed_ - sent_ < kBatches; });
  }
  for (; emptied_ < sent_; ++emptied_) {
    Batch& batch = batches_[emptied_ % kBatches];
    batch.size = 0;
    batch.sends.clear();
  }
}

void SendCrew::Sender::run(Apart& apart) {
  Apart::Member member(apart);
  pthread_setname_np(pthread_self(), "send");
  for (;;) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !idle() || ending_; });
    if (idle()) return;
    lock.unlock();
    Batch& batch = batches_[sent_ % kBatches];
    for (const Send& send : batch.sends)
      send.make ? send.make(outbox_) : outbox_.send_train(send.path, send.train, send.stride);
    outbox_.flush();
    failures_ = outbox_.failures();
    lock.lock();
    ++sent_;
    lock.unlock();
    changed_.notify_all();
  }
}

SendCrew::SendCrew(const std::vector<int>& sockets, unsigned threads) : own_(sockets) {
  assert(threads > 0);
  while (senders_.size() < threads) senders_.emplace_back(sockets, apart_);
}

size_t SendCrew::thread_for(const wire::Endpoint& remote, size_t threads) {
  wire::SipHash hash({});
  hash.add(wire::address_word(remote, 0)).add(wire::address_word(remote, 1));
  return hash.finish(sizeof remote, remote.port) % threads;
}

SendCrew::Sender* SendCrew::sender_for(const wire::Path& path) {
  if (own_left_ > 0 && std::ranges::all_of(senders_, &Sender::idle)) {
    --own_left_;
    return nullptr;
  }
  own_left_ = 0;
  apart_.keep_off_my_core();
  own_.flush();
  return &senders_[thread_for(path.remote, senders_.size())];
}

void SendCrew::send_train(const wire::Path& path, ByteView train, size_t stride) {
  Sender* const sender = sender_for(path);
  sender != nullptr ? sender->add(path, train, stride) : own_.send_train(path, train, stride);
}

void SendCrew::send_made(const wire::Path& path, Maker make) {
  Sender* const sender = sender_for(path);
  sender != nullptr ? sender->add(path, {}, 0, std::move(make)) : make(own_);
}

void SendCrew::flush() {
  own_.flush();
  for (Sender& sender : senders_) sender.hand_over();
  own_left_ = kOwnSends;
}

uint64_t SendCrew::failures() const {
  uint64_t sum = own_.failures();
  for (const Sender& sender : senders_) sum += sender.failures();
  return sum;
}

}  // namespace tessera::net
