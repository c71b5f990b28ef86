// Times the ledger on a real disk. Every block is new, and every result is checked.
#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "base/error.h"
#include "base/files.h"
#include "miner/long_chain.h"
#include "miner/miner.h"
#include "store/chain.h"
#include "timings.h"

namespace tessera {
namespace {

struct Settings {
  std::filesystem::path directory;
  std::filesystem::path block_file;
  unsigned threads = 4;
  size_t blocks = 30;
  size_t bytes = 1'500'000;
  uint64_t seed = std::random_device()();
};

// As long as the relay's.
const Bytes kNote(150);

class Bench {
 public:
  explicit Bench(const Settings& settings)
      : settings_(settings),
        disk_(store::open_directory(settings.directory)),
        miner_(miner::long_chain_params(), {.seed = settings.seed,
                                            .block_bytes = settings.blocks > 0 ? settings.bytes : 0,
                                            .threads = settings.threads}) {
    if (!disk_->list().empty()) throw InputError("{} is not empty", settings.directory.string());
    chain_.emplace(*disk_, miner::long_chain_params(), store::Options{.threads = settings.threads});
  }

  void run() {
    for (const ledger::BlockPtr& block : miner_.prefix()) chain_->accept(block);
    for (size_t round = 0; round < settings_.blocks; ++round) time_blocks();
    if (!settings_.block_file.empty()) {
      const Bytes bytes = read_file(settings_.block_file);
      for (int round = 0; round < 100; ++round) time_parse("parse the given block", bytes);
    }
    chain_.reset();
    for (const std::string& name : disk_->list()) disk_->remove(name);
    timings_.print();
  }

 private:
  void time_parse(const std::string& name, Bytes bytes) {
    timings_.time(name, [&] { return ledger::parse_block(std::move(bytes)).block != nullptr; });
  }

  void time_accept(const std::string& name, const ledger::BlockPtr& block) {
    std::this_thread::sleep_for(5ms);  // Real blocks find the threads asleep.
    timings_.time(name, [&] { return chain_->accept(block, kNote, kNote).block.has_value(); });
  }

  ledger::BlockPtr mine(std::optional<ledger::Hash> parent = {}) {
    miner::Mined mined;
    timings_.time("mine", [&] {
      mined = miner_.mine({.parent = parent, .bytes = settings_.bytes});
      return mined.valid;
    });
    time_parse("parse", mined.bytes);
    return mined.block;
  }

  void precheck(const std::vector<ledger::TxPtr>& transactions) {
    const auto results = chain_->precheck(transactions);
    if (std::ranges::count(results, store::Precheck::valid) != std::ssize(results)) {
      throw std::runtime_error("precheck gave a wrong result");
    }
  }

  void time_blocks() {
    time_accept("accept, unseen", mine());

    const ledger::BlockPtr block = mine();
    precheck(miner::loose_transactions(*block));
    time_accept("accept, prechecked", block);
    time_accept("accept, loser of a race", mine(block->header().parent));
    timings_.time("load", [&] { return chain_->load(block->hash()).has_value(); });

    timings_.time("disk alone: append and sync", [&] {
      disk_->write("probe", disk_->size("probe"), block->bytes());
      disk_->sync("probe");
      return true;
    });

    const ledger::BlockPtr next = mine();
    precheck(miner::loose_transactions(*next));
    const std::jthread busy(
        [this, spare = miner_.spare_transactions(500'000)] { precheck(spare); });
    time_accept("accept, prechecked, during others", next);
  }

  Settings settings_;
  std::unique_ptr<store::Disk> disk_;
  miner::Miner miner_;
  std::optional<store::Chain> chain_;
  Timings timings_;
};

}  // namespace
}  // namespace tessera

int main(int argc, char** argv) {
  return tessera::run_program("store_bench", [&] {
    tessera::Settings settings;
    CLI::App app("Times parsing, validation and storage.");
    app.add_option("--dir", settings.directory, "An empty directory on the disk to test")
        ->required();
    app.add_option("--threads", settings.threads);
    app.add_option("--blocks", settings.blocks, "Rounds of four blocks");
    app.add_option("--bytes", settings.bytes, "The size of a block");
    app.add_option("--parse", settings.block_file, "A raw block to parse as well");
    app.add_option("--seed", settings.seed);
    CLI11_PARSE(app, argc, argv);
    tessera::Bench(settings).run();
    return 0;
  });
}
