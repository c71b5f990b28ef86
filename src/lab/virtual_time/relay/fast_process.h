// `tessera-fast` on a virtual machine: the production fast path, and the threads of
// daemon/fast_server.cpp.
#pragma once

#include "daemon/readers.h"
#include "virtual_time/relay/supervisor.h"

namespace tessera::virtual_time {

class FastProcess {
 public:
  // The supervisor must outlive it.
  FastProcess(Supervisor& supervisor, Instant start);
  ~FastProcess();

  Threads threads;

 private:
  void add_reader(const daemon::QueueReader& reader);
  // Returns the size of the batch.
  size_t read(const daemon::QueueReader& reader, wire::Outbox& outbox, Instant now,
              daemon::Batch* tally = nullptr);
  Instant serve(Thread& self, Instant now);

  Supervisor& supervisor_;
  fastpath::FastPath path_;
  RelayPort::Outbox data_;
  transfer::TrainBuffer buffer_{};
  std::vector<Thread*> servers_;
  std::vector<ReceiveQueue*> queues_;
};

}  // namespace tessera::virtual_time
