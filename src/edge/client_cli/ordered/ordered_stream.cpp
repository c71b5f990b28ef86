#include "client_cli/ordered/ordered_stream.h"

#include <fcntl.h>
#include <unistd.h>

#include "runner/stored.h"

namespace tessera::client_cli {
namespace {

using Step = ConnectedChain::Step;

constexpr std::string_view kFile = "ordered";
constexpr std::string_view kNoteFile = "ordered-told";
// A reader that stalls leaves 64 MB of lines, and one step may add those of a long catch-up.
constexpr size_t kMostStoredBytes = size_t{1} << 30;
// In a catch-up, saving takes a quarter of the listener's time at most.
constexpr int kRestPerSave = 3;

std::string line_of(const Step& step, uint64_t seq, WallTime time) {
  const auto& [hash, parent, height] = step.block;
  const std::string event =
      step.kind == Step::Kind::gap
          ? fmt::format(R"("gap","from_height":{},"to_height":{})", step.first, height)
          : fmt::format(R"("{}connect","hash":"{}","height":{},"parent":"{}")",
                        step.kind == Step::Kind::connect ? "" : "dis", hash.hex(), height,
                        parent.hex());
  return fmt::format(R"({{"event":{},"time_ms":{},"seq":{}}})", event,
                     time.time_since_epoch() / 1ms, seq);
}

}  // namespace

OrderedStream::OrderedStream(std::filesystem::path state, std::optional<ledger::Height> from,
                             Print print)
    : state_(std::move(state)), print_(std::move(print)) {
  if (!state_.empty() && exists(state_ / kFile)) load();
  if (!from) return;
  const ledger::Height first = std::max<ledger::Height>(*from, 1);  // No relay serves the genesis.
  if (chain_ && chain_->from == first) return;
  chain_ = ConnectedChain{.from = first};
  unwritten_.clear();
  told_ = seq_;
}

std::optional<ledger::Height> OrderedStream::next() const {
  return chain_ ? std::optional(chain_->next()) : std::nullopt;
}

void OrderedStream::load() {
  const std::filesystem::path path = state_ / kFile;
  const Bytes bytes = read_file(path, kMostStoredBytes);
  Reader in(bytes);
  runner::read_format_tag(in, path);
  if (!runner::intact(bytes)) throw runner::damaged(path);
  ConnectedChain& chain = chain_.emplace();
  chain.from = in.get<ledger::Height>();
  chain.forgotten = in.get<ledger::Height>();
  chain.work = in.get<ledger::Work>();
  for (uint64_t left = in.compact_size(); left > 0 && in.ok(); --left)
    chain.links.push_back(in.get<ConnectedChain::Link>());
  seq_ = told_ = in.get<uint64_t>();
  for (uint64_t left = in.compact_size(); left > 0 && in.ok(); --left, ++seq_) {
    const ByteView line = in.take(in.compact_size());
    unwritten_.emplace_back(line.begin(), line.end());
  }
  in.get<runner::Checksum>();
  if (!in.finished()) throw runner::damaged(path);

  const Bytes note = try_read_file(state_ / kNoteFile).value_or(Bytes{});
  const uint64_t noted = runner::intact(note) ? Reader(note).get<uint64_t>() : 0;
  for (; told_ < noted && noted <= seq_; ++told_) unwritten_.pop_front();
}

void OrderedStream::save() {
  if (state_.empty() || !chain_) return;
  Bytes out;
  append_plain(out, runner::FormatTag{});
  append_plain(out, chain_->from);
  append_plain(out, chain_->forgotten);
  append_plain(out, chain_->work);
  append_compact_size(out, chain_->links.size());
  for (const ConnectedChain::Link& link : chain_->links) append_plain(out, link);
  {
    const std::scoped_lock lock(mutex_);
    append_plain(out, told_);
    append_compact_size(out, unwritten_.size());
    for (const std::string& line : unwritten_) {
      append_compact_size(out, line.size());
      append(out, bytes_of_text(line));
    }
  }
  append_plain(out, runner::checksum(out));
  write_file(state_ / kFile, out);
}

void OrderedStream::resume() {
  if (state_.empty()) return;
  save();
  const std::filesystem::path note = state_ / kNoteFile;
  note_ = Descriptor(checked(open(note.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644),
                             "cannot write " + note.string()));
  for (const std::string& line : std::deque(unwritten_)) print_(line);
}

void OrderedStream::on_settled(const ledger::Entry& top, ledger::Height start,
                               const transfer::RangeSet& gaps, bool is_newest) {
  if (!first_top_) first_top_ = top.height;
  if (!chain_ && top.height >= start) chain_ = ConnectedChain{.from = std::max(start, *first_top_)};
  top_ = &top;
  gaps_ = gaps;
  if (is_newest || monotonic_now() >= rested_) flush();
}

void OrderedStream::flush() {
  const ledger::Entry* top = std::exchange(top_, nullptr);
  if (top == nullptr || !chain_) return;
  std::vector<std::string> lines;
  for (const Step& step : chain_->follow(*top, gaps_))
    lines.push_back(line_of(step, ++seq_, wall_now()));
  if (lines.empty()) return;
  {
    const std::scoped_lock lock(mutex_);
    unwritten_.insert(unwritten_.end(), lines.begin(), lines.end());
    assert(told_ + unwritten_.size() == seq_);
  }
  const Instant began = monotonic_now();
  save();
  const Instant now = monotonic_now();
  rested_ = now + kRestPerSave * (now - began);
  for (const std::string& line : lines) print_(line);
}

void OrderedStream::on_written(std::string_view line) {
  const std::scoped_lock lock(mutex_);
  if (unwritten_.empty() || line != unwritten_.front()) return;
  unwritten_.pop_front();
  ++told_;
  if (state_.empty()) return;
  const std::array note{told_, runner::checksum(bytes_of(told_))};
  // If it fails, the next run repeats the line.
  [[maybe_unused]] const ssize_t written = pwrite(note_.get(), note.data(), sizeof note, 0);
}

}  // namespace tessera::client_cli
