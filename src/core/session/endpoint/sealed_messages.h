#pragma once

// The end-to-end messages that no gateway can read. Each is the plaintext of one SealedMessage.

#include "core/session/endpoint/placement_messages.h"

namespace vuora {

/// After this long without contact, the desktop releases held keys and the client abandons unacknowledged input.
inline constexpr Duration kInputTimeout = 5s;
/// Each acknowledgment costs the gateway a datagram, so a 1 kHz mouse gets one for every 20 events.
inline constexpr Duration kInputAcknowledgmentInterval = 20ms;

/// Consecutive input events, which the client repeats until they are acknowledged.
struct InputBatch {
  InputStreamId stream_id = 0;
  std::uint64_t base_index = 0;  // Every earlier event was acknowledged or abandoned.
  std::uint64_t first_index = 0;
  std::vector<ByteView> events;
};

/// Also announces a new stream, because after an outage DesktopState may wait in TCP's back-off.
struct InputAcknowledgment {
  InputStreamId stream_id = 0;
  std::uint64_t next_index = 0;
};

/// Sent once. The receiver drops it if a newer one has arrived.
struct AudioMessage {
  std::uint64_t index = 0;
  ByteView payload;
};

/// Sent at the start of each epoch. It tells the client which desktop instance it is connected to.
struct KeyConfirmation {};

using ChannelNumber = std::uint32_t;
inline constexpr ChannelNumber kChannelCount = 16;

/// The next bytes of one reliable channel. The segments of all channels share one sequence of indexes.
struct ChannelSegment {
  /// With the other fields and the seal, it fits kMaxMessagePayloadSize.
  static constexpr std::size_t kMaxDataSize = 1'050;

  std::uint64_t index = 0;
  Timestamp send_time;  // Of this transmission, on the sender's clock.
  ChannelNumber channel = 0;
  ByteView data;  // Empty if the sender only asks for an acknowledgment.
};

struct ChannelAcknowledgment {
  std::uint64_t next_index = 0;  // Every earlier segment has arrived.
  ByteVector received_bits;      // Bit `n % 8` of byte `n / 8` is set if segment `next_index + n` has arrived.
  Timestamp echoed_send_time;    // Of the segment that arrived last.
  Timestamp receive_time;        // Of that segment, on the receiver's clock.
  Duration hold_time{};          // From `receive_time` until this message was sent.
  std::array<std::uint64_t, kChannelCount> read_sizes{};  // The bytes that the application has read from each channel.
};

using SealedContent = MessageVariant<KeyConfirmation, AudioMessage, InputBatch, InputAcknowledgment, ChannelSegment,
                                     ChannelAcknowledgment>;

}  // namespace vuora
