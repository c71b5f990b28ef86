// What a node's answer to `submitblock` says. Only words that are known to name a fault count as
// one: btcd reports a full disk in the same form as a forged signature.
#pragma once

#include <cstdint>
#include <string_view>

namespace tessera::validator {

enum class Meaning : uint8_t {
  taken,           // It has the block now, or had it. That says nothing of its validity.
  parent_missing,  // The node is behind, or on another chain.
  too_early,       // by the node's clock
  fault,           // in Bitcoin Core's or bcoin's words
  fault_in_prose,  // in btcd's, which may be about a descendant that it had kept as an orphan
  fault_in_bytes,  // of size or encoding, which the witnesses may be the cause of
  witness_fault,   // Another body with the same hash may be valid.
  unknown,
};

// `words` are empty for null, and lack the "rejected: " that btcd and bcoin put first.
Meaning meaning_of(std::string_view words);

}  // namespace tessera::validator
