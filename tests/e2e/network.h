// A test's relays on loopback, with a miner, driven through the commands that users type.
#pragma once

#include <map>

#include "deployment/deployment.h"
#include "e2e/process.h"
#include "miner/miner.h"

namespace tessera::e2e {

// `tessera-client follow`, which writes its blocks to a folder.
class Follower {
 public:
  explicit Follower(const std::filesystem::path& roster, const Command& more = {});
  // Checks that its tips only rose, and that no relay ever announced less than before.
  ~Follower();

  // Waits until the block is its tip, and compares the bytes.
  testing::AssertionResult reaches(const miner::Mined& block) const;
  bool becomes(std::string_view state) const;
  bool hears_from(size_t relay, const ledger::Hash& tip) const;
  bool has_heard_of(const ledger::Hash& block) const;

 private:
  Scratch blocks_;
  Process process_;
};

class Network : public testing::Test {
 protected:
  // `settings` end each relay.toml.
  void create(size_t relays, const std::string& settings = "",
              const ledger::ChainParams& chain = ledger::ChainParams::tessera());
  // create(), then starts every relay and submits the miner's first blocks.
  void bring_up(size_t relays, const std::string& settings = "",
                const ledger::ChainParams& chain = ledger::ChainParams::tessera());
  // Gives a deployment's further relay its files, on ports of its own, and returns the command that
  // puts it on the roster.
  Command prepare_relay(size_t relay);

  void start(size_t relay);
  void crash(size_t relay);
  // `tessera-relay VERB --config ...`
  Finished operate(const std::string& verb, size_t relay, const Command& more = {}) const;
  // `tessera-relay roster VERB --roster ...`
  Finished edit_roster(const std::string& verb, const Command& more) const;
  void reload_all() const;
  // Empty while the relay does not answer.
  Json status(size_t relay) const;
  bool becomes_ready(size_t relay) const;
  bool advertises(size_t relay, const ledger::Hash& tip) const;

  std::string block_file(ByteView block);
  Finished submit(const std::vector<ByteView>& blocks, const Command& more = {});
  void submit_prefix();
  // Mines and submits blocks, which must be saved, and returns the last.
  miner::Mined extend(size_t count = 1, size_t bytes = 3000, const Command& more = {});
  // Extends the chain until these relays, which retain 100 blocks, hold fewer than 250. A relay
  // prunes in the background, and takes each next step only with a new block.
  void extend_until_pruned(const std::vector<size_t>& relays);
  // The same, and then restarts them, so that they know nothing of what they have dropped.
  void restart_pruned(const std::vector<size_t>& relays);

  Scratch scratch_;
  deployment::Deployment files_{.dir = scratch_ / "net"};
  std::optional<miner::Miner> miner_;
  miner::Mined last_extended_;
  std::map<size_t, Process> relays_;

 private:
  bool have_pruned(const std::vector<size_t>& relays) const;

  size_t block_files_ = 0;
};

Command operator+(Command first, const Command& second);
std::string first_line(const std::string& text);
void replace_in(const std::filesystem::path& file, std::string_view old_text,
                std::string_view new_text);

}  // namespace tessera::e2e
