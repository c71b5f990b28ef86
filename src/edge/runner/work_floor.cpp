#include "runner/work_floor.h"

#include "runner/stored.h"

namespace tessera::runner {

WorkFloor::WorkFloor(std::filesystem::path path, const ledger::Hash& genesis, Syncs syncs)
    : path_(std::move(path)), genesis_(genesis), syncs_(syncs) {
  if (!exists(path_)) return;
  const Bytes bytes = read_file(path_);
  if (!intact(bytes)) return;
  Reader in(bytes);
  read_format_tag(in, path_);
  if (in.get<ledger::Hash>() != genesis_) return;
  work_ = in.get<ledger::Work>();
  block_ = in.get<ledger::Hash>();
}

void WorkFloor::raise(const ledger::Work& work, const ledger::Hash& block) {
  if (work > work_ && write(work, block)) std::tie(work_, block_) = std::tie(work, block);
}

void WorkFloor::reserve() { reserved_ = reserved_ || write(work_, block_); }

bool WorkFloor::write(const ledger::Work& work, const ledger::Hash& block) const {
  Bytes bytes;
  append_plain(bytes, FormatTag{});
  append_plain(bytes, genesis_);
  append_plain(bytes, work);
  append_plain(bytes, block);
  append_plain(bytes, checksum(bytes));
  try {
    Folder folder(absolute(path_).parent_path(), syncs_);
    DurableFile file(folder, path_.filename());
    file.write(0, bytes);
    file.sync();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace tessera::runner
