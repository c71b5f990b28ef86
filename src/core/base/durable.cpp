#include "base/durable.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>
#include <random>

#include "base/error.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

// A draft is .NAME.NUMBER.partial, and its writer holds a lock on it.
constexpr const char* kDrafts = ".*.+([0-9]).partial";

std::string draft_of(const std::string& name) {
  return fmt::format(".{}.{}.partial", name, std::random_device()());
}

// A file system merges syncs that wait at the same time. Without a thread it runs in get().
std::future<void> meanwhile(std::function<void()> sync) {
  return std::async(std::launch::async | std::launch::deferred, std::move(sync));
}

struct stat status_of(const Descriptor& file, const fs::path& path) {
  struct stat status{};
  checked(fstat(file.get(), &status), "cannot read " + path.string());
  return status;
}

// A folder's or a draft's failure is told as that of the file which the caller asked for.
void writing(const fs::path& path, const std::function<void(Folder&, const std::string&)>& write) {
  try {
    Folder folder(fs::absolute(path).parent_path());
    folder.remove_drafts();
    write(folder, path.filename());
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot write " + path.string());
  }
}

}  // namespace

Folder::Folder(fs::path path, Syncs syncs) : path_(std::move(path)), syncs_(syncs) {
  const std::string doing = "cannot open " + path_.string();
  folder_ = Descriptor(checked(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), doing));
}

void Folder::replace(const std::string& name, ByteView content, mode_t mode,
                     const PrepareDraft& prepare) {
  std::optional<DurableFile> draft;
  // Another process may take it for a dead one's in the moment before it is locked.
  do {
    draft.emplace(*this, draft_of(name), mode);
    flock(draft->file_.get(), LOCK_EX);
  } while (faccessat(descriptor(), draft->name_.c_str(), F_OK, 0) != 0 && errno == ENOENT);
  try {
    if (prepare) prepare(draft->file_.get());
    // It is given up at the first failure, so nothing need be remembered.
    if (!content.empty()) draft->apply(0, content);
    draft->sync_content();
    rename(draft->name_, name);
  } catch (const std::system_error& error) {
    unlinkat(descriptor(), draft->name_.c_str(), 0);
    throw std::system_error(error.code(), "cannot write " + (path_ / name).string());
  }
}

void Folder::rename(const std::string& from, const std::string& to) {
  const std::string doing = "cannot rename " + (path_ / from).string();
  checked(renameat(descriptor(), from.c_str(), descriptor(), to.c_str()), doing);
  sync_names();
}

void Folder::remove(const std::string& name) {
  const std::string doing = "cannot remove " + (path_ / name).string();
  if (unlinkat(descriptor(), name.c_str(), 0) != 0 && errno != ENOENT) throw_errno(doing);
  sync_names();
}

void Folder::sync_names() {
  const std::string doing = "cannot sync " + path_.string();
  if (syncs_ == Syncs::skipped || fsync(descriptor()) == 0) return;
  ++doubts_;
  throw_errno(doing);
}

// A parent that we may not read, or that is on another device, has no name of our making.
void Folder::sync_own_name() const {
  const std::string doing = "cannot sync the parent of " + path_.string();
  const Descriptor parent(openat(descriptor(), "..", O_RDONLY | O_CLOEXEC));
  if (parent.get() < 0 && errno == EACCES) return;
  checked(parent.get(), doing);
  if (status_of(parent, path_).st_dev == status_of(folder_, path_).st_dev)
    checked(fsync(parent.get()), doing);
}

void Folder::settle() {
  if (settled() || syncs_ == Syncs::skipped) return;
  const uint64_t doubts = doubts_;
  std::future<void> own_name = meanwhile([this] { sync_own_name(); });
  sync_names();
  own_name.get();
  settled_ = doubts;
}

