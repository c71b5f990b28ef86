#include "store/slot_file.h"

namespace tessera::store {
namespace {

constexpr uint64_t kSlotBytes = 1 << 17;

}  // namespace

// A slot has the number of its write, and then the record.
Bytes SlotFile::read() {
  Bytes newest;
  for (const uint64_t offset : {uint64_t{0}, kSlotBytes}) {
    const Bytes slot = records_.read(name_, offset, RecordKind::status).value_or(Bytes{});
    Reader reader(slot);
    const auto number = reader.get<uint64_t>();
    if (number < writes_ || !reader.ok()) continue;
    writes_ = number + 1;
    newest.assign(reader.rest().begin(), reader.rest().end());
  }
  return newest;
}

void SlotFile::write(ByteView record) {
  assert(record.size() <= kMostBytes);
  Bytes slot;
  append_plain(slot, writes_);
  append(slot, record);
  records_.write(name_, writes_ % 2 * kSlotBytes, {RecordKind::status, slot});
  records_.disk().sync(name_);
  ++writes_;
}

}  // namespace tessera::store
