#include "client_cli/follow.h"

#include <atomic>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "client_cli/block_file.h"
#include "client_cli/hook.h"

namespace tessera::client_cli {
namespace {

void print(const nlohmann::ordered_json& line) {
  fmt::print("{}\n", line.dump());
  checked(std::fflush(stdout), "cannot write to standard output");
}

class Printer : public client::Listener {
 public:
  Printer(const FollowOptions& options, std::filesystem::path blocks)
      : options_(options), blocks_(std::move(blocks)) {
    if (!options.on_tip.empty()) on_tip_.emplace("--on-tip", options.on_tip);
    if (!options.on_stale.empty()) on_stale_.emplace("--on-stale", options.on_stale);
  }

  void on_block(const ledger::BlockPtr& /*block*/, const ledger::Entry& entry) override {
    if (!options_.block_events) return;
    print({{"event", "block"}, {"hash", entry.hash.hex()}, {"height", entry.height}});
  }

  void on_tip(const ledger::Entry& entry) override {
    tip_ = &entry;
    print({{"event", "tip"},
           {"hash", entry.hash.hex()},
           {"height", entry.height},
           {"work", entry.work.hex()}});
    if (on_tip_) on_tip_->trigger(tip_variables());
  }

  void on_status(client::Status status) override {
    print({{"event", "status"}, {"state", to_string(status)}});
    if (status == client::Status::fresh || !on_stale_) return;
    Hook::Variables variables = tip_variables();
    variables["TESSERA_STATE"] = to_string(status);
    on_stale_->trigger(std::move(variables));
  }

  void on_announcement(const wire::Announcement& announcement) override {
    if (!options_.announcements) return;
    print({{"event", "announce"},
           {"relay", announcement.relay},
           {"hash", announcement.holdings.tip.header.hash().hex()},
           {"work", announcement.holdings.work.hex()},
           {"time_ms", announcement.time_ms},
           {"seq", announcement.seq}});
  }

 private:
  Hook::Variables tip_variables() const {
    if (tip_ == nullptr) return {};
    Hook::Variables variables{{"TESSERA_HASH", tip_->hash.hex()},
                              {"TESSERA_HEIGHT", std::to_string(tip_->height)},
                              {"TESSERA_WORK", tip_->work.hex()}};
    if (!blocks_.empty()) {
      variables["TESSERA_BLOCK"] = absolute(runner::block_file(blocks_, tip_->hash)).string();
    }
    return variables;
  }

  const FollowOptions& options_;
  std::filesystem::path blocks_;
  const ledger::Entry* tip_ = nullptr;
  std::optional<Hook> on_tip_;
  std::optional<Hook> on_stale_;
};

// The first SIGINT or SIGTERM stops the runner, and a second one ends the process at once.
class StopOnSignal {
 public:
  explicit StopOnSignal(runner::Runner& runner) {
    target = &runner;
    handle_with([](int) {
      handle_with(SIG_DFL);
      target.load()->stop();
    });
  }
  ~StopOnSignal() { handle_with(SIG_DFL); }

 private:
  static void handle_with(void (*handler)(int)) {
    std::signal(SIGINT, handler);
    std::signal(SIGTERM, handler);
  }
  static inline std::atomic<runner::Runner*> target;
};

}  // namespace

void follow(runner::Options options, const FollowOptions& follow) {
  std::vector<ledger::TxPtr> transactions;
  if (!follow.mempool.empty()) {
    transactions = read_transactions(follow.mempool);
    options.mempool_bytes = SIZE_MAX;  // Nothing is added later.
  }
  Printer printer(follow, options.blocks);
  runner::Runner runner(std::move(options), printer);
  runner.add_transactions(std::move(transactions));
  const StopOnSignal signals(runner);
  runner.run();
}

}  // namespace tessera::client_cli
