// The secrets that open sealed datagrams, laid out so that the kernel gate can use them too. This
// file uses no library.
#pragma once

#include "wire/envelope.h"

namespace tessera::fastpath {

enum class SenderKind : uint8_t { node, pool, peer };

struct KeyTable {
  // The current key, the next, and two retired ones whose tickets are still renewed.
  static constexpr uint32_t kMaxEpochs = 4;
  // A roster member has a session for each pair of its keys and the relay's: one, or four while
  // both change keys.
  static constexpr uint32_t kMaxSessions = 8192;
  // At most a quarter of the slots in use are taken, so a run of 32 is a chance of about 10^-9.
  static constexpr uint32_t kSlots = 4 * kMaxSessions;
  static constexpr uint32_t kMaxProbes = 32;

  struct Master {
    wire::Secret secret;
    uint64_t epoch;  // 0: unused

    // The port is left out, since a restart or a NAT changes it. The length keeps it apart from
    // secrets.
    constexpr uint64_t voucher_for(const wire::Endpoint& host, uint64_t id) const {
      wire::SipHash hash(secret);
      return hash.add(address_word(host, 0)).add(address_word(host, 1)).add(id).finish(24) | 1;
    }
  };
  struct Member {
    uint64_t id;  // 0: unused
    wire::Secret secret;
    uint64_t number;  // a pool's mark or a relay's id
    SenderKind kind;
  };

  Master masters[kMaxEpochs];  // the signing key's comes first
  uint64_t slot_mask;
  Member members[kSlots];

  // Ids are outputs of a hash, with the lowest bit set.
  constexpr uint64_t slot_of(uint64_t id, uint32_t probe) const {
    return ((id >> 1) + probe) & slot_mask & (kSlots - 1);
  }

  constexpr const Member* member(uint64_t id) const {
    for (uint32_t probe = 0; probe < kMaxProbes; ++probe) {
      const Member& candidate = members[slot_of(id, probe)];
      if (candidate.id == 0) break;
      if (candidate.id == id) return &candidate;
    }
    return nullptr;
  }

  constexpr const Master* master(uint16_t epoch) const {
    for (const Master& candidate : masters) {
      if (epoch != 0 && candidate.epoch == epoch) return &candidate;
    }
    return nullptr;
  }

  constexpr bool vouches(uint64_t voucher, const wire::Endpoint& host, uint64_t id) const {
    bool found = false;
    for (const Master& each : masters)
      found |= each.epoch != 0 && each.voucher_for(host, id) == voucher;
    return found;
  }
};

}  // namespace tessera::fastpath
