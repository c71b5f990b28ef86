// Has a record that changes written until its newest content is durable. One write runs at a time,
// and nothing queues behind it, so a failing disk costs one write in each pause.
#pragma once

#include "slowpath/slow_path.h"

namespace tessera::slowpath {

class Rewriter {
 public:
  explicit Rewriter(Duration pause = 250ms) : pause_(pause) {}

  void on_changed() { outdated_ = true; }
  // Calls `write` with a Host::OnWritten, if a write is due. The heartbeats wake the slow path
  // often enough for it.
  void advance(Instant now, const auto& write) {
    if (writing_ || !outdated_ || (!failure_.empty() && now < began_ + pause_)) return;
    writing_ = true;
    outdated_ = false;
    began_ = now;
    write([this](const Written& written) {
      writing_ = false;
      outdated_ |= !written.durable();
      failure_ = written.failure;
    });
  }

  bool writing() const { return writing_; }
  bool is_durable() const { return !outdated_ && !writing_; }
  Instant began() const { return began_; }
  // Of the last write that has ended.
  const std::string& failure() const { return failure_; }

 private:
  Duration pause_;
  bool outdated_ = false;
  bool writing_ = false;
  Instant began_ = kLongAgo;
  std::string failure_;
};

}  // namespace tessera::slowpath
