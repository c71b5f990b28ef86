// Signing, checking and sending the lists of a forecast's pages, for relays and serving clients.
#pragma once

#include "ledger/block.h"
#include "transfer/assembler.h"
#include "wire/channel.h"
#include "wire/signed_pages.h"

namespace tessera::transfer {

// For this page, whose number is `before.end`. It moves `before` past it.
wire::PageSeal seal_page(wire::Pagination& before, const ledger::Block& page,
                         const ledger::ChainParams& chain, const wire::SecretKey& key);
// Whether the relay that the seal names has signed all that is listed.
bool is_signed(const wire::PageList& list, const wire::PageSeal& seal, const wire::Roster& roster,
               Assembler& checker);

// Both send the sketch too, as one train, unless it has more than `most_slices`.
void send_list(wire::Channel& channel, const wire::PageList& list, ByteView sketch,
               size_t most_slices);
void send_list(wire::Channel& channel, wire::SignedPages pages, ByteView sketch,
               size_t most_slices);

}  // namespace tessera::transfer
