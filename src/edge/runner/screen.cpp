#include "runner/screen.h"

#include <fmt/format.h>

#include "ledger/header_tree.h"

namespace tessera::runner {

std::optional<std::string> screen(const ledger::ParsedBlock& parsed,
                                  const ledger::ChainParams& chain) {
  if (!parsed.block) return std::string(to_string(parsed.fault));
  const ledger::Block& block = *parsed.block;
  if (block.bytes().size() > chain.max_block_bytes) {
    return fmt::format("the block is too large: {} bytes, and the chain's size limit is {}",
                       block.bytes().size(), chain.max_block_bytes);
  }
  if (!ledger::has_claimed_work(block.header(), block.hash(), chain)) {
    return std::string(to_string(ledger::HeaderVerdict::no_work));
  }
  return std::nullopt;
}

}  // namespace tessera::runner
