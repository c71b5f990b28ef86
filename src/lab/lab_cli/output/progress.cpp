#include "lab_cli/output/progress.h"

#include "lab_cli/output/console.h"

namespace tessera::lab {

Progress::Progress(const scenario::Plan& plan, std::vector<scenario::Spans> ways, size_t clients)
    : plan_(plan), ways_(std::move(ways)), clients_(clients), blocks_(plan.blocks.size()) {
  for (uint32_t client = 0; client < ways_.size(); ++client) {
    for (size_t block = 0; block < blocks_.size(); ++block)
      blocks_[block].awaited += awaits(block, client);
  }
}

bool Progress::awaits(size_t block, uint32_t client) const {
  const Duration at = plan_.blocks[block].at;
  return ways_[client].covers({at, at + scenario::kClientDeadline});
}

void Progress::count(size_t block, uint32_t client, Duration at) {
  if (!awaits(block, client)) return;
  ++blocks_[block].reached;
  blocks_[block].wait = std::max(blocks_[block].wait, at - plan_.blocks[block].at);
}

void Progress::show(Duration now) {
  for (size_t index = 0; index < blocks_.size(); ++index) {
    Block& block = blocks_[index];
    const scenario::PlannedBlock& planned = plan_.blocks[index];
    const bool pending = planned.valid && block.reached < block.awaited;
    if (block.shown || now < planned.at + (pending ? scenario::kClientDeadline : 0s)) continue;
    block.shown = true;
    std::string news =
        fmt::format("reached {} of the {} clients with a path in {} ms ({:.1f}% of all)",
                    grouped(block.reached), grouped(block.awaited), grouped(block.wait / 1ms),
                    100.0 * static_cast<double>(block.reached) / static_cast<double>(clients_));
    if (block.awaited == 0) news = "is mined, but no client has a lasting path";
    if (!planned.valid) news = "is invalid";
    say_at(now, fmt::format("block {} ({} bytes, pool {}) {}", index, grouped(planned.bytes),
                            planned.pool, news));
  }
}

}  // namespace tessera::lab
