// Times a relay's store after years of chain. Every block is new, and every result is checked.
#include <fcntl.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <future>
#include <random>

#include "aged_chain.h"
#include "base/error.h"
#include "base/files.h"
#include "lone_relay.h"
#include "slowpath/intake/inventory.h"
#include "timings.h"

namespace tessera {
namespace {

using ledger::BlockPtr;

struct Settings {
  std::filesystem::path directory;
  uint64_t coins = 50'000'000;
  uint32_t blocks = 1'000'000;
  uint32_t fork_depth = 200;
  unsigned threads = 4;
  uint64_t seed = std::random_device()();
  bool only_grow = false;
};

constexpr size_t kBlockBytes = 1'500'000;
constexpr uint32_t kSideDepth = 98;
const Bytes kNote = slowpath::Inventory::note_for({});

class Bench {
 public:
  explicit Bench(const Settings& settings)
      : settings_(settings), aged_(settings.coins, settings.seed, settings.threads) {}

  void run() {
    if (!std::filesystem::exists(settings_.directory)) grow_old();
    if (settings_.only_grow) return timings_.print();
    for (int round = 0; round < 3; ++round) time_opening("open");
    for (uint32_t block = 0; block < settings_.fork_depth; ++block) time_tip("tip, sent ahead");
    time_deep_fork();
    for (int round = 0; round < 3; ++round) {
      time_restart();
      drop_page_cache();
      time_opening("open, nothing cached");
      time_unseen("tip, unseen, nothing cached");
      time_unseen("tip, unseen");
      time_tip_behind_side("tip behind a valid side block", true);
      time_tip_behind_side("tip behind an invalid side block", false);
    }
    time_tips_during("snapshot", [&] {
      const ledger::Anchor at = chain_->below_best(100);
      return chain_->write_snapshot(at.header.hash()).anchor == at;
    });
    time_tips_during("scrub, unpaced", [&] {
      chain_->scrub([](uint64_t) {});
      return chain_->scrub_progress().faults_found == 0;
    });
    time_pruning();
    timings_.print();
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("peak memory: {} MB\n", usage.ru_maxrss / 1000);
  }

 private:
  void close() {
    inventory_.reset();
    chain_.reset();
    disk_.reset();
  }
  void open(store::Syncs syncs = store::Syncs::real, ledger::Height retain_blocks = 0) {
    close();
    disk_ = store::open_directory(settings_.directory, syncs);
    store::Options options{.threads = settings_.threads, .retain_blocks = retain_blocks};
    // Empty blocks would otherwise bring a week's image of the coins every second.
    if (syncs == store::Syncs::skipped) options.checkpoint_blocks = settings_.blocks;
    chain_.emplace(*disk_, miner::long_chain_params(), options);
  }
  bool accept(const BlockPtr& block) {
    return chain_->accept(block, kNote, kNote).block.has_value();
  }

  void grow_old() {
    open();
    const ledger::Hash digest = aged_.send_snapshot(*chain_);
    timings_.time("start from the snapshot", [&] { return chain_->start_from_snapshot(digest); });
    open(store::Syncs::skipped);
    timings_.time("store the empty blocks", [&] {
      for (uint32_t block = 1; block < settings_.blocks; ++block) {
        if (!accept(aged_.block_on(chain_->below_best(0)))) return false;
      }
      return true;
    });
    open();
    timings_.time("write the weekly image", [&] {
      const bool due = settings_.blocks > store::Options{}.checkpoint_blocks;
      const bool accepted = accept(aged_.block_on(chain_->below_best(0)));
      while (accepted && due && disk_->size("coins") == 0) std::this_thread::sleep_for(100ms);
      return accepted;
    });
    drop_page_cache();
  }

