#include "transfer/header_pages.h"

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

}  // namespace

uint32_t send_headers(wire::Channel& channel, const ledger::HeaderTree& tree,
                      const wire::GetHeaders& request,
                      const std::function<bool(const ledger::Entry&)>& is_listed) {
  wire::Cursor next = std::max(request.from, {tree.root()->height + 1, 0});
  // Full pages are of one size, so they leave as one train.
  wire::List<wire::Headers, kPagesPerReply> full;
  for (wire::Cursor from = request.from; full.size() < full.capacity(); from = next) {
    wire::Headers page{.from = from, .next = next, .then = Then::more_follow};
    fill(page, tree, is_listed);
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
  return kPagesPerReply;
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
