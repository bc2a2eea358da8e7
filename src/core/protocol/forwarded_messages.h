#pragma once

// Messages that the gateway forwards between the two ends of a session.

#include <optional>

#include "core/base/bytes.h"
#include "core/protocol/types.h"

namespace vuora {

/// Newest wins. The gateway repeats the newest update until ClientStatus acknowledges it.
struct CursorUpdate {
  std::uint64_t index = 0;
  ByteView payload;
};

/// `reliable` and `key_share` use the client's stream, and the others use datagrams. Each has its own rate limit.
/// `control` and `audio` go ahead of video, and `bulk` behind it. The gateway keeps each end's `key_share` for the
/// other end, so the key exchange adds no round trip.
VUORA_ENUM(EndToEndChannel, reliable, control, audio, key_share, bulk);

/// When a desktop instance started, by which a client orders two of them.
struct DesktopStart {
  Duration instance_age{};  // The gateway adds the time for which it has kept the message.
  WallTime wall_time;
  std::optional<WallTime> gateway_wall_time;  // The same instant, which the gateway sets.
};

/// The gateway forwards it whenever both ends are attached, also as a standby.
struct EndToEndMessage {
  EndToEndChannel channel = EndToEndChannel::reliable;
  ByteView payload;  // Opaque to the gateway.
  /// Set with a desktop's key share, so that a client has it before it can accept that desktop.
  std::optional<DesktopStart> desktop_start;
};

/// Frames `first_index` to `first_index + frame_count - 1` will not arrive. The desktop sends its own in index order
/// with its frames. The gateway repeats these and its own to the client until ClientStatus passes them, and copies
/// its own to the desktop.
struct LossNotice {
  /// The limit of a gateway's notice to the desktop.
  static constexpr std::uint32_t kMaxDiscardedFrameCount = 32;

  FrameIndex first_index = 0;
  std::uint32_t frame_count = 0;
  LossReason reason = LossReason::unknown;
  /// Unset in a session of one monitor, and for frames of any monitors that an interruption lost.
  std::optional<MonitorId> monitor_id;

  [[nodiscard]] FrameIndex get_end_index() const { return first_index + frame_count; }
  bool operator==(const LossNotice&) const = default;

  /// The encoding in a list, which names no monitors.
  struct Packed {
    FrameIndex first_index = 0;
    std::uint32_t frame_count = 0;
    LossReason reason = LossReason::unknown;
  };

  [[nodiscard]] Packed pack_members() const { return {first_index, frame_count, reason}; }
  [[nodiscard]] static LossNotice unpack_members(const Packed& packed) {
    return {packed.first_index, packed.frame_count, packed.reason};
  }
};

}  // namespace vuora
