// The line that a run prints for each block. It is a first look; the checker has the last word.
#pragma once

#include "scenario/plan.h"

namespace tessera::lab {

class Progress {
 public:
  // `ways` says by client when it can reach a live relay; it is empty for one that runs elsewhere.
  // The plan must outlive it.
  Progress(const scenario::Plan& plan, std::vector<scenario::Spans> ways, size_t clients);

  void count(size_t block, uint32_t client, Duration at);
  // Prints each block once: when every client with a way has it, or when it is overdue.
  void show(Duration now);

 private:
  struct Block {
    size_t awaited = 0;
    size_t reached = 0;
    Duration wait{};
    bool shown = false;
  };
  bool awaits(size_t block, uint32_t client) const;

  const scenario::Plan& plan_;
  std::vector<scenario::Spans> ways_;
  size_t clients_;
  std::vector<Block> blocks_;
};

}  // namespace tessera::lab