void Folder::remove_drafts() const {
  std::error_code error;
  for (fs::directory_iterator entry(path_, error), end; entry != end; entry.increment(error)) {
    const fs::path& path = entry->path();
    if (fnmatch(kDrafts, path.filename().c_str(), FNM_EXTMATCH) != 0) continue;
    const Descriptor draft(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
    if (flock(draft.get(), LOCK_SH | LOCK_NB) == 0) unlink(path.c_str());
  }
}

DurableFile::DurableFile(Folder& folder, std::string name, mode_t mode)
    : folder_(folder), name_(std::move(name)) {
  constexpr int kFlags = O_WRONLY | O_CLOEXEC;
  int file = openat(folder_.descriptor(), name_.c_str(), kFlags);
  created_ = file < 0 && errno == ENOENT;
  if (created_) file = openat(folder_.descriptor(), name_.c_str(), kFlags | O_CREAT, mode);
  require(file >= 0);
  file_ = Descriptor(file);
}

// Any call may be the one that is told of an earlier write-back's failure.
void DurableFile::require(bool done) {
  if (done) return;
  const std::error_code error(errno, std::generic_category());
  failed_ = true;
  throw std::system_error(error, "cannot write " + (folder_.path() / name_).string());
}

void DurableFile::apply(uint64_t offset, ByteView bytes) {
  if (bytes.empty()) require(ftruncate(file_.get(), static_cast<off_t>(offset)) == 0);
  while (!bytes.empty()) {
    const ssize_t put = TEMP_FAILURE_RETRY(
        pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    require(put > 0);
    offset += put;
    bytes = bytes.subspan(put);
  }
}

// What it overwrites whole is forgotten, so only a record's newest content waits.
void DurableFile::write(uint64_t offset, ByteView bytes) {
  if (bytes.empty()) return;
  apply(offset, bytes);
  std::erase_if(unsynced_, [&](const Change& change) {
    return !change.bytes.empty() && change.offset >= offset &&
           change.offset + change.bytes.size() <= offset + bytes.size();
  });
  unsynced_.push_back({offset, {bytes.begin(), bytes.end()}});
}

// What is cut off is forgotten, so a write that is taken back and tried again piles nothing up.
void DurableFile::truncate(uint64_t size) {
  std::erase_if(unsynced_, [&](const Change& change) { return change.offset >= size; });
  for (Change& change : unsynced_)
    change.bytes.resize(std::min<uint64_t>(change.bytes.size(), size - change.offset));
  apply(size, {});
  unsynced_.push_back({size});
}

void DurableFile::start_sync() const {
  if (folder_.syncs_ == Syncs::real) sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

void DurableFile::sync_content() {
  if (failed_) {
    for (const auto& [offset, bytes] : unsynced_) apply(offset, bytes);
  }
  require(folder_.syncs_ == Syncs::skipped || fdatasync(file_.get()) == 0);
  unsynced_.clear();
  failed_ = false;
}

void DurableFile::sync() {
  std::future<void> name;
  if (folder_.syncs_ == Syncs::real && (created_ || !folder_.settled()))
    name = meanwhile([this] { folder_.settled() ? folder_.sync_names() : folder_.settle(); });
  sync_content();
  if (name.valid()) name.get();
  created_ = false;
}

void write_file(const fs::path& path, ByteView content, mode_t mode) {
  writing(path,
          [&](Folder& folder, const std::string& name) { folder.replace(name, content, mode); });
}

void write_file(const fs::path& path, ByteView content, const PrepareDraft& prepare) {
  writing(path, [&](Folder& folder, const std::string& name) {
    folder.replace(name, content, 0600, prepare);
  });
}

void keep_file(const fs::path& path, ByteView content) {
  const std::optional<Bytes> shown = try_read_file(path);
  if (!shown || !std::ranges::equal(*shown, content) || access(path.c_str(), W_OK) != 0)
    return write_file(path, content);
  writing(path, [&](Folder& folder, const std::string& name) {
    DurableFile file(folder, name);
    file.write(0, content);
    file.sync();
  });
}

void make_directory(const fs::path& path) {
  std::error_code error;
  const fs::path parent = fs::absolute(path).parent_path();
  if (!fs::exists(parent, error)) make_directory(parent);
  fs::create_directory(path, error);
  if (error) throw InputError("cannot make the directory {}: {}", path.string(), error.message());
  Folder folder(path);
  folder.remove_drafts();
  folder.settle();
}

}  // namespace tessera
