// What commit 6f7cb8e kept for the restart rule outside the block log.
#include <gmock/gmock.h>

#include "slowpath/mesh/floor.h"
#include "store/slot_file.h"
#include "support/paths.h"

namespace tessera::slowpath {
namespace {

Bytes released(const std::string& name) {
  const auto disk =
      store::inspect_directory(TESSERA_SOURCE_DIR "/tests/relay/slowpath/release-6f7cb8e");
  return store::SlotFile(*disk, ledger::ChainParams::regtest(), name).read();
}

// Each regtest block has a work of 2, the genesis too.
TEST(ReleasedRecords, TheFloorsCopyHasTheWorkOfTheLastTip) {
  EXPECT_EQ(Floor::held_by(released("floor")), ledger::Work{{922}});
}

TEST(ReleasedRecords, ThePeersAnnouncementsAreRead) {
  const Bytes record = released("witnessed");
  Reader kept(record);
  for (const wire::RelayId peer : {1, 2}) {
    const auto announcement = wire::peek<wire::Announcement>(ledger::read_sized(kept)).value();
    EXPECT_EQ(announcement.relay, peer);
    EXPECT_EQ(announcement.holdings.height, 460);
  }
  EXPECT_TRUE(kept.finished());
}

TEST(ReleasedRecords, TheInvalidBranchIsRead) {
  EXPECT_EQ(Reader(released("rejected")).get<ledger::Hash>().hex(),
            "5422628e8eefdf3aec5cfab199e0d0bc7d95b38fa393121d3bc1921d543bbcc1");
}

}  // namespace
}  // namespace tessera::slowpath
