// Findings in words and tables. A terminal and the page show the same document.
#pragma once

#include "overview/views/findings.h"

namespace tessera::overview {

// Any part may be empty. All of it is plain text, with no control characters.
struct Section {
  using Row = std::vector<std::string>;
  std::string heading;
  std::string text;
  std::vector<Row> table;  // The first row names the columns.
};
using Document = std::vector<Section>;

Document describe_incidents(const Json& incidents);
Document describe_block(const Json& block);
Document describe_report(const Json& report);
Document describe_network(const Json& summary);

std::string for_terminal(const Document& document);

// As "2027-01-08 09:40:31", in UTC.
std::string date_of(int64_t wall_ms);
// As "340 ms" or "17.9 s". A dash for null.
std::string time_of(const Json& ms);

}  // namespace tessera::overview
