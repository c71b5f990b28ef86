// How much of its link a client or a relay uses while it catches up from one far relay.
//
// The production code runs on the simulator's network, so the figures hold round trips, queues and
// loss, but no CPU time; a relay's job on a worker takes up to --job-us. Each is the blocks' bytes
// over the time from its start to the last block, as a share of the link.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "sim/world.h"

namespace tessera::sim {
namespace {

struct Case {
  size_t block_bytes = 0;
  double mbit = 50;
  double seconds = 10;  // of the link's time, for all the blocks
  double loss = 0;
  int rtt_ms = 200;
  int job_us = 200;
  uint64_t seed = 1;
  bool relay = false;
};

void run(const Case& run) {
  World world({.seed = run.seed,
               .relays = run.relay ? 2U : 1U,
               .block_bytes = std::max<size_t>(run.block_bytes, 1000),
               .has_deadlines = false});
  std::vector<const Block*> blocks;
  double bytes = 0;
  while (bytes < run.seconds * run.mbit * 1e6 / 8) {
    blocks.push_back(
        &world.blocks.mine({.bytes = run.block_bytes,
                            .time = static_cast<uint32_t>(world.blocks.best().header.time + 1)}));
    bytes += static_cast<double>(blocks.back()->bytes.size());
  }
  world.relay(0).preload();
  for (RelayHost& relay : world.relays) relay.job_time = run.job_us * 1us;
  const Line line{.down_mbit = run.mbit, .up_mbit = run.mbit};
  ClientHost* client = nullptr;
  if (run.relay) {
    world.network.set_line(world.relay(1).host(), line);
  } else {
    client = &world.add_client({.line = line, .history = static_cast<uint32_t>(blocks.size() - 1)});
  }
  world.network.link(world.relay(0).host(), run.relay ? world.relay(1).host() : client->host()) = {
      .delay = run.rtt_ms * 500us, .loss = run.loss};
  if (!run.relay) {
    world.relay(0).start();
    world.run_for(kResyncTime);
  }
  world.start_all();

  size_t held = 0;
  const auto holds = [&](size_t count) {
    while (held < blocks.size() &&
           (run.relay ? world.relay(1).holds(*blocks[held]) : client->holds(*blocks[held])))
      ++held;
    return held >= count;
  };
  const Time began = world.now();
  if (!world.run_until([&] { return holds(blocks.size()); }, 1000s)) {
    throw std::runtime_error(fmt::format("only {} of {} blocks came", held, blocks.size()));
  }
  const double seconds = to_seconds(world.now() - began);
  fmt::print(
      "{:6} {:6} blocks of {:7.0f} B, {:4} Mbit/s: {:6.1f} s, {:5.0f} blocks/s, {:3.0f}% of the "
      "link\n",
      run.relay ? "relay" : "client", blocks.size(), bytes / static_cast<double>(blocks.size()),
      run.mbit, seconds, static_cast<double>(blocks.size()) / seconds,
      100 * bytes * 8 / 1e6 / seconds / run.mbit);
}

}  // namespace
}  // namespace tessera::sim

int main(int argc, char** argv) try {
  CLI::App app("Times catching up from one far relay.");
  tessera::sim::Case run;
  std::vector<size_t> sizes{0, 2000, 20'000, 1'500'000};
  app.add_option("--block-bytes", sizes, "0 is an empty block");
  app.add_option("--mbit", run.mbit)->check(CLI::PositiveNumber);
  app.add_option("--seconds", run.seconds, "How long the link needs for all the blocks")
      ->check(CLI::PositiveNumber);
  app.add_option("--rtt-ms", run.rtt_ms)->check(CLI::PositiveNumber);
  app.add_option("--loss", run.loss)->check(CLI::Range(0.0, 0.5));
  app.add_option("--job-us", run.job_us)->check(CLI::PositiveNumber);
  app.add_option("--seed", run.seed);
  app.add_flag("--relay", run.relay, "A relay catches up, not a client");
  CLI11_PARSE(app, argc, argv);
  for (const size_t size : sizes) {
    run.block_bytes = size;
    tessera::sim::run(run);
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
