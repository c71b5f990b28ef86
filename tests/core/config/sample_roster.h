// A small roster, and the keys that it is made of.
#pragma once

#include <fmt/format.h>

#include "wire/roster.h"

namespace tessera::config {

inline wire::PublicKey key(uint16_t number) {
  return wire::SecretKey({static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8)})
      .public_key();
}

inline wire::RosterRelay relay(wire::RelayId id) {
  return {id,
          {key(id)},
          {*wire::parse_endpoint(fmt::format("192.0.2.{}:8400", id))},
          {*wire::parse_endpoint(fmt::format("[2001:db8::{}]:8401", id))}};
}

inline wire::Roster sample() {
  return {ledger::ChainParams::tessera(), {relay(0), relay(5)}, {{"north", {key(100)}}}};
}

}  // namespace tessera::config
