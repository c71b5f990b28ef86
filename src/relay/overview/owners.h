// Whose each block is. A site's, if it said that it had mined the block before the relay had heard
// of that from anyone else. To have brought it first proves nothing, but keeps the place for the
// same pool's claim.
//
// A block that is not validated yet may be made up. Each pool has room for kMostAwaited of those,
// so it can push out only its own.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "ledger/header_tree.h"
#include "wire/survey.h"

namespace tessera::overview {

struct Claim {
  enum class Proof : uint8_t {
    brought,    // The pool does not know who mined it.
    offer,      // It said so in an offer, or two peers agree that it did.
    signature,  // Any peer can check it.
  };
  ledger::Hash block;
  ledger::Height height = 0;  // 0 until the block is validated
  wire::PoolMark pool = 0;
  wire::SiteMark site = 0;
  Proof proof = Proof::brought;
  wire::Signature signature{};

  bool counts() const { return proof != Proof::brought; }
  wire::SignedLife life() const { return wire::with_signature({block, site, true}, signature); }

  TESSERA_FIELDS(block, height, pool, site, proof, signature)
};

class Owners {
 public:
  // As many as a bridge remembers.
  static constexpr size_t kMostAwaited = 256;

  const Claim* find(const ledger::Hash& block) const;
  // `in_time`: the relay has not heard of the block, or a peer has taken the claim.
  bool is_news(const Claim& claim, bool in_time) const;
  // It must be news.
  void take(const Claim& claim);
  void on_validated(const ledger::Entry& entry);

  void forget_below(ledger::Height height);
  void rename(wire::PoolMark from, wire::PoolMark to);
  // Its blocks stay its own, in case it is listed again.
  void forget_sites_of(wire::PoolMark pool);

  // Of the validated blocks.
  std::vector<Claim> all() const;
  // It grows with each change of those.
  uint64_t changes() const { return changes_; }

 private:
  boost::unordered_flat_map<ledger::Hash, Claim, std::hash<ledger::Hash>> claims_;
  std::map<wire::PoolMark, boost::circular_buffer_space_optimized<ledger::Hash>> awaited_;
  uint64_t changes_ = 0;
};

}  // namespace tessera::overview
