#include "routing/hosting.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "base/error.h"

namespace tessera::routing {
namespace {

// Fitted to Bitcoin's 8,228 reachable nodes of January 2024: they were in 1,190 ASes, the largest
// held 14% and the largest 13 held 43%, and 300 prefixes held 40%.
constexpr size_t kHostingAses = 1400;
constexpr double kHostingSkew = 1.02;  // The r-th AS holds clients as r^-skew.
// An AS with 1% of the clients has 55 prefixes for them.
constexpr double kPrefixesPerShare = 5500;

}  // namespace

Census read_census(const Sheet& sheet, size_t weights, const AsGraph& graph) {
  const size_t families = sheet.column("family");
  const size_t lengths = sheet.column("length");
  Census census;
  for (const Sheet::Row& row : sheet.rows()) {
    const double family = sheet.amount(row, families);
    if (family != 4 && family != 6) sheet.fail(row, families, "4 or 6");
    const double length = sheet.amount(row, lengths);
    const double bits = family == 4 ? 32 : 128;
    if (length > bits || length != std::floor(length)) {
      sheet.fail(row, lengths, fmt::format("a prefix length from 0 to {}", bits));
    }
    const PrefixCount count{sheet.asn(row), length >= (family == 4 ? 24 : 48),
                            sheet.amount(row, weights)};
    if (count.nodes > 0 && graph.find(count.as)) census.push_back(count);
  }
  if (census.empty()) sheet.fail("no row has both a weight above zero and an AS of the topology");
  return census;
}

Hosting::Hosting(const AsGraph& graph, const Census& census, std::mt19937_64& random)
    : random_(random) {
  if (census.empty()) {
    make_up(graph);
  } else {
    take_from(census);
  }
  rank_ = {weights_.begin(), weights_.end()};
  sum_ = std::accumulate(weights_.begin(), weights_.end(), 0.0);
}

void Hosting::make_up(const AsGraph& graph) {
  std::vector<std::pair<double, AsId>> drawn;
  for (AsId as = 0; as < graph.size(); ++as) {
    const auto degree = static_cast<double>(graph.degree(as));
    drawn.emplace_back(std::exponential_distribution(degree)(random_), as);
  }
  std::ranges::sort(drawn);
  for (const auto& [order, as] : std::span(drawn).first(std::min(drawn.size(), kHostingAses))) {
    ases_.push_back(graph.asn(as));
    weights_.push_back(std::pow(static_cast<double>(ases_.size()), -kHostingSkew));
  }
}

void Hosting::take_from(const Census& census) {
  std::map<Asn, Census> rows_of;
  std::map<Asn, double> nodes_of;
  for (const PrefixCount& row : census) {
    if (rows_of[row.as].empty()) ases_.push_back(row.as);
    rows_of[row.as].push_back(row);
    nodes_of[row.as] += row.nodes;
  }
  std::ranges::stable_sort(ases_, std::greater{}, [&](Asn as) { return nodes_of[as]; });
  for (const Asn as : ases_) {
    weights_.push_back(nodes_of[as]);
    Counted& counted = counted_.emplace_back();
    std::vector<double> nodes;
    for (const PrefixCount& row : rows_of[as]) {
      counted.prefixes.push_back({as, static_cast<uint32_t>(nodes.size()), row.longest});
      nodes.push_back(row.nodes);
    }
    counted.choice = {nodes.begin(), nodes.end()};
  }
}

Hosting::Prefix Hosting::draw_prefix_of(size_t rank) {
  if (!counted_.empty()) return counted_[rank].prefixes[counted_[rank].choice(random_)];
  // Low numbers are fuller.
  const double prefixes = std::ceil(weights_[rank] / sum_ * kPrefixesPerShare);
  const double position = std::pow(std::uniform_real_distribution()(random_), 4);
  return {ases_[rank], static_cast<uint32_t>(position * prefixes)};
}

size_t Hosting::draw_rank_outside(std::span<const Asn> taken) {
  const auto is_free = [&](Asn as) { return std::ranges::count(taken, as) == 0; };
  const auto largest_free = std::ranges::find_if(ases_, is_free);
  if (largest_free == ases_.end()) {
    throw InputError("clients are in only {} ASes, too few for each address that one needs",
                     ases_.size());
  }
  constexpr int kDraws = 1000;  // The taken ones may hold almost all the weight.
  for (int draw = 0; draw < kDraws; ++draw) {
    const size_t rank = rank_(random_);
    if (is_free(ases_[rank])) return rank;
  }
  return largest_free - ases_.begin();
}

Hosting::Prefix Hosting::draw_prefix() { return draw_prefix_of(rank_(random_)); }

std::vector<Asn> Hosting::draw_networks(size_t count) {
  std::vector<Asn> drawn;
  std::ranges::sample(ases_, std::back_inserter(drawn), static_cast<ptrdiff_t>(count), random_);
  return drawn;
}

Hosting::Prefix Hosting::draw_prefix_outside(std::span<const Asn> taken) {
  return draw_prefix_of(draw_rank_outside(taken));
}

Asn Hosting::draw_other_than(std::span<const Asn> taken) { return ases_[draw_rank_outside(taken)]; }

}  // namespace tessera::routing
