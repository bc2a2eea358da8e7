#include "core/session/endpoint/held_frames.h"

namespace vuora {
namespace {

/// Beyond this, frames go to the stream, whose backlog then sheds them.
constexpr std::size_t kMaxHeldSize = 4 * kMaxFrameSize.count;

}  // namespace

void HeldFrames::send_frame(DesktopSideConnection& connection, const FrameDescriptor& descriptor, ByteView payload,
                            Timestamp now) {
  while (!frames_.empty() && now - frames_.front().descriptor.capture_time >= kFrameDeadline) remove_oldest_frame();
  const PayloadBytes size{std::ssize(payload)};
  if (frame_credit_.count <= 0 || size <= frame_credit_ || held_size_ + payload.size() > kMaxHeldSize) {
    connection.send_frame(descriptor, payload, now);
    return;
  }
  frames_.push_back({descriptor, ByteVector(payload.begin(), payload.end())});
  held_size_ += payload.size();
  FrameOffer offer{descriptor, size};
  offer.descriptor.capture_time = connection.convert_capture_time(descriptor.capture_time, now);
  connection.send_message(offer);
}

void HeldFrames::handle_request(DesktopSideConnection& connection, const FrameRequest& request, Timestamp now) {
  for (; !frames_.empty() && frames_.front().descriptor.index <= request.index; remove_oldest_frame()) {
    const HeldFrame& frame = frames_.front();
    if (frame.descriptor.index == request.index) connection.send_frame(frame.descriptor, frame.payload, now);
  }
}

void HeldFrames::remove_oldest_frame() {
  held_size_ -= frames_.front().payload.size();
  frames_.pop_front();
}

}  // namespace vuora
