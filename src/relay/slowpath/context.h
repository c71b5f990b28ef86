// What every part of the slow path shares.
#pragma once

#include <random>

#include "slowpath/clients/fronts.h"
#include "wire/pool_mark.h"

namespace tessera::slowpath {

struct Context : Setup {
  explicit Context(Setup setup) : Setup(std::move(setup)), random(seed) { index_pools(); }

  void reload(Identity newer) {
    identity = std::move(newer);
    index_pools();
  }

  const wire::Roster& roster() const { return *identity.roster; }
  // Null unless it is listed. The keyring takes a new roster a moment before the slow path does.
  const wire::RosterPool* pool(wire::PoolMark mark) const {
    const auto found = pools_.find(mark);
    return found != pools_.end() ? found->second : nullptr;
  }
  const wire::SecretKey& signing_key() const {
    const wire::PublicKey& current = roster().find(identity.id)->keys.current;
    return *std::ranges::find(identity.keys, current, &wire::SecretKey::public_key);
  }
  void count(std::string_view event) { ++events[event]; }

  std::mt19937_64 random;
  WallTime wall{};         // as of the last advance()
  WallTime block_clock{};  // likewise; by this a block is too early
  std::map<std::string_view, uint64_t> events;

 private:
  void index_pools() {
    pools_.clear();
    for (const wire::RosterPool& each : roster().pools) pools_[wire::mark_of(each.name)] = &each;
  }

  std::map<wire::PoolMark, const wire::RosterPool*> pools_;
};

}  // namespace tessera::slowpath
