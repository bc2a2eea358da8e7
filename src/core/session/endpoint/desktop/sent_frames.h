#pragma once

#include <deque>

#include "core/session/endpoint/desktop/desktop_side_connection.h"

namespace vuora {

/// Keeps a desktop's sealed frames until the client has their outcomes or they expire, so that another gateway can take
/// them over. A frame over FlowControl::frame_credit is only offered, and its body waits here for the gateway's
/// request.
class SentFrames {
 public:
  struct Entry {
    FrameDescriptor descriptor;
    ByteVector payload;
    bool is_offered = false;  // The gateway may still request it.
  };

  void set_credit(PayloadBytes frame_credit) { frame_credit_ = frame_credit; }
  /// Sends the frame or its FrameOffer.
  void send_frame(DesktopSideConnection& connection, const FrameDescriptor& descriptor, ByteView payload,
                  Timestamp now);
  void handle_request(DesktopSideConnection& connection, const FrameRequest& request, Timestamp now);
  /// Removes the frames before `end_index`, and those that have expired.
  void remove_frames(FrameIndex end_index, Timestamp now);

  /// Returns the frames in index order.
  [[nodiscard]] const std::deque<Entry>& get_entries() const { return entries_; }

 private:
  void withdraw_offer(Entry& entry);

  PayloadBytes frame_credit_;
  std::deque<Entry> entries_;
  std::size_t offered_size_ = 0;
};

}  // namespace vuora
