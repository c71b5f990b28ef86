#include "neighbours/daily_budget.h"

namespace tessera::neighbours {
namespace {

constexpr double kMostOfWhatIsLeft = 2;
// One question fades to this in 69 s. A client with no relay asks each neighbour twice in that
// time.
constexpr double kLeastQuestions = 0.1;
constexpr uint64_t kSavedSteps = 1000;

}  // namespace

// A clock that was wrong may also go back.
void DailyBudget::set_time(WallTime wall) {
  const auto today = std::chrono::floor<std::chrono::days>(wall);
  if (today == spent_.day) return;
  spent_ = {today};
  data_.clear();
  other_.clear();
}

bool DailyBudget::has_data_for(wire::Network network, double promised, Instant now) const {
  const double free = static_cast<double>(left()) - promised;
  if (cut_off_.of(network, now) < kLeastQuestions && free < static_cast<double>(limit_) / 2)
    return false;
  return data_.of(network, kLongAgo) < kMostOfWhatIsLeft * free;
}

bool DailyBudget::spend(Use use, wire::Network network, size_t bytes) {
  const double most = kMostOfWhatIsLeft * static_cast<double>(left());
  if (left() == 0 || (use == Use::other && other_.of(network, kLongAgo) >= most)) return false;
  if (use != Use::unproven)
    (use == Use::data ? data_ : other_).charge(network, static_cast<double>(bytes), kLongAgo);
  spent_.bytes += bytes;
  return true;
}

Spending DailyBudget::to_save() const {
  const uint64_t step = limit_ / kSavedSteps + 1;
  return {spent_.day, (spent_.bytes + step - 1) / step * step};
}

}  // namespace tessera::neighbours
