#include "settings/shared_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"

namespace tessera::settings {
namespace {

// Excludes other processes from the whole file.
class FileLock {
 public:
  explicit FileLock(int file) : file_(file) {
    checked(lockf(file_, F_LOCK, 0), "cannot lock the settings");
  }
  FileLock(const FileLock&) = delete;
  ~FileLock() { [[maybe_unused]] const int ignored = lockf(file_, F_ULOCK, 0); }

 private:
  int file_;
};

}  // namespace

void write_shared(int memory_file, ByteView bytes) {
  const FileLock lock(memory_file);
  checked(ftruncate(memory_file, static_cast<off_t>(bytes.size())), "cannot pass the settings on");
  checked(pwrite(memory_file, bytes.data(), bytes.size(), 0), "cannot pass the settings on");
}

Bytes read_shared(int memory_file) {
  const FileLock lock(memory_file);
  struct stat status{};
  checked(fstat(memory_file, &status), "cannot read the inherited settings");
  Bytes bytes(static_cast<size_t>(status.st_size));
  checked(pread(memory_file, bytes.data(), bytes.size(), 0), "cannot read the inherited settings");
  return bytes;
}

}  // namespace tessera::settings
