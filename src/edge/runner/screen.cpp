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
  const ledger::HeaderVerdict work = ledger::check_work(block.header(), block.hash(), chain);
  if (work != ledger::HeaderVerdict::ok) return std::string(to_string(work));
  return std::nullopt;
}

}  // namespace tessera::runner
