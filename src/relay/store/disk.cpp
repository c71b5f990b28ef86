#include "store/disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/files.h"
#include "store/bad_places.h"

namespace tessera::store {
namespace {

constexpr const char* kProbeFile = "probe";

class Directory final : public Disk {
 public:
  Directory(const std::filesystem::path& path, Syncs syncs) : path_(path), syncs_(syncs) {
    std::error_code error;
    std::filesystem::create_directories(path, error);
    fd_ = Descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (fd_.get() < 0) refuse(error ? error.value() : errno);
  }

  void claim() {
    if (::access(path_.c_str(), W_OK) != 0) refuse(errno);
    claimed_ = ::flock(fd_.get(), LOCK_EX | LOCK_NB) == 0;
    if (claimed_) return;
    require(errno == EWOULDBLOCK, "lock", ".");
    throw InputError("the data directory {} is in use by another process", path_.string());
  }

  std::vector<std::string> list() const override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_, error), end; entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) fail(error.value(), "list", ".");
    std::ranges::sort(names);
    return names;
  }

  uint64_t size(const std::string& name) const override {
    struct stat status{};
    require(::fstatat(fd_.get(), name.c_str(), &status, 0) == 0 || errno == ENOENT, "read", name);
    return status.st_size;
  }

  Bytes read(const std::string& name, uint64_t offset, size_t size) const override {
    const Descriptor file(::openat(fd_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
    require(file.get() >= 0 || errno == ENOENT, "read", name);
    Bytes bytes(file.get() >= 0 ? size : 0);
    size_t done = 0;
    while (done < bytes.size()) {
      const ssize_t got = TEMP_FAILURE_RETRY(
          ::pread(file.get(), bytes.data() + done, size - done, static_cast<off_t>(offset + done)));
      const int error = errno;
      if (got < 0 && !is_lost(error, name, offset + done)) fail(error, "read", name);
      if (got <= 0) break;
      done += got;
    }
    bad_places_.on_read(name, offset, done);
    bytes_read_ += done;
    bytes.resize(done);
    return bytes;
  }

  void drop_cached(const std::string& name) const override {
    const Descriptor file(::openat(fd_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  uint64_t bytes_read() const override { return bytes_read_; }

  void write(const std::string& name, uint64_t offset, ByteView bytes) override {
    const Descriptor file = open_for_writing(name);
    while (!bytes.empty()) {
      const ssize_t put =
          ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      require(put > 0, "write", name);
      offset += put;
      bytes = bytes.subspan(put);
    }
  }

  void truncate(const std::string& name, uint64_t size) override {
    const Descriptor file = open_for_writing(name);
    require(::ftruncate(file.get(), static_cast<off_t>(size)) == 0, "truncate", name);
  }

  void sync(const std::string& name) override {
    const Descriptor file = open_for_writing(name);
    require(syncs_ == Syncs::skipped || ::fdatasync(file.get()) == 0, "sync", name);
    if (!names_are_durable_) sync_directory();
  }

  void start_sync(const std::string& name) override {
    if (syncs_ == Syncs::skipped) return;
    ::sync_file_range(open_for_writing(name).get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }

  void rename(const std::string& from, const std::string& to) override {
    require(::renameat(fd_.get(), from.c_str(), fd_.get(), to.c_str()) == 0, "rename", from);
    sync_directory();
  }

  void remove(const std::string& name) override {
    require(::unlinkat(fd_.get(), name.c_str(), 0) == 0 || errno == ENOENT, "remove", name);
    sync_directory();
  }

 private:
  [[noreturn]] void fail(int error, std::string_view verb, const std::string& name) const {
    const std::string text = fmt::format("cannot {} {}: {}", verb, (path_ / name).string(),
                                         std::generic_category().message(error));
    if (error == EACCES || error == EPERM) throw AccessDenied(text);
    if (error == ENOSPC || error == EDQUOT) throw DiskFull(text);
    throw DiskError(text);
  }

  [[noreturn]] void refuse(int error) const {
    if (may_pass(error)) fail(error, "open", ".");
    throw InputError("cannot use the directory {}: {}", path_.string(),
                     std::generic_category().message(error));
  }

  void require(bool done, std::string_view verb, const std::string& name) const {
    if (!done) fail(errno, verb, name);
  }

  // EBADMSG and EUCLEAN are a file system's own failed checksums.
  bool is_lost(int error, const std::string& name, uint64_t offset) const {
    if (error != EIO && error != EBADMSG && error != EUCLEAN) return false;
    if (!bad_places_.on_failed(name, offset, monotonic_now())) return false;
    if (!claimed_) return true;  // It need not take writes, and nothing in it is the only copy.
    // It throws if the whole device is out.
    open_for_writing(kProbeFile);
    require(::unlinkat(fd_.get(), kProbeFile, 0) == 0 || errno == ENOENT, "remove", kProbeFile);
    sync_directory();
    return true;
  }

  void sync_directory() const {
    if (syncs_ == Syncs::skipped) return;
    if (!names_are_durable_) {
      const Descriptor parent(::openat(fd_.get(), "..", O_RDONLY | O_CLOEXEC));
      if (parent.get() >= 0) ::fsync(parent.get());
    }
    const bool synced = ::fsync(fd_.get()) == 0;
    names_are_durable_ = synced;
    require(synced, "sync", ".");
  }

  Descriptor open_for_writing(const std::string& name) const {
    Descriptor file(::openat(fd_.get(), name.c_str(), O_WRONLY | O_CLOEXEC));
    if (file.get() >= 0) return file;
    file = Descriptor(::openat(fd_.get(), name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
    require(file.get() >= 0, "write", name);
    sync_directory();
    return file;
  }

  std::filesystem::path path_;
  Syncs syncs_;
  Descriptor fd_;
  bool claimed_ = false;
  // Not at first: the directory may be new, and an earlier process may have died before syncing it.
  mutable std::atomic<bool> names_are_durable_ = false;
  mutable BadPlaces bad_places_;
  mutable std::atomic<uint64_t> bytes_read_ = 0;
};

}  // namespace

bool may_pass(int error) {
  return std::ranges::count(std::array{EIO, ENOMEM, EMFILE, ENFILE, ENOSPC, ESTALE}, error) > 0;
}

std::unique_ptr<Disk> open_directory(const std::filesystem::path& directory, Syncs syncs) {
  auto disk = std::make_unique<Directory>(directory, syncs);
  disk->claim();
  return disk;
}

std::unique_ptr<Disk> inspect_directory(const std::filesystem::path& directory) {
  return std::make_unique<Directory>(directory, Syncs::real);
}

}  // namespace tessera::store
