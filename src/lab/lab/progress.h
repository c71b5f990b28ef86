// The line that a run prints for each block. It is a first look; the checker has the last word.
#pragma once

#include "scenario/plan.h"

namespace tessera::lab {

class Progress {
 public:
  // The plan must outlive it.
  Progress(const scenario::Plan& plan, const std::vector<uint32_t>& clients);

  void count(size_t block, uint32_t client, Duration at);
  // Prints each block once: when every client with a path has it, or when it is overdue.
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
  std::vector<scenario::Spans> paths_;  // By client: to any live relay.
  std::vector<Block> blocks_;
};

}  // namespace tessera::lab
