// An outbox whose system calls are made by several threads, for one thread that has much to send.
//
// 1. While those threads are idle, the first few sends after a flush() leave from the caller's own,
//    so that a lone answer waits for no wake-up.
// 2. The rest goes into batches. All for one remote address goes by one thread, in order.
// 3. The memory is fixed. A caller that has filled a thread's batches waits for one; those threads
//    themselves never wait for the network.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/apart.h"
#include "net/udp.h"
#include "wire/crew.h"

namespace tessera::net {

class SendCrew final : public wire::Crew {
 public:
  // They take about as long as a wake-up.
  static constexpr size_t kOwnSends = 8;
  // A batch is 0.1 to 0.5 ms of a thread's work, and all of them stay in its cache.
  static constexpr size_t kBatchBytes = 4 * wire::kMaxTrainBytes;
  static constexpr size_t kBatchSends = 32;
  static constexpr size_t kBatches = 4;

  // The sockets stay the caller's.
  SendCrew(const std::vector<int>& sockets, unsigned threads);

  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  void send_made(const wire::Path& path, Maker make) override;
  // All that it has taken will leave without a further call.
  void flush();
  uint64_t failures() const;

  static size_t thread_for(const wire::Endpoint& remote, size_t threads);

 private:
  class Sender {
   public:
    Sender(const std::vector<int>& sockets, Apart& apart);
    // It first sends all that was handed over.
    ~Sender();

    void add(const wire::Path& path, ByteView train, size_t stride, Maker make = {});
    void hand_over();
    bool idle() const { return sent_ == handed_; }
    uint64_t failures() const { return failures_; }

   private:
    struct Send {
      wire::Path path;
      ByteView train;
      size_t stride;
      Maker make;  // if any, in place of the train
    };
    struct Batch {
      Bytes bytes = Bytes(kBatchBytes);
      size_t size = 0;
      std::vector<Send> sends;
    };
    void run(Apart& apart);

    UdpOutbox outbox_;
    std::array<Batch, kBatches> batches_;  // Number `handed_` is the caller's.
    std::mutex mutex_;
    std::condition_variable changed_;
    std::atomic<uint64_t> handed_{0};
    std::atomic<uint64_t> sent_{0};
    std::atomic<uint64_t> failures_{0};
    uint64_t emptied_ = 0;
    bool ending_ = false;
    std::thread thread_;
  };

  // Null if the caller is to send it.
  Sender* sender_for(const wire::Path& path);

  UdpOutbox own_;
  size_t own_left_ = kOwnSends;
  Apart apart_;
  std::deque<Sender> senders_;
};

}  // namespace tessera::net
