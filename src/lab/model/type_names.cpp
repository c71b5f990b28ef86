#include "model/type_names.h"

#include <fmt/format.h>

#include <array>
#include <utility>

namespace tessera::model {
namespace {

// GCC and clang both end the signature with "= tessera::wire::Type::poll]", or with a cast of a
// number. Reading that leaves no second list of types to keep.
template <auto value>
const char* signature() {
  return __PRETTY_FUNCTION__;
}

template <class Enum, size_t... values>
std::array<std::string_view, sizeof...(values)> signatures(std::index_sequence<values...> /*all*/) {
  return {signature<static_cast<Enum>(values)>()...};
}

template <class Enum>
std::string name_of(Enum value, std::string_view scope) {
  static const auto all = signatures<Enum>(std::make_index_sequence<UINT8_MAX + 1>());
  const std::string_view text = all[static_cast<size_t>(value)];
  const size_t found = text.rfind(scope);
  if (found == std::string_view::npos) return fmt::format("{:#04x}", static_cast<int>(value));
  const std::string_view name = text.substr(found + scope.size());
  return std::string(name.substr(0, name.find(']')));
}

}  // namespace

std::string type_name(wire::Type type) { return name_of(type, "Type::"); }
std::string part_name(wire::Part part) { return name_of(part, "Part::"); }

}  // namespace tessera::model
