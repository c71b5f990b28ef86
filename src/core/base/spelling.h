// For telling a user which word was probably meant.
#pragma once

#include <string_view>

namespace tessera {

// Letters to add, drop or change, to get from what was typed, in either case, to a lower-case word.
size_t edit_distance(std::string_view typed, std::string_view word);

}  // namespace tessera
