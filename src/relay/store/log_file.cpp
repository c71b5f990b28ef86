#include "store/log_file.h"

#include <ranges>
#include <set>
#include <utility>

#include "store/bad_places.h"

namespace tessera::store {
namespace {

constexpr uint64_t kFirstRecord = kMarks * kMarkBytes;
constexpr uint64_t kSearchBytes = 1 << 20;
// A commit with its note and state has about 300. A block can hold 100,000 look-alikes.
constexpr uint64_t kMostCommitBytes = 4096;

bool is_commit(RecordKind kind) {
  return kind == RecordKind::commit || kind == RecordKind::run_commit;
}
bool is_bulk(RecordKind kind) { return kind == RecordKind::body || kind == RecordKind::undo; }

Commit read_commit(Reader& reader) {
  Commit commit{.header = reader.get<ledger::Header>(), .location = reader.get<Location>()};
  commit.hash = commit.header.hash();
  append(commit.note, ledger::read_sized(reader));
  return commit;
}

}  // namespace

Bytes encode(std::span<const Commit> commits) {
  Bytes bytes;
  for (const Commit& commit : commits) {
    append_plain(bytes, commit.header);
    append_plain(bytes, commit.location);
    ledger::append_sized(bytes, commit.note);
  }
  return bytes;
}

std::vector<Commit> read_commits(ByteView encoded) {
  std::vector<Commit> commits;
  for (Reader reader(encoded); !reader.rest().empty();) commits.push_back(read_commit(reader));
  return commits;
}

std::optional<uint64_t> LogFile::read_marks(Scan& scan) const {
  std::optional<uint64_t> marked;
  for (unsigned slot = 0; slot < kMarks; ++slot) {
    const std::optional<Bytes> mark = records_.read(name_, slot * kMarkBytes, RecordKind::mark);
    if (!mark || Reader(*mark).get<uint64_t>() < marked) continue;
    marked = Reader(*mark).get<uint64_t>();
    scan.next_mark = (slot + 1) % kMarks;
  }
  return marked;
}

// From frame to frame. Returns where that ended.
uint64_t LogFile::walk(uint64_t from, uint64_t to, std::vector<Placed>& found) const {
  while (from < to) {
    const std::optional<Frame> frame = records_.read_frame(name_, from);
    if (!frame) break;
    from = found.emplace_back(Placed{from, *frame}).end();
  }
  return from;
}

// Whatever looks like a sound frame, even if its record is cut off.
std::vector<LogFile::Placed> LogFile::search(uint64_t from, uint64_t to) const {
  const Disk& disk = records_.disk();
  const Frame blank;
  const std::string_view magic(blank.magic.data(), blank.magic.size());
  std::vector<Placed> found;
  for (to = std::min(to, disk.size(name_)); from < to;) {
    const uint64_t asked = std::min(to - from, kSearchBytes + sizeof(Frame) - 1);
    const Bytes bytes = disk.read(name_, from, asked);
    const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    for (size_t at = text.find(magic); at < kSearchBytes; at = text.find(magic, at + 1)) {
      const auto frame = Reader(ByteView(bytes).subspan(at)).get<Frame>();
      if (records_.is_ours(frame) && frame.size <= kMostRecordBytes)
        found.push_back({from + at, frame});
    }
    const uint64_t next_page = ((from + bytes.size()) / kPageBytes + 1) * kPageBytes;
    from = bytes.size() < std::min(asked, kSearchBytes) ? next_page : from + kSearchBytes;
  }
  return found;
}

// Where the block or the status begins that this record ends, if it is a sound end of one.
std::optional<uint64_t> LogFile::start_of(const Placed& last) const {
  if (is_bulk(last.frame.kind) || last.frame.size > kMostCommitBytes) return std::nullopt;
  const std::optional<Bytes> payload = records_.read(name_, last.offset, last.frame.kind);
  if (!payload) return std::nullopt;
  Reader reader(*payload);
  return is_commit(last.frame.kind) ? read_commit(reader).location.body : last.offset;
}

// From the end of a real record down, from commit to commit. Those are real, whatever else claims
// them. Returns where that ended.
uint64_t LogFile::walk_back(std::span<const Placed> frames, uint64_t to,
                            std::vector<Placed>& found) const {
  std::set<uint64_t> ends;
  for (const Placed& record : frames) ends.insert(record.end());
  for (const Placed& last : std::views::reverse(frames)) {
    // A look-alike at the end of a body could count on zeros in place of the real commit.
    if (last.end() != to || *ends.upper_bound(last.offset) != to) continue;
    const std::optional<uint64_t> start = start_of(last);
    if (!start) continue;
    walk(to = *start, last.offset, found);
    found.push_back(last);
  }
  return to;
}

// What lies inside a sound body is a miner's. It could be a megabyte of look-alikes of bodies, so
// only one that nothing before it claims is read.
void LogFile::drop_contents(std::vector<Placed>& frames) const {
  uint64_t claimed_to = 0;
  uint64_t sound_to = 0;
  std::vector<Placed> outer;
  for (const Placed& record : frames) {
    if (record.offset < sound_to) continue;
    if (record.offset >= claimed_to && records_.read(name_, record.offset, record.frame.kind))
      sound_to = record.end();
    claimed_to = std::max(claimed_to, record.end());
    outer.push_back(record);
  }
  frames = std::move(outer);
}

std::vector<LogFile::Placed> LogFile::salvage(uint64_t from, uint64_t to) const {
  std::vector<Placed> found = search(from, to);
  drop_contents(found);
  std::vector<Placed> kept;
  to = walk_back(found, to, kept);
  std::erase_if(found, [&](const Placed& record) { return record.offset >= to; });

  std::vector<bool> enclosed(found.size());
  for (uint64_t i = 0, claimed_to = 0; i < found.size(); ++i) {
    enclosed[i] = found[i].offset < claimed_to;
    claimed_to = std::max(claimed_to, found[i].end());
  }
  for (uint64_t i = found.size(), claimed_from = to; i-- > 0;) {
    const auto& [offset, frame] = found[i];
    const bool fits =
        is_bulk(frame.kind) || (offset < claimed_from && frame.size <= kMostCommitBytes);
    if (fits && !enclosed[i]) kept.push_back(found[i]);
    claimed_from = std::min(claimed_from, start_of(found[i]).value_or(claimed_from));
  }
  std::erase_if(kept, [&](const Placed& record) { return record.offset < from; });
  std::ranges::sort(kept, {}, &Placed::offset);
  return kept;
}

std::vector<LogFile::Placed> LogFile::find_records(std::optional<uint64_t> marked) const {
  std::vector<Placed> found;
  const uint64_t reached = walk(kFirstRecord, UINT64_MAX, found);
  if (marked && reached >= *marked) return found;
  std::ranges::copy(salvage(reached, marked.value_or(UINT64_MAX)), std::back_inserter(found));
  if (marked) walk(*marked, UINT64_MAX, found);
  return found;
}

LogFile::Scan LogFile::scan() const {
  Scan result;
  const std::optional<uint64_t> marked = read_marks(result);
  uint64_t next = kFirstRecord;
  uint64_t group_start = next;
  bool group_sound = true;
  uint64_t sound_body = 0;
  std::vector<Commit> group;
  for (const Placed& record : find_records(marked)) {
    const RecordKind kind = record.frame.kind;
    const std::optional<Bytes> payload = records_.read(name_, record.offset, kind);
    group_sound &= std::exchange(next, record.end()) == record.offset && payload.has_value();
    result.outdated |= record.frame.version != kFormatVersion;
    if (payload && kind == RecordKind::body) sound_body = record.offset;
    if (kind != RecordKind::status && !is_commit(kind)) continue;

    ++result.entries;
    Reader reader(payload ? ByteView(*payload) : ByteView());
    if (payload && is_commit(kind)) {
      Commit commit = read_commit(reader);
      if (commit.location.body == sound_body) group.push_back(std::move(commit));
    }
    // What was synced stands block by block. After the mark it is the whole group or nothing.
    const bool synced = record.end() <= marked.value_or(UINT64_MAX);
    if (kind == RecordKind::run_commit && !synced) continue;
    if (synced || group_sound) {
      std::ranges::move(group, std::back_inserter(result.commits));
      if (!reader.rest().empty()) result.status.assign(reader.rest().begin(), reader.rest().end());
      result.damaged |= !group_sound || group_start != std::max(result.end, kFirstRecord);
      result.end = next;
    }
    group_start = next;
    group_sound = true;
    group.clear();
  }
  result.marked = marked.value_or(result.end);
  result.damaged |= !marked || result.end < *marked;
  return result;
}

void LogFile::write_again(uint64_t from, uint64_t to) const {
  std::vector<Placed> found;
  walk(from, to, found);
  for (const auto& [offset, frame] : found) {
    const std::optional<Bytes> payload = records_.read(name_, offset, frame.kind);
    if (!payload) continue;
    records_.write_frame(name_, offset, frame);
    records_.disk().write(name_, offset + sizeof(Frame), *payload);
  }
}

bool LogFile::has_commit(Location location) const {
  std::vector<Placed> last;
  const uint64_t from = std::max(location.body, location.undo);
  const uint64_t offset = walk(from, from + 1, last);
  const std::optional<Frame> frame = records_.read_frame(name_, offset);
  return frame && is_commit(frame->kind) && records_.read(name_, offset, frame->kind);
}

bool LogFile::is_framed_up_to(uint64_t end) const {
  std::vector<Placed> found;
  return walk(0, end, found) == end && std::ranges::all_of(found, [&](const Placed& record) {
           return is_bulk(record.frame.kind) ||
                  records_.read(name_, record.offset, record.frame.kind).has_value();
         });
}

bool LogFile::may_have_more_than(std::span<const Commit> commits) const {
  for (size_t i = 0; i <= commits.size(); ++i) {
    const bool last = i == commits.size();
    if (i > 0 && !last && commits[i].header.parent == commits[i - 1].hash) continue;
    const uint64_t to = last ? records_.disk().size(name_) : commits[i].location.body;
    std::vector<Placed> found;
    if (walk(i > 0 ? commits[i - 1].location.body : kFirstRecord, to, found) != to) return true;
    const auto blocks =
        std::ranges::count_if(found, [](const Placed& each) { return is_commit(each.frame.kind); });
    if (blocks != (i > 0 ? 1 : 0)) return true;
  }
  return false;
}

}  // namespace tessera::store
