// The prefixes whose hijack would hurt most, as BGPalerter's prefixes.yml.
#pragma once

#include "overview/record.h"

namespace tessera::overview {

// Of Overview::Part::prefixes: the relays' and the pools', and the `most_of_nodes` with most nodes.
// BGPalerter needs each one's AS, so one without is written as a comment.
std::string watchlist_of(const Record& record, size_t most_of_nodes);

}  // namespace tessera::overview
