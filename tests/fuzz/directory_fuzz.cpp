// The input is a script of listings, waits and questions. A list names only ports that are listed
// now, each once, of the asker's family and none of its own, and the asker can read it.
#include <fmt/format.h>

#include "directory/directory.h"
#include "fuzz/input_file.h"
#include "sim/forger.h"

namespace {

using namespace tessera;

struct Listing {
  uint64_t owner = 0;
  Instant expires;
};
using Listings = std::map<std::string, Listing>;  // by port

// Few enough that ports share networks, and networks ASes.
wire::Endpoint read_port(Reader& in) {
  const auto as = in.get<uint8_t>();
  const int network = in.get<uint8_t>() % 8;
  const int port = in.get<uint8_t>() % 32 + 1;
  return wire::parse_endpoint(as < 128 ? fmt::format("100.{}.{}.1:{}", as % 16, network, port)
                                       : fmt::format("[2001:{}:{}::1]:{}", as % 16, network, port))
      .value();
}

std::shared_ptr<const directory::AsMap> make_map() {
  constexpr std::string_view kText = "100.0.0.0 13 1\n100.1.4.0 22 2\n2001:: 29 1\n2001:8:: 32 3\n";
  return std::make_shared<directory::AsMap>(
      directory::AsMap::read(std::array{input_file(bytes_of_text(kText))}));
}

void check(const wire::NeighbourList& sent, const wire::Endpoint& asker, uint64_t id,
           const Listings& listings, Instant now) {
  const auto list = wire::parse<wire::NeighbourList>(sim::encoded(sent)).value();
  assert(list.near == sent.near && list.far == sent.far);
  std::vector<wire::Endpoint> ports(list.near.begin(), list.near.end());
  ports.insert(ports.end(), list.far.begin(), list.far.end());
  for (const wire::Endpoint& port : ports) {
    const Listing& listing = listings.at(to_string(port));
    assert(listing.owner != id && listing.expires > now);
    assert(is_ipv4(port) == is_ipv4(asker) && std::ranges::count(ports, port) == 1);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const auto kMap = make_map();
  directory::Directory directory({1, 2}, 65'536);
  Listings listings;
  Instant now;
  for (Reader in({data, size}); !in.rest().empty();) {
    const int step = in.get<uint8_t>() % 8;
    const auto number = in.get<uint8_t>();
    if (step == 0) {
      directory.set_map(number % 2 == 0 ? kMap : nullptr);
    } else if (step == 1) {
      now += number * 1s;
      directory.sweep(now);
    } else if (step == 2) {
      const wire::Endpoint asker = read_port(in);
      wire::NeighbourList list;
      directory.sample(asker, number, list, now);
      check(list, asker, number, listings, now);
    } else {
      const wire::Endpoint port = read_port(in);
      directory.add(port, number, in.get<uint16_t>(), now);
      listings[to_string(port)] = {number, now + wire::kListingLife};
    }
  }
  directory.sweep(now + wire::kListingLife);
  assert(directory.size() == 0 && directory.total_mbit() == 0);
  return 0;
}
