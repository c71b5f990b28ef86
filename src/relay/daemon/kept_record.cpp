#include "daemon/kept_record.h"

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace tessera::daemon {

KeptRecord::KeptRecord(const std::filesystem::path& file, const ledger::ChainParams& params,
                       std::string what, Opening& opening)
    : what_(std::move(what)) {
  opening.read(what_, [&] {
    try {
      if (!disk_) disk_ = store::inspect_directory(file.parent_path());
    } catch (const InputError& error) {
      return warn(error);
    }
    found_ = file_.emplace(*disk_, params, file.filename()).read();
  });
}

void KeptRecord::warn(const std::exception& error) {
  if (!std::exchange(failing_, true)) spdlog::warn("{} is not kept: {}", what_, error.what());
}

void KeptRecord::write(ByteView record) {
  if (!file_) return;
  try {
    file_->write(record);
    failing_ = false;
  } catch (const store::DiskError& error) {
    warn(error);
  }
}

}  // namespace tessera::daemon
