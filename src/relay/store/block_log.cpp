#include "store/block_log.h"

#include <fmt/format.h>

#include <charconv>
#include <set>

namespace tessera::store {
namespace {

// Opening reads the newest segment record by record, so small blocks must end it too.
constexpr uint64_t kMaxEntriesPerSegment = 4096;
// Pruning frees whole segments. So one that is longer than this ends at a share of those before it,
// or a small disk could fill with a single one. The limit of the options then holds from 1 GiB on.
constexpr uint64_t kSmallSegmentBytes = 4 << 20;
constexpr uint64_t kOlderBytesPerByte = 4;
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

// In the order of the log, each once.
void merge_into(std::vector<Commit>& commits, std::vector<Commit> more) {
  std::ranges::move(more, std::back_inserter(commits));
  std::ranges::stable_sort(commits, {}, &Commit::location);
  const auto repeats = std::ranges::unique(commits, {}, &Commit::location);
  commits.erase(repeats.begin(), repeats.end());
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
  LogFile::Scan newest = file(active_).scan();
  if (!newest.status.empty()) read_status(newest.status);
  next_mark_ = newest.next_mark;
  // An index is written only once the next segment exists.
  const bool damaged = newest.damaged || records_.disk().size(index_name(active_)) > 0;
  unindexed_[active_] = std::move(newest.commits);
  set_end(newest.end);
  entries_ = newest.entries;
  has_tail_ = records_.disk().size(log_name(active_)) > end_;
  // Older programs look at the newest segment's first frame, and must refuse what is written now.
  needs_new_segment_ = newest.outdated;
  if (damaged) report_damage();

  marked_ = newest.marked;
}

LogFile BlockLog::file(uint32_t segment) const { return {records_, log_name(segment)}; }

void BlockLog::set_end(uint64_t end) {
  end_ = position_ = end;
  newest_ = {active_, static_cast<uint32_t>(end)};
}

// An index is the size of its segment, then the commits.
std::optional<BlockLog::Index> BlockLog::read_index(uint32_t segment) const {
  const std::optional<Frame> frame = records_.read_frame(index_name(segment), 0);
  const std::optional<Bytes> bytes = records_.read(index_name(segment), 0, RecordKind::index);
  if (!frame || !bytes) return std::nullopt;
  Reader reader(*bytes);
  if (reader.get<uint64_t>() != records_.disk().size(log_name(segment))) return std::nullopt;
  return Index{store::read_commits(reader.rest()), frame->version != kFormatVersion};
}

void BlockLog::write_index(uint32_t segment, std::span<const Commit> commits) const {
  Bytes index;
  append_plain(index, records_.disk().size(log_name(segment)));
  append(index, encode(commits));
  records_.replace(index_name(segment), {{RecordKind::index, index}});
}

size_t BlockLog::mend_indexes(const Known& known, const Pace& pace) const {
  size_t mended = 0;
  for (uint32_t segment = first_; segment < first_unindexed_; ++segment) {
    pace(records_.disk().size(index_name(segment)));
    const std::optional<Index> index = read_index(segment);
    if (index && !index->outdated) continue;
    Listing listing = list(segment);
    if (!listing.indexed) pace(records_.disk().size(log_name(segment)));
    if (listing.damaged) merge_into(listing.commits, known(segment));
    if (segment < first_) continue;  // It has been pruned meanwhile.
    write_index(segment, listing.commits);
    if (!index) ++mended;
  }
  return mended;
}

void BlockLog::read_status(ByteView payload) {
  Reader reader(payload);
  first_ = reader.get<uint32_t>();
  state_.status = reader.get<StoredState::Status>();
  state_.bytes.assign(reader.rest().begin(), reader.rest().end());
}

BlockLog::Listing BlockLog::list(uint32_t segment) const {
  std::optional<Index> index = read_index(segment);
  if (index && !(index->outdated && file(segment).may_have_more_than(index->commits)))
    return {.commits = std::move(index->commits), .indexed = true};
  LogFile::Scan scan = file(segment).scan();
  if (index) merge_into(scan.commits, std::move(index->commits));
  // Damage behind a sound index was reported before that was written.
  return {.commits = std::move(scan.commits), .damaged = scan.damaged && !index};
}

size_t BlockLog::estimate_commits() const {
  uint64_t bytes = 0;
  for (uint32_t segment = first_; segment < active_; ++segment) {
    bytes += records_.disk().size(index_name(segment));
  }
  if (bytes == 0) return entries_;
  std::vector<Commit> sample = read_index(active_ - 1).value_or(Index{}).commits;
  sample.resize(1);
  return bytes / encode(sample).size() + entries_;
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
      if (listing.damaged) report_damage();
      if (!listing.indexed) unindexed_[segment] = listing.commits;
      ++segment;
    }
    visited.swap(next);
  }
  for (Commit commit : unindexed_[active_]) visit(commit);
  first_unindexed_ = unindexed_.begin()->first;
  // A process that was killed may have left a whole group that is not yet durable.
  file(active_).write_again(marked_, end_);
  if (records_.disk().size(log_name(active_)) > 0) records_.disk().sync(log_name(active_));
}

