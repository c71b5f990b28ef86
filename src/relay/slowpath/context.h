// What every part of the slow path shares.
#pragma once

#include <random>

#include "slowpath/clients/fronts.h"

namespace tessera::slowpath {

struct Context : Setup {
  explicit Context(Setup setup) : Setup(std::move(setup)), random(seed) {}

  const wire::Roster& roster() const { return *identity.roster; }
  const wire::SecretKey& signing_key() const {
    const wire::PublicKey& current = roster().find(identity.id)->keys.current;
    return *std::ranges::find(identity.keys, current, &wire::SecretKey::public_key);
  }
  void count(std::string_view event) { ++events[event]; }

  std::mt19937_64 random;
  WallTime wall{};         // as of the last advance()
  WallTime block_clock{};  // likewise; by this a block is too early
  std::map<std::string_view, uint64_t> events;
};

}  // namespace tessera::slowpath
