#include "client_cli/api/event_feed.h"

#include <fmt/format.h>

#include "client_cli/event_lines.h"
#include "wire/nonce_tree.h"

namespace tessera::client_cli {
namespace {

using Link = ConnectedChain::Link;
using Step = ConnectedChain::Step;

// Then other readers get their turn.
constexpr size_t kWriteBytes = 65'536;
constexpr const char* kEventStream = "text/event-stream";
constexpr const char* kRetry = "retry: 1000\n\n";
constexpr unsigned kNotYet = 503;

std::string event(const std::optional<ledger::Hash>& top, std::string_view line) {
  return top ? fmt::format("id: {}\ndata: {}\n\n", top->hex(), line)
             : fmt::format("data: {}\n\n", line);
}

}  // namespace

std::optional<monitor::Response> refusal_of(const ledger::Hash& block,
                                            std::optional<ledger::Height> oldest,
                                            Duration fresh_for, Duration waited) {
  if (oldest && std::min(fresh_for, waited) >= wire::kWordLife) {
    const std::string if_higher =
        oldest == 0U ? ""
                     : fmt::format(", and above height {}, where their headers begin", *oldest);
    return {{404, fmt::format("Block {} is on no chain that the relays tell of. If it is your top "
                              "block{}, undo it and name its parent.\n",
                              block.hex(), if_higher)}};
  }
  if (waited < kPatience) return std::nullopt;
  return {
      {kNotYet, fmt::format("Block {} is not known yet, and the client {}. Try again.\n",
                            block.hex(), fresh_for > 0s ? "lacks older headers" : "is not fresh")}};
}

void EventFeed::add_reader(std::optional<ledger::Hash> after, monitor::Reply reply, Instant now) {
  now_ = now;
  if (readers_.size() == kMostReaders)
    return reply({503, fmt::format("There are {} readers, which is the most.\n", kMostReaders)});
  // As with --after, no number comes twice.
  const auto seq = static_cast<uint64_t>(host_.wall().time_since_epoch() / 1us);
  begin(readers_[++last_id_] = {.reply = std::move(reply),
                                .top = after,
                                .is_placed = !after,
                                .next = dropped_ + log_.size(),
                                .first_seq = seq});
  if (!after) readers_[last_id_].risk.is_new();
  drive(last_id_);
}

void EventFeed::begin(Reader& reader) const {
  const uint64_t lost = dropped_ + log_.size() - reader.next;
  if (lost > 0 && !reader.reply) reader.text += event(reader.top, R"({"event":"skipped"})");
  reader.next += lost;
  reader.first.clear();
  if (tip_) reader.first.emplace_back(*tip_);
  for (const auto& [name, line] : standing_) reader.first.emplace_back(line);
  if (!risk_) return;
  reader.risk.on_risk(*risk_);
  reader.first.emplace_back(*risk_);
}

void EventFeed::add_tip(const Link& tip) {
  tip_ = tip;
  append(tip);
}

void EventFeed::add_line(std::string line) { append(std::move(line)); }

void EventFeed::add_risk(const client::Risk& risk) { append(risk_.emplace(risk)); }

void EventFeed::set_standing(const std::string& name, std::optional<std::string> line) {
  line ? void(standing_[name] = std::move(*line)) : void(standing_.erase(name));
}

void EventFeed::append(Item item) {
  log_.push_back(std::move(item));
  for (; log_.size() > kKeptLines; ++dropped_) log_.pop_front();
  for (auto each = readers_.begin(); each != readers_.end();) drive((each++)->first);
}

const EventFeed::Item* EventFeed::next_item(Reader& reader) const {
  if (reader.next < dropped_) begin(reader);
  if (!reader.first.empty()) return &reader.first.front();
  return reader.next < dropped_ + log_.size() ? &log_[reader.next - dropped_] : nullptr;
}

void EventFeed::take_item(Reader& reader) {
  reader.first.empty() ? void(++reader.next) : reader.first.pop_front();
}

void EventFeed::add_step(Reader& reader, const Step& step) const {
  tell_risk(reader, reader.risk.before(step));
  reader.top = step.kind == Step::Kind::connect ? step.block.hash : step.block.parent;
  reader.text += event(
      reader.top, line_of(step, reader.first_seq + reader.steps, reader.steps == 0, host_.wall()));
  ++reader.steps;
  tell_risk(reader, reader.risk.after(step));
}

void EventFeed::tell_risk(Reader& reader, const std::optional<client::Risk>& risk) {
  if (!risk) return;
  const EventLines::Line hash = reader.top ? EventLines::Line(reader.top->hex()) : nullptr;
  reader.text += event(reader.top, risk_line(*risk, hash).dump());
}

void EventFeed::drive(uint64_t id) {
  Reader& reader = readers_.at(id);
  if (reader.state != Reader::State::idle) return;
  gather(id, reader);
  if (reader.state != Reader::State::idle) return;
  if (!reader.reply) return send(id, reader);
  reader.state = Reader::State::opening;
  reader.written = now_;
  const auto opened = [this, id](const std::shared_ptr<monitor::Stream>& stream) {
    if (readers_.contains(id)) readers_.at(id).stream = stream;
    resume(id);
  };
  reader.text.insert(0, kRetry);
  std::exchange(reader.reply, {})({.content_type = kEventStream, .on_stream = opened});
}

// A tip stays the next item until the reader has reached it.
void EventFeed::gather(uint64_t id, Reader& reader) {
  while (reader.text.size() < kWriteBytes) {
    const Item* item = next_item(reader);
    const Link* tip = std::get_if<Link>(item);
    const bool is_far =
        tip != nullptr && reader.top && reader.top != tip->hash && reader.top != tip->parent;
    if (is_far || (!reader.is_placed && tip == nullptr)) {
      if (!reader.text.empty()) return;
      reader.state = Reader::State::finding;
      reader.sought = is_far ? tip->hash : *reader.top;
      return host_.find(id, *reader.top, reader.sought);
    }
    if (item == nullptr) return;
    reader.is_placed = true;
    if (const auto* line = std::get_if<std::string>(item)) reader.text += event(reader.top, *line);
    if (const auto* risk = std::get_if<client::Risk>(item)) {
      reader.risk.on_risk(*risk);
      tell_risk(reader, reader.risk.news());
    }
    if (tip != nullptr && reader.top != tip->hash) add_step(reader, {Step::Kind::connect, *tip});
    if (tip != nullptr) reader.risk.meets(tip->hash, tip->height);
    take_item(reader);
  }
}

void EventFeed::on_path(uint64_t id, const ChainPath& path) {
  if (!readers_.contains(id)) return;
  Reader& reader = readers_.at(id);
  if (!path.is_known) {
    reader.state = Reader::State::lost;
    reader.waits_since = std::min(reader.waits_since, now_);
    const auto refusal =
        refusal_of(*reader.top, path.oldest, fresh_for_, now_ - reader.waits_since);
    if (refusal) refuse(id, *refusal);
    return;
  }
  reader.is_placed = true;
  reader.waits_since = kNever;
  reader.risk.meets(reader.sought, path.fork);
  tell_risk(reader, reader.risk.news());
  for (const Step& step : path.steps) add_step(reader, step);
  const Link* tip = std::get_if<Link>(next_item(reader));
  if (path.is_whole && tip != nullptr && tip->hash == reader.sought) take_item(reader);
  resume(id);
}

void EventFeed::send(uint64_t id, Reader& reader) {
  const auto stream = reader.stream.lock();
  if (!stream) return void(readers_.erase(id));
  if (reader.text.empty() && now_ >= reader.written + kQuiet) reader.text = ":\n\n";
  if (reader.text.empty()) return;
  reader.state = Reader::State::writing;
  reader.written = now_;
  stream->write(std::exchange(reader.text, {}), [this, id] { resume(id); });
}

void EventFeed::resume(uint64_t id) {
  if (!readers_.contains(id)) return;
  readers_.at(id).state = Reader::State::idle;
  drive(id);
}

void EventFeed::refuse(uint64_t id, monitor::Response refusal) {
  const Reader reader = std::move(readers_.extract(id).mapped());
  if (reader.reply && refusal.status != kNotYet) return reader.reply(std::move(refusal));
  refusal.body.pop_back();
  const nlohmann::ordered_json line{{"event", "error"}, {"detail", refusal.body}};
  const std::string text = event(reader.top, line.dump());
  // An EventSource tries again after a stream that ends, and after no other status than 200.
  if (reader.reply) return reader.reply({200, kRetry + text, kEventStream});
  if (const auto stream = reader.stream.lock())
    stream->write(text, [to = stream.get()] { to->end(); });
}

void EventFeed::advance(Duration fresh_for, Instant now) {
  fresh_for_ = fresh_for;
  now_ = now;
  std::erase_if(readers_, [&](const auto& each) {
    const Reader& reader = each.second;
    // Nothing tells of a caller who has gone before its stream was open.
    if (reader.state == Reader::State::opening) return now >= reader.written + kPatience;
    return !reader.reply && reader.stream.expired();
  });
  for (auto next = readers_.begin(); next != readers_.end();) {
    auto& [id, reader] = *next++;
    // It may be an old tip that the headers no longer have.
    if (reader.state == Reader::State::lost) begin(reader);
    reader.state == Reader::State::lost ? resume(id) : drive(id);
  }
}

}  // namespace tessera::client_cli
