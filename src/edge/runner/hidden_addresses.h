// What a runner keeps for its hidden addresses: where it binds, and what it stores for each.
#pragma once

#include "client/hidden/joined_client.h"
#include "runner/reporter.h"

namespace tessera::runner {

// The address from which the host would send there. Nothing if it has no route.
std::optional<wire::Endpoint> source_toward(const wire::Endpoint& remote);

// Options::bind, then Options::hidden_bind. A wildcard would answer at a hidden address, and send
// the pool's key from it once the other line is down. So without `bind`, the public addresses are
// those from which the host reaches the relays now. Throws InputError if an address is not hidden.
std::vector<wire::Endpoint> addresses_to_bind(const Options& options);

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
