#include "daemon/kept_record.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/error.h"
#include "base/workers.h"

namespace tessera::daemon {
namespace {

std::optional<std::pair<dev_t, ino_t>> id_of(const std::filesystem::path& folder) {
  struct stat status{};
  if (stat(folder.c_str(), &status) != 0) return std::nullopt;
  return std::pair(status.st_dev, status.st_ino);
}

}  // namespace

slowpath::Written WriteLog::attempt(const std::function<void()>& write) try {
  write();
  failing = false;
  return {};
} catch (const std::runtime_error& error) {
  const std::string failure = fmt::format("{} is not kept: {}", what, error.what());
  if (!std::exchange(failing, true)) spdlog::warn("{}", failure);
  return {failure};
}

// A folder that cannot be used now may still have the record, so it is waited for.
void KeptRecord::open() try {
  file_.reset();
  if (!folder_id_) folder_id_ = id_of(path_.parent_path());
  if (!disk_) disk_ = store::inspect_directory(path_.parent_path());
  if (!folder_id_) folder_id_ = id_of(path_.parent_path());  // It has just been made.
  file_.emplace(*disk_, params_, path_.filename(), most_bytes_);
} catch (const InputError& error) {
  throw store::DiskError(error.what());
}

void KeptRecord::read_all(std::initializer_list<KeptRecord*> records, Opening& opening) {
  Workers(records.size()).in_parallel(records.size(), [&](size_t index) {
    KeptRecord* record = records.begin()[index];
    opening.read(record->log_.what, [record] {
      record->open();
      record->found_ = record->file_->read();
    });
  });
}

void KeptRecord::check_folder() const {
  const std::filesystem::path folder = path_.parent_path();
  if (const auto id = id_of(folder); id && folder_id_ && id != folder_id_)
    throw std::runtime_error(folder.string() +
                             " is another folder now, which the next start reads");
}

bool KeptRecord::has_unseen_content() try {
  return !seen_.empty() && !seen_.contains(file_->read());
} catch (const store::DiskError&) {
  return false;  // A bad sector must not keep the file from being replaced.
}

slowpath::Written KeptRecord::write(const std::filesystem::path& folder, ByteView record) {
  const std::filesystem::path path = folder / path_.filename();
  const bool moved = std::exchange(path_, path) != path;
  if (moved) folder_id_.reset();
  // After a failure the same folder may have been mounted anew.
  const bool anew = moved || log_.failing;
  if (!seen_.empty()) seen_.emplace(record.begin(), record.end());
  bool unseen = false;
  slowpath::Written written = log_.attempt([&] {
    if (anew) {
      disk_.reset();
      open();
    }
    check_folder();
    unseen = anew && !moved && has_unseen_content();
    if (unseen) throw std::runtime_error("another has turned up, which the next start reads");
    anew ? file_->replace(record) : file_->write(record);
  });
  if (unseen) throw std::runtime_error(written.failure);
  if (!written.durable()) check_folder();
  if (written.durable() && !seen_.empty()) seen_ = {Bytes(), Bytes(record.begin(), record.end())};
  return written;
}

}  // namespace tessera::daemon
