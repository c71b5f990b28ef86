// Chains of bare headers, and a holder that answers questions about them after a round trip.
#pragma once

#include <random>

#include "transfer/coding/packer.h"
#include "transfer/fixtures.h"
#include "transfer/tracking/header_pages.h"
#include "transfer/tracking/holder.h"
#include "wire/dispatch.h"

namespace tessera::transfer {

// Returns the last of `count` new headers on top of `parent`. `tag` tells branches apart.
inline const ledger::Entry* grow(ledger::HeaderTree& tree, const ledger::Entry* parent,
                                 size_t count, uint32_t tag = 0, uint32_t spacing_s = 1) {
  for (; count > 0; --count) {
    ledger::Header header{.version = 4,
                          .parent = parent->hash,
                          .merkle_root = ledger::sha256d(bytes_of(tag)),
                          .time = parent->header.time + spacing_s,
                          .bits = tree.next_bits(parent)};
    while (!has_claimed_work(header, header.hash(), tree.params())) ++header.nonce;
    parent = tree.add_checked(header, header.hash());
  }
  return parent;
}

inline wire::BlockInfo info_of(const ledger::Entry& entry) { return {entry.header, 1000}; }

inline wire::Holdings holdings_at(const ledger::Entry& tip) {
  return {.tip = info_of(tip), .height = tip.height, .work = tip.work, .inventory = tip.height};
}

struct FakeHolder {
  explicit FakeHolder(const ledger::HeaderTree& its_tree, Duration rtt = 40ms)
      : tree(&its_tree),
        source(std::make_shared<Source>(Source{.channel = {.outbox = &questions},
                                               .link = std::make_shared<Line>(),
                                               .usable = true,
                                               .path = PathEstimator(rtt)})) {}
  FakeHolder(const FakeHolder&) = delete;

  // Answers what has been asked, and passes the answers that have arrived to `handlers`.
  void exchange(Instant now, auto... handlers) {
    Recorder out;
    wire::Channel back{.outbox = &out, .to_client = sends_zeros};
    for (const auto& [path, datagram] : questions.take()) {
      ++asked;
      const bool lost = loses_questions && dice() % 1000 < lost_per_mille;
      if (!silent && !lost) answer(back, *wire::Sealed::split(datagram));
    }
    for (auto& [path, datagram] : out.take()) {
      ++answered;
      if (dice() % 1000 >= lost_per_mille) {
        on_the_way.emplace(now + source->path.rtt(), std::move(datagram));
      }
    }
    while (!on_the_way.empty() && on_the_way.begin()->first <= now) {
      const Bytes datagram = std::move(on_the_way.extract(on_the_way.begin()).mapped());
      if (wire::type_of(datagram) == wire::Type::data) {
        data.push_back(datagram);
      } else {
        wire::dispatch(*wire::Sealed::split(datagram), handlers...);
      }
    }
  }

  void answer(wire::Channel& back, const wire::Sealed& question) const {
    const auto holds = [&](const ledger::Entry& entry) {
      return has_bodies && entry.height >= lowest_block && entry.height <= highest_block;
    };
    const auto describe = [&](const wire::Describe& request) {
      send_descriptions(back, *tree, request, [&](const ledger::Hash& block) {
        const ledger::Entry& entry = *tree->find(block);
        return holds(entry) ? std::optional(wire::BlockInfo{entry.header, body_bytes})
                            : std::nullopt;
      });
    };
    wire::dispatch(
        question,
        [&](const wire::GetHeaders& request) {
          send_headers(back, *tree, request, [](const ledger::Entry&) { return true; });
        },
        [&](const wire::GetChain& request) {
          if (request.from >= lists_from)
            send_chain(back, *tree, *tree->best(), lowest_block, request);
        },
        [&](const wire::AskCheckpoint& ask) {
          if (certificate) send_checkpoint(back, *certificate, *tree, *tree->best(), ask);
        },
        describe,
        [&](const wire::Request& request) {
          if (!holds(*tree->find(request.block)))
            return back.send(
                wire::RequestStatus{request.token, wire::RequestStatus::State::absent});
          if (!sends_zeros || request.withdraws()) return;
          const Bytes body(body_bytes);
          const Range first = request.range_span().front();
          const std::array drop{Range{first.begin, std::min(first.end, first.begin + drip_bytes)}};
          Packer packer({.token = request.token}, body,
                        drip_bytes > 0 ? drop : request.range_span());
          for (TrainBuffer buffer; !packer.done();) packer.send_train(back, buffer);
        },
        // As if none were small.
        [&](const wire::AskBlocks& request) { describe({request.blocks}); });
  }

  const ledger::HeaderTree* tree;
  Recorder questions;
  SourcePtr source;
  std::optional<wire::Certificate> certificate;  // Without one it is of release 0.2.0.
  bool silent = false;
  bool has_bodies = true;
  bool sends_zeros = false;  // as bodies; otherwise it sends none
  uint32_t drip_bytes = 0;   // If set, a request gets no more.
  uint32_t body_bytes = 1000;
  ledger::Height lowest_block = 1;
  ledger::Height highest_block = UINT32_MAX;
  ledger::Height lists_from = 0;  // It ignores questions about its chain below this.
  uint32_t lost_per_mille = 0;    // of its answers,
  bool loses_questions = false;   // and of these too
  size_t asked = 0;
  size_t answered = 0;
  std::minstd_rand dice{1};
  std::multimap<Instant, Bytes> on_the_way;
  std::vector<Bytes> data;  // that has arrived
};

}  // namespace tessera::transfer
