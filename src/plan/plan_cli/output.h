// What a command has to say, for programs and for people.
#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

#include "routing/sweep.h"

namespace tessera::plan {

using Json = nlohmann::ordered_json;

struct Output {
  Json json = Json::object();
  std::string text;
};

// Aligned columns. The first row is the heading. Control characters in cells are made visible.
using Table = std::vector<std::vector<std::string>>;
std::string render(const Table& table);

// A share of 1 is "100.00%". Only 0 and 1 themselves are shown as 0 and 100.
std::string percent(double share);
std::string as_list(std::span<const routing::Asn> asns, std::string_view separator = ", ");

// Writes to standard error once a run has taken a second.
routing::Progress progress_on_stderr();

}  // namespace tessera::plan
