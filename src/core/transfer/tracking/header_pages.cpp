#include "transfer/tracking/header_pages.h"

namespace tessera::transfer {
namespace {

using Then = wire::Headers::Then;

void fill(wire::Headers& page, const ledger::HeaderTree& tree,
          const std::function<bool(const ledger::Entry&)>& is_listed) {
  wire::Cursor& next = page.next;
  while (page.headers.size() < page.headers.capacity()) {
    const size_t before = page.headers.size();
    const bool resumed = next.skip > 0;
    const ledger::Entry* entry = nullptr;
    while ((entry = tree.at_height(next.height, next.skip)) != nullptr) {
      if (page.headers.size() == page.headers.capacity()) return;
      if (is_listed(*entry)) page.headers.push_back(entry->header);
      ++next.skip;
    }
    next = {next.height + 1, 0};
    if (page.headers.size() == before && !resumed) {
      page.then = Then::done;
      return;
    }
  }
}

// `fill_page` adds the headers from a page's `next`, and moves that on.
uint32_t send_pages(wire::Channel& channel, wire::Cursor from, wire::Cursor next, uint32_t most,
                    const std::function<void(wire::Headers&)>& fill_page) {
  // Full pages are of one size, so they leave as one train.
  wire::List<wire::Headers, kPagesPerReply> full;
  for (; full.size() < std::min(most, kPagesPerReply); from = next) {
    wire::Headers page{.from = from, .next = next, .then = Then::more_follow};
    fill_page(page);
    next = page.next;
    if (page.then == Then::done) {
      channel.send_all(full);
      channel.send(page);
      return static_cast<uint32_t>(full.size() + 1);
    }
    full.push_back(page);
  }
  full.back().then = Then::ask_again;
  channel.send_all(full);
  return static_cast<uint32_t>(full.size());
}

}  // namespace

uint32_t send_headers(wire::Channel& channel, const ledger::HeaderTree& tree,
                      const wire::GetHeaders& request,
                      const std::function<bool(const ledger::Entry&)>& is_listed) {
  return send_pages(channel, request.from, std::max(request.from, {tree.root()->height + 1, 0}),
                    request.most_pages(),
                    [&](wire::Headers& page) { fill(page, tree, is_listed); });
}

uint32_t send_chain(wire::Channel& channel, const ledger::HeaderTree& tree,
                    const ledger::Entry& tip, ledger::Height lowest_block,
                    const wire::GetChain& request) {
  const ledger::Height root = tree.root()->height;
  const ledger::Height below = std::clamp(std::max(request.from, 1U) - 1, root, tip.height);
  std::vector<const ledger::Entry*> unsent;  // the highest first
  const ledger::Entry* entry =
      ledger::HeaderTree::ancestor(&tip, std::min(tip.height, below + kHeadersPerReply));
  for (; entry->height > below; entry = entry->parent) unsent.push_back(entry);
  uint32_t datagrams = 0;
  if (request.with_anchor) {
    channel.send(wire::ChainAnchor{request.from, tree.anchor_at(entry), root, lowest_block});
    if (unsent.empty()) return 1;
    ++datagrams;
  }
  const auto fill_page = [&](wire::Headers& page) {
    for (; !unsent.empty() && page.headers.size() < page.headers.capacity(); unsent.pop_back()) {
      page.headers.push_back(unsent.back()->header);
      ++page.next.height;
    }
    if (page.next.height > tip.height) page.then = Then::done;
  };
  return datagrams + send_pages(channel, {request.from, wire::kBestChain},
                                {below + 1, wire::kBestChain}, kPagesPerReply, fill_page);
}

uint32_t send_checkpoint(wire::Channel& channel, const wire::Certificate& certificate,
                         const ledger::HeaderTree& tree, const ledger::Entry& tip,
                         const wire::AskCheckpoint& ask) {
  if (!certificate.is_on(tip)) return wire::Certificate().send(channel);
  const uint32_t datagrams = certificate.send(channel);
  if (!ask.with_headers) return datagrams;
  return datagrams + send_chain(channel, tree, tip, 0, {certificate.anchor().height + 1});
}

uint32_t send_descriptions(
    wire::Channel& channel, const ledger::HeaderTree& tree, const wire::Describe& request,
    const std::function<std::optional<wire::BlockInfo>(const ledger::Hash&)>& describe) {
  wire::List<wire::Description, decltype(request.blocks)::static_capacity> answers;
  for (const ledger::Hash& block : request.blocks) {
    const ledger::Entry* entry = tree.find(block);
    const std::optional<wire::BlockInfo> info = entry != nullptr ? describe(block) : std::nullopt;
    answers.push_back(info ? wire::Description{block, true, entry->height, *info}
                           : wire::Description{block});
  }
  channel.send_all(answers);
  return static_cast<uint32_t>(answers.size());
}

}  // namespace tessera::transfer
