#include "transfer/page_lists.h"

#include "transfer/coding/packer.h"
#include "transfer/coding/sketch.h"

namespace tessera::transfer {
namespace {

// `push` is part of `message`. False if it has sent nothing.
template <class Message>
bool send_slices(wire::Channel& channel, const Message& message, wire::PagePush& push,
                 ByteView sketch, size_t most_slices) {
  wire::DatagramBuffer buffer;
  const size_t room = wire::kMaxPayload - wire::encoded_size(message);
  if (sketch.empty() || sketch.size() > most_slices * room) return false;
  TrainJoiner train(*channel.outbox, channel.path);
  for (size_t at = 0; at < sketch.size(); at += room) {
    const size_t rest = sketch.size() - at;
    push.offset = static_cast<uint16_t>(at);
    push.left = static_cast<uint8_t>((rest - 1) / room);
    push.slice = sketch.subspan(at, std::min(rest, room));
    train.send_train(channel.path, channel.seal(buffer, message), wire::kMaxDatagram);
  }
  return true;
}

}  // namespace

wire::PageSeal seal_page(wire::Pagination& before, const ledger::Block& page,
                         const ledger::ChainParams& chain, const wire::SecretKey& key) {
  const wire::PageInfo info{page.header().merkle_root, static_cast<uint32_t>(page.bytes().size()),
                            static_cast<uint32_t>(make_sketch(page).size())};
  const ledger::Hash link = std::exchange(before.link, wire::link_after(before.link, info));
  ++before.end;
  const Bytes statement = wire::sign(before, chain, key);
  return {before.relay, link,
          Reader(ByteView(statement).last(sizeof(wire::Signature))).get<wire::Signature>()};
}

bool is_signed(const wire::PageList& list, const wire::PageSeal& seal, const wire::Roster& roster,
               Assembler& checker) {
  wire::Pagination said{seal.relay, list.current.forecast, list.start, seal.link};
  for (const wire::PageInfo& page : list.pages) {
    said.link = wire::link_after(said.link, page);
    ++said.end;
  }
  wire::DatagramBuffer buffer;
  Writer out(buffer);
  wire::encode(out, said);
  out.put(seal.signature);
  return checker.is_valid_pagination(out.written(), roster);
}

void send_list(wire::Channel& channel, const wire::PageList& list, ByteView sketch,
               size_t most_slices) {
  wire::PagePush push{list};
  if (!send_slices(channel, push, push, sketch, most_slices)) channel.send(list);
}

void send_list(wire::Channel& channel, wire::SignedPages pages, ByteView sketch,
               size_t most_slices) {
  if (!send_slices(channel, pages, pages.push, sketch, most_slices)) channel.send(pages);
}

}  // namespace tessera::transfer
