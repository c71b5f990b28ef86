#include <fstream>

#include "base/error.h"
#include "store/fixture.h"

namespace tessera::store {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class RealDisk : public testing::Test {
 protected:
  RealDisk() {
    std::string pattern = testing::TempDir() + "tessera-store-XXXXXX";
    root_ = ::mkdtemp(pattern.data());
  }
  ~RealDisk() override { std::filesystem::remove_all(root_); }

  std::filesystem::path root_;
};

TEST_F(RealDisk, HoldsTheSameBytesAsTheDiskInMemory) {
  Options options = small_files();
  options.retain_blocks = 5;
  Rig rig(options);
  rig.grow(20);
  const auto disk = open_directory(root_ / "new" / "data");
  {
    Chain chain(*disk, rig.params, options);
    for (const BlockPtr& block : rig.blocks) ASSERT_THAT(chain.accept(block), IsAccepted());
  }
  ASSERT_EQ(disk->list(), rig.disk.list());
  for (const std::string& name : disk->list()) {
    EXPECT_EQ(disk->size(name), rig.disk.size(name)) << name;
    if (name.starts_with("coindb-")) continue;  // RocksDB gives each database a random name.
    EXPECT_EQ(disk->read(name, 0, 1 << 20), rig.disk.read(name, 0, 1 << 20)) << name;
  }
  std::ofstream(root_ / "new" / "data" / "blocks-notes.txt") << "an operator's own file";
  const Chain chain(*disk, rig.params, options);
  EXPECT_EQ(chain.opened(), Opened::intact);
  EXPECT_EQ(held_by(chain), held_by(*rig.chain));
}

TEST_F(RealDisk, HasOneUserAtATime) {
  auto first = open_directory(root_);
  EXPECT_THAT([&] { open_directory(root_); }, ThrowsMessage<InputError>(HasSubstr("in use")));
  first.reset();
  EXPECT_NO_THROW(open_directory(root_));
}

TEST_F(RealDisk, NamesWhatItCannotUse) {
  std::ofstream(root_ / "file") << "x";
  EXPECT_THAT([&] { open_directory(root_ / "file"); },
              ThrowsMessage<InputError>(HasSubstr("/file")));
  std::filesystem::create_directory(root_ / "folder");
  EXPECT_THAT([&] { open_directory(root_)->write("folder", 0, text("x")); },
              ThrowsMessage<DiskError>(HasSubstr("/folder")));
}

TEST(MemoryDisk, ACrashKeepsSyncedBytesAndDrawsTheFateOfOthers) {
  std::set<Bytes> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    MemoryDisk disk;
    disk.write("file", 0, text("a"));
    disk.sync("file");
    disk.write("file", 1, text("bc"));
    disk.write("file", 3, text("d"));
    disk.crash(seed);
    outcomes.insert(disk.read("file", 0, 10));
    EXPECT_EQ(disk.read("file", 0, 1), text("a"));
  }
  EXPECT_THAT(outcomes,
              testing::IsSupersetOf({text("a"), text("ab"), text("abcd"), Bytes{'a', 0, 0, 'd'}}));
}

}  // namespace
}  // namespace tessera::store
