// The addresses of an attack, and the check that keeps it inside the rehearsal.
#pragma once

#include "adversary/adversary.h"

namespace tessera::adversary {

wire::Endpoint source_address(const Scope& scope, uint64_t index);
// The IPv4 client address of Scope::relays[target].
wire::Endpoint target_address(const Scope& scope, size_t target);

// Whether a table in the format of /proc/net/route leads to the Internet at large.
bool has_way_out(std::string_view routes);

// Throws InputError unless the attack's packets, and the replies to them, must stay on this host.
void check_enclosed(const Scope& scope, std::span<const wire::Endpoint> other_sources = {});

}  // namespace tessera::adversary
