#include "store/block_log.h"

#include <fmt/format.h>

#include <charconv>
#include <set>

namespace tessera::store {
namespace {

using ledger::append_sized;
using ledger::read_sized;

constexpr uint64_t kMarkBytes = sizeof(Frame) + sizeof(uint64_t);
constexpr unsigned kMarks = 2;
// Opening reads the newest segment record by record, so small blocks must end it too.
constexpr uint64_t kMaxGroupsPerSegment = 4096;
constexpr std::string_view kPrefix = "blocks-";

std::string log_name(uint32_t segment) { return fmt::format("{}{:08}.log", kPrefix, segment); }
std::string index_name(uint32_t segment) { return fmt::format("{}{:08}.index", kPrefix, segment); }

std::set<uint32_t> segments_on(const Disk& disk) {
  std::set<uint32_t> segments;
  for (const std::string& name : disk.list()) {
    if (!name.starts_with(kPrefix)) continue;
    uint32_t number = 0;
    std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), number);
    if (name == log_name(number) || name == index_name(number)) segments.insert(number);
  }
  return segments;
}

Bytes encode(const Commit& commit) {
  Bytes bytes;
  append_plain(bytes, commit.header);
  append_plain(bytes, commit.location);
  append_sized(bytes, commit.note);
  return bytes;
}

Commit read_commit(Reader& reader) {
  return {reader.get<ledger::Header>(), reader.get<Location>(), read_sized(reader)};
}

Bytes encode_status(uint32_t first_segment, const StoredState& state) {
  Bytes bytes;
  append_plain(bytes, first_segment);
  append_plain(bytes, state.status);
  append(bytes, state.bytes);
  return bytes;
}

StoredState intact(ByteView state) {
  return {StoredState::Status::intact, Bytes(state.begin(), state.end())};
}

}  // namespace

BlockLog::BlockLog(const Records& records, uint64_t segment_bytes)
    : records_(records), segment_bytes_(segment_bytes) {
  assert(segment_bytes <= UINT32_MAX / 2);  // Offsets have 32 bits.
  const std::set<uint32_t> segments = segments_on(records_.disk());
  if (segments.empty()) {
    first_ = 1;
    return;
  }
  active_ = *segments.rbegin();
  first_ = *segments.begin();

  // The newest segment says where the log starts, and its state is the one that counts.
  Scan newest = scan(active_);
  const uint32_t first = first_;
  StoredState state = state_;
  // An index is written only once the next segment exists.
  bool damaged = newest.damaged || records_.disk().size(index_name(active_)) > 0;
  for (uint32_t segment = first; segment < active_; ++segment) {
    if (has_sound_index(segment)) continue;
    Scan older = scan(segment);
    damaged |= older.damaged;
    unindexed_[segment] = std::move(older.commits);
  }
  first_ = first;
  state_ = std::move(state);
  unindexed_[active_] = std::move(newest.commits);
  end_ = position_ = newest.end;
  groups_ = newest.groups;
  has_tail_ = records_.disk().size(log_name(active_)) > end_;
  needs_new_segment_ = false;
  if (damaged) report_damage();
  // A process that was killed may have left a whole group that is not yet durable.
  if (records_.disk().size(log_name(active_)) > 0) records_.disk().sync(log_name(active_));
}

// An index is the size of its segment, then the commits.
bool BlockLog::has_sound_index(uint32_t segment) const {
  const std::optional<Bytes> index = records_.read(index_name(segment), 0, RecordKind::index);
  return index && Reader(*index).get<uint64_t>() == records_.disk().size(log_name(segment));
}

BlockLog::Scan BlockLog::scan(uint32_t segment) {
  const std::string name = log_name(segment);
  std::optional<uint64_t> marked;
  for (unsigned slot = 0; slot < kMarks; ++slot) {
    const std::optional<Bytes> mark = records_.read(name, slot * kMarkBytes, RecordKind::mark);
    if (!mark || Reader(*mark).get<uint64_t>() < marked) continue;
    marked = Reader(*mark).get<uint64_t>();
    if (segment == active_) next_mark_ = (slot + 1) % kMarks;
  }

  // A bad frame ends the scan: searching on for the next could find one forged inside a block.
  Scan result;
  uint64_t offset = kMarks * kMarkBytes;
  uint64_t group_start = offset;
  bool group_sound = true;
  while (const std::optional<Frame> frame = records_.read_frame(name, offset)) {
    const std::optional<Bytes> payload = records_.read(name, offset, frame->kind);
    offset += sizeof(Frame) + frame->size;
    group_sound &= payload.has_value();
    if (frame->kind != RecordKind::status && frame->kind != RecordKind::commit) continue;
    if (group_sound) {
      Reader reader(*payload);
      if (frame->kind == RecordKind::commit) append(result.commits, encode(read_commit(reader)));
      if (!reader.rest().empty()) read_status(reader.rest());
      result.damaged |= group_start != std::max(result.end, kMarks * kMarkBytes);
      result.end = offset;
    }
    ++result.groups;
    group_start = offset;
    group_sound = true;
  }
  result.damaged |= !marked || result.end < *marked;
  return result;
}

