#pragma once

// The end-to-end messages that no gateway can read. Each is the plaintext of one SealedMessage.

#include "core/protocol/audio_counters.h"
#include "core/session/endpoint/common/placement_messages.h"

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

/// Consecutive audio frames. The receiver drops those that are older than one that it has delivered.
struct AudioPacket {
  struct Frame {
    std::uint32_t age_us = 0;  // From its capture to `send_time`.
    ByteView payload;
  };

  std::uint64_t sequence = 0;
  Timestamp send_time;  // On the client's clock, or from a desktop as FrameDescriptor::capture_time.
  std::uint64_t first_index = 0;
  bool is_repair = false;     // The last frame is a copy, as all others are.
  std::vector<Frame> frames;  // None if the sender has ended before `first_index`, and awaits a report.
};

/// The payload of each audio frame to an observer, which gets the audio of both ends in one sequence.
struct ObservedAudio {
  Role source = Role::desktop;
  std::uint64_t index = 0;  // Among the frames of `source`.
  ByteView payload;
};

/// The counts wrap, and omit outages.
struct AudioPacketCounts {
  std::uint32_t received_count = 0;
  std::uint32_t lost_count = 0;
  std::uint32_t burst_count = 0;  // Runs of lost packets.
};

/// What the desktop knows of the client's link, which steers the redundancy in both directions.
struct AudioLimits {
  WireRate max_rate;  // Of one direction's audio, beyond which nothing is repeated.
  std::uint32_t loss_per_million = 0;
  bool is_gateway_busy = false;  // It is short of CPU time, which each further packet takes.
};

/// From the receiver of AudioPacket messages. The counts are cumulative.
struct AudioReport {
  AudioPacketCounts packets;
  AudioCounters frames;
  ShortDuration queue_delay;                // The lowest since the previous report.
  std::optional<AudioLimits> limits;        // From a desktop.
  std::optional<std::uint64_t> next_index;  // No earlier frame will change `frames`.
};

/// Sent at the start of each epoch. It tells the client which desktop instance it is connected to.
struct KeyConfirmation {};

using ChannelNumber = std::uint32_t;
/// Of the application.
inline constexpr ChannelNumber kChannelCount = 16;
/// The library's own channel, which carries MediaRecord values.
inline constexpr ChannelNumber kMediaChannel = kChannelCount;
inline constexpr ChannelNumber kTotalChannelCount = kChannelCount + 1;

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
  std::array<std::uint64_t, kTotalChannelCount> read_sizes{};  // The bytes that were read from each channel.
};

using SealedContent = MessageVariant<KeyConfirmation, AudioPacket, InputBatch, InputAcknowledgment, ChannelSegment,
                                     ChannelAcknowledgment, AudioReport>;

/// RGBA of 128 by 128 pixels, and a header.
inline constexpr std::size_t kMaxCursorShapeSize = 66'560;
inline constexpr std::size_t kMaxCameraFrameSize = 1'000'000;

/// Makes the shape in `slot` the current one, after storing `shape` there if that is set.
struct CursorShapeRecord {
  std::uint8_t slot = 0;
  std::optional<ByteView> shape;
};

/// Unless it is a keyframe, the frame is predicted from the previous one.
struct CameraFrameRecord {
  FrameIndex index = 0;
  Timestamp capture_time;  // On the client's clock.
  bool is_keyframe = false;
  ByteView payload;  // Empty if the client has discarded the frame.
  std::optional<LossReason> loss_reason;
};

struct CameraKeyframeRequest {};

/// An observer takes the input, or returns it to the user.
struct InputRequest {
  bool is_requested = false;
};

/// Whether the desktop applies this client's input. Until the first, it applies only that of the user's client.
struct InputOwnership {
  bool has_input = false;
};

using MediaRecord =
    MessageVariant<CursorShapeRecord, CameraFrameRecord, CameraKeyframeRequest, InputRequest, InputOwnership>;

}  // namespace vuora
