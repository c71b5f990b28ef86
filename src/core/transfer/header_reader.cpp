#include "transfer/header_reader.h"

#include "transfer/header_pages.h"

namespace tessera::transfer {
namespace {

using Then = wire::Headers::Then;

// Heights between requests. Replies overlap, unless over a twentieth of all blocks are side blocks.
constexpr uint32_t kStride = kHeadersPerReply - kHeadersPerReply / 20;
constexpr size_t kReplyBytes = kPagesPerReply * wire::kMaxDatagram;
// 1.9 MB: 75 Mbit/s at a round trip of 200 ms.
constexpr uint32_t kMostAhead = 64;

}  // namespace

HeaderReader::HeaderReader(wire::Cursor from, ledger::Height expected_end)
    : cursor_(from),
      expected_end_(expected_end),
      first_ahead_(from.height + kStride),
      end_ahead_(first_ahead_) {}

void HeaderReader::on_page(const wire::Headers& page) {
  if (page.from < cursor_ && page.next <= cursor_) return;
  pages_.try_emplace(page.from, page);
  const size_t replies = 2 + (end_ahead_ - first_ahead_) / kStride;
  if (pages_.size() > replies * kPagesPerReply) pages_.erase(std::prev(pages_.end()));
}

std::optional<wire::Headers> HeaderReader::take(Instant now) {
  while (!ended_ && !pages_.empty() && pages_.begin()->first <= cursor_) {
    wire::Headers page = std::move(pages_.extract(pages_.begin()).mapped());
    if (page.from < cursor_ && page.next <= cursor_) continue;
    ended_ = page.then == Then::done || page.next <= cursor_;
    cursor_ = page.next;
    mid_reply_ = asked_ = page.then == Then::more_follow;
    if (!mid_reply_) {
      window_ = std::min(window_ + 1, kMostAhead);
      for (; first_ahead_ < end_ahead_ && first_ahead_ <= cursor_.height; first_ahead_ += kStride) {
        asked_ = true;
      }
    }
    retry_ = {};
    retry_.on_asked(now);
    return page;
  }
  return std::nullopt;
}

Instant HeaderReader::due(const Holder& holder, Instant now) const {
  const Source* path = holder.path(now);
  if (!mid_reply_ || path == nullptr) return retry_.due(holder.timeout(now));
  return retry_.due(holder.timeout(now) - path->path.rtt());
}

void HeaderReader::ask_for_gaps(Source& path, const Ask& ask) const {
  wire::Cursor reached = cursor_;
  ledger::Height covered = cursor_.height + kStride;
  for (const auto& [from, page] : pages_) {
    if (from > reached && reached.height >= covered && reached.height < end_ahead_) {
      ask(path, reached);
      covered = reached.height + kStride;
    }
    reached = std::max(reached, page.next);
  }
}

Instant HeaderReader::advance(const Holder& holder, Instant now, const Ask& ask) {
  Source* path = holder.path(now);
  if (!asked_ || now >= due(holder, now)) {
    if (path != nullptr) ask(*path, cursor_);
    if (path != nullptr && asked_) ask_for_gaps(*path, ask);
    if (asked_) window_ /= 2;
    asked_ = true;
    mid_reply_ = false;
    retry_.on_asked(now);
    if (first_ahead_ == end_ahead_) first_ahead_ = end_ahead_ = cursor_.height + kStride;
  }
  if (path != nullptr) {
    const auto carried =
        static_cast<uint64_t>(path->path.rtt() / path->link->time_for(kReplyBytes));
    const uint64_t end = cursor_.height + (1 + std::min<uint64_t>(window_, 1 + carried)) * kStride;
    for (; end_ahead_ < expected_end_ && end_ahead_ + kStride <= end; end_ahead_ += kStride) {
      ask(*path, {end_ahead_, 0});
    }
  }
  return due(holder, now);
}

}  // namespace tessera::transfer
