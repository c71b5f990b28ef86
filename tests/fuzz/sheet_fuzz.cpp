// Each reader of the planner's and the lab's tables takes a file or refuses it with an InputError.
#include "base/error.h"
#include "fuzz/input_file.h"
#include "plan_cli/clients.h"
#include "plan_cli/router_sites.h"
#include "routing/caida.h"
#include "scenario/world_map.h"

namespace {

using namespace tessera;

template <class Read>
auto unless_refused(Read read) -> std::optional<decltype(read())> {
  try {
    return read();
  } catch (const InputError&) {
    return std::nullopt;
  }
}

routing::AsGraph graph_of(const std::string& text) {
  return routing::read_caida(input_file(bytes_of_text(text)));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const routing::AsGraph kGraph = graph_of("1|2|-1\n1|3|-1\n2|3|0\n");
  const std::filesystem::path file = input_file({data, size});
  if (const auto sites = unless_refused([&] { return plan::read_router_sites(file); })) {
    for (const auto& site : *sites) assert(!site.prefixes.empty() && !site.routers.empty());
  }
  if (const auto clients = unless_refused(
          [&] { return plan::read_clients(file, kGraph, {}, plan::Weight::kNodesFirst); })) {
    assert(!clients->known.empty() && clients->total_weight > 0);
    assert(std::isfinite(clients->total_weight));
  }
  if (const auto map = unless_refused([&] { return scenario::read_map(file, 1); })) {
    assert(!map->relays.empty() && !map->regions.empty());
  }
  if (const auto graph = unless_refused([&] { return routing::read_caida(file); })) {
    const std::string saved = to_caida(*graph);
    assert(to_caida(graph_of(saved)) == saved);
  }
  return 0;
}
