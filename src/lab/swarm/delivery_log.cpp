#include "swarm/delivery_log.h"

#include <fmt/format.h>

#include <ranges>

#include "model/type_names.h"
#include "swarm/last_mile.h"
#include "wire/carried.h"

namespace tessera::swarm {
namespace {

using wire::Type;

// A block's requests and data are listed by peer, and a pause this long starts a new line. It is
// above a link's longest batch, 12 ms, and below most round trips.
constexpr Duration kPause = 20ms;
// A client that catches up has thousands of headers at once. Only the newest are timed.
constexpr size_t kMostLacks = 64;
// Four stand at each of 16 suppliers, and as many again may still be answered.
constexpr size_t kMostQuestions = 128;

template <class Item>
void make_room(std::vector<Item>& items, size_t most) {
  if (items.size() == most) items.erase(items.begin());
}

template <class Message>
std::optional<Message> sealed_in(ByteView datagram) {
  const std::optional<wire::Sealed> sealed = wire::Sealed::split(datagram);
  return sealed ? wire::parse<Message>(sealed->payload) : std::nullopt;
}

std::optional<wire::Request> request_in(ByteView datagram) {
  if (const auto carried = wire::Carried::split(datagram); carried && !carried->is_upload())
    datagram = carried->rest;
  const std::optional<Type> type = wire::type_of(datagram);
  if (type != Type::request && type != Type::archive_request) return std::nullopt;
  return sealed_in<wire::Request>(datagram);
}

uint16_t saturated(uint64_t value) { return std::min<uint64_t>(value, UINT16_MAX); }

}  // namespace

bool DeliveryLog::Lack::asks_again(const wire::Request& request) {
  auto of_part =
      std::ranges::find(asked, request.part, [](const auto& each) { return each.first; });
  if (of_part == asked.end()) of_part = asked.insert(of_part, {request.part, {}});
  transfer::RangeSet& before = of_part->second;
  const uint64_t known = before.bytes();
  uint64_t bytes = 0;
  for (const wire::Range& range : request.ranges) {
    bytes += range.size();
    before.add(range);
  }
  return 2 * (before.bytes() - known) < bytes;
}

DeliveryLog::Lack* DeliveryLog::lack_of(const ledger::Hash& block) {
  if (!wait_) return nullptr;
  const auto found = std::ranges::find(wait_->lacks, block, &Lack::hash);
  return found == wait_->lacks.end() ? nullptr : &*found;
}

DeliveryLog::Question* DeliveryLog::question_of(uint64_t token) {
  const auto latest_first = std::views::reverse(wait_->questions);
  const auto found = std::ranges::find(latest_first, token, &Question::token);
  return found == latest_first.end() ? nullptr : &*found;
}

void DeliveryLog::on_announcement(wire::RelayId relay, const ledger::Header& tip) {
  if (tip != last_tip_) std::tie(last_relay_, last_tip_) = std::tie(relay, tip);
  if (!wait_) return;
  for (Lack& lack : wait_->lacks) {
    if (!lack.relay && lack.header == tip) lack.relay = relay;
  }
}

void DeliveryLog::on_header(const ledger::Header& header, const ledger::Hash& hash, Instant now) {
  if (lack_of(hash) != nullptr) return;
  if (!wait_) wait_ = std::make_unique<Wait>(Wait{.first_run = runs_.size()});
  make_room(wait_->lacks, kMostLacks);
  Lack& lack = wait_->lacks.emplace_back(
      Lack{.header = header, .hash = hash, .heard = now, .counted_until = now});
  if (header == last_tip_) lack.relay = last_relay_;
}

std::optional<model::Arrival> DeliveryLog::on_block(const ledger::Hash& hash, Instant now) {
  const Lack* lack = lack_of(hash);
  if (lack == nullptr) return std::nullopt;
  const model::Arrival arrival{lack->relay, now - lack->heard, lack->repair, lack->packet_bytes};
  wait_->lacks.erase(wait_->lacks.begin() + (lack - wait_->lacks.data()));
  if (wait_->lacks.empty()) wait_.reset();
  return arrival;
}

void DeliveryLog::on_send(const wire::Endpoint& to, ByteView train, size_t stride, Instant now) {
  const std::optional<Type> type = wire::type_of(train);
  if (!type) return;
  for (size_t offset = 0; offset < train.size(); offset += stride) {
    const auto request = request_in(train.subspan(offset, std::min(stride, train.size() - offset)));
    if (!request)
      return add({.type = *type, .sent = true}, to, (train.size() - offset - 1) / stride + 1, now);
    Kind kind = on_request(*request, now);
    kind.type = *type;
    add(kind, to, 1, now);
  }
}

DeliveryLog::Kind DeliveryLog::on_request(const wire::Request& request, Instant now) {
  Lack* lack = lack_of(request.block);
  const Kind other{.sent = true};
  if (request.withdraws()) return other;
  Question* question = question_of(request.token);
  if (question == nullptr) {
    make_room(wait_->questions, kMostQuestions);
    question = &wait_->questions.emplace_back(Question{request.token, request.block, now});
    const bool asked_before = lack != nullptr && lack->asks_again(request);
    question->again = asked_before || request.lost > UINT8_MAX / 2;
  } else if (!question->answered && now > question->asked) {
    question->again = true;
  }
  if (lack == nullptr) return other;
  return {.part = request.part, .sent = true, .again = question->again, .of_block = true};
}

void DeliveryLog::on_receive(const wire::Endpoint& from, ByteView datagram, Instant arrived) {
  const std::optional<Type> type = wire::type_of(datagram);
  if (!type) return;
  Kind kind{.type = *type};
  if (type == Type::data) {
    Reader in(wire::unsealed_payload(datagram));
    wire::DataHeader header;
    wire::decode(in, header);
    kind = on_data(header, arrived);
  } else if (type == Type::request_status) {
    const auto status = sealed_in<wire::RequestStatus>(datagram);
    if (Question* question = status ? question_of(status->token) : nullptr)
      question->answered = true;
  }
  for (Lack& lack : wait_->lacks) lack.packet_bytes += datagram.size() + header_bytes(from);
  add(kind, from, 1, arrived);
}

void DeliveryLog::on_receive(const wire::Endpoint& from, const transfer::Pieces& pieces) {
  for (Lack& lack : wait_->lacks)
    lack.packet_bytes += pieces.count() * (wire::kDataBytes + header_bytes(from));
  add(on_data(pieces.header, pieces.last), from, pieces.count(), pieces.last);
}

// What nobody asked for is a push, which may be of any block that is lacking.
DeliveryLog::Kind DeliveryLog::on_data(const wire::DataHeader& header, Instant arrived) {
  Question* question = question_of(header.token);
  const bool again = question != nullptr && question->again;
  if (question != nullptr) question->answered = true;
  Kind kind{.type = Type::data};
  for (Lack& lack : wait_->lacks) {
    if (question != nullptr && question->block != lack.hash) continue;
    kind = {Type::data, header.part, false, again, true};
    if (arrived <= lack.counted_until) continue;
    if (again) lack.repair += arrived - lack.counted_until;
    lack.counted_until = arrived;
  }
  return kind;
}

void DeliveryLog::add(Kind kind, const wire::Endpoint& peer, size_t datagrams, Instant at) {
  const std::span<Run> runs = std::span(runs_).subspan(wait_->first_run);
  for (Run& run : std::views::reverse(runs)) {
    if (run.kind != kind) continue;
    const bool same_peer = peers_[run.peer] == peer;
    if (kind.of_block && !same_peer) continue;
    if (kind.of_block && at > run.first + run.lasted_ms * 1ms + kPause) break;
    run.lasted_ms = std::max(run.lasted_ms, wire::to_wire_ms(at - run.first));
    run.datagrams = saturated(run.datagrams + datagrams);
    run.others |= !same_peer;
    return;
  }
  const size_t known = std::ranges::find(peers_, peer) - peers_.begin();
  if (runs.size() == kMostRuns || known > UINT16_MAX) return;
  if (known == peers_.size()) peers_.push_back(peer);
  runs_.push_back({at, 0, saturated(datagrams), static_cast<uint16_t>(known), false, kind});
}

std::vector<model::Exchange> DeliveryLog::exchanges(
    Instant origin, const std::function<std::string(const wire::Endpoint&)>& name_of) const {
  std::vector<model::Exchange> all;
  for (const Run& run : runs_) {
    std::string what = model::type_name(run.kind.type);
    if (run.kind.of_block)
      what +=
          fmt::format(" ({}{})", model::part_name(run.kind.part), run.kind.again ? ", again" : "");
    const Duration first = run.first - origin;
    all.push_back({first, first + run.lasted_ms * 1ms, run.kind.sent, std::move(what),
                   name_of(peers_[run.peer]) + (run.others ? " and others" : ""), run.datagrams});
  }
  std::ranges::stable_sort(all, {}, &model::Exchange::first);
  return all;
}

}  // namespace tessera::swarm
