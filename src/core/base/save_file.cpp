#include "base/save_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <climits>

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
  // Root reads a file whoever owns it.
  const uid_t owner = old.st_uid == 0 ? geteuid() : old.st_uid;
  const bool kept = (fchown(to, -1, old.st_gid) == 0 || (old.st_mode & S_IRWXG) == 0) &&
                    fchown(to, owner, -1) == 0;
  if (!kept && (old.st_mode & S_IROTH) == 0) {
    throw InputError("{} was not changed: its owner or group would lose it. Do this as root",
                     from.string());
  }
  fremovexattr(to, kAcl);  // It may have its folder's.
  checked(fchmod(to, old.st_mode & ALLPERMS), doing);
  if (acl_bytes > 0) checked(fsetxattr(to, kAcl, acl.data(), acl_bytes, 0), doing);
}

void write_to(int out, const fs::path& name, ByteView content) {
  if (write_whole(out, content) < content.size()) throw_errno("cannot write " + name.string());
}

void append_to(const fs::path& path, ByteView content) {
  const Descriptor out(checked(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC),
                               "cannot write " + path.string()));
  write_to(out.get(), path, content);
}

// Of any process.
bool names_a_descriptor(const fs::path& link) {
  const fs::path folder = fs::canonical(fs::absolute(link).parent_path());
  return folder.filename() == "fd" && folder.native().starts_with("/proc/");
}

bool is_open_as(int descriptor, const fs::path& file) {
  struct stat own{};
  struct stat named{};
  return fstat(descriptor, &own) == 0 && stat(file.c_str(), &named) == 0 &&
         own.st_dev == named.st_dev && own.st_ino == named.st_ino;
}

}  // namespace

void save_file(const fs::path& path, ByteView content) {
  fs::path target = path;
  const fs::file_status status = fs::status(path);  // It throws if the links form a loop.
  for (; fs::is_symlink(target); target = target.parent_path() / fs::read_symlink(target)) {
    if (!names_a_descriptor(target)) continue;
    // Opened anew, it would not share the shell's place in the file.
    const int number = std::stoi(target.filename());
    return is_open_as(number, target) ? write_to(number, path, content) : append_to(path, content);
  }
  if (fs::is_other(status)) return append_to(path, content);
  if (!fs::is_regular_file(status)) return write_file(target, content);
  write_file(target, content, [&](int draft) { copy_access(target, draft); });
}

}  // namespace tessera
