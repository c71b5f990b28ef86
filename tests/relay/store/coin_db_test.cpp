#include "store/coin_db.h"

#include <gtest/gtest.h>

#include "store/memory_disk.h"

namespace tessera::store {
namespace {

TEST(CoinDb, EveryVersionKeepsItsCoinsWhileTablesAreMerged) {
  for (const bool imported : {false, true}) {
    MemoryDisk disk;
    CoinDb db(disk, false);
    std::vector<ledger::OutPoint> written;
    std::vector<CoinDb::VersionPtr> versions;
    for (uint32_t number = 0; number < 10; ++number) {
      const ledger::Coin coin{.at = {ledger::sha256(bytes_of(number)), number}};
      const std::array changes{CoinDb::Change{&coin, true}};
      const bool in_two = imported && number == 0;
      if (in_two) db.write(changes, std::nullopt);
      versions.push_back(db.write(std::span(changes).first(in_two ? 0 : 1), coin.at.txid));
      written.push_back(coin.at);
    }
    for (size_t number = 0; number < versions.size(); ++number) {
      EXPECT_EQ(versions[number]->find(written).size(), number + 1);
      EXPECT_EQ(versions[number]->block(), written[number].txid);
    }
  }
}

}  // namespace
}  // namespace tessera::store
