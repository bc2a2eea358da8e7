#pragma once

#include <variant>

namespace vuora {

/// The decoded form of a message that only a later release defines. The receiver ignores it, and no node sends it.
struct UnknownMessage {};

/// The messages of one direction. A release may append messages to the list, and members to a message.
template <typename... Messages>
using MessageVariant = std::variant<Messages..., UnknownMessage>;

}  // namespace vuora
