#include "neighbours/daily_budget.h"

#include <bit>

namespace tessera::neighbours {
namespace {

constexpr double kMostOfWhatIsLeft = 2;
// One question fades to this in 69 s. A client with no relay asks each neighbour twice in that
// time.
constexpr double kLeastQuestions = 0.1;
constexpr uint64_t kSavedSteps = 128;  // as the total doubles
constexpr uint64_t kLeastStep = 1024;

}  // namespace

// A clock that steps back over midnight begins no day. One that was days ahead must not stop the
// port for as long.
void DailyBudget::set_time(WallTime wall) {
  const auto today = std::chrono::floor<std::chrono::days>(wall);
  if (today == spent_.day || today + std::chrono::days(1) == spent_.day) return;
  if (spent_.day >= latest_.day) latest_ = spent_;
  spent_ = {today, today == latest_.day ? latest_.bytes + spent_.bytes : 0};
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
  const uint64_t step = std::max(std::bit_floor(spent_.bytes) / kSavedSteps, kLeastStep);
  return {spent_.day, (spent_.bytes + step - 1) / step * step};
}

}  // namespace tessera::neighbours
