#include "store/records.h"

#include <isa-l/crc64.h>

#include "base/error.h"

namespace tessera::store {
namespace {

uint64_t checksum_of(ByteView bytes) { return crc64_ecma_refl(0, bytes.data(), bytes.size()); }

}  // namespace

uint64_t Frame::own_checksum() const {
  return checksum_of(bytes_of(*this).first(offsetof(Frame, checksum)));
}

Records::Records(Disk& disk, const ledger::ChainParams& params, bool external_validator)
    : disk_(&disk),
      chain_(Reader(params.genesis.hash().bytes).get<uint64_t>() + (external_validator ? 1 : 0)) {}

std::optional<Frame> Records::read_frame(const std::string& name, uint64_t offset) const {
  const auto frame = Reader(disk_->read(name, offset, sizeof(Frame))).get<Frame>();
  if (frame.magic != Frame{}.magic || frame.checksum != frame.own_checksum()) return std::nullopt;
  if (frame.version != kFormatVersion) {
    throw InputError(
        "{} in the data directory has format version {}, but this program reads only version {}; "
        "run the release that wrote it, or use an empty data directory",
        name, frame.version, kFormatVersion);
  }
  if (frame.chain != chain_) {
    throw InputError(
        "{} in the data directory belongs to another chain, or was written with another kind of "
        "validator; restore that setting, or use an empty data directory",
        name);
  }
  const uint64_t file_size = disk_->size(name);
  if (frame.size > file_size - std::min(file_size, offset + sizeof(Frame))) return std::nullopt;
  return frame;
}

std::optional<Bytes> Records::read(const std::string& name, uint64_t offset,
                                   RecordKind kind) const {
  const std::optional<Frame> frame = read_frame(name, offset);
  if (!frame || frame->kind != kind) return std::nullopt;
  Bytes payload = disk_->read(name, offset + sizeof(Frame), frame->size);
  if (payload.size() != frame->size || checksum_of(payload) != frame->payload_checksum) {
    return std::nullopt;
  }
  return payload;
}

uint64_t Records::write(const std::string& name, uint64_t offset, RecordView record) const {
  Frame frame{.kind = record.kind,
              .chain = chain_,
              .size = record.payload.size(),
              .payload_checksum = checksum_of(record.payload)};
  frame.checksum = frame.own_checksum();
  disk_->write(name, offset, bytes_of(frame));
  disk_->write(name, offset + sizeof(Frame), record.payload);
  return offset + sizeof(Frame) + record.payload.size();
}

void Records::replace(const std::string& name, std::initializer_list<RecordView> records) const {
  const std::string draft = name + ".new";
  try {
    disk_->truncate(draft, 0);
    uint64_t end = 0;
    for (const RecordView& record : records) end = write(draft, end, record);
    disk_->sync(draft);
    disk_->rename(draft, name);
  } catch (const DiskError&) {
    disk_->remove(draft);  // On a full disk it would take the room that blocks need.
    throw;
  }
}

}  // namespace tessera::store
