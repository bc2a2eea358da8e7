#pragma once

#include <optional>

#include "core/base/buffer_pool.h"
#include "core/protocol/types.h"

namespace vuora {

/// Precedes a frame's sealed payload. The two together are the frame's body, which the gateway forwards unchanged.
struct FrameDescriptor {
  FrameIndex index = 0;
  std::uint32_t reference_distance = 0;  // The frame is predicted from `index - reference_distance`; 0 is a keyframe.
  Timestamp capture_time;                // The earliest possible capture time on the gateway's clock.
  MonitorId monitor_id = 0;

  [[nodiscard]] bool is_keyframe() const { return reference_distance == 0; }
  [[nodiscard]] FrameIndex get_reference_index() const { return index - reference_distance; }

  /// The encoding, in which the first monitor's id takes no space.
  struct Packed {
    FrameIndex index = 0;
    std::uint64_t reference = 0;  // `monitor_id` above the 32 bits of `reference_distance`.
    Timestamp capture_time;
  };

  [[nodiscard]] Packed pack_members() const {
    return {index, reference_distance | (std::uint64_t{monitor_id} << 32), capture_time};
  }
  [[nodiscard]] static FrameDescriptor unpack_members(const Packed& packed) {
    return {packed.index, static_cast<std::uint32_t>(packed.reference), packed.capture_time,
            static_cast<MonitorId>((packed.reference >> 32) % kMaxMonitorCount)};
  }
};

inline constexpr std::size_t kMaxFrameDescriptorSize = 32;
/// What the end-to-end seal adds to a frame's payload, or to a message.
inline constexpr std::size_t kSealOverhead = 26;
inline constexpr std::size_t kMaxSealedFrameSize = kMaxFrameSize.count + kSealOverhead;
inline constexpr std::size_t kMaxFrameBodySize = kMaxSealedFrameSize + kMaxFrameDescriptorSize;

/// A complete frame inside the gateway.
struct Frame {
  FrameDescriptor descriptor;
  PooledBuffer storage;
  ByteView body;  // Points into `storage`.
  Timestamp enqueue_time;
  Timestamp send_deadline;       // No datagram of the frame leaves after this time.
  std::size_t offered_size = 0;  // The size of a body that the desktop still holds. `body` is then empty.
  int recovery_attempt =
      0;  // If the frame answers a grant: the number of grants since the client last showed an answer.

  [[nodiscard]] std::size_t get_body_size() const { return body.size() + offered_size; }
};

}  // namespace vuora
