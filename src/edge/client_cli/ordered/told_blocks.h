// The blocks that a stream has told in the last week, so that a reader may name any as its top.
//
// It keeps eight bytes of each connected block's hash, 240 KB in all, and the whole of those that
// were disconnected, since it may have to disconnect them again.
#pragma once

#include "client_cli/ordered/connected_chain.h"

namespace tessera::client_cli {

struct ToldBlocks {
  struct Mark {
    ledger::Height height = 0;
    std::array<uint8_t, 8> hash{};
  };

  void note(const ConnectedChain::Step& step);
  // What `present` was when this block was its top. Nothing if that is not known.
  std::optional<ConnectedChain> chain_up_to(const ledger::Hash& top,
                                            const ConnectedChain& present) const;

  std::deque<Mark> connected;  // the lowest first
  std::deque<ConnectedChain::Link> replaced;
};

}  // namespace tessera::client_cli
