#include "client_cli/ordered/readers_place.h"

#include <ranges>

#include "base/error.h"

namespace tessera::client_cli {
namespace {

using Link = ConnectedChain::Link;
using Step = ConnectedChain::Step;

bool names(const ReadersPlace& place, const ledger::Hash& top, ledger::Height height) {
  return place.after ? place.after == top : place.from == height + 1;
}

// `steps` lead from the reader's top above a gap to the same block with more below it.
InputError in_doubt_about_gap(const ledger::Hash& top, std::span<const Step> steps) {
  auto rising = steps | std::views::filter(
                            [](const Step& step) { return step.kind != Step::Kind::disconnect; });
  const auto first_height = [](const Step& step) {
    return step.kind == Step::Kind::gap ? step.first : step.block.height;
  };
  const Step lowest = std::ranges::min(rising, {}, first_height);
  return InputError(
      "block {} was connected above a gap, and again when skipped blocks had come, so nothing "
      "shows whether you have those; undo your blocks from height {} on, and {}",
      top.hex(), first_height(lowest),
      lowest.kind == Step::Kind::connect
          ? "go on with --after " + lowest.block.parent.hex()
          : "name your top by --after, or with none left begin with a new --state");
}

}  // namespace

ConnectedChain begin_anew(const ReadersPlace& place, const ledger::HeaderTree* stored) {
  if (const auto* top = place.after && stored != nullptr ? stored->find(*place.after) : nullptr)
    return ConnectedChain::on_top_of(top->hash, top->height);
  if (!place.from) {
    throw InputError(
        "--state does not know the block in --after; give the next height too, as --from");
  }
  return place.after ? ConnectedChain::on_top_of(*place.after, *place.from - 1)
                     : ConnectedChain{.from = *place.from};
}

std::optional<Resumption> find_place(const ReadersPlace& place, ConnectedChain chain,
                                     std::span<const Step> steps) {
  const auto is_top = [&](const Link& link) { return names(place, link.hash, link.height); };
  const auto is_first = [&](const Link& link) {
    return link.height == chain.from && names(place, link.parent, link.height - 1);
  };
  if (std::ranges::any_of(chain.links, is_first) ||
      std::ranges::any_of(steps, is_first, &Step::block)) {
    std::erase_if(chain.links, [&](const Link& link) { return link.height >= chain.from; });
    chain.forgotten = 0;
    return Resumption{std::move(chain)};
  }

  for (const Step& step : std::views::reverse(steps)) chain.undo(step);
  // After so many steps, the top was a block that the place names.
  struct Stop {
    uint32_t count = 0;
    ledger::Hash top;
    size_t links = 0;
  };
  std::vector<Stop> stops;
  ConnectedChain walked = chain;
  for (uint32_t count = 0; count <= steps.size(); ++count) {
    if (count > 0) walked.apply(steps[count - 1]);
    if (!walked.links.empty() && is_top(walked.links.back()))
      stops.push_back({count, walked.links.back().hash, walked.links.size()});
  }
  if (stops.empty()) {
    const auto top = std::ranges::find_if(chain.links, is_top);
    if (top == chain.links.end()) return std::nullopt;
    chain.links.erase(top + 1, chain.links.end());
    return Resumption{std::move(chain)};
  }
  const uint32_t first = stops.front().count;
  const uint32_t last = stops.back().count;
  if (place.after && stops.front().links != stops.back().links)
    throw in_doubt_about_gap(*place.after, steps.subspan(first, last - first));
  for (const Step& step : steps.first(last)) chain.apply(step);
  const bool is_one_block =
      std::ranges::all_of(stops, [&](const auto& stop) { return stop.top == stops.back().top; });
  return Resumption{std::move(chain), {is_one_block ? last : first, last}};
}

}  // namespace tessera::client_cli
