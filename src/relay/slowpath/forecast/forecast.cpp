#include "slowpath/forecast/forecast.h"

#include "transfer/coding/page.h"
#include "transfer/page_lists.h"

namespace tessera::slowpath {
namespace {

// A page costs each follower about a kilobyte, and a transaction that waits for one may miss its
// block. So one is due when the bytes that wait, times how long, reach this: every 0.6 s at 50
// KB/s.
constexpr double kDueByteSeconds = 16'000;
// A page also costs a relay a push, a request and its reply for each follower.
constexpr Duration kShortestWait = 300ms;
constexpr Duration kLongestWait = 1s;
// Those sends are most of what a steady flow costs, so only the end of a burst is paged sooner.
constexpr double kPagesPerSecond = 1.5;
// With more than 1,800 followers pages come less often, so that they take 4% of a core. But they
// come every 2 s at least: beyond that the bytes set the cost, and more would miss their block.
constexpr double kFollowerPagesPerSecond = 2700;
constexpr double kLeastPagesPerSecond = 0.5;
constexpr Duration kPageBurst = 1s;
// Whatever waits when a block comes costs its wave a seventh as much for each follower. So this
// much, which is 25 ms of the busiest port, waits only for the rest of its batch.
constexpr size_t kHeavyBytes = 64'000;
constexpr Duration kHeavyWait = 100ms;
// What a page costs the relay's threads. None comes sooner than they can have served the last.
constexpr Duration kTimePerFollower = 25us;
// Time for followers to fill in a page that repeats what is left of a retired one.
constexpr Duration kRetiredKept = 5s;
// The rest of the limits is for retired pages, and for one more choice.
constexpr size_t kMostCurrentPages = wire::kMostForecastPages * 3 / 4;
constexpr size_t kMostCurrentBytes = wire::kMostForecastBytes * 5 / 9;
// So much takes the port long enough that it should start at once.
constexpr size_t kBulkBytes = wire::kPageBytes / 2;
// Blocks that come without a pause teach nothing that the last few do not.
constexpr size_t kMostAccepted = 8;
// In capacities.
constexpr double kEarnedByBlock = 2;
constexpr double kMostCredit = 3;

std::span<const ledger::BlockTx> contents(const ledger::Block& page) {
  return std::span(page.transactions()).subspan(1);
}

}  // namespace

Forecast::Forecast(Context& context, const transfer::Mempool& mempool)
    : context_(context),
      candidates_(mempool, context.roster().chain.max_block_weight > 0),
      id_(static_cast<uint32_t>(wire::siphash({context.seed, 0}, {})) | 1),
      page_rate_(kPagesPerSecond) {}

void Forecast::note_fresh(size_t bytes, Instant now) {
  if (bytes == 0) return;
  fresh_bytes_ += bytes;
  fresh_since_ = std::min(fresh_since_, now);
}

void Forecast::on_checked(const ledger::Transaction& transaction, ledger::Amount fee, Instant now) {
  note_fresh(candidates_.on_checked(transaction, fee), now);
}

void Forecast::on_public(const ledger::Transaction& transaction, Instant now) {
  candidates_.add(transaction, now);
}

void Forecast::on_seconded(uint64_t id, Instant now) {
  note_fresh(candidates_.on_seconded(id), now);
}

void Forecast::earn(double capacities) {
  const auto capacity = static_cast<double>(candidates_.capacity());
  credit_ = std::min(credit_ + capacities * capacity, kMostCredit * capacity);
}

void Forecast::on_accepted(ledger::BlockPtr block) {
  earn(kEarnedByBlock);
  accepted_.push_back(std::move(block));
  if (accepted_.size() <= kMostAccepted) return;
  candidates_.on_block(*accepted_.front());
  accepted_.erase(accepted_.begin());
}

void Forecast::add_page(const ledger::BlockPtr& page, Instant now) {
  while (pages_.size() >= wire::kMostForecastPages ||
         page_bytes_ + page->bytes().size() > wire::kMostForecastBytes) {
    drop_oldest(now);
  }
  context_.fronts.add_page(
      end(), page,
      transfer::seal_page(signed_, *page, context_.roster().chain, context_.signing_key()));
  const size_t bytes = page->bytes().size();
  pages_.push_back({page, bytes});
  page_bytes_ += bytes;
  credit_ -= static_cast<double>(bytes);
  waiting_bytes_ += bytes;
  context_.count("forecast_pages");
  context_.events["forecast_bytes"] += bytes;
}

void Forecast::add_pages(std::span<const ledger::TxPtr> transactions, Instant now) {
  while (!transactions.empty()) {
    size_t count = 0;
    for (size_t bytes = 0; count < transactions.size() && bytes < wire::kPageBytes; ++count) {
      bytes += transactions[count]->bytes().size();
    }
    if (const auto page = transfer::make_page(transactions.first(count))) add_page(page, now);
    transactions = transactions.subspan(count);
  }
}

void Forecast::retire_first(Instant now) {
  Page& retired = pages_[first_++ - oldest_];
  retired.kept_until = now + kRetiredKept;
  waiting_bytes_ -= std::exchange(retired.waiting_bytes, 0);
  for (const ledger::BlockTx& transaction : contents(*retired.block)) {
    candidates_.release(transaction.wtxid);
  }
}

void Forecast::drop_oldest(Instant now) {
  if (first_ == oldest_) retire_first(now);
  page_bytes_ -= page(oldest_).bytes().size();
  pages_.pop_front();
  ++oldest_;
}

// What is repeated is then at most a third of what has been mined.
void Forecast::retire_used_pages(Instant now) {
  size_t bytes = 0;
  uint32_t used_end = first_;
  waiting_bytes_ = 0;
  for (uint32_t number = first_; number < end(); ++number) {
    size_t& waiting = pages_[number - oldest_].waiting_bytes = 0;
    for (const ledger::BlockTx& transaction : contents(page(number))) {
      if (candidates_.contains(transaction.wtxid)) waiting += transaction.size;
    }
    waiting_bytes_ += waiting;
    bytes += page(number).bytes().size();
    if (4 * waiting_bytes_ <= bytes && 2 * waiting <= page(number).bytes().size())
      used_end = number + 1;
  }
  while (first_ < used_end) retire_first(now);
}

void Forecast::make_room(Instant now) {
  size_t current_bytes = 0;
  for (uint32_t number = first_; number < end(); ++number)
    current_bytes += page(number).bytes().size();
  while (current_bytes > kMostCurrentBytes || end() - first_ > kMostCurrentPages) {
    current_bytes -= page(first_).bytes().size();
    retire_first(now);
  }
  while (page_bytes_ > 3 * candidates_.capacity() && now >= pages_.front().kept_until)
    drop_oldest(now);
}

Instant Forecast::advance(size_t followers, Instant now) {
  if (!accepted_.empty()) {
    for (const ledger::BlockPtr& block : std::exchange(accepted_, {})) candidates_.on_block(*block);
    retire_used_pages(now);
    note_fresh(kBulkBytes / 2, now);  // There is room for others now.
  }
  if (fresh_bytes_ == 0 || followers == 0) return kNever;
  page_rate_.set_rate(std::clamp(kFollowerPagesPerSecond / static_cast<double>(followers),
                                 kLeastPagesPerSecond, kPagesPerSecond));
  const Duration wait = from_seconds(kDueByteSeconds / static_cast<double>(fresh_bytes_));
  const bool heavy = fresh_bytes_ >= kHeavyBytes;
  const Duration brief = std::max<Duration>(kHeavyWait, followers * kTimePerFollower);
  const Instant due = heavy ? fresh_since_ + brief
                            : std::max(fresh_since_ + std::clamp(wait, kShortestWait, kLongestWait),
                                       page_rate_.free_at() - kPageBurst);
  const bool bulk = fresh_bytes_ >= kBulkBytes && brief == kHeavyWait;
  if (now < due && !bulk) return due;
  earn(to_seconds(now - std::exchange(earned_until_, now)) /
       context_.roster().chain.block_interval_s);
  if (credit_ <= 0) return now + kLongestWait;
  fresh_bytes_ = 0;
  fresh_since_ = kNever;
  make_room(now);
  const std::vector<ledger::TxPtr> chosen = candidates_.choose();
  if (!chosen.empty() && !heavy) page_rate_.charge(1, now);
  add_pages(chosen, now);
  return kNever;
}

}  // namespace tessera::slowpath
