// A test with a folder, in whose `out` a run of the lab leaves its results.
#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "support/scratch.h"

namespace tessera::lab {

class ResultsTest : public testing::Test {
 protected:
  using Json = nlohmann::json;

  Json summary() const { return Json::parse(read_text(folder_ / "out/summary.json")); }
  // The lines of the history that have these fields.
  std::vector<Json> records(const Json& fields) const {
    std::vector<Json> found;
    std::istringstream lines(read_text(folder_ / "out/history.jsonl"));
    for (std::string line; std::getline(lines, line);) {
      const Json record = Json::parse(line);
      Json same = record;
      same.update(fields);
      if (same == record) found.push_back(record);
    }
    return found;
  }
  double first_s(const Json& fields) const {
    return records(fields).at(0)["t_us"].get<double>() / 1e6;
  }
  std::set<std::string> files() const {
    std::set<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(folder_ / "out"))
      names.insert(entry.path().filename());
    return names;
  }

  Scratch folder_;
};

}  // namespace tessera::lab
