#include "neighbours/surveyor.h"

namespace tessera::neighbours {
namespace {

// With a branch of a dozen hashes, and framing.
constexpr double kSurveyBytes = 600;
// Two relays' counts of the blocks differ by some.
constexpr int kAgreement = 2;
// A relay in reach has been polled by then.
constexpr Duration kWaitForAPoll = 1200ms;
constexpr Duration kDoubt = 30s;

}  // namespace

void Surveyor::on_ask(const wire::Channel& asker, const wire::AskSurvey& ask,
                      double port_bytes_per_s, Instant now) {
  const double quarter = port_bytes_per_s / 4 * to_seconds(transfer::RollCall::kGap);
  roll_.on_ask(asker, ask, static_cast<size_t>(quarter / kSurveyBytes), 1, now);
}

std::optional<wire::Unheard> Surveyor::conclude(std::span<const wire::Finding> findings,
                                                Instant now) const {
  const auto is_another = [&](const RelayPath& path) { return path.relay != findings[0].relay; };
  if (findings.size() == 1 && (setup_.roster->relays.size() > 2 ||
                               std::ranges::any_of(setup_.host.relay_paths(now), is_another)))
    return std::nullopt;
  wire::Unheard medians;
  for (size_t step = 0; step < medians.size(); ++step) {
    std::vector<uint8_t> said;
    said.reserve(findings.size());
    for (const wire::Finding& finding : findings) said.push_back(finding.unheard.at(step));
    std::ranges::sort(said);
    if (said.size() == 2 && said[1] - said[0] > kAgreement) return std::nullopt;
    medians.at(step) = std::min<uint8_t>(said[said.size() / 2], 100);
  }
  return medians;
}

void Surveyor::on_survey(const wire::Survey& survey) {
  const auto found = roll_.on_answer(survey, [&](ByteView finding) {
    return setup_.assembler.verify_finding(finding, *setup_.roster);
  });
  if (!found) return;
  is_known_ = true;
  if (conclusion_ && found->asked < conclusion_->asked) return;
  if (const auto unheard = conclude(found->all, found->asked))
    conclusion_ = {found->asked, *unheard};
}

std::optional<Surveyor::Conclusion> Surveyor::conclusion(Instant now) const {
  return conclusion_ && now < conclusion_->asked + kLife ? conclusion_ : std::nullopt;
}

void Surveyor::begin_round(Instant now) {
  const bool in_vain = asked_ != kLongAgo && !(conclusion_ && conclusion_->asked >= asked_);
  in_vain_ = in_vain ? in_vain_ + 1 : 0;
  if (in_vain && asked_ < doubts_until_) ++second_way_;
  if (in_vain_ >= 2) doubts_until_ = now + kDoubt;
  asked_ = now;
  roll_.call();
}

std::optional<wire::AskSurvey> Surveyor::take_rider(bool crowded, Instant now) {
  crowded_ = crowded;
  if (!is_known() || now < round_at()) return std::nullopt;
  begin_round(now);
  return doubts(now) ? std::nullopt : roll_.take_question<wire::AskSurvey>(now);
}

// The likeliest first.
std::vector<transfer::Source*> Surveyor::ways(bool direct, Instant now) const {
  std::vector<transfer::Source*> ways;
  if (!direct && chain_.guide() != nullptr) ways.push_back(chain_.guide()->source.get());
  for (const RelayPath& path : setup_.host.relay_paths(now)) ways.push_back(path.source);
  if (ways.empty() || (direct && ways.size() > 1)) return ways;
  for (const auto& member : neighbourhood_.members()) {
    if (member->answers() && member.get() != chain_.guide()) ways.push_back(member->source.get());
  }
  return ways;
}

Instant Surveyor::advance(bool asks, bool direct, Instant now) {
  crowded_ &= direct;
  const bool rides = direct && is_known();
  const bool is_due = asks && now >= round_at() + (rides ? kWaitForAPoll : 0s);
  if (!is_due && now < roll_.due()) return roll_.due();
  // Without a way that is known to work, a question would only add to the search for one.
  const std::vector<transfer::Source*> all =
      direct || chain_.hops(now) ? ways(direct, now) : std::vector<transfer::Source*>();
  if (is_due && !all.empty()) begin_round(now);
  if (const auto question = roll_.take_question<wire::AskSurvey>(now); question && !all.empty()) {
    all.front()->channel.send(*question);
    if (doubts(now) && all.size() > 1)
      all[1 + second_way_ % (all.size() - 1)]->channel.send(*question);
  }
  return roll_.due();
}

}  // namespace tessera::neighbours
