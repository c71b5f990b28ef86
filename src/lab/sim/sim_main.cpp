// tessera-sim: runs simulator seeds and prints those in which a promise broke.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <iostream>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "sim/draw.h"

namespace {

using namespace tessera;

struct Settings {
  uint64_t first = 0;
  uint64_t count = 1;
  unsigned threads = 1;
  uint64_t max_failures = UINT64_MAX;
  std::string promise;
  bool neighbours = false;
  bool trace = false;
  bool packets = false;
  bool tally = false;
};

// Written ahead, since a signal handler may not format it.
thread_local std::string last_words;

void name_the_seed(int signal) {
  [[maybe_unused]] const auto written = write(STDERR_FILENO, last_words.data(), last_words.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

int run(const Settings& settings) {
  const sim::TraceOptions trace{settings.trace || settings.packets ? &std::cout : nullptr,
                                settings.packets};
  std::atomic<uint64_t> next = 0;
  std::atomic<uint64_t> failures = 0;
  std::mutex mutex;
  sim::Tally tally;
  uint64_t finished = 0;
  const auto work = [&] {
    for (uint64_t at = next++; at < settings.count && failures < settings.max_failures;
         at = next++) {
      const uint64_t seed = settings.first + at;
      last_words = fmt::format("seed {}: crash\n", seed);
      const sim::Outcome outcome = sim::run_seed(
          seed, trace, settings.neighbours ? sim::Family::neighbours : sim::Family::relays);
      const std::lock_guard lock(mutex);
      ++finished;
      for (const auto& [what, count] : outcome.tally) tally[what] += count;
      bool failed = false;
      for (const sim::Violation& violation : outcome.violations) {
        if (!violation.promise.starts_with(settings.promise)) continue;
        if (std::exchange(failed, true) && settings.count > 1) break;
        std::cout << "seed " << seed << ": " << violation << '\n' << std::flush;
      }
      failures += failed ? 1 : 0;
    }
  };
  {
    std::vector<std::jthread> threads(settings.threads);
    for (std::jthread& thread : threads) thread = std::jthread(work);
  }
  if (settings.tally) {
    for (const auto& [what, count] : tally) fmt::print("{:>10} {}\n", count, what);
  }
  fmt::print("{} of {} seeds failed\n", failures.load(), finished);
  return failures == 0 ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) {
  return run_program("tessera-sim", [&] {
    Settings settings;
    CLI::App app{"Runs the relays and clients on a simulated network and checks the promises."};
    app.add_option("--seed", settings.first, "The first seed");
    app.add_option("--count", settings.count, "How many seeds to run");
    app.add_option("--threads", settings.threads)->check(CLI::PositiveNumber);
    app.add_option("--max-failures", settings.max_failures, "Stop after this many");
    app.add_option("--promise", settings.promise, "Count only failures of this one, such as P4");
    app.add_flag("--neighbours", settings.neighbours,
                 "Draw serving clients too, and a hijack that leaves only chains of them");
    app.add_flag("--trace", settings.trace, "Print every event");
    app.add_flag("--packets", settings.packets, "Print every event and every datagram");
    app.add_flag("--tally", settings.tally, "Print what was drawn and what was checked");
    try {
      app.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app.exit(error) == 0 ? 0 : kExitBadInput;
    }
    for (const int signal : {SIGABRT, SIGSEGV, SIGFPE}) std::signal(signal, name_the_seed);
    return run(settings);
  });
}
