// One hop of the question for the relays' extents, or of a survey: it joins its askers' nonces into
// one, and passes each relay's answer down to them once.
//
// It keeps no timer for a loss, since the askers repeat their questions. Whatever they do, it calls
// five times a second at most, and checks an answer only while that relay's is still awaited.
#pragma once

#include <list>

#include "transfer/attestation_batch.h"
#include "transfer/tracking/holder.h"
#include "wire/extent.h"
#include "wire/survey.h"

namespace tessera::transfer {

class RollCall {
 public:
  // The longest chain and its relay take under half of a word's life.
  static constexpr Duration kGap = 200ms;

  struct Answer {
    wire::Extent extent;
    Instant asked;
  };

  struct Findings {
    wire::List<wire::Finding, 3> all;  // of different relays
    Instant asked = kLongAgo;
  };

  explicit RollCall(std::function<uint64_t()> random) : random_(std::move(random)) {}

  // `answers`: how many datagrams one call may draw from this hop, with so many `relays`.
  template <class Ask>
  void on_ask(const wire::Channel& asker, const Ask& ask, size_t answers, size_t relays,
              Instant now);
  // This hop wants the answers itself.
  void call() { hops_ = 0; }
  Instant due() const { return hops_ ? called_ + kGap : kNever; }
  // The question to send up, if it is due.
  template <class Ask = wire::AskExtents>
  std::optional<Ask> take_question(Instant now);

  // Nothing unless it is valid and news.
  std::optional<Answer> on_answer(const wire::SignedExtent& answer,
                                  const std::function<bool(ByteView)>& is_valid);
  // Nothing unless it adds to the findings that this call has had, which may have come by several
  // ways. One that cannot be verified is left out.
  using Verify = std::function<std::optional<wire::Finding>(ByteView)>;
  std::optional<Findings> on_answer(const wire::Survey& survey, const Verify& verify);

 private:
  struct Call {
    AttestationBatch askers;
    Instant sent;
    RelaySet answered;
    decltype(Findings::all) findings{};
  };

  AttestationBatch& waiting(size_t places);

  std::function<uint64_t()> random_;
  std::optional<AttestationBatch> waiting_;
  std::optional<uint8_t> hops_;  // the least of those who wait
  std::list<Call> calls_;
  Instant called_ = kLongAgo;
};

}  // namespace tessera::transfer
