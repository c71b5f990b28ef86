#include "store/slot_file.h"

namespace tessera::store {
namespace {

Bytes numbered(uint64_t number, ByteView record) {
  Bytes slot;
  append_plain(slot, number);
  append(slot, record);
  return slot;
}

}  // namespace

// The two share no page.
uint64_t SlotFile::slot_bytes() const {
  return std::bit_ceil(sizeof(Frame) + sizeof writes_ + most_bytes_);
}

// A slot has the number of its write, and then the record.
Bytes SlotFile::read() {
  // A slot that only the cache has must not count: the next write would go over the one sound slot.
  records_.disk().drop_cached(name_);
  Bytes newest;
  for (const uint64_t offset : {uint64_t{0}, slot_bytes()}) {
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
  assert(record.size() <= most_bytes_);
  try {
    if (!std::exchange(tidied_, true))
      Draft::remove_left(records_.disk(), std::array{std::string_view(name_)});
    records_.write(name_, writes_ % 2 * slot_bytes(),
                   {RecordKind::status, numbered(writes_, record)});
    records_.disk().sync(name_);
  } catch (const DiskError&) {
    // A part of a page that cannot be read cannot be written either. A new file has other sectors.
    records_.disk().release(name_);
    return replace(record);
  }
  ++writes_;
}

void SlotFile::replace(ByteView record) {
  const uint64_t even = writes_ + writes_ % 2;
  records_.replace(name_, {{RecordKind::status, numbered(even, record)}});
  writes_ = even + 1;
}

}  // namespace tessera::store
