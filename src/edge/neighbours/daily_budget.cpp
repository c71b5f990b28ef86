#include "neighbours/daily_budget.h"

#include <bit>
#include <cmath>

#include "wire/channel.h"

namespace tessera::neighbours {
namespace {

constexpr double kMostOfWhatIsLeft = 2;
// One question fades to this in 69 s. A client with no relay asks each neighbour twice in that
// time.
constexpr double kLeastQuestions = 0.1;
constexpr uint64_t kSavedSteps = 128;  // as the total doubles
constexpr uint64_t kLeastStep = 1024;
// Eight of the largest blocks. Less would cut a small budget's replies short, and spread nothing.
constexpr double kLeastLead = 32e6;
// Of the lead. From here to all of it, ever more networks are turned away.
constexpr double kFreeLead = 0.5;
// A client is served if any of about so many welcomes it. journal/daily-budgets.md has the fit.
constexpr double kServersTried = 24;

double lead_at(double pace) {
  return std::max(pace * to_seconds(transfer::kBudgetLead), kLeastLead);
}

}  // namespace

uint64_t DailyBudget::spent_after(Duration time, uint64_t limit, double asked) {
  const double pace = transfer::even_pace(static_cast<double>(limit));
  const double welcome = 1 - std::pow(1 - std::min(pace / asked, 1.0), 1 / kServersTried);
  const double ahead = asked > pace ? lead_at(pace) * std::lerp(1, kFreeLead, welcome) : 0;
  return static_cast<uint64_t>(std::min(asked * to_seconds(time), pace * to_seconds(time) + ahead));
}

// A clock that steps back over midnight begins no day. One that was days ahead must not stop the
// port for as long.
void DailyBudget::set_time(WallTime wall) {
  wall = std::chrono::floor<WallTime::duration>(wall - day_begins_);
  const auto today = std::chrono::floor<std::chrono::days>(wall);
  if (today != spent_.day && today + std::chrono::days(1) != spent_.day) {
    if (spent_.day >= latest_.day) latest_ = spent_;
    spent_ = {today, today == latest_.day ? latest_.bytes + spent_.bytes : 0};
    data_.clear();
    other_.clear();
  }
  const Duration gone = std::max<Duration>(wall - spent_.day, 0s);
  rest_of_day_ = 24h - gone;
  if (paced_at_) {
    ahead_ = std::max(ahead_ - pace() * std::max(to_seconds(wall - *paced_at_), 0.0), 0.0);
  } else {
    const double even = transfer::even_pace(static_cast<double>(limit_));
    ahead_ =
        std::clamp(static_cast<double>(spent_.bytes) - even * to_seconds(gone), 0.0, lead_at(even));
  }
  paced_at_ = wall;
}

bool DailyBudget::is_cut_off(wire::Network network, Instant now) const {
  return cut_off_.of(network, now) >= kLeastQuestions;
}

double DailyBudget::calm_bytes_left() const {
  return transfer::kCalmPart * static_cast<double>(limit_) - static_cast<double>(spent_.bytes);
}

// It stays the same while the server is ahead, rises while it is idle, and falls with all that it
// sends for other reasons.
double DailyBudget::pace() const {
  return (std::max(calm_bytes_left(), 0.0) + ahead_) /
         to_seconds(rest_of_day_ + transfer::kBudgetLead);
}

double DailyBudget::turned_away(double promised) const {
  if (calm_bytes_left() < promised) return 1;
  const double of_lead = (ahead_ + promised) / lead_at(pace());
  return std::clamp((of_lead - kFreeLead) / (1 - kFreeLead), 0.0, 1.0);
}

uint8_t DailyBudget::turned_away_percent() const {
  return static_cast<uint8_t>(std::lround(100 * turned_away(0)));
}

bool DailyBudget::has_data_for(wire::Network network, double promised, Instant now) const {
  if (const double away = turned_away(promised); away > 0 && !is_cut_off(network, now)) {
    const auto place = static_cast<uint32_t>(wire::siphash({order_, 0}, bytes_of(network)));
    const double greed = calm_.of(network, now) / (kFreeLead * lead_at(pace()));
    if (std::ldexp(place, -32) * (1 - greed) < away) return false;
  }
  const double free = static_cast<double>(left()) - promised;
  return data_.of(network, kLongAgo) < kMostOfWhatIsLeft * free;
}

bool DailyBudget::spend(Use use, wire::Network network, size_t bytes, Instant now) {
  const double most = kMostOfWhatIsLeft * static_cast<double>(left());
  if (left() == 0 || (use == Use::other && other_.of(network, kLongAgo) >= most)) return false;
  if (use != Use::unproven)
    (use == Use::data ? data_ : other_).charge(network, static_cast<double>(bytes), kLongAgo);
  if (use == Use::data && !is_cut_off(network, now)) {
    ahead_ += static_cast<double>(bytes);
    calm_.charge(network, static_cast<double>(bytes), now);
  }
  spent_.bytes += bytes;
  return true;
}

Spending DailyBudget::to_save() const {
  const uint64_t step = std::max(std::bit_floor(spent_.bytes) / kSavedSteps, kLeastStep);
  return {spent_.day, (spent_.bytes + step - 1) / step * step};
}

}  // namespace tessera::neighbours