  // As after a power cut.
  void drop_page_cache() {
    close();
    for (const auto& file : std::filesystem::directory_iterator(settings_.directory)) {
      const Descriptor opened(checked(::open(file.path().c_str(), O_RDONLY | O_CLOEXEC), "open"));
      fdatasync(opened.get());
      posix_fadvise(opened.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }

  // All that a relay does before it starts to listen.
  void time_opening(const std::string& name) {
    close();
    timings_.time(name, [&] {
      open();
      return inventory_.emplace(*chain_).tip().height >= settings_.blocks &&
             chain_->opened() == store::Opened::intact;
    });
  }

  void time_restart() {
    close();
    LoneRelay relay(settings_.directory, miner::long_chain_params());
    timings_.time("start a relay, until it announces", [&] { return relay.start(); });
    relay.kill();
    drop_page_cache();
    timings_.time("start a relay, nothing cached", [&] { return relay.start(); });
  }

  BlockPtr sent_ahead() {
    const std::vector<ledger::TxPtr> payments = aged_.payments(kBlockBytes);
    timings_.time("precheck a block's transactions", [&] {
      return std::ranges::count(chain_->precheck(payments), store::Precheck::valid) ==
             std::ssize(payments);
    });
    return aged_.block_on(chain_->below_best(0), payments);
  }
  void time_tip(const std::string& name) {
    const BlockPtr block = sent_ahead();
    std::this_thread::sleep_for(5ms);  // Real blocks find the threads asleep.
    timings_.time(name, [&] { return accept(block); });
  }
  void time_unseen(const std::string& name) {
    const BlockPtr block = aged_.block_on(chain_->below_best(0), aged_.payments(kBlockBytes));
    timings_.time(name, [&] { return accept(block); });
  }

  void time_tip_behind_side(const std::string& name, bool valid) {
    std::vector<ledger::TxPtr> payments = aged_.payments(kBlockBytes);
    if (!valid) payments.push_back(aged_.forgery());  // It is looked for in every later block.
    time_tips_behind(name, aged_.block_on(chain_->below_best(kSideDepth), payments), valid);
  }

  // The same payments again, block for block, until their branch is the best.
  void time_deep_fork() {
    ledger::Anchor parent = chain_->below_best(settings_.fork_depth);
    for (uint32_t number = 1; chain_->below_best(0).header != parent.header; ++number) {
      const ledger::Height height = chain_->below_best(0).height;
      std::vector<ledger::TxPtr> payments;
      if (parent.height < height) {
        const ledger::Hash rival = chain_->below_best(height - parent.height - 1).header.hash();
        payments = miner::loose_transactions(*chain_->load(rival).value().block());
      }
      const BlockPtr side = aged_.block_on(parent, std::move(payments));
      if (number == 5 || number == settings_.fork_depth / 2) {
        time_tips_behind("tip behind a deep fork", side, true);
      } else {
        timings_.time("a block of a deep fork", [&] { return accept(side); });
      }
      parent = {.header = side->header(), .height = parent.height + 1};
    }
    time_tip("the first tip after a deep fork");
  }

  // Tips come ever later into the side block's validation, until that gets through.
  void time_tips_behind(const std::string& name, const BlockPtr& side, bool valid) {
    store::Outcome outcome{.interrupted = true};
    for (Duration head_start = 5ms; outcome.interrupted; head_start *= 2) {
      const BlockPtr tip = sent_ahead();
      std::stop_source interrupt;
      auto validating = std::async(std::launch::async, [&] {
        return chain_->accept(side, kNote, std::nullopt, interrupt.get_token());
      });
      std::this_thread::sleep_for(head_start);
      timings_.time(name, [&] {
        interrupt.request_stop();
        outcome = validating.get();
        const auto due = valid ? store::Outcome::Kind::accepted : store::Outcome::Kind::invalid;
        return accept(tip) && (outcome.interrupted || outcome.kind == due);
      });
    }
  }

  void time_tips_during(const std::string& name, const std::function<bool()>& job) {
    Timings own;
    auto running = std::async(std::launch::async, [&] {
      [[maybe_unused]] const int now_at = nice(store::kBackgroundNiceness);
      own.time(name, job);
    });
    // Spaced so that the coins last.
    for (Duration gap = 10ms; running.wait_for(gap) != std::future_status::ready; gap += 20ms) {
      time_tip("tip during a " + name);
    }
    running.get();
    timings_.add(own);
  }

  // The first pruning gives up every empty block at once.
  void time_pruning() {
    open(store::Syncs::real, 20);
    while (chain_->base().height < settings_.blocks || disk_->list("blocks-").size() > 10) {
      time_tip("tip while pruning");
      std::this_thread::sleep_for(500ms);
    }
  }

  Settings settings_;
  AgedChain aged_;
  std::unique_ptr<store::Disk> disk_;
  std::optional<store::Chain> chain_;
  std::optional<slowpath::Inventory> inventory_;
  Timings timings_;
};

}  // namespace
}  // namespace tessera

int main(int argc, char** argv) {
  return tessera::run_program("age_bench", [&] {
    tessera::Settings settings;
    CLI::App app(
        "Times opening, tips, side blocks, snapshots, the scrub and pruning on an old chain.");
    app.add_option("--dir", settings.directory, "A new directory on the disk to test")->required();
    app.add_option("--coins", settings.coins, "The run spends about 4.5 million");
    app.add_option("--blocks", settings.blocks, "Empty blocks to store first")
        ->check(CLI::PositiveNumber);
    app.add_option("--fork-depth", settings.fork_depth, "Full blocks to add, and then to replace")
        ->check(CLI::PositiveNumber);
    app.add_option("--threads", settings.threads);
    app.add_option("--seed", settings.seed);
    app.add_flag("--only-grow", settings.only_grow,
                 "Make the chain, for one later run with the same --dir, --coins and --seed");
    CLI11_PARSE(app, argc, argv);
    tessera::Bench(settings).run();
    return 0;
  });
}
