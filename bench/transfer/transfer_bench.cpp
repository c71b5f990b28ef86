// What each step of sending and receiving a 1.5 MB block costs on one core.
#include <benchmark/benchmark.h>

#include "miner/miner.h"
#include "transfer/coding/partial_part.h"
#include "transfer/coding/prepared_block.h"

namespace tessera::transfer {
namespace {

using wire::Part;

const ledger::BlockPtr& full_block() {
  static const ledger::BlockPtr block =
      miner::Miner(ledger::ChainParams::tessera(), {.threads = 4}).mine({.bytes = 1'500'000}).block;
  return block;
}

// Knows all but one transaction in `one_in`.
Mempool mempool_lacking(int64_t one_in) {
  Mempool mempool;
  for (int64_t i = 0; const ledger::TxPtr& transaction : miner::loose_transactions(*full_block())) {
    if (++i % one_in != 0) mempool.add(transaction);
  }
  return mempool;
}

void make_prepared(benchmark::State& state) {
  const ledger::BlockPtr& block = full_block();
  while (state.KeepRunning())
    benchmark::DoNotOptimize(PreparedBlock(block).bytes(Part::body_repair).size());
}
BENCHMARK(make_prepared)->Unit(benchmark::kMillisecond);

// From the sketch and repair data to a whole body. With `timed` 0 the filling is timed, else the
// rest.
void rebuild(benchmark::State& state) {
  const PreparedBlock prepared(full_block());
  const Mempool mempool = mempool_lacking(state.range(0));
  Assembler assembler(&mempool);
  const auto sketch = assembler.make_buffer(prepared.info(), Part::sketch);
  sketch->write(0, prepared.bytes(Part::sketch));
  const ByteView repair = prepared.repair(Part::body, UINT16_MAX);
  while (state.KeepRunning()) {
    const Instant start = monotonic_now();
    PartialPart body(assembler, prepared.info(), Part::body);
    body.keep_missing_only(assembler.fill(prepared.info(), *sketch, body.buffer()));
    const Instant filled = monotonic_now();
    for (uint32_t at = 0; at < repair.size(); at += wire::kPieceBytes) {
      body.write_repair(at, repair.subspan(at, wire::kPieceBytes));
    }
    body.restore();
    state.SetIterationTime(
        to_seconds(state.range(1) == 0 ? filled - start : monotonic_now() - filled));
    if (!std::ranges::equal(body.buffer().bytes(), prepared.bytes(Part::body)))
      state.SkipWithError("wrong body");
  }
}
BENCHMARK(rebuild)
    ->ArgNames({"lacks_one_in", "timed"})
    ->ArgsProduct({{100, 50}, {0, 1}})
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tessera::transfer
BENCHMARK_MAIN();
