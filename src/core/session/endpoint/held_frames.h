#pragma once

#include <deque>

#include "core/session/endpoint/desktop_side_connection.h"

namespace vuora {

/// Holds the frames that exceed FlowControl::frame_credit until the gateway requests them. The gateway reports the
/// others as lost, so they are dropped here without a notice.
class HeldFrames {
 public:
  void set_credit(PayloadBytes frame_credit) { frame_credit_ = frame_credit; }
  /// Sends the frame, or holds it and sends a FrameOffer.
  void send_frame(DesktopSideConnection& connection, const FrameDescriptor& descriptor, ByteView payload,
                  Timestamp now);
  void handle_request(DesktopSideConnection& connection, const FrameRequest& request, Timestamp now);

 private:
  struct HeldFrame {
    FrameDescriptor descriptor;
    ByteVector payload;
  };

  void remove_oldest_frame();

  PayloadBytes frame_credit_;
  std::deque<HeldFrame> frames_;
  std::size_t held_size_ = 0;
};

}  // namespace vuora
