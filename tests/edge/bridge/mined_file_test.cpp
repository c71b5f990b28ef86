#include "bridge/mined_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "bridge/kept_file.h"
#include "support/scratch.h"

namespace tessera::bridge {
namespace {

class Mined : public testing::Test {
 protected:
  static std::vector<ledger::Hash> hashes(size_t first, size_t count) {
    std::vector<ledger::Hash> all;
    all.reserve(count);
    for (size_t i = first; i < first + count; ++i) all.push_back(ledger::sha256(bytes_of(i)));
    return all;
  }
  void add(size_t first, size_t count) const {
    MinedFile file(state);
    for (const ledger::Hash& block : hashes(first, count)) file.add(block);
  }
  std::vector<ledger::Hash> stored() const { return MinedFile(state).stored(); }

  const Scratch scratch;
  const std::filesystem::path state = scratch / "";
};

TEST_F(Mined, KeepsTheNewestInOrderAndNeverGrows) {
  EXPECT_THAT(stored(), testing::IsEmpty());
  const uintmax_t size = file_size(state / "mined");
  add(0, 3);
  EXPECT_EQ(stored(), hashes(0, 3));
  add(3, 400);
  add(403, 111);
  EXPECT_EQ(stored(), hashes(514 - MinedFile::kKept, MinedFile::kKept));
  EXPECT_EQ(file_size(state / "mined"), size);
}

// Release 0.6.0 had it as a KeptFile.
TEST_F(Mined, OpensAnEarlierReleasesWhole) {
  for (const size_t count : {size_t{5}, MinedFile::kKept}) {
    KeptFile(state, "mined", "").keep(hashes(0, count));
    EXPECT_EQ(stored(), hashes(0, count));
    add(count, 1);
    const size_t dropped = count / MinedFile::kKept;
    EXPECT_EQ(stored(), hashes(dropped, count + 1 - dropped));
  }
}

TEST_F(Mined, DamageCostsOnlyTheHashThatItHits) {
  add(0, 3);
  std::fstream(state / "mined", std::ios::in | std::ios::out) << std::string(20, 'x');
  EXPECT_THAT(stored(), testing::IsSupersetOf(hashes(1, 2)));
}

}  // namespace
}  // namespace tessera::bridge
