// What becomes of a datagram at the relay's door. The kernel gate and the fast path use the same
// names. This file uses no library.
#pragma once

#include "wire/envelope.h"

namespace tessera::fastpath {

enum class Verdict : uint8_t {
  accepted,
  malformed,    // wrong version, length or content
  misdirected,  // a type, or a kind of sender, that this port does not take
  unproven,     // no valid pass or cookie
  forged,       // wrong MAC, or an unknown key
  repeated,     // seen before
  over_budget,  // its kind of traffic has had all that it may
};
inline constexpr size_t kVerdicts = 7;
inline constexpr const char* kVerdictNames[kVerdicts] = {
    "accepted", "malformed", "misdirected", "unproven", "forged", "repeated", "over_budget"};

}  // namespace tessera::fastpath
