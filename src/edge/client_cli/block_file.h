// Blocks and transactions in files, as people save them.
#pragma once

#include <filesystem>

#include "ledger/block.h"

namespace tessera::client_cli {

struct BlockFile {
  ledger::BlockPtr block;  // Null exactly if it is rejected.
  std::string rejection;   // Why no relay would take it.
};

// `content` is one block, raw or in hexadecimal of either case with white space anywhere. Throws
// InputError, naming `name`, if it is no block at all.
BlockFile decode_block(Bytes content, const std::string& name, const ledger::ChainParams& chain);
BlockFile read_block(const std::filesystem::path& path, const ledger::ChainParams& chain);

// One hexadecimal transaction a line; blank lines are skipped. Throws InputError with the line.
std::vector<ledger::TxPtr> read_transactions(const std::filesystem::path& path);

}  // namespace tessera::client_cli
