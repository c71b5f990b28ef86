#include "wire/carried.h"

namespace tessera::wire {
namespace {

// A sidestep takes the place of the count of carriers, and a whole head repeats it.
constexpr uint8_t kAsksSidestep = kSidesteps + 1;

}  // namespace

std::optional<Carried> Carried::split(ByteView datagram) {
  const std::optional<Type> type = type_of(datagram);
  if ((type != Type::carried && type != Type::carried_upload) || (datagram[1] & kToClient) != 0 ||
      datagram.size() < sizeof(CarriedHead) + sizeof(Envelope) + kMacBytes ||
      datagram.size() > kMaxDatagram) {
    return std::nullopt;
  }
  Reader in(datagram);
  CarriedHead head =
      type == Type::carried ? in.get<CarriedHead>() : CarriedHead{.way = in.get<Way>()};
  const uint8_t sidestep =
      head.way.carriers > kAsksSidestep ? std::exchange(head.way.carriers, 0) & kSidesteps : 0;
  if ((type == Type::carried && std::exchange(head.unused, 0) != sidestep) ||
      (head.way.carriers == 0 && head.from != Endpoint{})) {
    return std::nullopt;
  }
  return Carried{head, in.rest(), sidestep};
}

Carried Carried::of(ByteView sealed, RelayId relay, uint64_t voucher) {
  const bool fits = sizeof(CarriedHead) + sealed.size() <= kMaxDatagram;
  if (type_of(sealed) == Type::upload && (!fits || voucher == 0))
    return {{.way = {kVersion, Type::carried_upload, relay}}, unsealed_payload(sealed)};
  return {{.way = {kVersion, Type::carried, relay}, .voucher = voucher}, sealed};
}

ByteView Carried::for_carrier(DatagramBuffer& buffer) const {
  CarriedHead sent = head;
  if (sidestep != 0) {
    sent.way.carriers = kAsksSidestep | sidestep;
    sent.unused = sidestep;
  }
  const ByteView front = is_upload() ? bytes_of(sent.way) : bytes_of(sent);
  if (front.size() + rest.size() > buffer.size()) return {};
  Writer out(buffer);
  out.write(front);
  out.write(rest);
  return out.written();
}

ByteView Carried::for_relay(DatagramBuffer& buffer) const {
  if (!is_upload()) return for_carrier(buffer);
  Writer out(buffer);
  out.put(kVersion);
  out.put(Type::upload);
  out.write(rest);
  return out.written();
}

Delivery Delivery::unwrap(const Path& path, ByteView datagram) {
  const std::optional<Carried> carried = Carried::split(datagram);
  // The reply leaves by the socket at which this came.
  if (!carried || carried->is_upload() || is_ipv4(carried->head.from) != is_ipv4(path.remote))
    return {path, datagram};
  return {{carried->head.from, path.local, path.source}, carried->rest, carried->head.voucher};
}

}  // namespace tessera::wire
