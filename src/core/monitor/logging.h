// Levels and timestamps, for the log of a program that keeps running.
#pragma once

#include <string>

namespace tessera::monitor {

// Sends spdlog's lines to base/log.h, each with the time, its level and `source`. Call it before
// other threads log.
void start_logging(const std::string& source);

}  // namespace tessera::monitor
