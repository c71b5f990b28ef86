#include "ledger/header_tree.h"

namespace tessera::ledger {
namespace {

// One retargeting changes the target by at most this factor.
constexpr int64_t kMaxRetargetFactor = 4;
constexpr size_t kAnchorChecksumBytes = 4;
// A target in compact form has at least 16 significant bits.
constexpr double kRounding = 1 + 1.0 / (1 << 15);

// Skew-binary jump pointers (Myers, 1983): two equal jumps in a row merge into one.
const Entry* skip_for_child_of(const Entry* parent) {
  const Entry* once = parent->skip;
  const Entry* twice = once ? once->skip : nullptr;
  const bool merge = twice && parent->height - once->height == once->height - twice->height;
  return merge ? twice : parent;
}

}  // namespace

Anchor Anchor::genesis(const ChainParams& params) {
  return {.header = params.genesis,
          .work = work_of(params.genesis.bits),
          .period_start_time = params.genesis.time};
}

std::string Anchor::to_text() const {
  const Hash checksum = sha256d(bytes_of(*this));
  return to_hex(bytes_of(*this)) + to_hex(bytes_of(checksum).first(kAnchorChecksumBytes));
}

std::optional<Anchor> Anchor::from_text(std::string_view text) {
  const Bytes bytes = from_hex(text).value_or(Bytes{});
  const auto anchor = Reader(bytes).get<Anchor>();
  if (anchor.to_text() != to_hex(bytes) || !target_of(anchor.header.bits)) return std::nullopt;
  return anchor;
}

std::string_view to_string(HeaderVerdict verdict) {
  switch (verdict) {
    case HeaderVerdict::ok:
      return "ok";
    case HeaderVerdict::known:
      return "already known";
    case HeaderVerdict::no_work:
      return "the header lacks proof of work";
    case HeaderVerdict::parent_unknown:
      return "the parent block is unknown";
    case HeaderVerdict::too_early:
      return "the timestamp is too far in the future";
    case HeaderVerdict::bad_bits:
      return "the header names the wrong difficulty";
    case HeaderVerdict::too_old:
      return "the timestamp is not after the median of the last 11";
    case HeaderVerdict::bad_version:
      return "the block version is too low";
    case HeaderVerdict::too_easy:
      return "the header's target is easier than the roster's pow_limit_bits";
    case HeaderVerdict::steep_step:
      return "the difficulty changes by more than the roster's max_difficulty_step";
  }
  return "unknown verdict";
}

HeaderVerdict check_work(const Header& header, const Hash& hash, const ChainParams& params) {
  if (has_claimed_work(header, hash, params)) return HeaderVerdict::ok;
  const std::optional<Work> target = target_of(header.bits);
  return target && meets_target(hash, *target) ? HeaderVerdict::too_easy : HeaderVerdict::no_work;
}

HeaderTree::HeaderTree(const ChainParams& params) : HeaderTree(params, Anchor::genesis(params)) {}

HeaderTree::HeaderTree(const ChainParams& params, const Anchor& anchor)
    : origin_(std::make_shared<const Origin>(Origin{params, anchor})),
      first_height_(anchor.height) {
  root_ = best_ = insert({anchor.header.hash(), anchor.header, anchor.height, anchor.work});
}

HeaderTree::HeaderTree(std::shared_ptr<const HeaderTree> base)
    : origin_(base->origin_),
      base_(std::move(base)),
      first_height_(base_->first_height_ + static_cast<Height>(base_->firsts_.size())),
      root_(base_->root_),
      best_(base_->best_) {}

HeaderVerdict HeaderTree::check(const Header& header, WallTime now) const {
  return judge(header, header.hash(), now);
}

HeaderVerdict HeaderTree::judge(const Header& header, const Hash& hash, WallTime now) const {
  if (find(hash)) return HeaderVerdict::known;
  if (const auto work = check_work(header, hash, params()); work != HeaderVerdict::ok) return work;
  if (header.version < params().min_version) return HeaderVerdict::bad_version;
  const Entry* parent = find(header.parent);
  if (!parent) return HeaderVerdict::parent_unknown;
  if (!allows_bits(parent, header.bits)) {
    return params().difficulty == Difficulty::bitcoin ? HeaderVerdict::bad_bits
                                                      : HeaderVerdict::steep_step;
  }
  if (header.time <= median_time(parent)) return HeaderVerdict::too_old;
  const std::chrono::seconds earliest(int64_t{header.time} - params().max_future_s);
  return now < WallTime(earliest) ? HeaderVerdict::too_early : HeaderVerdict::ok;
}

HeaderVerdict HeaderTree::add(const Header& header, const Hash& hash, WallTime now) {
  const HeaderVerdict verdict = judge(header, hash, now);
  if (verdict == HeaderVerdict::ok) insert_child(*find(header.parent), header, hash);
  return verdict;
}

const Entry* HeaderTree::add_checked(const Header& header, const Hash& hash) {
  if (const Entry* known = find(hash)) return known;
  const Entry* parent = header.parent == best_->hash ? best_ : find(header.parent);
  return parent != nullptr ? insert_child(*parent, header, hash) : nullptr;
}

void HeaderTree::reserve(size_t entries) {
  for (auto& part : by_hash_) part.reserve(entries / kIndexParts);
  firsts_.reserve(entries);
}

const Entry* HeaderTree::insert_child(const Entry& parent, const Header& header, const Hash& hash) {
  const Entry* entry = insert({hash, header, parent.height + 1, parent.work + work_of(header.bits),
                               &parent, skip_for_child_of(&parent)});
  if (entry->work > best_->work) best_ = entry;
  return entry;
}

const Entry* HeaderTree::insert(const Entry& entry) {
  const Entry* added = &entries_.emplace_back(entry);
  by_hash_[part_of(entry.hash)].insert(added);
  if (entry.height == first_height_ + firsts_.size()) {
    firsts_.push_back(added);
  } else {
    others_[entry.height].push_back(added);
  }
  return added;
}

const Entry* HeaderTree::find(const Hash& hash) const {
  const auto& part = by_hash_[part_of(hash)];
  if (const auto found = part.find(hash); found != part.end()) return *found;
  return base_ ? base_->find(hash) : nullptr;
}

size_t HeaderTree::count_at(Height height) const {
  const auto others = others_.find(height);
  const bool has_first = height >= first_height_ && height - first_height_ < firsts_.size();
  return (base_ ? base_->count_at(height) : 0) + size_t{has_first} +
         (others != others_.end() ? others->second.size() : 0);
}

const Entry* HeaderTree::at_height(Height height, size_t number) const {
  const bool own = height >= first_height_;
  if (own ? height - first_height_ >= firsts_.size() : !base_) return nullptr;
  const size_t before = own ? 1 : base_->count_at(height);
  if (number < before)
    return own ? firsts_[height - first_height_] : base_->at_height(height, number);
  const auto others = others_.find(height);
  const bool found = others != others_.end() && number - before < others->second.size();
  return found ? others->second[number - before] : nullptr;
}

std::vector<const Entry*> HeaderTree::entries_from(Height height) const {
  std::vector<const Entry*> entries;
  for (height = std::max(height, root_->height); count_at(height) > 0; ++height) {
    for (size_t number = 0, count = count_at(height); number < count; ++number) {
      entries.push_back(at_height(height, number));
    }
  }
  return entries;
}

const Entry* HeaderTree::ancestor(const Entry* entry, Height height) {
  while (entry && entry->height > height) {
    entry = entry->skip && entry->skip->height >= height ? entry->skip : entry->parent;
  }
  return entry && entry->height == height ? entry : nullptr;
}

const Entry* HeaderTree::fork_point(const Entry* a, const Entry* b) {
  const Height height = std::min(a->height, b->height);
  a = ancestor(a, height);
  b = ancestor(b, height);
  while (a != b) {
    const bool far = a->skip != b->skip;
    a = far ? a->skip : a->parent;
    b = far ? b->skip : b->parent;
  }
  return a;
}

// Newest first; zero for blocks before the genesis.
HeaderTree::Times HeaderTree::recent_times(const Entry* entry) const {
  Times times{};
  size_t count = 0;
  for (; entry && count < times.size(); entry = entry->parent) times[count++] = entry->header.time;
  std::copy_n(origin_->anchor.earlier_times.begin(), times.size() - count, times.begin() + count);
  return times;
}

uint32_t HeaderTree::median_time(const Entry* entry) const {
  Times times = recent_times(entry);
  const auto known = std::span(times).first(std::min(times.size(), size_t{entry->height} + 1));
  std::ranges::sort(known, std::greater());  // They are nearly in this order already.
  return known[(known.size() - 1) / 2];
}

uint32_t HeaderTree::period_start_time(const Entry* entry) const {
  const Height interval = params().retarget_interval;
  const Entry* first = interval ? ancestor(entry, entry->height / interval * interval) : nullptr;
  return first ? first->header.time : origin_->anchor.period_start_time;
}

uint32_t HeaderTree::next_bits(const Entry* entry) const {
  const Height interval = params().retarget_interval;
  if (interval == 0 || (entry->height + 1) % interval != 0) return entry->header.bits;
  const int64_t planned = int64_t{interval} * params().block_interval_s;
  const int64_t taken = std::clamp(int64_t{entry->header.time} - period_start_time(entry),
                                   planned / kMaxRetargetFactor, planned * kMaxRetargetFactor);
  return scale_target(entry->header.bits, taken, planned, params().pow_limit_bits);
}

bool HeaderTree::allows_bits(const Entry* entry, uint32_t bits) const {
  if (params().difficulty == Difficulty::bitcoin) return bits == next_bits(entry);
  const uint32_t step = params().max_difficulty_step;
  if (step == 0 || bits == entry->header.bits) return true;
  const double before = target_of(entry->header.bits).value_or(Work{}).approximate();
  const double after = target_of(bits).value_or(Work{}).approximate();
  return std::max(before, after) <= std::min(before, after) * step * kRounding;
}

Anchor HeaderTree::anchor_at(const Entry* entry) const {
  Anchor anchor{entry->header, entry->work, entry->height, period_start_time(entry)};
  const Times times = recent_times(entry);
  std::copy(times.begin() + 1, times.end(), anchor.earlier_times.begin());
  return anchor;
}

}  // namespace tessera::ledger
