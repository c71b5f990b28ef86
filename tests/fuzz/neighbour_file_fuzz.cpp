// Any file of neighbours gives only ports that can be sent to, which survive saving and loading.
#include "base/error.h"
#include "fuzz/input_file.h"
#include "runner/neighbour_file.h"
#include "wire/networks.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  const std::filesystem::path file = input_file({data, size});
  std::vector<client::Memory::Neighbour> neighbours;
  try {
    neighbours = runner::read_neighbours(file);
  } catch (const InputError&) {
    return 0;
  }
  if (neighbours.empty()) return 0;
  for (const auto& neighbour : neighbours) {
    assert(scope_of(neighbour.address) != wire::Scope::none);
    assert(neighbour.listed_by < wire::kMaxRelays);
  }
  runner::write_neighbours(file, neighbours);
  assert(runner::read_neighbours(file) == neighbours);
  return 0;
}
