// Real relays on loopback, and `tessera-client` pointed at them.
#pragma once

#include <deque>
#include <fstream>

#include "client_cli/child.h"
#include "config/deployment.h"
#include "miner/miner.h"

namespace tessera {

using Words = std::vector<std::string>;

inline const ledger::ChainParams kRegtest = ledger::ChainParams::regtest();

class Rig {
 public:
  // The relays do not run yet. `settings` ends each one's relay.toml.
  explicit Rig(size_t relays, const std::string& settings = "")
      : deployment_(config::create_deployment(
            files_ / "relays",
            {kRegtest,
             std::vector(relays, config::RelaySpec{.settings = "serving_threads = 1\n"
                                                               "validation_threads = 1\n" +
                                                               settings})})),
        relays_(relays) {}

  void start(size_t relay) {
    relays_[relay].emplace(
        Words{TESSERA_BIN_DIR "/tessera-relay", "run", "--config", deployment_.relay_file(relay)});
  }
  void start() {
    for (size_t relay = 0; relay < relays_.size(); ++relay) start(relay);
  }
  void stop(size_t relay) { relays_[relay].reset(); }
  void stop() {
    for (auto& relay : relays_) relay.reset();
  }

  // The command line of `tessera-client COMMAND`.
  Words client(const std::string& command, const Words& flags = {}, const Words& files = {}) const {
    Words words{TESSERA_BIN_DIR "/tessera-client", command, "--roster", deployment_.roster_file()};
    words.insert(words.end(), flags.begin(), flags.end());
    words.insert(words.end(), files.begin(), files.end());
    return words;
  }

  std::string save(ByteView block) {
    const auto path = files_ / fmt::format("block-{}", saved_++);
    std::ofstream(path, std::ios::binary) << std::string(block.begin(), block.end());
    return path;
  }
  Words save(const std::vector<ledger::BlockPtr>& blocks) {
    Words paths;
    for (const auto& block : blocks) paths.push_back(save(block->bytes()));
    return paths;
  }

  testing::AssertionResult submit(const Words& files, const Words& flags = {}) const {
    Child child(client("submit", flags, files));
    if (child.wait() == 0) return testing::AssertionSuccess();
    return testing::AssertionFailure() << "exit " << child.wait() << ": " << child.err();
  }

  std::string path(std::string_view name) const { return files_ / name; }
  const config::Deployment& deployment() const { return deployment_; }

 private:
  Scratch files_;
  config::Deployment deployment_;
  std::deque<std::optional<Child>> relays_;
  size_t saved_ = 0;
};

// A miner that is cheap to make. Its prefix has about a hundred blocks.
inline miner::Miner small_miner(uint64_t seed = 1, ledger::Height min_prefix_blocks = 0) {
  return miner::Miner(kRegtest, {.seed = seed,
                                 .block_bytes = 20'000,
                                 .spare_bytes = 20'000,
                                 .min_prefix_blocks = min_prefix_blocks});
}

inline std::vector<ledger::BlockPtr> mine_chain(miner::Miner& miner, size_t count,
                                                miner::BlockSpec spec = {}) {
  std::vector<ledger::BlockPtr> blocks;
  while (blocks.size() < count) {
    blocks.push_back(miner.mine(spec).block);
    spec.parent = blocks.back()->hash();
  }
  return blocks;
}

}  // namespace tessera