bool BlockLog::note_soundness(uint32_t segment, bool sound) const {
  if (!sound && segment == newest_.load().segment) broken_ = segment;
  return sound;
}

std::optional<Bytes> BlockLog::read_body(Location location) const {
  auto body = records_.read(log_name(location.segment), location.body, RecordKind::body);
  note_soundness(location.segment, body.has_value());
  return body;
}

std::optional<Bytes> BlockLog::read_undo(Location location) const {
  if (location.undo == 0) return std::nullopt;
  auto undo = records_.read(log_name(location.segment), location.undo, RecordKind::undo);
  note_soundness(location.segment, undo.has_value());
  return undo;
}

bool BlockLog::has_commit(Location location) const {
  return note_soundness(location.segment, file(location.segment).has_commit(location));
}

bool BlockLog::check_newest() const {
  const auto [segment, end] = newest_.load();
  return note_soundness(segment, file(segment).is_framed_up_to(end));
}

void BlockLog::report_damage() {
  state_.status = StoredState::Status::damaged;
  needs_new_segment_ = true;
}

void BlockLog::prepare_to_append() {
  if (end_ > 0 && records_.disk().size(log_name(active_)) < end_) {
    suspects_ = unindexed_[active_];
    broken_ = active_;
  }
  // One that has nothing yet is kept, or an error that lasts would make segments without end.
  needs_new_segment_ |= is_broken() || (refuses_writes_ && entries_ > 1);
  needs_new_segment_ ? start_segment() : drop_tail();
}

bool BlockLog::is_due_to_end() const {
  if (end_ >= segment_bytes_ || entries_ >= kMaxEntriesPerSegment) return true;
  if (end_ < kSmallSegmentBytes) return false;
  uint64_t older = 0;
  for (uint32_t segment = active_; segment > first_ && older <= kOlderBytesPerByte * end_;)
    older += records_.disk().size(log_name(--segment));
  return older <= kOlderBytesPerByte * end_;
}

void BlockLog::prepare_to_write() {
  prepare_to_append();
  if (entries_ > 1 && is_due_to_end()) start_segment();
  while (unindexed_.size() > 1) {
    const auto& [segment, commits] = *unindexed_.begin();
    write_index(segment, commits);
    first_unindexed_ = unindexed_.erase(unindexed_.begin())->first;
  }
}

void BlockLog::start_segment() {
  // If the file appears but the call fails, nothing more may go into the old segment.
  const bool was_needed = std::exchange(needs_new_segment_, true);
  const Bytes status = encode_status(first_, state_);
  const uint64_t end = kMarks * kMarkBytes + sizeof(Frame) + status.size();
  const RecordView mark{RecordKind::mark, bytes_of(end)};
  try {
    records_.replace(log_name(active_ + 1), {mark, mark, {RecordKind::status, status}});
  } catch (const DiskFull&) {
    if (records_.disk().size(log_name(active_ + 1)) == 0) needs_new_segment_ = was_needed;
    throw;
  }
  records_.disk().release(log_name(active_));
  unindexed_[++active_] = {};
  set_end(end);
  entries_ = 1;
  has_tail_ = needs_new_segment_ = refuses_writes_ = false;
}

