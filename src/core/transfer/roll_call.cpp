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
  const auto is_full = [&] { return call->findings.size() == call->findings.capacity(); };
  const auto is_news = [&](const wire::SignedFinding& each) {
    return is_relay(each.relay) && !call->answered[each.relay];
  };
  if (is_full() || std::ranges::none_of(survey.findings, is_news)) return std::nullopt;
  const wire::Nonce root = wire::root_of(survey.nonce, survey.branch);
  const size_t before = call->findings.size();
  decltype(wire::Survey::findings) valid;
  for (const wire::SignedFinding& each : survey.findings) {
    if (!verify(each.bytes(root))) continue;
    valid.push_back(each);
    if (is_full() || !is_news(each)) continue;
    call->answered.set(each.relay);
    call->findings.push_back(each.over(root));
  }
  if (call->findings.size() == before) return std::nullopt;
  call->askers.answer(survey.branch, [&](wire::Channel& asker, const wire::Nonce& nonce,
                                         const wire::Branch& branch) {
    asker.send(wire::Survey{nonce, branch, valid});
  });
  return Findings{call->findings, call->sent};
}

template void RollCall::on_ask(const wire::Channel&, const wire::AskExtents&, size_t, size_t,
                               Instant);
template void RollCall::on_ask(const wire::Channel&, const wire::AskSurvey&, size_t, size_t,
                               Instant);
template std::optional<wire::AskExtents> RollCall::take_question(Instant);
template std::optional<wire::AskSurvey> RollCall::take_question(Instant);

}  // namespace tessera::transfer
