#include "client_cli/ordered/connected_chain.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/error.h"

namespace tessera::client_cli {

ConnectedChain ConnectedChain::on_top_of(const ledger::Hash& block, ledger::Height height) {
  ConnectedChain chain{.from = height + 1, .links = {{.hash = block, .height = height}}};
  chain.work.words.back() = UINT64_MAX;
  return chain;
}

std::optional<size_t> ConnectedChain::shared_with(const ledger::Entry& top,
                                                  const transfer::RangeSet& gaps) const {
  const ledger::Entry* root = &top;
  while (root->parent != nullptr) root = root->skip != nullptr ? root->skip : root->parent;
  const auto is_replaced = [&](ledger::Height height, const ledger::Hash& hash) {
    if (height + 1 == root->height) return root->header.parent != hash;
    return height >= root->height && ledger::HeaderTree::ancestor(&top, height)->hash != hash;
  };
  // A shorter chain may have more work.
  auto kept = std::ranges::upper_bound(links, top.height, {}, &Link::height);
  const auto above = kept;
  while (kept != links.begin() && is_replaced(kept[-1].height, kept[-1].hash)) --kept;
  const bool outweighs = above != links.end() && top.work >= work;
  if (kept == above && !outweighs) kept = links.end();
  if (kept == links.begin() && forgotten > 0 && !links.empty() &&
      (kept == above || is_replaced(kept->height - 1, kept->parent))) {
    throw InputError(
        "a reorganisation goes deeper than height {}, below which the stream is not remembered; "
        "start it anew with a --from that is surely lower",
        kept->height);
  }
  const size_t shared = kept - links.begin();
  if (kept != links.end() && kept->height < from) {
    throw InputError(
        "block {} is not at height {} of the best chain; undo it, and name its parent by --after, "
        "unless --from was not the height above it",
        kept->hash.hex(), kept->height);
  }
  if (kept != links.end() && next_after(shared) <= root->height && !gaps.contains(root->height))
    return std::nullopt;
  if (shared > 0 && next_after(shared) < root->height) {
    throw InputError(
        "no relay in reach has the headers below height {}, so nothing shows whether block {} is "
        "still on "
        "the best chain; try again once all relays are back, or skip those heights with --from {}",
        root->height, kept[-1].hash.hex(), root->height + 1);
  }
  return shared;
}

void ConnectedChain::add_base(const std::deque<Link>& base) {
  if (base.empty()) return;
  links.pop_front();
  links.insert(links.begin(), base.begin(), base.end());
  from = 1;
  forgotten = links.front().height - 1;
}

void ConnectedChain::connect(const Link& block, const ledger::Work& its_work) {
  links.push_back(block);
  work = its_work;
  for (; links.size() > kDepth; links.pop_front()) forgotten = links.front().height;
}

void ConnectedChain::apply(const Step& step) {
  if (step.kind == Step::Kind::connect) links.push_back(step.block);
  if (step.kind != Step::Kind::disconnect) return;
  if (!links.empty()) return links.pop_back();
  forgotten = step.block.height > from ? step.block.height - 1 : 0;
}

void ConnectedChain::undo(const Step& step) {
  using enum Step::Kind;
  if (step.kind != gap) apply({step.kind == connect ? disconnect : connect, step.block});
}

std::vector<ConnectedChain::Step> ConnectedChain::follow(size_t shared, const ledger::Entry& top,
                                                         const transfer::RangeSet& gaps) {
  std::vector<Step> steps;
  for (; links.size() > shared; links.pop_back())
    steps.push_back({Step::Kind::disconnect, links.back()});
  std::vector<const ledger::Entry*> fresh;
  for (const ledger::Entry* at = &top; at->parent != nullptr && at->height >= next();
       at = at->parent) {
    if (!gaps.contains(at->height)) fresh.push_back(at);
  }
  for (const ledger::Entry* entry : std::views::reverse(fresh)) {
    if (entry->height > next())
      steps.push_back({Step::Kind::gap, {.height = entry->height - 1}, next()});
    connect({entry->hash, entry->header.parent, entry->height}, entry->work);
    steps.push_back({Step::Kind::connect, links.back()});
  }
  return steps;
}

std::string line_of(const ConnectedChain::Step& step, uint64_t seq, bool first, WallTime time) {
  using Kind = ConnectedChain::Step::Kind;
  const auto& [hash, parent, height] = step.block;
  const std::string event =
      step.kind == Kind::gap
          ? fmt::format(R"("gap","from_height":{},"to_height":{})", step.first, height)
          : fmt::format(R"("{}connect","hash":"{}","height":{},"parent":"{}")",
                        step.kind == Kind::connect ? "" : "dis", hash.hex(), height, parent.hex());
  return fmt::format(R"({{"event":{}{},"time_ms":{},"seq":{}}})", event,
                     first ? R"(,"first":true)" : "", time.time_since_epoch() / 1ms, seq);
}

ConnectedChain::Step step_of(const std::string& line) {
  using Step = ConnectedChain::Step;
  const auto fields = nlohmann::json::parse(line);
  if (fields.at("event") == "gap")
    return {.kind = Step::Kind::gap, .first = fields.at("from_height").get<ledger::Height>()};
  const auto hash = [&](const char* key) {
    return ledger::Hash::from_hex(fields.at(key).get<std::string>()).value_or(ledger::Hash{});
  };
  return {fields.at("event") == "connect" ? Step::Kind::connect : Step::Kind::disconnect,
          {hash("hash"), hash("parent"), fields.at("height").get<ledger::Height>()}};
}

}  // namespace tessera::client_cli
