#include "slowpath/mesh/candidate.h"

namespace tessera::slowpath {

// Whoever removes the floor's copy means the relay to forget what it has announced.
Candidate::Candidate(Context& context) : context_(context) {
  if (context.host.floor_copy().empty()) return;
  Reader found(context.host.candidate());
  const auto work = found.get<ledger::Work>();
  const uint32_t witness_time = context.has_validator ? context.roster().chain.witness_time : 0;
  const ledger::ParsedBlock parsed =
      ledger::parse_block(Bytes(found.rest().begin(), found.rest().end()), {}, witness_time);
  if (parsed.block) kept_ = {.block = parsed.block, .work = work, .in_doubt = true};
}

void Candidate::on_outcome(const ledger::Hash& block, store::Outcome::Kind outcome) {
  using Kind = store::Outcome::Kind;
  if (next_.has(block)) next_ = {};
  if (!kept_.has(block) || kept_.accepted) return;
  if (outcome == Kind::accepted) {
    kept_.accepted = true;
  } else if (outcome != Kind::unavailable || !kept_.in_doubt) {
    kept_ = {};
    withdrawn_ = true;
  }
}

void Candidate::advance(const ledger::Work& copied) {
  const bool needed = (kept_.accepted || kept_.in_doubt) && copied < kept_.work;
  if (writing_ || needed || !(next_.block || withdrawn_)) return;
  kept_ = std::exchange(next_, {});
  withdrawn_ = false;
  writing_ = true;
  const auto record = [slot = kept_] {
    Bytes bytes;
    append_plain(bytes, slot.work);
    if (slot.block) append(bytes, slot.block->bytes());
    return bytes;
  };
  context_.host.keep_candidate(record, [this](const Written& written) {
    writing_ = false;
    kept_.durable = written.durable();
  });
}

}  // namespace tessera::slowpath
