#include "client/submit/submitter.h"

#include <boost/range/iterator_range_core.hpp>

#include "client/life_signs.h"

namespace tessera::client {
namespace {

// Up to a relay, across the mesh and down a chain: three times across the world, and validation.
constexpr Duration kEcho = 500ms;

std::vector<const Taker*> quickest_relays(const std::vector<Taker*>& takers, Instant now) {
  std::vector<const Taker*> relays;
  std::ranges::copy_if(takers, std::back_inserter(relays), [&](const Taker* each) {
    return each->relay() && each->best_path(now) != nullptr;
  });
  std::ranges::stable_sort(
      relays, {}, [&](const Taker* each) { return each->best_path(now)->path.expected_time(); });
  return relays;
}

}  // namespace

void Submitter::add(Taker& taker) {
  takers_.push_back(&taker);
  for (Submission& submission : submissions_) submission.add(taker);
}

void Submitter::remove(const Taker& taker) {
  std::erase(takers_, &taker);
  for (Submission& submission : submissions_) submission.remove(taker);
  uploads_.forget(taker);
}

const Submission* Submitter::parent_of(const transfer::PreparedBlock& block) const {
  const auto found = by_hash_.find(block.info().header.parent);
  return found != by_hash_.end() ? found->second : nullptr;
}

void Submitter::submit(ledger::BlockPtr block, const Unconfirmed& unconfirmed,
                       SubmitOptions options, Instant now) {
  // A pool that has sent little of the block ahead cannot say what was public.
  transfer::Split split;
  if (unconfirmed.not_public.bytes() < block->bytes().size() / 2)
    split = {*block, [&](const ledger::BlockTx& each) {
               return unconfirmed.not_public.contains(each.offset);
             }};
  Pending pending{std::make_shared<transfer::PreparedBlock>(std::move(block), std::move(split)),
                  unconfirmed.to_send, std::move(options)};
  if (!start(pending, now)) waiting_.push_back(std::move(pending));
}

void Submitter::carry(transfer::PreparedBlockPtr block, BranchPtr branch, Instant now) {
  stop_carrying(block->hash());
  const transfer::RangeSet all({0, block->info().body_bytes});
  Pending pending{std::move(block), all, {.branch = std::move(branch)}, true};
  if (!start(pending, now)) waiting_.push_back(std::move(pending));
}

void Submitter::give_up(const ledger::Hash& block, bool carried) {
  for (const auto& entry : boost::make_iterator_range(by_hash_.equal_range(block))) {
    if (entry.second->carried == carried) entry.second->give_up();
  }
  for (Pending& pending : waiting_) {
    if (pending.block->hash() == block && pending.carried == carried) pending.options.timeout = 0s;
  }
  std::erase_if(waiting_,
                [](const Pending& each) { return each.carried && each.options.timeout == 0s; });
}

bool Submitter::start(const Pending& pending, Instant now) {
  bool waits = false;
  for (const auto& entry :
       boost::make_iterator_range(by_hash_.equal_range(pending.block->hash()))) {
    if (entry.second->prepared().info() == pending.block->info()) continue;
    if (entry.second->carried) entry.second->give_up();
    waits = true;
  }
  if (waits) return false;
  const Submission* parent = parent_of(*pending.block);
  const bool follows = parent != nullptr && !parent->delivered();
  Submission& submission =
      submissions_.emplace_back(pending.block, pending.unconfirmed, pending.options, follows,
                                pending.carried, context_, uploads_, now);
  for (Taker* taker : takers_) submission.add(*taker);
  by_hash_.emplace(submission.prepared().hash(), &submission);
  return true;
}

bool Submitter::is_outdated(const wire::OfferStatus& status, wire::Pass pass, Instant now) const {
  const auto oldest = by_hash_.lower_bound(status.block);
  return pass != 0 && oldest != by_hash_.end() && oldest->first == status.block &&
         !context_.stamps.made_since(pass, oldest->second->began(), now);
}

void Submitter::on_status(const Route& route, const wire::OfferStatus& status, Instant now) {
  if (status.state != wire::OfferStatus::State::fetching)
    uploads_.on_received(route, status.block, now);
  for (const auto& entry : boost::make_iterator_range(by_hash_.equal_range(status.block))) {
    Submission& submission = *entry.second;
    submission.on_status(*route.taker, status, now);
    if (!route.taker->relay() && !submission.carried &&
        (status.state == wire::OfferStatus::State::received ||
         status.state == wire::OfferStatus::State::deferred))
      context_.listener.on_carried(status.block);
    if (submission.branch() &&
        std::ranges::equal(status.reason, bytes_of_text(wire::kDeepForkReason))) {
      branches_.on_deferred(route, submission.branch(), submission.prepared().info().header, now);
    }
  }
}

void Submitter::on_receipt(ByteView signed_receipt, Instant now) {
  const std::optional<wire::Receipt> claimed = wire::peek_answer(signed_receipt);
  if (!claimed) return;
  const wire::Roster& roster = *context_.options.roster;
  for (const auto& [hash, submission] :
       boost::make_iterator_range(by_hash_.equal_range(claimed->block))) {
    if (submission->result()) continue;
    if (const auto receipt = wire::verify<wire::Receipt>(signed_receipt, roster))
      submission->on_receipt(*receipt, now);
    if (const auto rejection = wire::verify<wire::Rejection>(signed_receipt, roster))
      submission->on_rejection(*rejection, now);
    if (submission->is_withheld_by(claimed->relay)) continue;
    if (const auto withholding = wire::verify<wire::Withholding>(signed_receipt, roster))
      submission->on_withholding(*withholding, now);
  }
}

std::set<wire::RelayId> Submitter::sated_relays(const ledger::Hash& block, Instant now) const {
  const auto found = by_hash_.find(block);
  return found != by_hash_.end() ? found->second->sated_relays(now) : std::set<wire::RelayId>{};
}

bool Submitter::is_answered_by(const ledger::Hash& block, wire::RelayId relay, Instant now) const {
  const auto found = by_hash_.find(block);
  return found != by_hash_.end() && found->second->is_answered_by(relay, now);
}

void Submitter::set_seen(const ledger::Hash& block, bool seen, Instant now) {
  for (const auto& entry : boost::make_iterator_range(by_hash_.equal_range(block)))
    entry.second->set_seen(seen, now);
}

Instant Submitter::word_due(const ledger::Hash& block) const {
  const auto found = by_hash_.find(block);
  if (found == by_hash_.end() || found->second->blind_record().sprint_ends() == kNever)
    return kNever;
  return found->second->blind_record().sprint_ends() + kEcho;
}

bool Submitter::has_handed_on(const ledger::Hash& block) const {
  const auto [first, last] = by_hash_.equal_range(block);
  return std::all_of(first, last, [](const auto& entry) { return entry.second->handed_on(); });
}

bool Submitter::may_yet_be_taken(const ledger::Hash& block, Instant now) const {
  const auto found = by_hash_.find(block);
  return found != by_hash_.end() && found->second->may_yet_be_taken(now);
}

bool Submitter::needs_rate() const {
  return (!uploads_.uplink().rate() || submissions_.size() > 1) &&
         std::ranges::any_of(submissions_, &Submission::needs_rate);
}

Instant Submitter::advance(Instant now) {
  Instant next = kNever;
  Submission::Company company{.count = submissions_.size()};
  if (!idle()) company.relays = quickest_relays(takers_, now);
  // Blocks that wait for others count as younger than all that can get on.
  const auto waits = [&](const Submission& each) {
    if (each.withheld()) return true;
    const Submission* parent = each.put_off(now) ? parent_of(each.prepared()) : nullptr;
    return parent != nullptr && parent->put_off(now) && !parent->withheld();
  };
  size_t moving = 0;
  size_t waiting = submissions_.size() - std::ranges::count_if(submissions_, waits);
  // Blocks that have just been saved, and those that waited behind them.
  std::set<ledger::Hash> getting_on;
  for (auto it = submissions_.begin(); it != submissions_.end();) {
    if (getting_on.contains(it->prepared().info().header.parent)) {
      it->restart_timeout(now);
      getting_on.insert(it->prepared().hash());
    }
    const Submission* parent = parent_of(it->prepared());
    company.parent = parent != nullptr && !parent->delivered() ? parent : nullptr;
    company.parent_deferred = parent != nullptr && parent->deferred() && parent->put_off(now);
    size_t& place = waits(*it) ? waiting : moving;
    company.older = place;
    next = std::min(next, it->advance(company, now));
    if (it->started() && !it->delivered()) {
      company.bytes_ahead =
          company.bytes_ahead ? *company.bytes_ahead + it->prepared().info().body_bytes : 0;
    }
    if (!it->result()) {
      ++place;
      ++it;
      continue;
    }
    if (it->result()->state == SubmitResult::State::saved) getting_on.insert(it->prepared().hash());
    if (it->result()->state == SubmitResult::State::rejected)
      context_.signs->on_rejected(it->prepared().hash());
    if (!it->carried) context_.listener.on_submitted(*it->result());
    auto entry = by_hash_.lower_bound(it->prepared().hash());
    while (entry->second != &*it) ++entry;
    by_hash_.erase(entry);
    blind_.forget(it->blind_record());
    it = submissions_.erase(it);
  }
  std::ranges::stable_partition(waiting_, [](const Pending& each) { return !each.carried; });
  const size_t started =
      std::erase_if(waiting_, [&](const auto& each) { return start(each, now); });
  return std::min(started > 0 ? now : next, advance_pushes(now));
}

Instant Submitter::advance_pushes(Instant now) {
  uploads_.meter(now);
  std::vector<BlindPusher::Need> needs;
  for (Submission& submission : submissions_) {
    if (auto need = submission.blind_need(now)) needs.push_back(std::move(*need));
  }
  const Instant next = blind_.advance(needs, now);
  return std::min(next, uploads_.advance(now));
}

}  // namespace tessera::client
