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

// What became of a hidden address in a run.
struct HiddenOutcome {
  KnownServers known;
  Duration exposed = kForever;  // A block first left from it.
};
// By client and hidden address. Nothing became of one that is missing.
using HiddenOutcomes = std::map<std::pair<uint32_t, uint32_t>, HiddenOutcome>;

class Chains : public ServerLinks {
 public:
  static constexpr uint32_t kNoChain = UINT32_MAX;

  // `known` is by client. The plan must outlive it.
  Chains(const Plan& plan, const Reach& reach, const std::vector<KnownServers>& known,
         const HiddenOutcomes& hidden = {});

  // These two are by client, and about honest chains that last throughout `span`.
  // The neighbours between it and a live relay: 0 with a path of its own, or kNoChain.
  std::vector<uint32_t> hops(Span span) const;
  // How long a datagram takes to it, from clients that have it at the times `from`.
  std::vector<Duration> delays(std::vector<Duration> from, Span span) const;

  // By client: when it has a path of its own to a live relay.
  const std::vector<Spans>& direct() const { return direct_; }
  // By client: when it has any way to one; and the same without hidden addresses.
  std::vector<Spans> ways() const { return ways_by({}); }
  std::vector<Spans> public_ways() const { return ways_by({.hidden = false}); }
  // By relay: when a hidden address of the client has a path to it. Empty if it has none.
  const std::vector<Spans>& hidden_paths(uint32_t client) const { return hidden_paths_[client]; }
  // By relay: when that may answer the client's questions. Servers pass those on also where they
  // hear nothing, and nothing is owed by such a way. Empty if the plan has no hijack.
  const std::vector<Spans>& answered(uint32_t client) const { return answered_[client]; }
  const Spans& rogue(uint32_t client) const { return rogue_[client]; }

 private:
  struct Asker {
    Address address;
    KnownServers known;
  };

  std::vector<Spans> ways_by(Use use) const;
  void add_links(const Reach& reach, const Address& address, const KnownServers& known);
  void find_answered(const Reach& reach, const std::vector<Asker>& askers);

  const Plan& plan_;
  std::vector<Spans> direct_;
  std::vector<Spans> own_;  // With the paths of hidden addresses.
  std::vector<std::vector<Spans>> hidden_paths_;
  std::vector<std::vector<Spans>> paths_;  // By client and relay, without those.
  std::vector<Spans> live_;                // By relay.
  std::vector<std::vector<Spans>> answered_;
  std::vector<Spans> mute_;
  std::vector<Spans> rogue_;
};

// Gives each block marked `via_neighbours` to a pool with no path to a live relay but a lasting
// way, if there is one. Pools that cannot even send to a relay are preferred, and for every second
// such block, those that have a way only at a hidden address.
void choose_stranded_miners(Plan& plan, const Reach& reach, const Chains& chains);

}  // namespace tessera::scenario
