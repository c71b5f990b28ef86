#include "model/type_names.h"

#include <fmt/format.h>

#include <array>
#include <utility>

namespace tessera::model {
namespace {

// GCC and clang both end the signature with "= tessera::wire::Type::poll]", or with a cast of a
// number. Reading that leaves no second list of types to keep.
template <wire::Type type>
const char* signature() {
  return __PRETTY_FUNCTION__;
}

template <size_t... types>
std::array<std::string_view, sizeof...(types)> signatures(std::index_sequence<types...> /*all*/) {
  return {signature<static_cast<wire::Type>(types)>()...};
}

}  // namespace

std::string type_name(wire::Type type) {
  static const auto all = signatures(std::make_index_sequence<UINT8_MAX + 1>());
  constexpr std::string_view kScope = "Type::";
  const std::string_view text = all[static_cast<size_t>(type)];
  const size_t scope = text.rfind(kScope);
  if (scope == std::string_view::npos) return fmt::format("{:#04x}", static_cast<int>(type));
  const std::string_view name = text.substr(scope + kScope.size());
  return std::string(name.substr(0, name.find(']')));
}

}  // namespace tessera::model
