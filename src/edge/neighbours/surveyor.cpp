#include "neighbours/surveyor.h"

namespace tessera::neighbours {
namespace {

// With a branch of a dozen hashes, and framing.
constexpr double kSurveyBytes = 700;
// Two relays' counts of the blocks differ by some.
constexpr int kAgreement = 2;
// A relay in reach has been polled by then.
constexpr Duration kWaitForAPoll = 1200ms;
constexpr Duration kDoubt = 30s;

// As far as both name them: a lower fork and a higher level are worse.
void add_shared(const wire::Forks& ones, const wire::Forks& others, std::vector<wire::Fork>& to) {
  for (const wire::Fork& one : ones) {
    for (const wire::Fork& other : others) {
      const wire::Fork shared{std::max(one.height, other.height), std::min(one.level, other.level)};
      if (int64_t{shared.level} - shared.height >= 2 && std::ranges::count(to, shared) == 0)
        to.push_back(shared);
    }
  }
}

}  // namespace

void Surveyor::on_ask(const wire::Channel& asker, const wire::AskSurvey& ask,
                      double port_bytes_per_s, Instant now) {
  const double quarter = port_bytes_per_s / 4 * to_seconds(transfer::RollCall::kGap);
  roll_.on_ask(asker, ask, static_cast<size_t>(quarter / kSurveyBytes), 1, now);
}

std::optional<wire::Conclusion> Surveyor::conclude(std::span<const wire::Finding> findings,
                                                   Instant asked) const {
  const auto is_another = [&](const RelayPath& path) { return path.relay != findings[0].relay; };
  if (findings.size() == 1 && (setup_.roster->relays.size() > 2 ||
                               std::ranges::any_of(setup_.host.relay_paths(asked), is_another)))
    return std::nullopt;
  wire::Conclusion conclusion{asked};
  wire::Unheard& medians = conclusion.unheard;
  for (size_t step = 0; step < medians.size(); ++step) {
    std::vector<uint8_t> said;
    said.reserve(findings.size());
    for (const wire::Finding& finding : findings) said.push_back(finding.unheard.at(step));
    std::ranges::sort(said);
    if (said.size() == 2 && said[1] - said[0] > kAgreement) return std::nullopt;
    medians.at(step) = std::min<uint8_t>(said[said.size() / 2], 100);
  }
  for (size_t i = 0; i < findings.size(); ++i)
    add_shared(findings[i].forks, findings[(i + 1) % findings.size()].forks, conclusion.forks);
  for (const wire::Finding& finding : findings.first(findings.size() == 2 ? 2 : 0)) {
    for (const wire::Fork& fork : finding.forks) {
      if (std::ranges::count(conclusion.forks, fork) == 0)
        conclusion.disputed_level = std::max(conclusion.disputed_level, fork.level);
    }
  }
  return conclusion;
}

void Surveyor::on_survey(const wire::Survey& survey) {
  const auto found = roll_.on_answer(survey, [&](ByteView finding) {
    return setup_.assembler.verify_finding(finding, *setup_.roster);
  });
  if (!found) return;
  is_known_ = true;
  if (conclusion_ && found->asked < conclusion_->as_of) return;
  if (auto conclusion = conclude(found->all, found->asked)) {
    conclusion_ = std::move(conclusion);
    lasts_until_ = found->asked + kLife;
  }
}

std::optional<wire::Conclusion> Surveyor::conclusion(Instant now) const {
  return now < lasts_until_ ? conclusion_ : std::nullopt;
}

void Surveyor::begin_round(Instant now) {
  const bool in_vain = asked_ != kLongAgo && !(conclusion_ && conclusion_->as_of >= asked_);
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
  if (conclusion_ && now < lasts_until_ && is_busy()) lasts_until_ = conclusion_->as_of + kBusyLife;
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
