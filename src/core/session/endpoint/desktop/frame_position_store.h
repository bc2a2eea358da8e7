#pragma once

#include <memory>

#include "core/protocol/types.h"

namespace vuora {

/// Keeps a desktop's next frame index in the last bytes of a RecordStore's region, which no record uses. A restarted
/// desktop then repeats no index, even before it has heard from the client.
class FramePositionStore {
 public:
  /// The number of newest indexes for which the store knows whether they were ticks without a change.
  static constexpr FrameIndex kHistoryLength = 1'024;

  /// Loads the position of `session_id`, if `region` is not null and has an intact one.
  FramePositionStore(SessionId session_id, std::shared_ptr<std::uint8_t> region);

  [[nodiscard]] FrameIndex get_next_index() const { return position_.next_index; }
  /// Returns the instance id of the last client that was activated, or 0.
  [[nodiscard]] std::uint64_t get_client_id() const { return position_.client_id; }
  /// `index` must be one of the kHistoryLength before get_next_index.
  [[nodiscard]] bool is_skipped(FrameIndex index) const;
  /// Returns whether a desktop has closed with frames that its client has not confirmed. A successor needs the
  /// position.
  [[nodiscard]] bool has_unconfirmed_end() const { return position_.has_unconfirmed_end != 0; }

  void save_frame(FrameIndex index, bool is_skipped);
  void save_client_id(std::uint64_t client_id);
  /// Saves the position of `other` if its next index is higher, and returns whether it did.
  bool adopt_later_position(const FramePositionStore& other);
  /// Call when the desktop closes.
  void save_end(bool is_unconfirmed);

 private:
  struct Position {
    std::uint32_t checksum = 0;  // Of the session id and the other fields.
    std::uint16_t format_version = 1;
    std::uint16_t has_unconfirmed_end = 0;
    std::uint64_t client_id = 0;
    FrameIndex next_index = 0;
    std::array<std::uint8_t, kHistoryLength / 8> skipped_bits{};  // By index modulo kHistoryLength.
  };

  SessionId session_id_;
  std::shared_ptr<std::uint8_t> region_;
  Position position_;
};

}  // namespace vuora
