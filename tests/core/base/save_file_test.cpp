#include "base/save_file.h"

#include <fcntl.h>
#include <linux/posix_acl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "support/scratch.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

TEST(SaveFile, APipeIsWrittenToAndStays) {
  const Scratch scratch;
  const fs::path pipe = scratch / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  const Descriptor reader(open(pipe.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  save_file(pipe, bytes_of_text("new"));
  EXPECT_TRUE(fs::is_fifo(pipe));
  std::array<char, 8> got{};
  EXPECT_EQ(read(reader.get(), got.data(), got.size()), 3);
}

TEST(SaveFile, ADescriptorIsWrittenToWhereItStands) {
  const Scratch scratch;
  const fs::path file = scratch.write("file", "");
  const Descriptor shells(open(file.c_str(), O_WRONLY | O_CLOEXEC));
  fs::create_symlink("/dev/fd/" + std::to_string(shells.get()), scratch / "stdout");
  ASSERT_EQ(write(shells.get(), "<", 1), 1);
  save_file(scratch / "stdout", bytes_of_text("new"));
  ASSERT_EQ(write(shells.get(), ">", 1), 1);
  EXPECT_EQ(read_text(file), "<new>");
}

TEST(SaveFile, SoIsThatOfAnotherProcess) {
  const Scratch scratch;
  const fs::path file = scratch.write("file", "");
  Descriptor shared(open(file.c_str(), O_WRONLY | O_CLOEXEC));
  const pid_t shell = fork();
  ASSERT_GE(shell, 0);
  if (shell == 0) _exit(pause());
  const fs::path name = "/proc/" + std::to_string(shell) + "/fd/" + std::to_string(shared.get());
  EXPECT_NO_THROW(save_file(name, bytes_of_text("inherited")));
  EXPECT_EQ(write(shared.get(), ",", 1), 1);
  shared = {};
  EXPECT_NO_THROW(save_file(name, bytes_of_text("or not")));
  kill(shell, SIGKILL);
  waitpid(shell, nullptr, 0);
  EXPECT_EQ(read_text(file), "inherited,or not");
}

TEST(SaveFile, ALinkIsFollowedAndItsFileKeepsItsMode) {
  const Scratch scratch;
  fs::create_symlink("file", scratch / "link");
  save_file(scratch / "link", bytes_of_text("old"));
  fs::permissions(scratch / "file", fs::perms{0640});
  save_file(scratch / "link", bytes_of_text("new"));
  EXPECT_EQ(read_text(scratch / "file"), "new");
  EXPECT_EQ(fs::status(scratch / "file").permissions(), fs::perms{0640});
}

TEST(SaveFile, AFileKeepsItsAcl) {
  constexpr const char* kAcl = "system.posix_acl_access";
  const Scratch scratch;
  const fs::path file = scratch.write("file", "old");
  std::vector<uint32_t> acl{2};
  for (const uint32_t tag : {ACL_USER_OBJ, ACL_USER, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER})
    acl.insert(acl.end(), {tag | ACL_READ << 16, tag == ACL_USER ? getuid() : UINT32_MAX});
  const size_t bytes = std::span(acl).size_bytes();
  if (setxattr(file.c_str(), kAcl, acl.data(), bytes, 0) != 0 && errno == ENOTSUP)
    GTEST_SKIP() << "the file system has no ACLs";
  save_file(file, bytes_of_text("new"));
  std::vector<uint32_t> kept(acl.size());
  EXPECT_EQ(getxattr(file.c_str(), kAcl, kept.data(), bytes), bytes);
  EXPECT_EQ(kept, acl);
}

}  // namespace
}  // namespace tessera
