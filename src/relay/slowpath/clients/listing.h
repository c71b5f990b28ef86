// The relay's side of the directory: it lists serving ports, and gives clients their samples.
//
// A client can ask only for a port of the address that it has proven, so a relay sends to no
// address that has not asked. The port is listed once a challenge sent to it has been answered, in
// the session that asked, so none is listed that strangers cannot reach. The challenge is smaller
// than the request.
#pragma once

#include "directory/directory.h"
#include "slowpath/context.h"

namespace tessera::slowpath {

class Listing {
 public:
  explicit Listing(Context& context);

  void set_map(std::shared_ptr<const directory::AsMap> map) { directory_.set_map(std::move(map)); }
  void on_enlist(const wire::Channel& channel, const wire::Enlist& enlist, Instant now);
  // `nodes` rely on this relay.
  void on_ask(wire::Channel& channel, const wire::AskNeighbours& ask, size_t nodes, Instant now);
  void advance(Instant now);

  size_t servers() const { return directory_.size(); }
  // Of the clients that have a relay, by the servers' own word, so that their budgets last.
  double turned_away_percent() const { return turned_away_percent_; }

 private:
  uint64_t answer_for(uint64_t id, const wire::Endpoint& port, Instant at) const;

  Context& context_;
  wire::Secret secret_;
  directory::Directory directory_;
  double turned_away_percent_ = 0;
  Instant sweep_at_ = kLongAgo;
};

}  // namespace tessera::slowpath
