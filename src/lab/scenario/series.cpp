#include "scenario/series.h"

namespace tessera::scenario {
namespace {

// A race happens when a pool finds a block before it has heard of the other.
constexpr Range kRivalDelaySeconds{0, 0.1};

// Gives the block the oldest transactions that wait, as many as fit. Earlier blocks have taken
// those that arrived before `taken_until`.
void take_waiting(const BlockSeries& series, Duration& taken_until, ListedBlock& block) {
  const Span window{taken_until, std::min(taken_until + series.interval, block.at)};
  block.arrivals = window;
  block.bytes = std::lround(static_cast<double>(series.bytes) * to_seconds(window.length()) /
                            to_seconds(series.interval));
  taken_until = window.end;
}

// With mixed fees there is a backlog to fill every block, and the miner may take any that has come.
void take_dearest(const BlockSeries& series, Duration& arrived_until, ListedBlock& block) {
  block.arrivals = Span{std::exchange(arrived_until, block.at), block.at};
  block.transactions.intervals = to_seconds(block.arrivals->length()) / to_seconds(series.interval);
}

}  // namespace

std::vector<ListedBlock> listed_blocks(const Scenario& scenario) {
  const auto* series = std::get_if<BlockSeries>(&scenario.blocks);
  if (!series) return std::get<std::vector<ListedBlock>>(scenario.blocks);
  Dice dice(scenario.seed, Purpose::arrivals);
  Dice races(scenario.seed, Purpose::rivals);
  std::vector<ListedBlock> blocks;
  std::optional<int> winner;
  Duration at{};
  Duration taken_until = -series->interval * 3 / 2;  // The first block leaves half a block waiting.
  for (uint32_t made = 0; made < series->count; ++made) {
    ListedBlock block{.at = at,
                      .bytes = series->bytes,
                      .parent = std::exchange(winner, {}),
                      .transactions = series->transactions};
    block.transactions.shared_percent = 100;
    if (series->steady)
      (block.transactions.mixed_fees ? take_dearest : take_waiting)(*series, taken_until, block);
    const int index = static_cast<int>(blocks.size());
    blocks.push_back(block);
    if (races.chance(series->rival_percent / 100)) {
      block.at = at += from_seconds(races.within(kRivalDelaySeconds));
      block.parent = block.parent.value_or(index - 1);
      block.transactions.shared_percent = series->transactions.shared_percent;
      block.transactions.unmined_percent = 0;
      block.rival = true;
      blocks.push_back(block);
      winner = index + static_cast<int>(races.below(2));
    }
    at += from_seconds(to_seconds(series->interval) * (series->poisson ? dice.exponential() : 1));
  }
  return blocks;
}

}  // namespace tessera::scenario
