#include "runner/screen.h"

#include <fmt/format.h>

#include "ledger/header_tree.h"

namespace tessera::runner {

std::optional<std::string> screen(const ledger::ParsedBlock& parsed,
                                  const ledger::ChainParams& chain) {
  if (parsed.fault == ledger::BodyFault::wrong_witness_commitment &&
      ledger::parse_block(parsed.refused, {}, ledger::kNoWitnessTime).block) {
    return fmt::format(
        "{}: it has none; if it is from before BIP 141, raise the roster's witness_time",
        to_string(parsed.fault));
  }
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
