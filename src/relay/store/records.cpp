#include "store/records.h"

#include <isa-l/crc64.h>

#include <utility>

#include "base/error.h"

namespace tessera::store {
namespace {

uint64_t checksum_of(ByteView bytes, uint64_t before = 0) {
  return crc64_ecma_refl(before, bytes.data(), bytes.size());
}

bool is_sound(const Frame& frame) {
  return frame.magic == Frame{}.magic && frame.checksum == frame.own_checksum();
}

bool is_known(uint16_t version) {
  return version >= kOldestFormatVersion && version <= kFormatVersion;
}

}  // namespace

uint64_t Frame::own_checksum() const {
  return checksum_of(bytes_of(*this).first(offsetof(Frame, checksum)));
}

Records::Records(Disk& disk, const ledger::ChainParams& params, bool external_validator)
    : disk_(&disk),
      chain_(Reader(params.genesis.hash().bytes).get<uint64_t>() + (external_validator ? 1 : 0)) {}

std::optional<Frame> Records::read_frame(const std::string& name, uint64_t offset) const {
  return believing_damage_twice([&] { return read_frame_once(name, offset); });
}

std::optional<Frame> Records::read_frame_once(const std::string& name, uint64_t offset) const {
  const Bytes bytes = disk_->read(name, offset, sizeof(Frame));
  if (bytes.size() < sizeof(Frame)) return std::nullopt;
  const auto frame = Reader(bytes).get<Frame>();
  if (!is_sound(frame)) {
    disk_->drop_cached(name);
    return std::nullopt;
  }
  if (!is_known(frame.version)) {
    throw InputError(
        "{} in the data directory has format version {}, but this program reads only up to {}; "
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

bool Records::is_ours(const Frame& frame) const {
  return is_sound(frame) && is_known(frame.version) && frame.chain == chain_;
}

std::optional<Bytes> Records::read(const std::string& name, uint64_t offset,
                                   RecordKind kind) const {
  const std::optional<Frame> frame = read_frame(name, offset);
  if (!frame || frame->kind != kind || frame->size > kMostRecordBytes) return std::nullopt;
  return believing_damage_twice([&]() -> std::optional<Bytes> {
    Bytes payload = disk_->read(name, offset + sizeof(Frame), frame->size);
    if (payload.size() == frame->size && checksum_of(payload) == frame->payload_checksum)
      return payload;
    disk_->drop_cached(name);
    return std::nullopt;
  });
}

void Records::write_frame(const std::string& name, uint64_t offset, Frame frame) const {
  frame.chain = chain_;
  frame.checksum = frame.own_checksum();
  disk_->write(name, offset, bytes_of(frame));
}

uint64_t Records::write(const std::string& name, uint64_t offset, RecordView record) const {
  write_frame(name, offset,
              {.kind = record.kind,
               .size = record.payload.size(),
               .payload_checksum = checksum_of(record.payload)});
  disk_->write(name, offset + sizeof(Frame), record.payload);
  return offset + sizeof(Frame) + record.payload.size();
}

void Records::replace(const std::string& name, std::initializer_list<RecordView> records) const {
  Draft draft(*this, name);
  uint64_t end = 0;
  for (const RecordView& record : records) end = draft.write(end, record);
  draft.keep_as(name);
}

void Draft::remove_left(Disk& disk, std::span<const std::string_view> prefixes) {
  for (const std::string& name : disk.list()) {
    const auto is_of = [&](std::string_view prefix) { return name.starts_with(prefix); };
    if (name.ends_with(kSuffix) && std::ranges::any_of(prefixes, is_of)) disk.remove(name);
  }
}

Draft::Draft(const Records& records, const std::string& name)
    : records_(records), name_(name + std::string(kSuffix)) {
  records.disk().truncate(name_, 0);
}

// On a full disk it would take the room that blocks need.
Draft::~Draft() {
  try {
    if (!kept_) records_.disk().remove(name_);
  } catch (...) {  // NOLINT(bugprone-empty-catch): the next draft of that name replaces it.
  }
}

uint64_t Draft::write(uint64_t offset, RecordView record) const {
  return records_.write(name_, offset, record);
}

void Draft::keep_as(const std::string& name) {
  records_.disk().sync(name_);
  records_.disk().rename(name_, name);
  kept_ = true;
}

void LongRecord::append(ByteView bytes) {
  Disk& disk = draft_.records_.disk();
  disk.write(draft_.name_, offset_ + sizeof(Frame) + frame_.size, bytes);
  frame_.payload_checksum = checksum_of(bytes, frame_.payload_checksum);
  const uint64_t before = std::exchange(frame_.size, frame_.size + bytes.size());
  if (before / kBulkSyncBytes != frame_.size / kBulkSyncBytes) disk.sync(draft_.name_);
}

uint64_t LongRecord::finish() {
  draft_.records_.write_frame(draft_.name_, offset_, frame_);
  return offset_ + sizeof(Frame) + frame_.size;
}

LongRecordReader::LongRecordReader(const Records& records, std::string name, uint64_t offset,
                                   RecordKind kind)
    : disk_(records.disk()),
      name_(std::move(name)),
      payload_offset_(offset + sizeof(Frame)),
      frame_(records.read_frame(name_, offset)) {
  if (frame_ && frame_->kind != kind) frame_.reset();
}

Bytes LongRecordReader::read(size_t size) {
  if (!frame_) return {};
  Bytes bytes =
      disk_.read(name_, payload_offset_ + done_, std::min<uint64_t>(size, frame_->size - done_));
  done_ += bytes.size();
  checksum_ = checksum_of(bytes, checksum_);
  return bytes;
}

bool LongRecordReader::sound() const {
  return frame_ && done_ == frame_->size && checksum_ == frame_->payload_checksum;
}

}  // namespace tessera::store
