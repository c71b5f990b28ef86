// Hands a sealed datagram's message to the handler that takes its type.
#pragma once

#include <boost/callable_traits/args.hpp>

#include "wire/channel.h"

namespace tessera::wire {

// Each handler takes one `const Message&`. False if none takes this type, or the payload is not
// exactly one such message.
template <class... Handlers>
bool dispatch(const Sealed& sealed, Handlers&&... handlers) {
  const auto offer = [&]<class Handler>(Handler& handler) {
    using Message =
        std::remove_cvref_t<std::tuple_element_t<0, boost::callable_traits::args_t<Handler>>>;
    const Type type = sealed.type() == Type::archive_request ? Type::request : sealed.type();
    if (type != Message::kType) return false;
    const std::optional<Message> message = parse<Message>(sealed.payload);
    if (message) handler(*message);
    return message.has_value();
  };
  return (offer(handlers) || ...);
}

}  // namespace tessera::wire
