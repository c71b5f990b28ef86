// The chains of neighbours in a run of the lab. Whom each client knows is an outcome of the run.
// Whether the path between the two works, and who is honest, follows from the plan alone.
#pragma once

#include "scenario/reach.h"
#include "scenario/server_links.h"

namespace tessera::scenario {

// The serving clients that one client knows, and when.
using KnownServers = std::map<uint32_t, Spans>;
// From `at` on it knows these, and no others.
void replace_known(KnownServers& known, Duration at, const std::vector<uint32_t>& servers);

class Chains : public ServerLinks {
 public:
  static constexpr uint32_t kNoChain = UINT32_MAX;

  // `known` is by client. The plan must outlive it.
  Chains(const Plan& plan, const Reach& reach, const std::vector<KnownServers>& known);

  // These two are by client, and about honest chains that last throughout `span`.
  // The neighbours between it and a live relay: 0 with a path of its own, or kNoChain.
  std::vector<uint32_t> hops(Span span) const;
  // How long a datagram takes to it, from clients that have it at the times `from`.
  std::vector<Duration> delays(std::vector<Duration> from, Span span) const;

  // By client: when it has a path of its own to a live relay.
  const std::vector<Spans>& direct() const { return direct_; }
  const Spans& rogue(uint32_t client) const { return rogue_[client]; }

 private:
  const Plan& plan_;
  std::vector<Spans> direct_;
  std::vector<Spans> rogue_;
};

// Gives each block marked `via_neighbours` to a pool with no path to a live relay but a lasting
// chain, if there is one. Pools that cannot even send to a relay are preferred.
void choose_stranded_miners(Plan& plan, const Reach& reach, const Chains& chains);

}  // namespace tessera::scenario
