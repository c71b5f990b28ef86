// `tessera-front` on a virtual machine: the production front, and the loop of
// daemon/front_daemon.cpp.
#pragma once

#include "front/front.h"
#include "virtual_time/relay/supervisor.h"

namespace tessera::virtual_time {

class FrontProcess {
 public:
  // The supervisor must outlive it.
  FrontProcess(Supervisor& supervisor, Instant start);
  ~FrontProcess();

  Threads threads;

 private:
  Instant take_turn(Instant now);
  void tend_feed(Instant now);
  bool can_read(size_t rank, Instant now);
  bool has_input(Instant now);
  void read(Instant now);

  Supervisor& supervisor_;
  Part& machine_;
  Thread& loop_;
  CrewOutbox clients_;
  front::Front front_;
  std::unique_ptr<FeedEnd> feed_;
  Instant dial_at_ = kLongAgo;
  bool has_read_ = true;  // since it last advanced
};

}  // namespace tessera::virtual_time
