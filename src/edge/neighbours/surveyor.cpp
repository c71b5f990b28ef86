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

// Between two honest ones.
std::optional<uint8_t> median_of(const wire::Conclusion& survey, uint8_t wire::Count::* figure) {
  std::vector<uint8_t> said;
  for (const wire::Finding& finding : survey.findings) {
    if (finding.count.*figure <= 100) said.push_back(finding.count.*figure);
  }
  std::ranges::sort(said);
  if (said.size() < survey.quorum || (said.size() == 2 && said[1] - said[0] > kAgreement))
    return std::nullopt;
  return said[said.size() / 2];
}

bool agree(const wire::Finding& one, const wire::Finding& other) {
  const auto is_alike = [](const wire::Count::Step& a, const wire::Count::Step& b) {
    return a.depth == b.depth && std::abs(a.against - b.against) <= kAgreement &&
           (a.against <= wire::kUsualLimitPercent) == (b.against <= wire::kUsualLimitPercent);
  };
  return one.count.tip == other.count.tip && one.forks == other.forks &&
         std::ranges::equal(one.count.steps, other.count.steps, is_alike);
}

}  // namespace

void Surveyor::on_ask(const wire::Channel& asker, const wire::AskSurvey& ask,
                      double port_bytes_per_s, Instant now) {
  const double quarter = port_bytes_per_s / 4 * to_seconds(transfer::RollCall::kGap);
  roll_.on_ask(asker, ask, static_cast<size_t>(quarter / kSurveyBytes), 1, now);
}

void Surveyor::on_survey(const wire::Survey& survey) {
  const auto found = roll_.on_answer(survey, [&](ByteView finding) {
    return setup_.assembler.verify_finding(finding, *setup_.roster);
  });
  if (!found) return;
  is_known_ = true;
  const auto& [all, asked] = *found;
  const size_t relays = setup_.roster->relays.size();
  wire::Conclusion newest{asked, all, std::min<size_t>(relays, 2)};
  if (all.size() < newest.quorum || (conclusion_ && asked < conclusion_->as_of)) return;
  for (size_t i = 0; i < all.size(); ++i)
    wire::add_shared(all[i].forks, all[(i + 1) % all.size()].forks, newest.forks);
  newest.dark_percent = median_of(newest, &wire::Count::dark);
  newest.unlisted_percent = median_of(newest, &wire::Count::unlisted);
  if (all.size() >= std::min(relays, all.capacity()) || agree(all[0], all[1])) {
    answered_ = asked;
  } else if (conclusion_ && asked < answered_ + kLife) {
    newest.dark_percent = conclusion_->dark_percent;
    newest.unlisted_percent = conclusion_->unlisted_percent;
  }
  conclusion_ = std::move(newest);
  lasts_until_ = asked + kLife;
}

std::optional<wire::Conclusion> Surveyor::conclusion(Instant now) const {
  return now < lasts_until_ ? conclusion_ : std::nullopt;
}

void Surveyor::begin_round(Instant now) {
  const bool in_vain = answered_ < asked_;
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
