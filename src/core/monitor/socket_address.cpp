#include "monitor/socket_address.h"

#include <fcntl.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>

#include "base/error.h"

namespace tessera::monitor {

namespace asio = boost::asio;

SocketAddress::SocketAddress(const Address& address) {
  if (const auto* tcp = std::get_if<wire::Endpoint>(&address)) {
    name = wire::to_string(*tcp);
    const asio::ip::address_v6 host(std::to_array(tcp->address));
    endpoint = host.is_v4_mapped()
                   ? asio::ip::tcp::endpoint(make_address_v4(asio::ip::v4_mapped, host), tcp->port)
                   : asio::ip::tcp::endpoint(host, tcp->port);
    return;
  }
  // A socket's address holds 107 bytes, so a longer one's folder is named by a descriptor. That
  // needs /proc, which an empty root lacks.
  const std::filesystem::path path = absolute(std::get<std::filesystem::path>(address));
  name = path.string();
  folder = Descriptor(checked(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC), name));
  endpoint = asio::local::stream_protocol::endpoint(
      name.size() < sizeof(sockaddr_un::sun_path)
          ? name
          : fmt::format("/proc/self/fd/{}/{}", folder.get(), path.filename().string()));
}

}  // namespace tessera::monitor
