// The report's drawings, as inline SVG that takes its colours from the page's style.
#pragma once

#include "check/verdict.h"

namespace tessera::lab {

// Every text from a scenario or a relay goes through this.
std::string escaped(std::string_view text);
// The page's style has this many colours, `c0` and so on.
inline constexpr size_t kColours = 8;

// Blocks, faults and the cut-off share, over the whole run.
std::string timeline_chart(const check::Verdict& verdict);
// The mean of each step, end to end, and of the floor, by class. It takes `time_went`.
std::string step_chart(const check::Json& breakdown);
// The share of each class that has the block, up to `longest_ms`.
std::string arrival_chart(const check::Verdict& verdict, const check::BlockTiming& timing,
                          double longest_ms);

}  // namespace tessera::lab
