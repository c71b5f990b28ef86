#include "store/coin_image.h"

#include "base/error.h"
#include "store/records.h"

namespace tessera::store {
namespace {

using ledger::Coin;

struct Preamble {
  uint64_t version = kFormatVersion;
  ledger::Anchor anchor;
};

}  // namespace

CoinImage::CoinImage(const ledger::Anchor& anchor, const ledger::CoinSet& coins)
    : bytes_(sizeof(Preamble) + coins.size() * sizeof(Coin)) {
  Writer writer(bytes_);
  writer.put(Preamble{.anchor = anchor});
  for (const Coin& coin : coins) writer.put(coin);
}

void CoinImage::sort() {
  static_assert(sizeof(Preamble) % alignof(Coin) == 0);
  const std::span coins(reinterpret_cast<Coin*>(bytes_.data() + sizeof(Preamble)),
                        (bytes_.size() - sizeof(Preamble)) / sizeof(Coin));
  std::ranges::sort(coins, {}, &Coin::at);
}

std::optional<CoinImage> CoinImage::from_bytes(Bytes bytes) {
  Reader reader(bytes);
  const uint64_t version = reader.get<Preamble>().version;
  if (reader.ok() && version != kFormatVersion) {
    throw InputError("the snapshot has format version {}, but this program reads only version {}",
                     version, kFormatVersion);
  }
  if (!reader.ok() || reader.rest().size() % sizeof(Coin) != 0) return std::nullopt;
  return CoinImage(std::move(bytes));
}

ledger::Anchor CoinImage::anchor() const { return Reader(bytes_).get<Preamble>().anchor; }

ledger::CoinSet CoinImage::coins() const {
  Reader reader(bytes().subspan(sizeof(Preamble)));
  ledger::CoinSet coins;
  coins.reserve(reader.rest().size() / sizeof(Coin));
  while (!reader.finished()) coins.insert(reader.get<Coin>());
  return coins;
}

}  // namespace tessera::store
