// A pool's place on the roster changes with each edition, and its name does not.
#pragma once

#include "wire/channel.h"

namespace tessera::wire {

// Stands for a pool's name. 0 is none.
using PoolMark = uint64_t;
inline PoolMark mark_of(std::string_view pool) { return siphash({}, bytes_of_text(pool)) | 1; }

// Stands for the name of one of a pool's sites, which may be empty. 0 is none.
using SiteMark = uint32_t;
inline SiteMark site_mark_of(std::string_view site) { return static_cast<SiteMark>(mark_of(site)); }

}  // namespace tessera::wire
