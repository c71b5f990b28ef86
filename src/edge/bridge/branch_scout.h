// The headers of a node's branch, read ahead of its blocks. Relays take no block of a deep fork
// until its headers have shown them more work, which may take many more than a BlockQueue holds.
#pragma once

#include "bridge/ports.h"

namespace tessera::bridge {

class BranchScout {
 public:
  // As many as a relay keeps of a fork. They take 16 MB.
  static constexpr size_t kMostHeaders = 200'000;
  static constexpr Duration kAnswerTime = 10s;

  explicit BranchScout(NodePort& node) : node_(node) {}

  // A list from the node, some of whose blocks are to be submitted. `work` is that of the last, or
  // less if it is not known.
  void on_listed(const std::vector<ledger::Header>& headers, const ledger::Work& work);
  // Returns whether the headers are the answer that it waited for.
  bool on_headers(const std::vector<ledger::Header>& headers);
  // Reads on until the branch has more work than `rival`. Until it returns true no block should be
  // submitted, since each takes the branch along as it is then.
  bool advance(const ledger::Work& rival, Instant now);
  void clear();

  // Null if there is none.
  client::BranchPtr branch();

 private:
  NodePort& node_;
  std::shared_ptr<std::vector<ledger::Header>> branch_;
  bool shared_ = false;
  ledger::Work work_;
  bool has_more_ = false;
  std::optional<Instant> asked_;
};

}  // namespace tessera::bridge
