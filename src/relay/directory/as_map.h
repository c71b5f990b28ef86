// Which AS announces each network, from a prefix-to-AS file as CAIDA publishes it (pfx2as): one
// prefix a line, as address, length and AS, separated by tabs or spaces.
//
// The longest prefix decides. Of several origins ("1_2" or "1,2") the first counts, and prefixes
// longer than /24 or /48 are passed over. The whole Internet takes about 25 MB.
#pragma once

#include <filesystem>
#include <set>

#include "wire/networks.h"

namespace tessera::directory {

// After decompression. CAIDA's files for IPv4 and IPv6 are 30 MB together.
inline constexpr size_t kMostMapBytes = size_t{256} << 20;

class AsMap {
 public:
  // The files may be compressed. Throws InputError, naming the file and the line.
  static AsMap read(std::span<const std::filesystem::path> files);

  struct Origin {
    uint32_t as = 0;
    uint8_t length = 0;  // of the prefix
  };
  std::optional<Origin> origin_of(wire::Network network) const;
  std::optional<uint32_t> find(wire::Network network) const;
  // All that announce this prefix, if they are several.
  std::set<uint32_t> shared_origins_of(wire::Network first, uint8_t length) const;
  size_t prefixes() const { return prefixes_; }

 private:
  // Each holds until the next begins. AS 0 is none.
  std::vector<std::pair<wire::Network, Origin>> runs_;
  // All origins of the prefixes that have several, in order: first network, length, AS.
  std::vector<std::tuple<wire::Network, uint8_t, uint32_t>> shared_;
  size_t prefixes_ = 0;
};

}  // namespace tessera::directory
