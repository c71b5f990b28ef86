// A client's file of headers is refused with an InputError and left as it was, or opens with the
// same tip each time. The input lists its records; their checksums and real headers are supplied.
#include "fuzz/input_file.h"
#include "miner/miner.h"
#include "runner/header_log.h"
#include "runner/stored.h"

namespace {

using namespace tessera;
using namespace tessera::runner;

Bytes make_file(Reader in, const ledger::ChainParams& chain) {
  static const auto kBlocks = miner::Miner(chain, {.block_bytes = 2000}).prefix();
  Bytes file;
  append_plain(file, FormatTag{});
  append_plain(file, chain.genesis.hash());
  append_plain(file, ledger::Anchor::genesis(chain));
  append_plain(file, checksum(file));
  while (!in.rest().empty()) {
    const size_t start = file.size();
    const auto step = in.get<uint8_t>();
    if (step < 0xf0) {
      append_plain(file, step < 0xe0 ? kBlocks[step % 8]->header() : in.get<ledger::Header>());
      append_plain(file, uint32_t{in.get<uint8_t>()});  // kind
      append_plain(file, uint32_t{in.get<uint8_t>()});  // flushed
      append_plain(file, checksum(ByteView(file).subspan(start)));
    } else if (step < 0xf8) {
      file[in.get<uint16_t>() % start] ^= 1;
    } else {
      append(file, in.take(in.get<uint8_t>()));
    }
  }
  return file;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const auto kChain = ledger::ChainParams::regtest();
  static const auto kRoot = ledger::Anchor::genesis(kChain);
  const Bytes content = make_file(Reader({data, size}), kChain);
  const std::filesystem::path file = input_file(content);
  std::optional<HeaderLog> log;
  try {
    log.emplace(file, kChain, kRoot);
  } catch (const InputError&) {
    assert(read_file(file) == content);
    return 0;
  }
  const ledger::Hash tip = log->content().tip->hash;
  const bool provisional = log->content().provisional;
  if (size % 2 == 0 && !provisional) log->shorten(kChain);
  log.emplace(file, kChain, kRoot);
  assert(log->content().tip->hash == tip && log->content().provisional == provisional);
  return 0;
}
