// Where the time went, as tables of text that the console and the report both show.
#pragma once

#include "check/json.h"

namespace tessera::lab {

// The first row is the heading.
using Rows = std::vector<std::vector<std::string>>;

struct Table {
  std::string title;
  Rows rows;
};

// Each takes summary.json, or that entry of its `time_went.blocks`.
// Only the `most` slowest blocks are listed, in their order.
Table time_by_block(const check::Json& summary, size_t most);
Table time_by_class(const check::Json& summary);
// When each step ended, and what the quickest 90% and the slowest 1% spent in it.
Table time_by_step(const check::Json& summary);
// What each host's cores did until 90% had each block. Virtual time has no hosts.
Table time_by_host(const check::Json& summary);
Table time_by_class_of_block(const check::Json& block);
// The steps and the events of each of its slowest clients.
std::vector<Table> slowest_clients(const check::Json& block);
// Such as "poll 22, have 3.5", the most frequent first.
std::string sends_by_type(const check::Json& summary);

// Of an entry of `classes` or `slowest`, such as "home, stranded".
std::string class_name(const check::Json& group);
// The entries of `time_went.blocks` in which anyone was timed, the slowest first.
std::vector<const check::Json*> slowest_blocks(const check::Json& summary);

}  // namespace tessera::lab
