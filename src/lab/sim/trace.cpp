#include "sim/trace.h"

#include "wire/carried.h"
#include "wire/catalogue.h"
#include "wire/neighbour_messages.h"

namespace tessera::sim {
namespace {

using namespace wire;

template <class Message, class Say>
std::string say(std::string_view name, ByteView payload, Say details) {
  const auto message = parse<Message>(payload);
  return fmt::format("{} {}", name, message ? details(*message) : "(malformed)");
}

template <class State>
std::string_view named(State state, std::initializer_list<std::string_view> names) {
  const auto index = static_cast<size_t>(state);
  return index < names.size() ? names.begin()[index] : "?";
}

std::string_view part_name(Part part) {
  return named(part, {"body", "sketch", "body-repair", "sketch-repair"});
}

std::string say_announcement(ByteView bytes) {
  const auto said = peek<Announcement>(bytes);
  if (!said) return "";
  return fmt::format("[r{} edition {} height {} {} hears {:b} sides {}]", said->relay,
                     said->edition, said->holdings.height, brief(said->holdings.tip.header.hash()),
                     said->heard, said->holdings.side_count);
}

std::string say_data(std::string_view name, ByteView payload) {
  Reader in(payload);
  DataHeader header;
  decode(in, header);
  const auto offset = in.get<uint32_t>();
  return fmt::format("{} {} at {} left {} token {:x}", name, part_name(header.part), offset,
                     header.left, header.token);
}

std::string say_request(const Request& request) {
  std::string text =
      fmt::format("{} {} token {:x}", brief(request.block), part_name(request.part), request.token);
  for (const Range& range : request.ranges) text += fmt::format(" {}-{}", range.begin, range.end);
  return text;
}

constexpr auto say_offer = [](const auto& offer) {
  return brief(offer.info.header.hash()) + (offer.data_follows ? " with data" : "");
};

std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::string describe_transfer(Type type, ByteView payload) {
  if (type == Descriptions::kType) {
    return say<Descriptions>("descriptions", payload, [](const auto& m) {
      return fmt::format("{} held, {} not{}", m.held.size(), m.denied.size(),
                         m.word.kind != 0 ? ", signed" : "");
    });
  }
  switch (type) {
    case Type::request:
      if (const auto m = parse<UploadRequest>(payload)) {
        return fmt::format("request {} has {}", say_request(m->request), m->received);
      }
      return say<Request>("request", payload, say_request);
    case Type::archive_request:
      return say<Request>("archive-request", payload, say_request);
    case Type::upload:
      return say_data("upload", payload);
    case Type::request_status:
      return say<RequestStatus>("request-status", payload, [](const auto& m) {
        return fmt::format("{} token {:x} wait {} ms",
                           named(m.state, {"queued", "busy", "uncached", "absent"}), m.token,
                           m.wait_ms);
      });
    case Type::offer:
      return parse<Offer>(payload) ? say<Offer>("offer", payload, say_offer)
                                   : say<PeerOffer>("offer", payload, say_offer);
    case Type::offer_status:
      return say<OfferStatus>("offer-status", payload, [](const auto& m) {
        return fmt::format("{} {} {}", brief(m.block),
                           named(m.state, {"fetching", "received", "deferred", "rejected"}),
                           as_text(m.reason));
      });
    case Type::describe:
      return say<Describe>("describe", payload, [](const auto& m) {
        return m.blocks.empty() ? "" : brief(m.blocks.front());
      });
    case Type::description:
      return say<Description>("description", payload, [](const auto& m) {
        return brief(m.block) + (m.held ? " held" : " not held");
      });
    case Type::ask_checkpoint:
      return "ask-checkpoint";
    case Type::branch_page:
      return "branch-page";
    case Type::branch_taken:
      return "branch-taken";
    case Type::path_probe:
      return "path-probe";
    case Type::path_echo:
      return "path-echo";
    case Type::tally:
      return "tally";
    case Type::tally_answer:
      return "tally-answer";
    case Type::ask_vote:
      return "ask-vote";
    case Type::votes:
      return "votes";
    case Type::get_headers:
      return say<GetHeaders>("get-headers", payload, [](const auto& m) {
        return fmt::format("from {}+{}", m.from.height, m.from.skip);
      });
    case Type::headers:
      return say<Headers>("headers", payload, [](const auto& m) {
        return fmt::format("{} from {}+{}", m.headers.size(), m.from.height, m.from.skip);
      });
    default:
      return fmt::format("type {:#x}", static_cast<int>(type));
  }
}

std::string describe_neighbourly(Type type, ByteView payload) {
  switch (type) {
    case Type::enlist:
      return "enlist";
    case Type::challenge:
      return "challenge";
    case Type::ask_neighbours:
      return "ask-neighbours";
    case Type::neighbour_list:
      return "neighbour-list";
    case Type::ask_attestation:
      return "ask-attestation";
    case Type::ask_extents:
      return "ask-extents";
    case Type::extent:
      return "extent";
    case Type::attested:
      return say<Attested>("attested", payload,
                           [](const auto& m) { return fmt::format("hops {}", m.hops); });
    case Type::watch:
      return say<Watch>("watch", payload, [](const auto& m) {
        return named(m.interest, {"none", "blocks", "news", "late"});
      });
    case Type::ask_sizes:
      return "ask-sizes";
    case Type::sizes:
      return "sizes";
    case Type::noted:
      return "noted";
    case Type::watching:
      return "watching";
    case Type::have:
      return say<Have>("have", payload, [](const auto& m) {
        return fmt::format("{:x} {}", m.segments, say_announcement(m.announcement));
      });
    default:
      return describe_transfer(type, payload);
  }
}

std::string describe_sealed(Type type, ByteView payload) {
  switch (type) {
    case Type::ask_voucher:
      return "ask-voucher";
    case Type::voucher:
      return "voucher";
    case Type::welcome:
      return "welcome";
    case Type::poll:
      return "poll";
    case Type::subscribe:
      return "subscribe";
    case Type::receipt:
      return "receipt";
    case Type::ask_receipt:
      return "ask-receipt";
    case Type::inquiry:
      return "inquiry";
    case Type::witness:
      return "witness " + say_announcement(payload);
    case Type::poll_reply:
      return say<PollReply>("poll-reply", payload, [](const auto& m) {
        return fmt::format("{} {}", named(m.state, {"unproven", "unchanged", "changed", "silent"}),
                           say_announcement(m.rest));
      });
    case Type::notice:
      return say<Notice>("notice", payload,
                         [](const auto& m) { return say_announcement(m.announcement); });
    case Type::heartbeat:
      return say<Heartbeat>("heartbeat", payload, [](const auto& m) {
        return fmt::format("height {} inventory {:x}", m.holdings.height, m.holdings.inventory);
      });
    case Type::testimony:
      return say<Testimony>("testimony", payload, [](const auto& m) {
        return fmt::format("{} {} {}", m.advertising ? "advertising" : "silent", brief(m.tip),
                           say_announcement(m.announcement));
      });
    default:
      return describe_neighbourly(type, payload);
  }
}

}  // namespace

std::string brief(const ledger::Hash& block) { return block.hex().substr(0, 8); }

std::string describe(ByteView datagram) {
  const auto type = type_of(datagram);
  if (type == Type::hello) return "hello";
  if (type == Type::cookie) return "cookie";
  if (type == Type::greet) return "greet";
  if (type == Type::greeting) return "greeting";
  if (type == Type::join) return "join";
  if (type == Type::data) return say_data("data", unsealed_payload(datagram));
  if (const auto carried = Carried::split(datagram)) {
    const auto inner = Sealed::split(carried->rest);
    const bool readable = inner && !carried->is_upload();
    return fmt::format("for r{}: {}", carried->head.way.relay,
                       readable ? describe_sealed(inner->type(), inner->payload) : "data");
  }
  const auto sealed = Sealed::split(datagram);
  return type && sealed ? describe_sealed(*type, sealed->payload) : "garbage";
}

void Trace::packet(std::string_view from, std::string_view to, ByteView datagram,
                   std::string_view fate) {
  // A sealed datagram ends in a hash of the rest, and a data datagram starts with its token.
  constexpr size_t kTelling = 24;
  absorb(datagram.first(std::min(datagram.size(), kTelling)));
  absorb(datagram.last(std::min(datagram.size(), kMacBytes)));
  if (options_.packets) print(fmt::format("  {}>{} {} {}", from, to, fate, describe(datagram)));
}

void Trace::absorb(ByteView bytes) {
  hash_ = siphash({hash_, static_cast<uint64_t>(scheduler_.now().count())}, bytes);
}

void Trace::print(std::string_view text) const {
  if (options_.out != nullptr) {
    *options_.out << fmt::format("{:9.4f} {}\n", to_seconds(scheduler_.now()), text) << std::flush;
  }
}

}  // namespace tessera::sim