void BlockLog::read_status(ByteView payload) {
  Reader reader(payload);
  first_ = reader.get<uint32_t>();
  state_.status = reader.get<StoredState::Status>();
  state_.bytes.assign(reader.rest().begin(), reader.rest().end());
}

void BlockLog::for_each_commit(const std::function<void(const Commit&)>& visit) const {
  const auto visit_all = [&](Reader reader) {
    while (!reader.rest().empty()) visit(read_commit(reader));
  };
  for (uint32_t segment = first_; segment <= active_; ++segment) {
    if (const auto pending = unindexed_.find(segment); pending != unindexed_.end()) {
      visit_all(Reader(pending->second));
    } else if (const auto index = records_.read(index_name(segment), 0, RecordKind::index)) {
      visit_all(Reader(ByteView(*index).subspan(sizeof(uint64_t))));
    }
  }
}

std::optional<Bytes> BlockLog::read_body(Location location) const {
  return records_.read(log_name(location.segment), location.body, RecordKind::body);
}

std::optional<Bytes> BlockLog::read_undo(Location location) const {
  return records_.read(log_name(location.segment), location.undo, RecordKind::undo);
}

void BlockLog::report_damage() {
  state_.status = StoredState::Status::damaged;
  needs_new_segment_ = true;
}

void BlockLog::prepare_to_write() {
  if (!needs_new_segment_) drop_tail();
  if (needs_new_segment_ || end_ >= segment_bytes_ || groups_ >= kMaxGroupsPerSegment)
    start_segment();
  while (unindexed_.size() > 1) {
    const auto& [segment, commits] = *unindexed_.begin();
    Bytes index;
    append_plain(index, records_.disk().size(log_name(segment)));
    append(index, commits);
    records_.replace(index_name(segment), {{RecordKind::index, index}});
    unindexed_.erase(unindexed_.begin());
  }
}

void BlockLog::start_segment() {
  // If the file appears but the call fails, nothing more may go into the old segment.
  needs_new_segment_ = true;
  const Bytes status = encode_status(first_, state_);
  const uint64_t end = kMarks * kMarkBytes + sizeof(Frame) + status.size();
  const RecordView mark{RecordKind::mark, bytes_of(end)};
  records_.replace(log_name(active_ + 1), {mark, mark, {RecordKind::status, status}});
  unindexed_[++active_] = {};
  end_ = position_ = end;
  groups_ = 1;
  has_tail_ = needs_new_segment_ = false;
}

// Synced, because old bytes that outlived a crash behind newer ones would be read as frames.
void BlockLog::drop_tail() {
  position_ = end_;
  if (!has_tail_) return;
  records_.disk().truncate(log_name(active_), end_);
  records_.disk().sync(log_name(active_));
  has_tail_ = false;
}

void BlockLog::abandon() {
  try {
    if (!needs_new_segment_) drop_tail();
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): has_tail_ remembers.
  }
}

void BlockLog::add_record(RecordView record) {
  has_tail_ = true;
  position_ = records_.write(log_name(active_), position_, record);
}

void BlockLog::finish_group(RecordView last) {
  add_record(last);
  records_.disk().sync(log_name(active_));
  ++groups_;
  end_ = position_;
  has_tail_ = false;
  try {
    records_.write(log_name(active_), next_mark_ * kMarkBytes, {RecordKind::mark, bytes_of(end_)});
    next_mark_ = (next_mark_ + 1) % kMarks;
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the group itself is durable.
  }
}

void BlockLog::begin_block(ByteView body) {
  prepare_to_write();
  add_record({RecordKind::body, body});
  records_.disk().start_sync(log_name(active_));
}

Location BlockLog::commit_block(const ledger::Header& header, ByteView note,
                                std::optional<ByteView> undo, std::optional<ByteView> state) {
  const Location location{active_, static_cast<uint32_t>(end_),
                          undo ? static_cast<uint32_t>(position_) : 0};
  if (undo) add_record({RecordKind::undo, *undo});
  const Bytes commit = encode({header, location, note});
  Bytes payload = commit;
  if (state) append(payload, encode_status(first_, intact(*state)));
  finish_group({RecordKind::commit, payload});
  append(unindexed_[active_], commit);
  if (state) state_ = intact(*state);
  return location;
}

void BlockLog::write_state(ByteView state) {
  prepare_to_write();
  finish_group({RecordKind::status, encode_status(first_, intact(state))});
  state_ = intact(state);
}

std::vector<std::string> BlockLog::release_before(uint32_t segment) {
  prepare_to_write();
  finish_group({RecordKind::status, encode_status(segment, state_)});
  first_ = segment;
  std::vector<std::string> files;
  for (const uint32_t old : segments_on(records_.disk())) {
    if (old < segment) files.insert(files.end(), {log_name(old), index_name(old)});
  }
  return files;
}

}  // namespace tessera::store
