#include "store/disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "store/bad_places.h"

namespace tessera::store {
namespace {

constexpr const char* kProbeFile = "probe";

[[noreturn]] void fail(int error, const std::string& text) {
  if (error == EACCES || error == EPERM) throw AccessDenied(text);
  if (error == ENOSPC || error == EDQUOT) throw DiskFull(text);
  throw DiskError(text);
}

[[noreturn]] void refuse(int error, const std::filesystem::path& path) {
  const std::string why = std::generic_category().message(error);
  if (may_pass(error)) fail(error, fmt::format("cannot open {}: {}", path.string(), why));
  throw InputError("cannot use the directory {}: {}", path.string(), why);
}

Folder open_folder(const std::filesystem::path& path, Syncs syncs) {
  std::error_code made;
  std::filesystem::create_directories(path, made);
  try {
    return Folder(path, syncs);
  } catch (const std::system_error& error) {
    refuse(made ? made.value() : error.code().value(), path);
  }
}

void as_disk_error(const auto& action) {
  try {
    action();
  } catch (const std::system_error& error) {
    fail(error.code().value(), error.what());
  }
}

class Directory final : public Disk {
 public:
  Directory(const std::filesystem::path& path, Syncs syncs)
      : path_(path), folder_(open_folder(path, syncs)) {}

  void claim() {
    if (::access(path_.c_str(), W_OK) != 0) refuse(errno, path_);
    claimed_ = ::flock(folder_.descriptor(), LOCK_EX | LOCK_NB) == 0;
    if (claimed_) return folder_.remove_drafts();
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
    if (error) fail_to(error.value(), "list", ".");
    std::ranges::sort(names);
    return names;
  }

  uint64_t size(const std::string& name) const override {
    struct stat status{};
    require(::fstatat(folder_.descriptor(), name.c_str(), &status, 0) == 0 || errno == ENOENT,
            "read", name);
    return status.st_size;
  }

  Bytes read(const std::string& name, uint64_t offset, size_t size) const override {
    const Descriptor file(::openat(folder_.descriptor(), name.c_str(), O_RDONLY | O_CLOEXEC));
    require(file.get() >= 0 || errno == ENOENT, "read", name);
    Bytes bytes(file.get() >= 0 ? size : 0);
    size_t done = 0;
    while (done < bytes.size()) {
      const ssize_t got = TEMP_FAILURE_RETRY(
          ::pread(file.get(), bytes.data() + done, size - done, static_cast<off_t>(offset + done)));
      const int error = errno;
      if (got < 0 && !is_lost(error, name, offset + done)) fail_to(error, "read", name);
      if (got <= 0) break;
      done += got;
    }
    bad_places_.on_read(name, offset, done);
    bytes_read_ += done;
    bytes.resize(done);
    return bytes;
  }

  void drop_cached(const std::string& name) const override {
    const Descriptor file(::openat(folder_.descriptor(), name.c_str(), O_RDONLY | O_CLOEXEC));
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  uint64_t bytes_read() const override { return bytes_read_; }

  uint64_t room() const override {
    struct statvfs status{};
    require(::fstatvfs(folder_.descriptor(), &status) == 0, "read", ".");
    return status.f_blocks == 0 ? UINT64_MAX : status.f_bavail * status.f_frsize;
  }

  void write(const std::string& name, uint64_t offset, ByteView bytes) override {
    change(name, [&](DurableFile& file) { file.write(offset, bytes); });
  }

  void truncate(const std::string& name, uint64_t size) override {
    change(name, [&](DurableFile& file) { file.truncate(size); });
  }

  void sync(const std::string& name) override {
    change(name, [&](DurableFile& file) { file.sync(); });
    release(name);
  }

  void start_sync(const std::string& name) override {
    change(name, [](const DurableFile& file) { file.start_sync(); });
  }

  void release(const std::string& name) override {
    std::unique_lock lock(mutex_);
    const auto closed_after_the_lock = unsynced_.extract(name);
    lock.unlock();
  }

  void rename(const std::string& from, const std::string& to) override {
    release(from);
    release(to);
    as_disk_error([&] { folder_.rename(from, to); });
  }

  void remove(const std::string& name) override {
    release(name);
    as_disk_error([&] { folder_.remove(name); });
  }

 private:
  void change(const std::string& name, const std::function<void(DurableFile&)>& action) {
    as_disk_error([&] {
      std::unique_lock lock(mutex_);
      const auto found = unsynced_.find(name);
      std::shared_ptr<DurableFile> file = found != unsynced_.end() ? found->second : nullptr;
      lock.unlock();
      if (!file) {
        file = std::make_shared<DurableFile>(folder_, name);
        const std::lock_guard again(mutex_);
        unsynced_.emplace(name, file);
      }
      action(*file);
    });
  }

  [[noreturn]] void fail_to(int error, std::string_view verb, const std::string& name) const {
    fail(error, fmt::format("cannot {} {}: {}", verb, (path_ / name).string(),
                            std::generic_category().message(error)));
  }

  void require(bool done, std::string_view verb, const std::string& name) const {
    if (!done) fail_to(errno, verb, name);
  }

  // EBADMSG and EUCLEAN are a file system's own failed checksums.
  bool is_lost(int error, const std::string& name, uint64_t offset) const {
    if (error != EIO && error != EBADMSG && error != EUCLEAN) return false;
    if (!bad_places_.on_failed(name, offset, monotonic_now())) return false;
    if (!claimed_) return true;  // It need not take writes, and nothing in it is the only copy.
    // It throws if the whole device is out.
    as_disk_error([&] {
      DurableFile(folder_, kProbeFile).sync();
      folder_.remove(kProbeFile);
    });
    return true;
  }

  std::filesystem::path path_;
  mutable Folder folder_;
  std::mutex mutex_;
  // A file is open from its first change until its sync, so an idle disk can be made read-only.
  std::map<std::string, std::shared_ptr<DurableFile>> unsynced_;
  bool claimed_ = false;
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
