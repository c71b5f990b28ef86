// Every known header that descends from one root, and the rules that headers obey.
//
// A header enters only with its work proven, its parent present and its version, bits and time
// right. Nothing is ever removed, and entries never move. An entry costs about 195 bytes with its
// indexes, so a year of 30 s blocks costs 205 MB. Const members are safe to call concurrently.
#pragma once

#include <boost/container/deque.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>

#include "base/time.h"
#include "ledger/params.h"

namespace tessera::ledger {

// A block's time must exceed the median of this many before it.
inline constexpr size_t kMedianTimeSpan = 11;

// A trusted header, with all that the rules need to know about its ancestors.
struct Anchor {
  Header header;
  Work work;  // Cumulative.
  Height height = 0;
  uint32_t period_start_time = 0;  // Of the first block in this header's retargeting period.
  std::array<uint32_t, kMedianTimeSpan - 1> earlier_times{};  // The parent's first.

  static Anchor genesis(const ChainParams& params);
  // One word of hexadecimal that ends in a checksum.
  std::string to_text() const;
  static std::optional<Anchor> from_text(std::string_view text);

  friend bool operator==(const Anchor&, const Anchor&) = default;
};
static_assert(Plain<Anchor>);

struct Entry {
  Hash hash;
  Header header;
  Height height = 0;
  Work work;                      // Cumulative.
  const Entry* parent = nullptr;  // Null for the root.
  const Entry* skip = nullptr;    // A far ancestor, for HeaderTree::ancestor.
};

enum class HeaderVerdict : uint8_t {
  ok,
  known,
  no_work,
  parent_unknown,  // Retry once the parent is known.
  too_early,       // Retry later: the local clock may be the one that is wrong.
  bad_bits,
  too_old,
  bad_version,
  too_easy,    // It meets its target, which is beyond the chain's limit.
  steep_step,  // Only with Difficulty::validator, in place of bad_bits.
};
std::string_view to_string(HeaderVerdict verdict);
// `ok`, `no_work` or `too_easy`: has_claimed_work() with its reason.
HeaderVerdict check_work(const Header& header, const Hash& hash, const ChainParams& params);

class HeaderTree {
 public:
  using Entry = ledger::Entry;

  explicit HeaderTree(const ChainParams& params);
  HeaderTree(const ChainParams& params, const Anchor& anchor);
  // Starts with all of `base`, without copying it. `base` must not change afterwards.
  explicit HeaderTree(std::shared_ptr<const HeaderTree> base);
  HeaderTree(HeaderTree&&) = default;
  HeaderTree& operator=(HeaderTree&&) = default;

  // Pass WallTime::max() for a header that has been checked against a clock before.
  HeaderVerdict check(const Header& header, WallTime now) const;
  // Adds the header if the verdict is `ok`.
  HeaderVerdict add(const Header& header, WallTime now) { return add(header, header.hash(), now); }
  // `hash` must be the header's.
  HeaderVerdict add(const Header& header, const Hash& hash, WallTime now);
  // For a header that has passed the rules before. Returns null if its parent is unknown.
  const Entry* add_checked(const Header& header, const Hash& hash);
  // Makes room for this many entries in all.
  void reserve(size_t entries);

  const Entry* find(const Hash& hash) const;
  const Entry* root() const { return root_; }
  // The most work; among equals, the first added.
  const Entry* best() const { return best_; }
  size_t size() const { return entries_.size() + (base_ ? base_->size() : 0); }
  // The entries of a height are numbered in the order added. Null past the last. In O(1).
  const Entry* at_height(Height height, size_t number) const;
  // All from this height up, parents first.
  std::vector<const Entry*> entries_from(Height height) const;

  // In O(log n). Null if `height` is above the entry or below the root.
  static const Entry* ancestor(const Entry* entry, Height height);
  // The highest entry that both are or descend from.
  static const Entry* fork_point(const Entry* a, const Entry* b);

  // A child of `entry` must have a later time than this.
  uint32_t median_time(const Entry* entry) const;
  // A child's bits by Bitcoin's rule. With Difficulty::validator they are only a guess.
  uint32_t next_bits(const Entry* entry) const;
  // Whether a child may have these, as far as headers can show.
  bool allows_bits(const Entry* entry, uint32_t bits) const;

  Anchor anchor_at(const Entry* entry) const;
  const ChainParams& params() const { return origin_->params; }

 private:
  struct Origin {
    ChainParams params;
    Anchor anchor;
  };
  // Hashes and compares entries by their block hash.
  struct ByHash {
    using is_transparent = void;
    using is_avalanching = void;
    size_t operator()(const Hash& hash) const { return table_hash(hash); }
    size_t operator()(const Entry* entry) const { return table_hash(entry->hash); }
    bool operator()(const Hash& hash, const Entry* entry) const { return hash == entry->hash; }
    bool operator()(const Entry* a, const Entry* b) const { return a->hash == b->hash; }
  };
  static constexpr size_t kIndexParts = 16;
  static size_t part_of(const Hash& hash) { return hash.bytes[0] % kIndexParts; }
  using Times = std::array<uint32_t, kMedianTimeSpan>;

  HeaderVerdict judge(const Header& header, const Hash& hash, WallTime now) const;
  const Entry* insert(const Entry& entry);
  const Entry* insert_child(const Entry& parent, const Header& header, const Hash& hash);
  size_t count_at(Height height) const;
  Times recent_times(const Entry* entry) const;
  uint32_t period_start_time(const Entry* entry) const;

  std::shared_ptr<const Origin> origin_;
  std::shared_ptr<const HeaderTree> base_;
  boost::container::deque<Entry> entries_;
  // In parts, so that a doubling at a million entries takes a few milliseconds at a time.
  std::array<boost::unordered_flat_set<const Entry*, ByHash, ByHash>, kIndexParts> by_hash_;
  // The first entry of each height above the base's, and all others by height.
  std::vector<const Entry*> firsts_;
  Height first_height_ = 0;
  boost::unordered_flat_map<Height, std::vector<const Entry*>> others_;
  const Entry* root_ = nullptr;
  const Entry* best_ = nullptr;
};

}  // namespace tessera::ledger
