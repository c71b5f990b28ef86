#include "runner/work_floor.h"

#include "runner/stored.h"

namespace tessera::runner {

WorkFloor::WorkFloor(std::filesystem::path path, const ledger::Hash& genesis)
    : path_(std::move(path)), genesis_(genesis) {
  if (!exists(path_)) return;
  const Bytes bytes = read_file(path_);
  if (!intact(bytes)) return;
  Reader in(bytes);
  read_format_tag(in, path_);
  if (in.get<ledger::Hash>() != genesis_) return;
  work_ = in.get<ledger::Work>();
  block_ = in.get<ledger::Hash>();
  reserved_ = true;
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
  const Descriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  return pwrite(file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes) &&
         fdatasync(file.get()) == 0;
}

}  // namespace tessera::runner
