#include "client_cli/ordered/ordered_stream.h"

#include "client_cli/output.h"
#include "runner/stored.h"

namespace tessera::client_cli {
namespace {

using Step = ConnectedChain::Step;

constexpr std::string_view kFile = "ordered";
constexpr std::string_view kNoteFile = "ordered-told";
// A reader that stalls leaves 64 MB of lines, and one step may add those of a long catch-up.
constexpr size_t kMostStoredBytes = size_t{1} << 30;
constexpr uint32_t kVersion = 4;
// Then the file is written anew, which adds 700 bytes to each.
constexpr size_t kMostRecords = 1024;
constexpr size_t kRecordBytes = sizeof(ConnectedChain::Link) + sizeof(ledger::Work) +
                                2 * sizeof(uint64_t) + sizeof(runner::Checksum);
// It follows a record that is synced, until the next one takes its place.
constexpr std::array<uint8_t, 1> kSeal{};

template <class Plain>
void append_list(Bytes& out, const std::deque<Plain>& list) {
  append_compact_size(out, list.size());
  for (const Plain& each : list) append_plain(out, each);
}

template <class Plain>
void read_list(Reader& in, std::deque<Plain>& list) {
  for (uint64_t left = in.compact_size(); left > 0 && in.ok(); --left)
    list.push_back(in.get<Plain>());
}

}  // namespace

OrderedStream::OrderedStream(Options options)
    : options_(std::move(options)), note_(options_.state / kNoteFile, options_.output) {}

std::optional<ledger::Height> OrderedStream::open(std::optional<ledger::Height> first,
                                                  const ledger::HeaderTree* stored) {
  if (!options_.state.empty() && exists(options_.state / kFile)) load();
  ReadersPlace place = options_.place;
  if (place.from == 0U) place.from = 1;  // No relay serves the genesis.
  if (place.after || place.from.value_or(named_) != named_) {
    named_ = place.from.value_or(named_);
    if (place.after || (chain_ && place.from > chain_->next()))
      seq_ = std::max<int64_t>(static_cast<int64_t>(seq_), wall_now().time_since_epoch() / 1us);
    first_seq_ = seq_ + 1;
    begin_at(resumption_at(place, stored));
  }
  if (!chain_ && first) chain_ = ConnectedChain{.from = *first};
  if (const auto* named = named_top()) named_branch_.emplace(named->hash, named->height, stored);
  return chain_ ? std::optional(chain_->next()) : std::nullopt;
}

Resumption OrderedStream::resumption_at(const ReadersPlace& place,
                                        const ledger::HeaderTree* stored) const {
  if (!chain_) return {begin_anew(place, stored)};
  std::vector<Step> steps(lines_.size());
  std::ranges::transform(lines_, steps.begin(), step_of);
  if (auto recent = find_place(place, *chain_, steps)) return std::move(*recent);
  auto older = place.after ? past_.chain_up_to(*place.after, *chain_) : std::nullopt;
  return {older ? std::move(*older) : begin_anew(place, stored)};
}

void OrderedStream::begin_at(Resumption resumption) {
  for (; chain_ && !chain_->links.empty() && chain_->next() > resumption.chain.next();
       chain_->links.pop_back())
    past_.note({Step::Kind::disconnect, chain_->links.back()});
  chain_ = std::move(resumption.chain);
  told_ = dropped_ += lines_.size();  // So the old note is of none of the lines.
  lines_.resize(resumption.repeated.end);
  lines_.erase(lines_.begin(), lines_.begin() + resumption.repeated.begin);
}

void OrderedStream::load() {
  const std::filesystem::path path = options_.state / kFile;
  const Bytes bytes = read_file(path, kMostStoredBytes);
  Reader in(bytes);
  const uint32_t version = runner::read_format_tag(in, path, kVersion);
  ConnectedChain& chain = chain_.emplace();
  chain.from = in.get<ledger::Height>();
  chain.forgotten = in.get<ledger::Height>();
  chain.work = in.get<ledger::Work>();
  read_list(in, chain.links);
  dropped_ = in.get<uint64_t>();
  for (uint64_t left = in.compact_size(); left > 0 && in.ok(); --left) {
    const ByteView line = in.take(in.compact_size());
    lines_.emplace_back(line.begin(), line.end());
  }
  seq_ = version >= 2 ? in.get<uint64_t>() : dropped_ + lines_.size();
  named_ = version >= 2 ? in.get<ledger::Height>() : chain.from;
  if (version >= 3) {
    first_seq_ = in.get<uint64_t>();
    read_list(in, past_.connected);
    read_list(in, past_.replaced);
  } else {
    for (const ConnectedChain::Link& link : chain.links) past_.note({Step::Kind::connect, link});
  }
  in.get<runner::Checksum>();
  const ByteView records = version >= 4 ? in.rest() : ByteView();
  if (!in.ok() || !runner::intact(ByteView(bytes).first(bytes.size() - records.size())))
    throw runner::damaged(path);
  const bool is_torn = replay(records);

  const ToldNote::Count noted = note_.read();
  const bool is_ahead = noted.printed > dropped_ + lines_.size();
  if (is_torn && is_ahead) throw runner::damaged(path);
  told_ = noted.holds && !is_ahead ? std::max(noted.printed, dropped_) : dropped_;
}

bool OrderedStream::replay(ByteView records) {
  for (; records.size() >= kRecordBytes; records = records.subspan(kRecordBytes)) {
    if (!runner::intact(records.first(kRecordBytes))) {
      if (records.size() == kRecordBytes) return true;
      throw runner::damaged(options_.state / kFile);
    }
    Reader in(records);
    Record record;
    wire::decode(in, record);
    chain_->connect(record.block, record.work);
    lines_.push_back(
        next_line({Step::Kind::connect, record.block}, WallTime(record.time_ms * 1ms)));
    for (; dropped_ < record.dropped && !lines_.empty(); ++dropped_) lines_.pop_front();
  }
  return records.size() > kSeal.size();
}

void OrderedStream::append_or_save() {
  if (!lone_ || !file_ || records_ == kMostRecords) return save();
  lone_->dropped = dropped_;
  std::array<uint8_t, kRecordBytes> buffer;
  Writer out(buffer);
  wire::encode(out, *lone_);
  out.put(runner::checksum(out.written()));
  file_->write(file_bytes_ + records_++ * kRecordBytes, out.written());
  file_->sync();
  file_->write(file_bytes_ + records_ * kRecordBytes, kSeal);
}

void OrderedStream::save() {
  if (options_.state.empty() || !chain_) return;
  Bytes out;
  append_plain(out, runner::FormatTag{.version = kVersion});
  append_plain(out, chain_->from);
  append_plain(out, chain_->forgotten);
  append_plain(out, chain_->work);
  append_list(out, chain_->links);
  {
    const std::scoped_lock lock(mutex_);
    append_plain(out, dropped_);
    append_compact_size(out, lines_.size());
    for (const std::string& line : lines_) {
      append_compact_size(out, line.size());
      append(out, bytes_of_text(line));
    }
  }
  append_plain(out, seq_);
  append_plain(out, named_);
  append_plain(out, first_seq_);
  append_list(out, past_.connected);
  append_list(out, past_.replaced);
  append_plain(out, runner::checksum(out));
  if (!folder_) folder_.emplace(options_.state);
  folder_->replace(std::string(kFile), out);
  file_.emplace(*folder_, std::string(kFile));
  file_bytes_ = out.size();
  records_ = 0;
}

void OrderedStream::resume() {
  if (options_.state.empty()) return;
  const std::filesystem::path path = options_.state / kNoteFile;
  const bool replaces = !chain_ || !chain_->is_unchecked();
  if (replaces) save();
  // The note may be left of a stream that was deleted, or restored from a backup.
  if (replaces ? told_ == dropped_ : !exists(options_.state / kFile)) write_file(path, {});
  note_.open();
  const auto written = static_cast<ptrdiff_t>(told_ - dropped_);
  for (const std::string& line : std::vector(lines_.begin() + written, lines_.end()))
    options_.print(line);
}

std::pair<std::optional<ledger::Hash>, ledger::Height> OrderedStream::readers_top() const {
  if (!chain_) return {};
  return {chain_->links.empty() ? std::nullopt : std::optional(chain_->links.back().hash),
          chain_->next() - 1};
}

void OrderedStream::on_block(const ledger::BlockPtr& /*block*/, const ledger::Entry& entry) {
  written_.emplace(entry.height, entry.hash);
  if (named_branch_) named_branch_->on_block(entry);
}

void OrderedStream::on_settled(const ledger::Entry& top, ledger::Height start,
                               const transfer::RangeSet& gaps) {
  if (!chain_ && top.height >= start) chain_ = ConnectedChain{.from = start};
  top_ = &top;
  gaps_ = gaps;
}

// The entries are about to go, and the new tree will settle again.
void OrderedStream::on_root(const ledger::Entry& /*root*/, const ledger::Entry& /*tip*/) {
  follow();
  top_ = nullptr;
  if (named_branch_) named_branch_->on_root();
  fetched_.clear();
  reaches_back_ = false;
}

// Those that nobody has any more join the gaps.
bool OrderedStream::has_files(const ledger::Entry& top, ledger::Height from) {
  if (options_.blocks.empty()) return true;
  std::set<ledger::Hash> missing;
  for (const ledger::Entry* at = &top; at->parent != nullptr && at->height >= from;
       at = at->parent) {
    if (gaps_.contains(at->height) || written_.contains({at->height, at->hash}) ||
        exists(runner::block_file(options_.blocks, at->hash)))
      continue;
    if (unavailable_.contains(at->hash)) {
      gaps_.add({at->height, at->height + 1});
      continue;
    }
    missing.insert(at->hash);
    if (!fetched_.contains(at->hash)) options_.fetch(at->hash);
  }
  fetched_ = std::move(missing);
  return fetched_.empty();
}

// How many links lie below the lowest gap of which a block is at hand. All, if there is none. A
// reader that has named a height wants nothing below it.
size_t OrderedStream::below_late_blocks(const ledger::Entry& top) const {
  const auto is_at_hand = [&](ledger::Height height) {
    const ledger::Entry* entry = ledger::HeaderTree::ancestor(&top, height);
    return entry != nullptr && entry->parent != nullptr &&
           (options_.blocks.empty() || exists(runner::block_file(options_.blocks, entry->hash)));
  };
  // Relays prune from below and lag from above, so what comes late is at an end.
  const auto has_come = [&](const wire::Range& run) {
    return is_at_hand(run.begin) || is_at_hand(run.end - 1);
  };
  const ConnectedChain& chain = *chain_;
  if (top.work < chain.work) return chain.links.size();
  for (size_t count = 0; count < chain.links.size(); ++count) {
    const wire::Range gap{chain.next_after(count), chain.links[count].height};
    if (gap.begin >= gap.end || gap.begin < named_) continue;
    transfer::RangeSet filled(gap);
    filled.remove(gaps_);
    if (std::ranges::any_of(filled.ranges(), has_come)) return count;
  }
  return chain.links.size();
}

// Null if the stream has told all blocks that it remembers.
const ConnectedChain::Link* OrderedStream::named_top() const {
  const bool has_one = chain_ && !chain_->links.empty() && chain_->links[0].height < chain_->from;
  return has_one ? &chain_->links.front() : nullptr;
}

void OrderedStream::accept_named_top(const ledger::Work& work) {
  if (!chain_->is_unchecked()) return;
  chain_->work = work;
  found_readers_top_ = true;
}

// The stored chain, or that of a relay which lags, can only speak for the reader's top. In a tie
// the stream stays on the reader's branch, as it would have done had it run on.
const ledger::Entry* OrderedStream::top_to_follow() {
  const ConnectedChain::Link* named = named_top();
  if (named == nullptr) named_branch_.reset();
  if (!named_branch_) return top_;
  const ledger::Entry* own = named_branch_->leads_to(*top_) ? top_ : named_branch_->delivered();
  if (own != nullptr && own->work >= top_->work) {
    accept_named_top(ledger::HeaderTree::ancestor(own, named->height)->work);
    return own;
  }
  if (!top_is_best_) return nullptr;
  if (named_branch_->work() == top_->work) accept_named_top(top_->work);
  if (chain_->work == top_->work) {
    reached_ = top_->work;
    return nullptr;
  }
  // Of a block whose header is not known, only the height can be compared.
  const bool has_header = named_branch_->work() != ledger::Work{};
  if (chain_->is_unchecked() && !has_header && top_->height < named->height) return nullptr;
  if (!named_branch_->has_lost_to(*top_)) return nullptr;
  if (chain_->is_unchecked() && has_header) chain_->work = named_branch_->work();
  return top_;
}

std::string OrderedStream::next_line(const Step& step, WallTime time) {
  past_.note(step);
  ++seq_;
  return line_of(step, seq_, seq_ == first_seq_, time);
}

void OrderedStream::follow() {
  const ledger::Entry* top = top_ != nullptr && chain_ ? top_to_follow() : nullptr;
  if (top == nullptr) return;
  ConnectedChain& chain = *chain_;
  if (named_branch_ && !named_branch_->leads_to(*top)) chain.add_base(named_branch_->base());
  std::optional<size_t> shared = chain.shared_with(*top, gaps_);
  if (!shared && !std::exchange(reaches_back_, true)) options_.reach_back();
  if (!shared) return;
  shared = std::min(*shared, below_late_blocks(*top));
  if (!has_files(*top, chain.next_after(*shared))) return;
  const WallTime time = wall_now();
  for (const Step& step : chain.follow(*shared, *top, gaps_)) {
    lone_.reset();
    if (unsaved_.empty() && step.kind == Step::Kind::connect)
      lone_ = Record{step.block, chain.work, time.time_since_epoch() / 1ms};
    unsaved_.push_back(next_line(step, time));
  }
  written_.erase(written_.begin(), written_.lower_bound({top->height + 1, {}}));
  reached_ = std::exchange(top_, nullptr)->work;
  unavailable_.clear();
}

void OrderedStream::forget_old_lines() {
  std::unique_lock lock(mutex_);
  const uint64_t told = told_;
  lock.unlock();
  if (!options_.state.empty() && synced_ + kKeptLines < told) {
    sync_output();
    synced_ = told;
  }
  lock.lock();
  for (; dropped_ + kKeptLines < told; ++dropped_) lines_.pop_front();
}

runner::Keeper::Kept OrderedStream::commit() {
  follow();
  if (std::exchange(found_readers_top_, false) || !unsaved_.empty()) {
    forget_old_lines();
    std::unique_lock lock(mutex_);
    lines_.insert(lines_.end(), unsaved_.begin(), unsaved_.end());
    lock.unlock();
    append_or_save();
    lone_.reset();
  }
  return {
      [this, lines = std::exchange(unsaved_, {})] { std::ranges::for_each(lines, options_.print); },
      reached_};
}

void OrderedStream::on_written(std::string_view line) {
  std::unique_lock lock(mutex_);
  if (told_ - dropped_ == lines_.size() || line != lines_[told_ - dropped_]) return;
  ++told_;
  lock.unlock();
  if (options_.prints_to_a_file) note_told(false);
}

void OrderedStream::note_told(bool is_final) {
  if (options_.state.empty()) return;
  std::unique_lock lock(mutex_);
  const uint64_t told = told_;
  lock.unlock();
  if (is_final) sync_output();
  note_.write(told, is_final);
}

void OrderedStream::sync_output() {
  const std::scoped_lock lock(syncing_);
  if (failed_sync_) std::rethrow_exception(failed_sync_);
  try {
    sync_if_file(options_.output);
  } catch (const std::system_error&) {
    failed_sync_ = std::current_exception();
    on_reader_gone();
    throw;
  }
}

void OrderedStream::on_all_taken() { note_told(true); }

void OrderedStream::on_reader_gone() const {
  if (!options_.state.empty()) Folder(options_.state).remove(std::string(kNoteFile));
}

}  // namespace tessera::client_cli
