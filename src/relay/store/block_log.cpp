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
constexpr uint64_t kMaxEntriesPerSegment = 4096;
constexpr uint32_t kSegmentsAtOnce = 32;
constexpr std::string_view kPrefix = "blocks-";

std::string log_name(uint32_t segment) { return fmt::format("{}{:08}.log", kPrefix, segment); }
std::string index_name(uint32_t segment) { return fmt::format("{}{:08}.index", kPrefix, segment); }

std::set<uint32_t> segments_on(const Disk& disk) {
  std::set<uint32_t> segments;
  for (const std::string& name : disk.list(kPrefix)) {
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
  Commit commit{.header = reader.get<ledger::Header>(), .location = reader.get<Location>()};
  commit.hash = commit.header.hash();
  append(commit.note, read_sized(reader));
  return commit;
}

std::vector<Commit> read_all(ByteView encoded) {
  std::vector<Commit> commits;
  for (Reader reader(encoded); !reader.rest().empty();) commits.push_back(read_commit(reader));
  return commits;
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
  if (!newest.status.empty()) read_status(newest.status);
  next_mark_ = newest.next_mark;
  // An index is written only once the next segment exists.
  const bool damaged = newest.damaged || records_.disk().size(index_name(active_)) > 0;
  unindexed_[active_] = std::move(newest.commits);
  end_ = position_ = newest.end;
  entries_ = newest.entries;
  has_tail_ = records_.disk().size(log_name(active_)) > end_;
  needs_new_segment_ = false;
  if (damaged) report_damage();
}

// An index is the size of its segment, then the commits.
std::optional<Bytes> BlockLog::read_index(uint32_t segment) const {
  std::optional<Bytes> index = records_.read(index_name(segment), 0, RecordKind::index);
  if (!index || Reader(*index).get<uint64_t>() != records_.disk().size(log_name(segment))) {
    return std::nullopt;
  }
  return index;
}

void BlockLog::write_index(uint32_t segment, ByteView commits) const {
  Bytes index;
  append_plain(index, records_.disk().size(log_name(segment)));
  append(index, commits);
  records_.replace(index_name(segment), {{RecordKind::index, index}});
}

size_t BlockLog::mend_indexes(const Pace& pace) const {
  size_t mended = 0;
  for (uint32_t segment = first_; segment < first_unindexed_; ++segment) {
    pace(records_.disk().size(index_name(segment)));
    if (read_index(segment)) continue;
    const Scan scanned = scan(segment);
    pace(scanned.end);
    if (scanned.damaged) continue;
    write_index(segment, scanned.commits);
    ++mended;
  }
  return mended;
}

BlockLog::Scan BlockLog::scan(uint32_t segment) const {
  Scan result;
  const std::string name = log_name(segment);
  std::optional<uint64_t> marked;
  for (unsigned slot = 0; slot < kMarks; ++slot) {
    const std::optional<Bytes> mark = records_.read(name, slot * kMarkBytes, RecordKind::mark);
    if (!mark || Reader(*mark).get<uint64_t>() < marked) continue;
    marked = Reader(*mark).get<uint64_t>();
    result.next_mark = (slot + 1) % kMarks;
  }

  // A bad frame ends the scan: searching on for the next could find one forged inside a block.
  uint64_t offset = kMarks * kMarkBytes;
  uint64_t group_start = offset;
  bool group_sound = true;
  Bytes run;
  while (const std::optional<Frame> frame = records_.read_frame(name, offset)) {
    const std::optional<Bytes> payload = records_.read(name, offset, frame->kind);
    offset += sizeof(Frame) + frame->size;
    group_sound &= payload.has_value();
    if (frame->kind == RecordKind::run_commit && group_sound) {
      append(run, *payload);
      ++result.entries;
    }
    if (frame->kind != RecordKind::status && frame->kind != RecordKind::commit) continue;
    if (group_sound) {
      append(result.commits, run);
      Reader reader(*payload);
      if (frame->kind == RecordKind::commit) append(result.commits, encode(read_commit(reader)));
      if (!reader.rest().empty()) result.status.assign(reader.rest().begin(), reader.rest().end());
      result.damaged |= group_start != std::max(result.end, kMarks * kMarkBytes);
      result.end = offset;
    }
    ++result.entries;
    group_start = offset;
    group_sound = true;
    run.clear();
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

BlockLog::Listing BlockLog::list(uint32_t segment) const {
  Listing listing;
  const std::optional<Bytes> index = read_index(segment);
  if (!index) listing.scan = scan(segment);
  listing.commits =
      read_all(index ? ByteView(*index).subspan(sizeof(uint64_t)) : listing.scan->commits);
  return listing;
}

size_t BlockLog::estimate_commits() const {
  uint64_t bytes = 0;
  for (uint32_t segment = first_; segment < active_; ++segment) {
    bytes += records_.disk().size(index_name(segment));
  }
  if (bytes == 0) return entries_;
  const std::vector<Commit> sample = list(active_ - 1).commits;
  return bytes / encode(sample.empty() ? Commit{} : sample.back()).size() + entries_;
}

// Each batch of segments is read while the one before it is visited.
void BlockLog::read_commits(Workers& readers, const std::function<void(Commit&)>& visit) {
  if (active_ == 0) return;
  std::vector<Listing> visited;
  std::vector<Listing> next;
  for (uint32_t from = first_; from < active_ || !visited.empty(); from += visited.size()) {
    next.assign(std::min(kSegmentsAtOnce, active_ - from), {});
    readers.both(
        [&] {
          for (Listing& listing : visited) std::ranges::for_each(listing.commits, visit);
        },
        [&] { readers.in_parallel(next.size(), [&](size_t i) { next[i] = list(from + i); }); });
    for (uint32_t segment = from; Listing & listing : next) {
      if (listing.scan && listing.scan->damaged) report_damage();
      if (listing.scan) unindexed_[segment] = std::move(listing.scan->commits);
      ++segment;
    }
    visited.swap(next);
  }
  std::ranges::for_each(read_all(unindexed_[active_]), visit);
  first_unindexed_ = unindexed_.begin()->first;
  // A process that was killed may have left a whole group that is not yet durable.
  if (records_.disk().size(log_name(active_)) > 0) records_.disk().sync(log_name(active_));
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
  if (needs_new_segment_ || end_ >= segment_bytes_ || entries_ >= kMaxEntriesPerSegment)
    start_segment();
  while (unindexed_.size() > 1) {
    const auto& [segment, commits] = *unindexed_.begin();
    write_index(segment, commits);
    first_unindexed_ = unindexed_.erase(unindexed_.begin())->first;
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
  entries_ = 1;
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
  ++entries_;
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

Commit BlockLog::commit_block(const ledger::Block& block, ByteView note,
                              std::optional<ByteView> undo, std::optional<ByteView> state) {
  const Location location{active_, static_cast<uint32_t>(end_),
                          undo ? static_cast<uint32_t>(position_) : 0};
  if (undo) add_record({RecordKind::undo, *undo});
  Commit commit{block.header(), block.hash(), location, {note.begin(), note.end()}};
  const Bytes encoded = encode(commit);
  Bytes payload = encoded;
  if (state) append(payload, encode_status(first_, intact(*state)));
  finish_group({RecordKind::commit, payload});
  append(unindexed_[active_], encoded);
  if (state) state_ = intact(*state);
  return commit;
}

std::vector<Commit> BlockLog::commit_run(std::span<const Validated> run) {
  prepare_to_write();
  std::vector<Commit> commits;
  Bytes all;
  for (const auto& [block, note, undo] : run) {
    Location location{active_, static_cast<uint32_t>(position_)};
    add_record({RecordKind::body, block->bytes()});
    location.undo = static_cast<uint32_t>(position_);
    add_record({RecordKind::undo, undo});
    commits.push_back({block->header(), block->hash(), location, {note.begin(), note.end()}});
    const Bytes encoded = encode(commits.back());
    append(all, encoded);
    commits.size() < run.size() ? add_record({RecordKind::run_commit, encoded})
                                : finish_group({RecordKind::commit, encoded});
  }
  entries_ += run.size() - 1;
  append(unindexed_[active_], all);
  return commits;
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
