// Which of a pool's clients fetches the old blocks and headers that the user asks for.
//
// The first client that works runs all errands, so the public one whenever it can. A client works
// if it has a way to a relay, unless no errand has ended for kPatience while its blocks are overdue
// or it has only neighbours, which keep few old blocks. When the runner changes, the next gets all
// that is still open, so no errand waits on a dead address.
//
// The same request from two addresses may link them. So a client with no way is given nothing, and
// a hidden one begins a secret time after the other has failed.
#pragma once

#include <map>
#include <span>

#include "client/client.h"

namespace tessera::client {

class Errands {
 public:
  // A whole 1.5 MB block on a line of 2 Mbit/s fits in this.
  static constexpr Duration kPatience = 7s;

  struct Orders {
    // Each with its client: the runner, unless only another that works knows the header.
    std::vector<std::pair<size_t, ledger::Hash>> blocks;
    bool reach_back = false;  // for the runner
  };

  explicit Errands(size_t clients = 1, Duration secret_delay = {})
      : moved_(clients, kNever), secret_delay_(secret_delay) {}

  void fetch(const ledger::Entry& block);
  // The headers below this root of the user's.
  void reach_back(ledger::Height root);
  // That client has fetched the block, or has found that no relay has it.
  void on_ended(size_t client, const ledger::Hash& block, Instant now);

  // A client has another tree, and has dropped the errands that are not in it.
  void give_all_again();

  // Client 0 is the public one.
  Orders advance(std::span<const Client* const> clients, Instant now);
  size_t runner() const { return runner_; }
  // Other changes come with the clients' own deadlines.
  Instant deadline() const { return begins_at_; }

 private:
  void change_runner(size_t runner, Instant now);
  bool works(size_t index, const Client& client, Instant now);

  std::vector<Instant> moved_;  // by client: when it was last above doubt, or ended an errand
  Duration secret_delay_;
  size_t runner_ = 0;
  Instant begins_at_ = kNever;
  std::map<ledger::Hash, ledger::Height> open_;
  std::vector<ledger::Hash> ungiven_;  // of those, in the order of asking
  std::optional<ledger::Height> wants_below_;
  bool asked_for_headers_ = false;  // of this runner
};

}  // namespace tessera::client
