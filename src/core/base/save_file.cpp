#include "base/save_file.h"

#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <climits>
#include <fstream>

#include "base/durable.h"
#include "base/error.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAcl = "system.posix_acl_access";

void copy_access(const fs::path& from, int to) {
  const std::string doing = "cannot keep the permissions of " + from.string();
  struct stat old{};
  checked(stat(from.c_str(), &old), doing);
  Bytes acl(XATTR_SIZE_MAX);
  const ssize_t acl_bytes = getxattr(from.c_str(), kAcl, acl.data(), acl.size());
  if (acl_bytes < 0 && errno != ENODATA && errno != ENOTSUP) throw_errno(doing);
  const bool group_matters = (old.st_mode >> 3 & S_IRWXO) != (old.st_mode & S_IRWXO);
  const uid_t owner = geteuid() == 0 ? old.st_uid : geteuid();
  if (fchown(to, owner, old.st_gid) != 0 && group_matters) throw_errno(doing);
  fremovexattr(to, kAcl);  // It may have its folder's.
  checked(fchmod(to, old.st_mode & ALLPERMS), doing);
  if (acl_bytes > 0) checked(fsetxattr(to, kAcl, acl.data(), acl_bytes, 0), doing);
}

}  // namespace

void save_file(const fs::path& path, ByteView content) {
  const fs::file_status status = fs::status(path);
  if (fs::is_other(status)) {
    std::ofstream out(path, std::ios::binary);
    std::ranges::copy(content, std::ostreambuf_iterator(out));
    if (!out.flush()) throw_errno("cannot write " + path.string());
    return;
  }
  fs::path target = path;
  while (fs::is_symlink(target)) target = target.parent_path() / fs::read_symlink(target);
  if (!fs::is_regular_file(status)) return write_file(target, content);
  write_file(target, content, [&](int draft) { copy_access(target, draft); });
}

}  // namespace tessera
