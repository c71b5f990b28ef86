// Fills an instant template from the mempool of the node that serves its caller: see Candidates.
//
// That mempool must have been read at an ancestor of the lent tip, and every block since must be at
// hand. After a reorganisation the template is therefore empty until the node has been read again.
//
// It does no I/O, and reads no clock.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>

#include "bridge/candidates.h"
#include "bridge/chain_view.h"
#include "bridge/templates.h"

namespace tessera::bridge {

class NodeRpc;

class TemplateFiller {
 public:
  // The bridge cannot know how much of a block the pool needs for its coinbase, so it leaves this
  // part of each limit: 31 KB, or 900 payments. Nodes leave 1 to 4 KB. It costs under 2% of fees.
  static constexpr uint64_t kCoinbasePart = 32;

  struct Filled {
    std::string text;  // `opening` and the template, with space for a few bytes more.
    ledger::Amount fees = 0;
  };

  TemplateFiller(const ChainView& chain, const ledger::ChainParams& params)
      : chain_(chain), most_{params.max_block_bytes, params.max_block_weight} {}

  void on_read(const NodeRpc& node, std::shared_ptr<const Candidates> candidates);
  void on_own_block(ledger::BlockPtr block) { own_.push_back(std::move(block)); }

  // Whether the template would be better if the tip's body had come. It does meanwhile what needs
  // no body.
  bool awaits_body(const NodeRpc& node, const NewTip& tip);
  // `fields` are from empty_template().
  Filled fill(nlohmann::json fields, const NodeRpc& node, const NewTip& tip,
              std::string_view opening);
  size_t transactions() const;

 private:
  struct Reading {
    std::shared_ptr<const Candidates> candidates;
    std::optional<Candidates::Places> at_own_tip{};
  };

  ledger::BlockPtr body(const ledger::Hash& block) const;
  // With each block from the candidates' tip up to `top` struck out. Nothing unless all are at
  // hand.
  std::optional<Candidates::Places> places_at(Reading& reading, ledger::Hash top) const;
  Candidates::Terms terms_of(const nlohmann::json& fields, const NewTip& tip) const;

  const ChainView& chain_;
  const Room most_;  // by the roster
  std::map<const NodeRpc*, Reading> readings_;
  boost::circular_buffer<ledger::BlockPtr> own_{2};
  // Memory for the next template's text. To touch it then would cost 1 ms a megabyte.
  std::string paper_;
};

}  // namespace tessera::bridge
