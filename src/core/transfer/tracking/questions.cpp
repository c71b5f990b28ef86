#include "transfer/tracking/questions.h"

namespace tessera::transfer {
namespace {

// A question that is still open has been repeated by then.
constexpr Duration kLongestWait = 2 * kRetryLimit;

// As many of both as fit, the newer first.
Bytes joined(ByteView newer, ByteView older) {
  wire::Describe all = wire::parse<wire::Describe>(newer).value();
  const wire::Describe more = wire::parse<wire::Describe>(older).value();
  for (const ledger::Hash& block : more.blocks) {
    if (all.blocks.size() < all.blocks.capacity() && std::ranges::count(all.blocks, block) == 0)
      all.blocks.push_back(block);
  }
  wire::DatagramBuffer buffer;
  Writer out(buffer);
  wire::encode(out, all);
  return {out.written().begin(), out.written().end()};
}

}  // namespace

void Questions::describe(HolderId id, std::span<const ledger::Hash> blocks, Instant now,
                         bool whole) {
  while (!blocks.empty()) {
    wire::Describe message;
    const auto some = blocks.first(std::min(blocks.size(), message.blocks.capacity()));
    message.blocks.assign(some.begin(), some.end());
    ask(id, message, now, whole ? wire::AskBlocks::kType : wire::Describe::kType);
    blocks = blocks.subspan(some.size());
  }
}

void Questions::send(HolderId id, Source& path, wire::Type type, ByteView payload) const {
  const uint64_t dropped = owner_.questions_dropped();
  path.channel.send(payload, type);
  const bool left = owner_.questions_dropped() == dropped;
  if (path.link->is_lossy()) path.channel.send(payload, type);
  const bool of_blocks = type == wire::Describe::kType || type == wire::AskBlocks::kType;
  if (!of_blocks || !left) return;
  const wire::Describe question = wire::parse<wire::Describe>(payload).value();
  owner_.on_sent(id, {question.blocks.data(), question.blocks.size()});
}

void Questions::submit(HolderId id, wire::Type type, ByteView payload, Instant now) {
  const Holder& holder = holders_.at(id);
  Source* path = holder.path(now);
  if (path == nullptr) return;
  const Instant timed_out = now + std::min(holder.timeout(now), kRetryLimit);
  Unanswered& open = unanswered_.try_emplace(id, Unanswered{timed_out}).first->second;
  if (now < open.silent_from) {
    open.last_sent = now;
    return send(id, *path, type, payload);
  }
  const Waiting question{type, {payload.begin(), payload.end()}, now};
  const auto same = std::ranges::find(open.waiting, type, &Waiting::type);
  if (same == open.waiting.end()) {
    open.waiting.push_back(question);
  } else if (type == wire::AskBlocks::kType) {
    *same = {type,
             same->asked < now ? joined(payload, same->payload) : joined(same->payload, payload),
             now};
  } else if (same->asked < now) {  // Of those asked together, the first matters most.
    *same = question;
  }
}

void Questions::on_heard(HolderId id, Instant now) {
  const auto open = unanswered_.extract(id);
  if (!open) return;
  for (const Waiting& question : open.mapped().waiting) {
    submit(id, question.type, question.payload, now);
  }
}

Instant Questions::advance(Instant now) {
  while (true) {
    Unanswered* next = nullptr;
    HolderId its_id = 0;
    Source* its_path = nullptr;
    for (auto& [id, open] : unanswered_) {
      std::erase_if(open.waiting,
                    [&](const Waiting& one) { return one.asked + kLongestWait < now; });
      Source* path = open.waiting.empty() ? nullptr : holders_.at(id).path(now);
      if (path == nullptr || (next != nullptr && next->last_sent <= open.last_sent)) continue;
      next = &open;
      its_id = id;
      its_path = path;
    }
    if (next == nullptr) return kNever;
    const Instant turn = probes_.free_at() - probes_.time_for(kProbeBurst - 1);
    if (now < turn) return turn;
    probes_.charge(1, now);
    next->last_sent = now;
    send(its_id, *its_path, next->waiting.front().type, next->waiting.front().payload);
    next->waiting.erase(next->waiting.begin());
  }
}

}  // namespace tessera::transfer
