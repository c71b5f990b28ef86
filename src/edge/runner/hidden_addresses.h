// What a runner keeps for its hidden addresses: where it binds, and what it stores for each.
#pragma once

#include "client/hidden/joined_client.h"
#include "net/hidden_lines.h"
#include "runner/reporter.h"

namespace tessera::runner {

// The address from which the host would send there. Nothing if it has no route.
std::optional<wire::Endpoint> source_toward(const wire::Endpoint& remote);

std::vector<wire::Endpoint> relays_addresses(const wire::Roster& roster);

// Options::bind. Beside hidden addresses no wildcard will do, so if that is empty, they are those
// from which the host reaches the relays now by other lines.
std::vector<wire::Endpoint> public_addresses(const Options& options);
// Null if the host has none. Throws InputError if they would not stay hidden.
std::shared_ptr<const net::HiddenLines> hidden_lines(const Options& options);

// One hidden address's state is a client's, in hidden/ADDRESS below Options::state.
class HiddenState {
 public:
  HiddenState(const Options& options, const wire::Endpoint& local, Worker::Task on_failure);

  client::HiddenAddress address();
  // The client that was made with address(). It must last until finish() has returned.
  void attach(const client::Client& client) { writer_.client = &client; }
  // Also in earlier runs with this state.
  uint64_t blocks_sent() const { return blocks_sent_; }
  void on_exposed();
  void keep_house();
  void flush(Instant now) { writer_.flush(now); }
  void finish() { writer_.finish(); }

 private:
  struct Writer final : Reporter {
    using Reporter::Reporter;
    void on_root(const ledger::Entry& root, const ledger::Entry& tip) override;
    const client::Client* client = nullptr;
  };

  wire::Endpoint local_;
  std::unique_ptr<State> state_;
  std::filesystem::path exposed_file_;
  uint64_t blocks_sent_;
  wire::RosterPtr roster_;
  transfer::Assembler assembler_;
  client::Listener nobody_;
  Writer writer_;
  Worker recorder_{[] {}};  // of exposures, which must not wait behind headers
};

}  // namespace tessera::runner
