// What both the templates and the proof of publicity read in an answer to `getmempoolentry`.
#pragma once

#include "bridge/node_rpc.h"

namespace tessera::bridge {

// The size by which the node reckons a fee rate. Bitcoin Core 32 deprecates `vsize` for
// `vsize_adjusted`, and bcoin has only `size`. Nothing unless it is above zero.
inline std::optional<uint32_t> virtual_size_in(const nlohmann::json& entry) {
  for (const char* name : {"vsize_adjusted", "vsize", "size"}) {
    if (!entry.contains(name)) continue;
    const nlohmann::json& size = entry[name];
    if (!size.is_number_unsigned() || size == 0 || size > UINT32_MAX) break;
    return size.get<uint32_t>();
  }
  return std::nullopt;
}

}  // namespace tessera::bridge
