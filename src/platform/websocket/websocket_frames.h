#pragma once

// The server's side of the framing of RFC 6455, for a byte stream in binary messages. Message boundaries have no
// meaning. Boost.Beast's frame parser cannot run without owning the socket's event loop.

#include <boost/container/static_vector.hpp>
#include <optional>
#include <utility>

#include "core/base/bytes.h"

namespace vuora {

enum class WebSocketOpcode : std::uint8_t { continuation = 0, text = 1, binary = 2, close = 8, ping = 9, pong = 10 };

/// The header of a server's frame of up to 65,535 bytes.
inline constexpr std::size_t kMaxServerFrameHeaderSize = 4;

/// Appends the header of an unmasked, final frame.
void append_frame_header(WebSocketOpcode opcode, std::uint16_t payload_size, ByteVector& output);

/// Decodes a client's frames, in pieces of any size and in constant memory.
class WebSocketDecoder {
 public:
  using ControlPayload = boost::container::static_vector<std::uint8_t, 125>;

  /// Appends the payload of the binary messages in `input` to `output`. Ignores all input after the end.
  void decode_bytes(ByteView input, ByteVector& output);

  /// Returns whether a close frame, a text frame or an invalid frame has arrived.
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  /// Returns the payload of the newest ping since the previous call.
  [[nodiscard]] std::optional<ControlPayload> take_ping() { return std::exchange(ping_, std::nullopt); }

 private:
  static constexpr std::size_t kMaskSize = 4;

  [[nodiscard]] bool is_header_complete() const;
  [[nodiscard]] WebSocketOpcode get_opcode() const;
  /// Returns false if the header is invalid.
  [[nodiscard]] bool start_frame();
  void read_payload(ByteView& input, ByteVector& output);
  void finish_frame();

  boost::container::static_vector<std::uint8_t, 2 + sizeof(std::uint64_t) + kMaskSize> header_;
  std::uint64_t payload_size_ = 0;
  std::uint64_t payload_offset_ = 0;
  ControlPayload control_payload_;
  std::optional<ControlPayload> ping_;
  bool is_message_incomplete_ = false;
  bool has_ended_ = false;
};

}  // namespace vuora
