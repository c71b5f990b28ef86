// Follows the relays and describes each block, until the chain has reached a height.
#include <config/roster_file.h>
#include <runner/runner.h>

#include <iostream>

using namespace tessera;

class Watcher : public client::Listener {
 public:
  Watcher(const char* roster_file, ledger::Height goal)
      : goal_(goal), runner_({.roster = config::load_roster(roster_file)}, *this) {}

  void run() { runner_.run(); }

  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override {
    std::cout << "block " << entry.hash.hex() << " at height " << entry.height << " has "
              << block->transactions().size() << " transactions\n";
  }
  void on_tip(const ledger::Entry& entry) override {
    if (entry.height >= goal_) runner_.stop();
  }
  void on_status(client::Status status) override { std::cerr << to_string(status) << '\n'; }

 private:
  ledger::Height goal_;
  runner::Runner runner_;
};

int main(int argc, char** argv) try {
  if (argc != 3) throw std::invalid_argument("usage: wait_for_height ROSTER HEIGHT");
  Watcher(argv[1], std::stoul(argv[2])).run();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
