#include "routing/placement.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>
#include <utility>

#include "base/error.h"

namespace tessera::routing {
namespace {

using Members = Candidates::Members;

// Finding a clique is hard in general, so one start gives up after this many dead ends.
constexpr int kDeadEnds = 200;
constexpr size_t kStartsPerRound = 32;

struct Found {
  double merit = 0;
  Members members;
  auto operator<=>(const Found&) const = default;
};

class Search {
 public:
  Search(const Candidates& candidates, const Coverage& coverage)
      : candidates_(candidates), coverage_(coverage) {}

  // The ways to add one host to `members`, best first.
  std::vector<Found> extensions(const Members& members) const {
    std::vector<Found> result;
    const Members additions = candidates_.additions(members);
    if (additions.empty()) return result;
    estimates_ += additions.size() + members.size();
    const Coverage::Bits base = coverage_.together(members);
    for (const uint32_t addition : additions) {
      result.push_back({coverage_.merit_with(base, addition), members});
      result.back().members.push_back(addition);
    }
    std::ranges::sort(result, std::greater{});
    return result;
  }

  std::optional<Found> from(const Found& start) const {
    int dead_ends = 0;
    auto mesh = grow(start, dead_ends);
    if (!mesh) return std::nullopt;
    while (swap_one(*mesh)) {
    }
    std::ranges::sort(mesh->members);
    return mesh;
  }

  size_t estimates() const { return estimates_; }

 private:
  std::optional<Found> grow(const Found& partial, int& dead_ends) const {
    if (partial.members.size() == candidates_.relays()) {
      if (candidates_.is_mesh(partial.members)) return partial;
    } else {
      std::vector<Found> choices = extensions(partial.members);
      std::ranges::stable_partition(choices, [&](const Found& larger) {
        return candidates_.last_is_anchored(larger.members);
      });
      for (const Found& larger : choices) {
        if (auto mesh = grow(larger, dead_ends)) return mesh;
        if (dead_ends >= kDeadEnds) break;
      }
    }
    ++dead_ends;
    return std::nullopt;
  }

  // Makes the best exchange of one host for another, if any is a gain.
  bool swap_one(Found& mesh) const {
    Found best = mesh;
    for (size_t leaver = candidates_.required().size(); leaver < mesh.members.size(); ++leaver) {
      Members rest = mesh.members;
      rest.erase(rest.begin() + static_cast<ptrdiff_t>(leaver));
      for (const Found& other : extensions(rest)) {
        if (other.merit <= best.merit) break;
        if (candidates_.is_mesh(other.members)) best = other;
      }
    }
    return std::exchange(mesh, best).merit < best.merit;
  }

  const Candidates& candidates_;
  const Coverage& coverage_;
  mutable std::atomic<size_t> estimates_ = 0;
};

// Distinct meshes, best first. Starts are taken a round at a time until some have led to a mesh and
// the effort is spent. Effort is checked between rounds, so the result is repeatable.
std::set<Found, std::greater<>> search_all(const Search& search, std::span<const Found> starts,
                                           const SearchEffort& effort, const Progress& progress) {
  std::set<Found, std::greater<>> meshes;
  std::mutex mutex;
  const auto spent = [&] {
    return static_cast<double>(search.estimates()) / static_cast<double>(effort.estimates);
  };
  while (!starts.empty() && (meshes.empty() || spent() < 1)) {
    const size_t round = std::min(kStartsPerRound, starts.size());
    tbb::parallel_for(size_t{0}, round, [&](size_t start) {
      const auto mesh = search.from(starts[start]);
      const std::scoped_lock lock(mutex);
      if (mesh) meshes.insert(*mesh);
      if (progress) progress("Searching", std::min(1.0, spent()));
    });
    starts = starts.subspan(round);
  }
  return meshes;
}

}  // namespace

Placement place(const AsGraph& graph, const Demand& demand, const MeshRules& rules,
                const SearchEffort& effort, uint64_t seed, const Progress& progress) {
  const Candidates candidates(graph, rules);
  const auto no_mesh = [&] {
    return InputError(
        "found no {} ASes{} whose peering is {}-connected; ask for fewer relays or "
        "a lower connectivity, or allow more hosts{}",
        rules.relays, rules.pinned ? "" : " without customers", candidates.connectivity(),
        explain_allowed_hosts(graph, rules));
  };
  if (candidates.ases().size() < rules.relays) throw no_mesh();
  std::mt19937_64 random(seed);
  const Coverage coverage(graph, demand, candidates.ases(), effort.sample, random, progress);
  const Search search(candidates, coverage);
  const std::vector<Found> starts = candidates.required().size() == rules.relays
                                        ? std::vector{Found{0, candidates.required()}}
                                        : search.extensions(candidates.required());

  std::vector<Placement> finalists;
  for (const Found& mesh : search_all(search, starts, effort, progress)) {
    if (finalists.size() == effort.finalists) break;
    finalists.push_back(candidates.hosts(mesh.members));
    std::ranges::sort(finalists.back(), {}, [&](AsId as) { return graph.asn(as); });
  }
  if (finalists.empty()) throw no_mesh();
  if (finalists.size() == 1) return finalists[0];
  const std::vector<Score> scores = score(graph, demand, finalists, Ties::kToAttacker, progress);
  const auto best = std::ranges::max_element(
      scores, {}, [](const Score& exact) { return merit(exact.one_way, exact.two_way); });
  return finalists[best - scores.begin()];
}

}  // namespace tessera::routing
