#include "tcp/stream.h"

#include <cmath>
#include <utility>

#include "wire/channel.h"

namespace tessera::tcp {
namespace {

using Length = uint16_t;

constexpr Duration kWindowTime = 1s;
// What has been framed can no longer be overtaken.
constexpr size_t kChunkBytes = 16 << 10;
// In place of a length. The padding behind it fills a segment on Ethernet.
constexpr Length kPadding = 0xffff;
constexpr size_t kPaddingBytes = 1460;
// Those of one download are spaced to the line's rate.
constexpr Duration kRequestsFollowFor = 500ms;
// Less is confirmed along with other frames, or after kConfirmWithin.
constexpr size_t kConfirmAtOnce = Stream::kLeastWindow / 3;
constexpr Duration kConfirmWithin = Stream::kPatience / 4;

}  // namespace

bool is_bulk(ByteView datagram) {
  using enum wire::Type;
  const wire::Type type = wire::type_of(datagram).value_or(data);
  const bool unsealed = type < poll;
  return unsealed ? type != greet && type != greeting
                  : type == upload || type == carried_upload || type == headers;
}

Stream::Stream(Instant now, bool by_proxy)
    : by_proxy_(by_proxy),
      output_(kOpening.begin(), kOpening.end()),
      progress_(now),
      confirmed_at_(now),
      heard_(now) {}

void Stream::send_train(ByteView train, size_t stride, bool history) {
  assert(stride > 0 && std::min(stride, train.size()) <= wire::kMaxDatagram);
  for (size_t at = 0; at < train.size(); at += stride) {
    const ByteView datagram = train.subspan(at, std::min(stride, train.size() - at));
    const bool bulk = is_bulk(datagram);
    Queue& queue = history ? history_ : bulk ? bulk_ : others_;
    if (queue.bytes + datagram.size() > (bulk ? kMostBulkBytes : kMostOtherBytes)) continue;
    queue.bytes += datagram.size();
    queue.datagrams.emplace_back(datagram.begin(), datagram.end());
  }
}

double Stream::lately_confirmed(Instant now) const {
  if (!is_busy()) return confirmed_;
  return confirmed_ * std::exp(-to_seconds(now - confirmed_at_) / to_seconds(kWindowTime));
}

void Stream::frame_next(Queue& queue, Instant now) {
  const Bytes& datagram = queue.datagrams.front();
  append_plain(output_, static_cast<Length>(datagram.size()));
  append(output_, datagram);
  if (unconfirmed_ == 0 && open_) progress_ = now;
  if (!is_busy()) confirmed_at_ = now;
  unconfirmed_ += datagram.size();
  queue.bytes -= datagram.size();
  queue.datagrams.pop_front();
}

void Stream::frame_up_to(double unconfirmed, Queue& queue, Instant now) {
  while (queue.bytes > 0 && static_cast<double>(unconfirmed_) < unconfirmed &&
         output_.size() < kChunkBytes)
    frame_next(queue, now);
}

ByteView Stream::output(Instant now) {
  assert(written_ <= output_.size());
  if (written_ < output_.size()) return ByteView(output_).subspan(written_);
  output_.clear();
  written_ = 0;
  while (others_.bytes > 0) frame_next(others_, now);
  frame_up_to(window(now), bulk_, now);
  frame_up_to(std::max<double>(kLeastWindow, lately_confirmed(now)), history_, now);
  if (to_confirm_ >= (now >= confirm_at_ || !output_.empty() ? 1 : kConfirmAtOnce)) {
    append_plain(output_, Length{0});
    append_plain(output_, static_cast<uint32_t>(std::exchange(to_confirm_, 0)));
    confirm_at_ = kNever;
  }
  const bool hurries = std::exchange(provoked_, false) || now < bulk_came_ + kRequestsFollowFor;
  if (hurries && by_proxy_ && !output_.empty()) {
    append_plain(output_, kPadding);
    output_.resize(output_.size() + kPaddingBytes);
  }
  return output_;
}

bool Stream::on_confirmed(uint32_t bytes, Instant now) {
  if (bytes == 0 || bytes > unconfirmed_) return false;
  if (is_busy()) confirmed_ = lately_confirmed(now) + bytes;
  unconfirmed_ -= bytes;
  progress_ = confirmed_at_ = now;
  return true;
}

bool Stream::receive(ByteView bytes, Instant now, const Take& take) {
  append(input_, bytes);
  ByteView rest = input_;
  if (!open_) {
    const size_t size = std::min(rest.size(), kOpening.size());
    if (!std::ranges::equal(rest.first(size), bytes_of_text(kOpening).first(size))) return false;
    if (size < kOpening.size()) return true;
    open_ = true;
    rest = rest.subspan(size);
  }
  for (Reader in(rest);; rest = in.rest()) {
    const auto length = in.get<Length>();
    if (length == kPadding) {
      if (in.take(kPaddingBytes).empty()) break;
      continue;
    }
    if (length > wire::kMaxDatagram) return false;
    const ByteView content = in.take(length > 0 ? length : sizeof(uint32_t));
    if (!in.ok()) break;
    heard_ = now;
    to_confirm_ += length;
    if (length > 0) {
      confirm_at_ = std::min(confirm_at_, now + kConfirmWithin);
      provoked_ = true;
      if (is_bulk(content)) bulk_came_ = now;
      take(content);
    } else if (!on_confirmed(Reader(content).get<uint32_t>(), now)) {
      return false;
    }
  }
  input_.erase(input_.begin(), input_.end() - std::ssize(rest));
  return true;
}

bool Stream::is_alive(Instant now) const {
  const bool waits = unconfirmed_ > 0 || !open_;
  return now < heard_ + kLongestSilence && !(waits && now >= progress_ + kPatience);
}

}  // namespace tessera::tcp
