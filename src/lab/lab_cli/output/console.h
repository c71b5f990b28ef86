// What a run prints.
#pragma once

#include <fmt/format.h>

#include "check/verdict.h"

namespace tessera::lab {

// Such as "14,350".
std::string grouped(uint64_t number);
// One line, flushed.
void say(std::string_view text);
void say_at(Duration at, std::string_view text);

struct PromiseRow {
  std::string name;
  std::string promised;
  std::string measured;
  std::string standing;
};
std::vector<PromiseRow> promise_rows(const check::Verdict& verdict);
// The headline figures, each with its name.
std::vector<std::pair<std::string, std::string>> figures(const check::Verdict& verdict);
std::string outcome(const check::Verdict& verdict);

// The closing table of what was promised and what was measured.
void print_verdict(const check::Verdict& verdict);

}  // namespace tessera::lab
