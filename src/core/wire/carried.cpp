#include "wire/carried.h"

namespace tessera::wire {

std::optional<Carried> Carried::split(ByteView datagram) {
  const std::optional<Type> type = type_of(datagram);
  if ((type != Type::carried && type != Type::carried_upload) || (datagram[1] & kToClient) != 0 ||
      datagram.size() < sizeof(CarriedHead) + sizeof(Envelope) + kMacBytes ||
      datagram.size() > kMaxDatagram) {
    return std::nullopt;
  }
  Reader in(datagram);
  const CarriedHead head =
      type == Type::carried ? in.get<CarriedHead>() : CarriedHead{.way = in.get<Way>()};
  if (head.unused != 0 || (head.way.carriers == 0 && head.from != Endpoint{})) return std::nullopt;
  return Carried{head, in.rest()};
}

Carried Carried::of(ByteView sealed, RelayId relay, uint64_t voucher) {
  const bool fits = sizeof(CarriedHead) + sealed.size() <= kMaxDatagram;
  if (type_of(sealed) == Type::upload && !fits)
    return {{.way = {kVersion, Type::carried_upload, relay}}, unsealed_payload(sealed)};
  return {{.way = {kVersion, Type::carried, relay}, .voucher = voucher}, sealed};
}

ByteView Carried::for_carrier(DatagramBuffer& buffer) const {
  const ByteView front = is_upload() ? bytes_of(head.way) : bytes_of(head);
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
