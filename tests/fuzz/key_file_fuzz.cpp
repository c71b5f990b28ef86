// Any text is a key or is refused with an InputError, and an address prints as what it parses to.
#include "base/error.h"
#include "config/key_file.h"
#include "monitor/host_port.h"
#include "wire/endpoint.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  const std::string text(reinterpret_cast<const char*>(data), size);
  if (const auto address = wire::parse_endpoint(text)) {
    assert(wire::parse_endpoint(wire::to_string(*address)) == address);
  }
  if (const auto server = monitor::HostPort::parse(text)) {
    const auto again = monitor::HostPort::parse(server->text()).value();
    assert(again.host == server->host && again.port == server->port);
  }
  try {
    const wire::PublicKey key = config::parse_key(text, "key").public_key();
    assert(config::parse_public_key(config::to_text(key)) == key);
  } catch (const InputError&) {
    return 0;
  }
  return 0;
}
