#include "aged_chain.h"

#include <openssl/evp.h>

#include "base/error.h"

namespace tessera {
namespace {

// Larger than any number of coins, so that its multiples meet each of them once.
constexpr uint64_t kPrime = 2'147'483'647;

}  // namespace

// Its txid is random but for the first bytes, which keep the coins in order and evenly spread.
miner::OwnCoin AgedChain::coin(uint64_t number) const {
  ledger::Hash txid = ledger::sha256({bytes_of(seed_), bytes_of(number)});
  Writer(txid.bytes).put(__builtin_bswap64(number * (UINT64_MAX / (coins_ + 1))));
  return {{txid, 0}, static_cast<uint32_t>(number % miner::kKeys), 10'000'000};
}

ledger::Hash AgedChain::send_snapshot(store::Chain& chain) const {
  ledger::Anchor anchor = ledger::Anchor::genesis(miner::long_chain_params());
  anchor.header.parent = anchor.header.hash();
  anchor.height = 1;
  anchor.work = anchor.work + anchor.work;
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> sha(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  EVP_DigestInit(sha.get(), EVP_sha256());
  Bytes piece;
  append_plain(piece, uint64_t{1});
  append_plain(piece, anchor);
  for (uint64_t number = 0, offset = 0; number < coins_; ++number) {
    const miner::OwnCoin own = coin(number);
    const Bytes script = miner::script_paying(own.key);
    const auto owner = Reader(ByteView(script).subspan(2)).get<ledger::KeyHash>();
    append_plain(piece, ledger::Coin{.at = own.at, .owner = owner, .value = own.value});
    if (piece.size() < (1 << 20) && number + 1 < coins_) continue;
    chain.receive_snapshot(std::exchange(offset, offset + piece.size()), piece);
    EVP_DigestUpdate(sha.get(), piece.data(), piece.size());
    piece.clear();
  }
  ledger::Hash digest;
  EVP_DigestFinal(sha.get(), digest.bytes.data(), nullptr);
  return digest;
}

std::vector<ledger::TxPtr> AgedChain::payments(size_t bytes) {
  std::deque<miner::OwnCoin> coins(bytes / miner::kBytesPerCoin);
  if (drawn_ + coins.size() > coins_) throw InputError("the run needs more --coins");
  for (miner::OwnCoin& own : coins) own = coin(drawn_++ * kPrime % coins_);
  const std::vector<miner::Draft> drafts =
      miner::Wallet(coins, coins.size(), drawn_).plan(bytes, false);
  std::vector<ledger::TxPtr> payments(drafts.size());
  workers_.for_each(drafts.size(),
                    [&](size_t i) { payments[i] = ledger::parse_transaction(drafts[i].sign()); });
  return payments;
}

ledger::TxPtr AgedChain::forgery() const {
  return ledger::parse_transaction(miner::Wallet({coin(coins_)}, 1, 0).give_away().sign());
}

ledger::BlockPtr AgedChain::block_on(const ledger::Anchor& parent,
                                     std::vector<ledger::TxPtr> payments) {
  miner::BlockParts parts{.header = parent.header, .transactions = std::move(payments)};
  parts.header.version = 4;
  parts.header.parent = parent.header.hash();
  ++parts.header.time;
  parts.coinbase = {.inputs = {{ledger::kNoOutPoint}}, .outputs = {{0, {miner::kOpReturn}}}};
  parts.coinbase.input_script = ledger::height_script(parent.height + 1);
  ledger::append_sized(parts.coinbase.input_script, bytes_of(++made_));
  return ledger::parse_block(miner::assemble(std::move(parts))).block;
}

}  // namespace tessera
