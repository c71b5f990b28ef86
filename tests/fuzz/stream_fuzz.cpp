// Any bytes give the same datagrams and the same verdict, however they are cut.
#include "tcp/stream.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  const Instant now{1h};
  const auto read = [&](size_t step) {
    std::vector<Bytes> datagrams;
    tcp::Stream stream(now);
    const auto echo = [&](ByteView datagram) {
      datagrams.emplace_back(datagram.begin(), datagram.end());
      stream.send_train(datagram, datagram.size());
    };
    const auto write_all = [&] {
      while (const size_t bytes = stream.output(now).size()) stream.on_written(bytes);
    };
    echo(Bytes(1000));  // So that there is something to confirm.
    write_all();
    bool sound = stream.receive(bytes_of_text(tcp::Stream::kOpening), now, echo);
    for (size_t at = 0; sound && at < size; at += step)
      sound = stream.receive({data + at, std::min(step, size - at)}, now, echo);
    write_all();
    return std::pair(sound, datagrams);
  };
  const auto at_once = read(size);
  const auto in_pieces = read(1 + size % 7);
  assert(at_once == in_pieces);
  return 0;
}
