// Headers that wait outside the tree, in bounded memory. When it is full, the party that holds most
// loses the one that it has not offered for longest.
#pragma once

#include <boost/unordered/unordered_map.hpp>
#include <list>
#include <map>
#include <set>

#include "ledger/header_tree.h"

namespace tessera::slowpath {

class LooseHeaders {
 public:
  explicit LooseHeaders(size_t capacity) : capacity_(capacity) {}

  // One that is held already goes to `party` if that holds less, so nobody can take another's
  // header down with its own.
  void add(const ledger::Hash& hash, const ledger::Anchor& anchor, uint64_t party);
  const ledger::Anchor* find(const ledger::Hash& hash) const;
  void erase(const ledger::Hash& hash);

 private:
  using Share = std::list<const ledger::Hash*>;  // the keys of `held_`, the oldest first
  struct Held {
    ledger::Anchor anchor;
    uint64_t party = 0;
    Share::iterator place;
  };
  size_t count_of(uint64_t party) const;

  size_t capacity_;
  boost::unordered_map<ledger::Hash, Held, std::hash<ledger::Hash>> held_;
  std::map<uint64_t, Share> shares_;
  std::set<std::pair<size_t, uint64_t>> by_count_;
};

}  // namespace tessera::slowpath
