// No datagram trips the fast path, sealed by a real client or not, and a stranger never gets more
// bytes than it sent.
#include "fastpath/fast_path.h"
#include "fastpath/rig.h"
#include "miner/miner.h"
#include "store/chain.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  using namespace tessera::fastpath;
  static const store::ValidBlock block = Mint().next(20'000);
  static Rig rig;
  static Caller client = rig.admit(address_number(1));
  const ByteView input(data, size);
  rig.cache.publish(*block.block(), Bytes(100), true);
  rig.now += 1ms;
  rig.prove(client);

  for (const Tray::Item& answer : rig.tell(address_number(2), input)) {
    assert(answer.bytes.size() <= size);
  }

  Bytes request;
  append_plain(request, block->hash());
  append(request, input);
  if (request.size() > wire::kMaxPayload) return 0;
  rig.tell(client.address, client.seal(wire::Witness{input}, wire::Type::poll));
  rig.tell(client.address, client.seal(wire::Witness{request}, wire::Type::request));
  Tray data_sent;
  rig.path->advance(rig.now, data_sent);
  for (const Tray::Item& item : data_sent.items) assert(item.bytes.size() <= wire::kMaxDatagram);
  return 0;
}
