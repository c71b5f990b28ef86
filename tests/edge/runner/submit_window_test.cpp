#include "runner/submit_window.h"

#include <gtest/gtest.h>

namespace tessera::runner {
namespace {

using State = client::SubmitResult::State;

// A submitter of one branch, and relays that withhold it until they have been shown `overtakes_at`
// blocks. They keep none, and save only the lowest that they lack, if it is under way.
struct Branch {
  static ledger::Hash hash_of(size_t number) {
    ledger::Hash hash{};
    std::memcpy(&hash.bytes, &number, sizeof number);
    return hash;
  }
  static size_t number_of(const ledger::Hash& hash) { return Reader(hash.bytes).get<size_t>(); }

  void end(size_t number, State state) {
    under_way.erase(number);
    if (window.sets_aside({.block = hash_of(number), .state = state})) return;
    window.forget(hash_of(number));
    ++(state == State::saved ? saved : given_up);
  }

  void step() {
    while (const auto again = window.next_again()) under_way[number_of(*again)] = now;
    for (; started < length && window.has_room(); ++started) {
      window.add(hash_of(started), bytes);
      under_way[started] = now;
    }
    most_bytes = std::max(most_bytes, under_way.size() * bytes);
    if (shown < overtakes_at && under_way.contains(shown)) {
      for (const ledger::Hash& each : window.on_withheld(hash_of(shown++)))
        end(number_of(each), State::timed_out);
    } else if (second_lags && held_alone < length) {
      if (shown >= overtakes_at && under_way.contains(held_alone)) {
        if (window.gives_way(hash_of(held_alone))) end(held_alone, State::timed_out);
        ++held_alone;
      }
    } else if (second_lags && !under_way.empty()) {
      end(under_way.begin()->first, State::saved);
    } else if (shown >= overtakes_at && under_way.contains(saved)) {
      end(saved, State::saved);
    }
    if (++now % timeout != 0) return;
    for (const auto& [number, since] : std::map(under_way)) {
      if (number < shown && now - since >= timeout) end(number, State::timed_out);
    }
  }

  void run() {
    while (saved + given_up < length && now < 100 * length) step();
  }

  size_t length = 0;
  size_t bytes = 0;
  size_t overtakes_at = 0;
  size_t timeout = 0;        // in steps
  bool second_lags = false;  // It gets the branch only from a peer that holds all of it.
  size_t held_alone = 0;
  SubmitWindow window;
  std::map<size_t, size_t> under_way;  // and since when
  size_t now = 0;
  size_t started = 0;
  size_t shown = 0;
  size_t saved = 0;
  size_t given_up = 0;
  size_t most_bytes = 0;
};

TEST(SubmitWindow, ABranchOfAnySizeIsSavedInOneGo) {
  for (Branch branch : {Branch{1000, 1'000'000, 1000, 300}, Branch{1000, 4'000'000, 400, 100},
                        Branch{9000, 200, 9000, 4000}, Branch{1000, 1'000'000, 1000, 300, true}}) {
    branch.run();
    EXPECT_EQ(branch.saved, branch.length);
    EXPECT_LE(branch.most_bytes, kMaxLaneBytes * 3 / 2);
  }
}

TEST(SubmitWindow, ABranchThatNeverOvertakesEnds) {
  Branch branch{1000, 1'000'000, SIZE_MAX, 300};
  branch.run();
  EXPECT_EQ(branch.shown, branch.length);
  EXPECT_EQ(branch.given_up, branch.length);
}

TEST(SubmitWindow, TheLoserOfARaceKeepsItsTimeout) {
  Branch branch{2, 1'000'000, SIZE_MAX, 10};
  branch.run();
  EXPECT_EQ(branch.now, branch.timeout);
}

}  // namespace
}  // namespace tessera::runner