void BlockLog::change(const std::function<void()>& action) {
  try {
    action();
  } catch (const DiskFull&) {
    throw;
  } catch (const DiskError&) {
    refuses_writes_ = true;
    throw;
  }
}

// Synced, because old bytes that outlived a crash behind newer ones would be read as frames.
void BlockLog::drop_tail() {
  position_ = end_;
  if (!has_tail_) return;
  change([&] {
    records_.disk().truncate(log_name(active_), end_);
    records_.disk().sync(log_name(active_));
  });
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
  change([&] { position_ = records_.write(log_name(active_), position_, record); });
}

void BlockLog::finish_group(RecordView last) {
  add_record(last);
  change([&] { records_.disk().sync(log_name(active_)); });
  refuses_writes_ = false;
  ++entries_;
  set_end(position_);
  has_tail_ = false;
  try {
    records_.write(log_name(active_), next_mark_ * kMarkBytes, {RecordKind::mark, bytes_of(end_)});
    next_mark_ = (next_mark_ + 1) % kMarks;
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the group itself is durable.
  }
  records_.disk().release(log_name(active_));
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
  Bytes payload = encode({&commit, 1});
  if (state) append(payload, encode_status(first_, intact(*state)));
  finish_group({RecordKind::commit, payload});
  unindexed_[active_].push_back(commit);
  if (state) state_ = intact(*state);
  return commit;
}

std::vector<Commit> BlockLog::commit_run(std::span<const Validated> run) {
  prepare_to_write();
  std::vector<Commit> commits;
  for (const auto& [block, note, undo] : run) {
    Location location{active_, static_cast<uint32_t>(position_)};
    add_record({RecordKind::body, block->bytes()});
    location.undo = static_cast<uint32_t>(position_);
    add_record({RecordKind::undo, undo});
    commits.push_back({block->header(), block->hash(), location, {note.begin(), note.end()}});
    const Bytes encoded = encode({&commits.back(), 1});
    commits.size() < run.size() ? add_record({RecordKind::run_commit, encoded})
                                : finish_group({RecordKind::commit, encoded});
  }
  entries_ += run.size() - 1;
  std::ranges::copy(commits, std::back_inserter(unindexed_[active_]));
  return commits;
}

void BlockLog::write_state(ByteView state) {
  try {
    prepare_to_write();
  } catch (const DiskFull&) {
    prepare_to_append();  // A relay is silent without its state. A new segment or index can wait.
  }
  finish_group({RecordKind::status, encode_status(first_, intact(state))});
  state_ = intact(state);
}

std::set<ledger::Hash> BlockLog::blocks_in(uint32_t segment) const {
  const auto known = unindexed_.find(segment);
  std::set<ledger::Hash> blocks;
  for (const Commit& commit : known != unindexed_.end() ? known->second : list(segment).commits)
    blocks.insert(commit.hash);
  return blocks;
}

void BlockLog::remove_indexes_before(uint32_t segment) {
  unindexed_.erase(unindexed_.begin(), unindexed_.lower_bound(segment));
  first_unindexed_ = unindexed_.begin()->first;
  for (const uint32_t old : segments_on(records_.disk())) {
    if (old < segment) records_.disk().remove(index_name(old));
  }
}

std::vector<std::string> BlockLog::release_before(uint32_t segment) {
  if (segment != first_) {
    prepare_to_append();  // A new segment and an index may need the very room that this frees.
    finish_group({RecordKind::status, encode_status(segment, state_)});
    first_ = segment;
  }
  std::vector<std::string> files;
  for (const uint32_t old : segments_on(records_.disk())) {
    if (old < segment) files.insert(files.end(), {log_name(old), index_name(old)});
  }
  return files;
}

}  // namespace tessera::store
