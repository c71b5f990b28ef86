// Writes one valid chain as block files, for `tessera-client submit`.
//
// Each group of blocks goes to a folder of its own, after `prefix`, which funds the others. A file
// is named HEIGHT-HASH.raw, so that a shell lists parents first.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/error.h"
#include "base/files.h"
#include "miner/miner.h"

namespace tessera {
namespace {

using Group = std::tuple<std::string, size_t, size_t>;  // name, blocks, bytes of each

void write_chain(const std::filesystem::path& dir, const std::vector<Group>& groups,
                 miner::Options options) {
  for (const auto& [name, blocks, bytes] : groups) {
    options.block_bytes = std::max(options.block_bytes, bytes);
  }
  miner::Miner miner(ledger::ChainParams::tessera(), options);
  size_t height = 0;
  const auto write = [&](const std::string& group, const ledger::Block& block) {
    create_directories(dir / group);
    const std::string name = fmt::format("{:06}-{}.raw", ++height, block.hash().hex());
    write_file(dir / group / name, block.bytes());
  };
  for (const ledger::BlockPtr& block : miner.prefix()) write("prefix", *block);
  for (const auto& [name, blocks, bytes] : groups) {
    for (size_t i = 0; i < blocks; ++i) {
      write(name, *miner.mine({.bytes = bytes, .huge_transactions = name == "huge"}).block);
    }
  }
}

}  // namespace
}  // namespace tessera

int main(int argc, char** argv) try {
  CLI::App app("Writes a chain of valid blocks as files.");
  std::filesystem::path dir;
  std::vector<tessera::Group> groups;
  tessera::miner::Options options{.threads = 8};
  app.add_option("dir", dir)->required();
  app.add_option("--group", groups, "NAME BLOCKS BYTES. The group `huge` has 100 KB transactions.");
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  tessera::write_chain(dir, groups, options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return tessera::kExitBadInput;
}
