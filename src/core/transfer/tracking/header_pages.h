// Answers questions about headers and blocks, for a relay or a serving client. The caller decides
// whether the asker may have an answer, and charges it for what was sent.
#pragma once

#include <functional>

#include "wire/chain_messages.h"
#include "wire/checkpoint.h"

namespace tessera::transfer {

inline constexpr uint32_t kPagesPerReply = 24;
inline constexpr uint32_t kHeadersPerReply =
    kPagesPerReply * decltype(wire::Headers::headers)::static_capacity;

// Lists the entries that `is_listed`, up to the first height that has none. A cursor's `skip`
// counts unlisted entries too, so a page costs the same however many siblings precede it.
// Returns the number of datagrams.
uint32_t send_headers(wire::Channel& channel, const ledger::HeaderTree& tree,
                      const wire::GetHeaders& request,
                      const std::function<bool(const ledger::Entry&)>& is_listed);

// Lists the chain that ends in `tip`. `lowest_block`: from where up the holder has its blocks.
// Returns the number of datagrams.
uint32_t send_chain(wire::Channel& channel, const ledger::HeaderTree& tree,
                    const ledger::Entry& tip, ledger::Height lowest_block,
                    const wire::GetChain& request);

// Sends a certificate, with the chain above it if asked. Returns the number of datagrams.
uint32_t send_checkpoint(wire::Channel& channel, const wire::Certificate& certificate,
                         const ledger::HeaderTree& tree, const ledger::Entry& tip,
                         const wire::AskCheckpoint& ask);

// `describe` gives nothing for a block that cannot be served. Returns the number of datagrams.
uint32_t send_descriptions(
    wire::Channel& channel, const ledger::HeaderTree& tree, const wire::Describe& request,
    const std::function<std::optional<wire::BlockInfo>(const ledger::Hash&)>& describe);

}  // namespace tessera::transfer
