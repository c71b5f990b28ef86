#include "transfer/roll_call.h"

namespace tessera::transfer {
namespace {

// It ends a loop.
constexpr uint8_t kMostHopsOfACall = 9;
constexpr size_t kLeastAskers = 4;

}  // namespace

AttestationBatch& RollCall::waiting(size_t places) {
  if (!waiting_) {
    const std::array<uint64_t, 2> own{random_(), random_()};
    waiting_.emplace(std::max(places, kLeastAskers), std::bit_cast<wire::Nonce>(own));
  }
  return *waiting_;
}

template <class Ask>
void RollCall::on_ask(const wire::Channel& asker, const Ask& ask, size_t answers, size_t relays,
                      Instant now) {
  if (ask.hops >= kMostHopsOfACall) return;
  waiting(answers / relays).add(asker, ask.nonce, now);
  hops_ = std::min<uint8_t>(hops_.value_or(kMostHopsOfACall), ask.hops + 1);
}

template <class Ask>
std::optional<Ask> RollCall::take_question(Instant now) {
  calls_.remove_if([&](const Call& each) { return now >= each.sent + wire::kWordLife; });
  if (!hops_ || now < due()) return std::nullopt;
  called_ = now;
  const Ask question{calls_.emplace_back(Call{std::move(waiting(0)), now}).askers.close(), *hops_};
  waiting_.reset();
  hops_.reset();
  return question;
}

std::optional<RollCall::Answer> RollCall::on_answer(const wire::SignedExtent& answer,
                                                    const std::function<bool(ByteView)>& is_valid) {
  const auto call =
      std::ranges::find(calls_, answer.nonce, [](const Call& each) { return each.askers.root(); });
  const auto claimed = wire::peek<wire::Extent>(answer.statement);
  if (call == calls_.end() || !claimed || !is_relay(claimed->relay) ||
      call->answered[claimed->relay] ||
      wire::root_of(answer.nonce, answer.branch) != claimed->root || !is_valid(answer.statement)) {
    return std::nullopt;
  }
  call->answered.set(claimed->relay);
  call->askers.answer(answer.branch, [&](wire::Channel& asker, const wire::Nonce& nonce,
                                         const wire::Branch& branch) {
    asker.send(wire::SignedExtent{nonce, branch, answer.statement});
  });
  return Answer{*claimed, call->sent};
}

std::optional<RollCall::Findings> RollCall::on_answer(const wire::Survey& survey,
                                                      const Verify& verify) {
  const auto call =
      std::ranges::find(calls_, survey.nonce, [](const Call& each) { return each.askers.root(); });
  if (call == calls_.end()) return std::nullopt;
  const wire::Nonce root = wire::root_of(survey.nonce, survey.branch);
  Findings findings{.asked = call->sent};
  RelaySet signers;
  for (const wire::SignedFinding& each : survey.findings) {
    const wire::Finding& claimed =
        findings.all.emplace_back(wire::peek<wire::Finding>(each).value());
    if (claimed.root != root || !is_relay(claimed.relay) || signers[claimed.relay])
      return std::nullopt;
    signers.set(claimed.relay);
  }
  if (signers.count() <= call->answered.count() ||
      !std::ranges::all_of(survey.findings, [&](ByteView each) { return !!verify(each); }))
    return std::nullopt;
  call->answered = signers;
  call->askers.answer(survey.branch, [&](wire::Channel& asker, const wire::Nonce& nonce,
                                         const wire::Branch& branch) {
    if (branch.size() <= wire::Survey::kLongestBranch)
      asker.send(wire::Survey{nonce, branch, survey.findings});
  });
  return findings;
}

template void RollCall::on_ask(const wire::Channel&, const wire::AskExtents&, size_t, size_t,
                               Instant);
template void RollCall::on_ask(const wire::Channel&, const wire::AskSurvey&, size_t, size_t,
                               Instant);
template std::optional<wire::AskExtents> RollCall::take_question(Instant);
template std::optional<wire::AskSurvey> RollCall::take_question(Instant);

}  // namespace tessera::transfer
