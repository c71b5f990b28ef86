#include "client/egress.h"

#include "client/relays/one_way.h"
#include "client/timers.h"
#include "transfer/coding/packer.h"
#include "wire/carried.h"
#include "wire/lanes.h"

namespace tessera::client {
namespace {

using wire::Type;

// For what is never answered, such as subscriptions and withdrawals, and for losses. Questions
// about blocks to a silent relay may take four.
constexpr double kLeastPerS = 5;
// A search for a chain asks each neighbour every other second, and greets and polls it.
constexpr double kPerNeighbourPerS = 1.5;
// The next hop is asked twice a second, and greeted and polled once.
constexpr double kChainPerS = 6;
// The quick repeats of a poll, and a request for each stripe twice.
constexpr double kLeastDepth = 28;
// Silent relays are polled four times as often, and offered each block twice a second.
constexpr double kSubmittersFactor = 8;
// Where half is lost each way, an answer takes so many questions.
constexpr double kLossyFactor = 4;
// What grows with the roster grows less, since one relay's answer is enough. And overloaded relays
// look like such a line to all their clients at once.
constexpr double kLossySearchFactor = 2;
// As a hijack begins most carriers have yet to find their ways, so one sweep is too few.
constexpr double kFirstSweeps = 2;
constexpr Duration kCreditLife = 1s;
// The least rate brings two tokens in this time. Of a search's rate, loans take a quarter at most.
constexpr Duration kLongestLoanGap = 400ms;
constexpr double kTokensPerLoan = 8;
// One for each stripe.
constexpr uint64_t kMostEarned = 8;

// The tokens that each leaves to others.
constexpr double kLeftByPolls = 4;
constexpr double kLeftByRequests = 8;
constexpr double kLeftByUpkeep = 12;

double left_by(Type type) {
  constexpr std::array kUpkeep{Type::hello,     Type::ask_neighbours,  Type::enlist,
                               Type::forecast,  Type::ask_next_roster, wire::HoldLanes::kType,
                               Type::ask_survey};
  constexpr std::array kRequests{Type::request, Type::archive_request, Type::subscribe};
  if (std::ranges::count(kUpkeep, type) > 0) return kLeftByUpkeep;
  if (std::ranges::count(kRequests, type) > 0) return kLeftByRequests;
  return type == Type::poll || type == Type::describe || type == Type::get_headers ? kLeftByPolls
                                                                                   : 0;
}

// The first datagram as this client sealed it. Empty for an upload, or for another's that it
// carries.
ByteView own_datagram(ByteView train, size_t stride) {
  const ByteView first = train.first(std::min(stride, train.size()));
  const std::optional<wire::Carried> carried = wire::Carried::split(first);
  if (!carried) return first;
  return carried->is_upload() || carried->head.way.carriers > 0 ? ByteView() : carried->rest;
}

bool is_for_others(ByteView train, size_t stride) {
  const ByteView first = train.first(std::min(stride, train.size()));
  if (const auto carried = wire::Carried::split(first)) return carried->head.way.carriers > 0;
  const std::optional<Type> type = wire::type_of(first);
  return type &&
         (type == Type::data || type == Type::greeting || (first[1] & wire::kToClient) != 0);
}

}  // namespace

Egress::Budget Egress::budget_for(const Duties& duties) {
  const auto paths = static_cast<double>(duties.relay_paths);
  const auto addresses = static_cast<double>(duties.addresses);
  const auto neighbours = static_cast<double>(duties.neighbours);
  const double sweep = (paths + (addresses - paths) / kPeriodsPerSweep) / to_seconds(kPollPeriod) +
                       paths / to_seconds(duties.admitted ? kDoubtPeriod : kUrgentHelloPeriod);
  const double factor = duties.submits ? kSubmittersFactor : duties.lossy ? kLossyFactor : 1;
  const double search_factor = duties.submits ? factor : std::min(factor, kLossySearchFactor);
  const auto carried = [&](size_t tried) {
    return duties.seeks_carriers ? paths * static_cast<double>(std::min(tried, duties.neighbours))
                                 : 0;
  };
  const double chain =
      neighbours > 0 ? kChainPerS + (duties.served ? 0 : kPerNeighbourPerS * neighbours) : 0;
  const double for_carriers =
      carried(kFirstCarriersTried) + kFirstSweeps * carried(duties.neighbours);
  const double search = chain + carried(OneWay::swept_in(kPollPeriod, duties.neighbours) + 1) /
                                    to_seconds(kPollPeriod);
  return {factor * kLeastPerS + (duties.served ? 0 : search_factor * sweep) + search,
          search_factor * (kLeastDepth + 2 * addresses) + 3 * neighbours + for_carriers,
          duties.has_carrier ? 0 : for_carriers,
          std::min(kLongestLoanGap, from_seconds(kTokensPerLoan / std::max(search, 1.0)))};
}

void Egress::set_duties(const Duties& duties) {
  budget_ = budget_for(duties);
  spent_ = std::min(spent_, budget_.depth);
}

void Egress::on_replies(uint64_t count) {
  const uint64_t kept = std::min(count, kMostEarned - earned_);
  earned_ += kept;
  on_answers(count - kept);
}

Instant Egress::room_at(double left) const {
  if (spent_ + 1 <= budget_.depth - left) return kLongAgo;  // It rounds as send_train() does.
  const double lacking = spent_ + 1 + left - budget_.depth;
  return now_ + from_seconds(lacking / budget_.per_s) + 1us;
}

Instant Egress::probe_at() const { return room_at(kLeftByUpkeep + budget_.for_carriers); }
Instant Egress::takes_request_at() const {
  return earned_ > 0
             ? kLongAgo
             : std::min(room_at(kLeftByRequests + budget_.for_carriers), asked_ + budget_.loan_gap);
}

bool Egress::is_question(ByteView datagram) {
  constexpr std::array kAnswers{Type::data,           Type::greeting, Type::upload,
                                Type::request_status, Type::filler,   Type::marked_tx_data,
                                Type::ask_stripe,     Type::witness,  Type::alive};
  const std::optional<Type> type = wire::type_of(datagram);
  return type && (datagram[1] & wire::kToClient) == 0 && std::ranges::count(kAnswers, *type) == 0;
}

bool Egress::is_answer(ByteView datagram) {
  const std::optional<Type> type = wire::type_of(datagram);
  if (!type || type == Type::data || type == Type::request_status) return false;
  return (datagram[1] & wire::kToClient) != 0 || type == Type::cookie || type == Type::greeting;
}

void Egress::set_time(Instant now) {
  if (now <= now_) return;
  const double seconds = to_seconds(now - std::exchange(now_, now));
  spent_ = spent_ > 0 ? std::max(spent_ - seconds * budget_.per_s, 0.0)
                      : spent_ * std::max(1 - seconds / to_seconds(kCreditLife), 0.0);
}

void Egress::send_train(const wire::Path& path, ByteView train, size_t stride) {
  if (const ByteView own = own_datagram(train, stride); is_question(own)) {
    const size_t count = transfer::datagrams_in(train, stride);
    const Type type = wire::type_of(own).value();
    const bool straight_poll = type == Type::poll && wire::type_of(train) == Type::poll;
    const bool yields = straight_poll || left_by(type) > kLeftByPolls;
    const double most = budget_.depth - (left_by(type) + (yields ? budget_.for_carriers : 0));
    const bool asks = count == 1 && (type == Type::request || type == Type::archive_request);
    const bool of_blocks = count == 1 && (type == Type::describe || type == Type::get_headers);
    const bool insisted = std::exchange(insists_, false);
    if (asks && earned_ > 0) {
      --earned_;
    } else if (spent_ + static_cast<double>(count) <= most ||
               (asks && now_ >= asked_ + budget_.loan_gap) ||
               (of_blocks && now_ >= asked_of_blocks_ + kLongestLoanGap)) {
      spent_ += static_cast<double>(count);
    } else if (!insisted) {
      dropped_ += count;
      return;
    }
    if (asks) asked_ = now_;
    if (of_blocks) asked_of_blocks_ = now_;
  }
  (is_for_others(train, stride) ? wire_bytes_.for_others : wire_bytes_.own) +=
      transfer::wire_bytes(path, train, stride);
  outbox_.send_train(path, train, stride);
}

}  // namespace tessera::client
