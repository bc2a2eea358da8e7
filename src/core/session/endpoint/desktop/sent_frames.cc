#include "core/session/endpoint/desktop/sent_frames.h"

namespace vuora {
namespace {

/// Beyond this, frames go to the stream, whose backlog then sheds them.
constexpr std::size_t kMaxOfferedSize = 4 * kMaxFrameSize.count;

}  // namespace

void SentFrames::send_frame(DesktopSideConnection& connection, const FrameDescriptor& descriptor, ByteView payload,
                            Timestamp now) {
  remove_frames(0, now);
  const PayloadBytes size{std::ssize(payload)};
  const bool is_offered =
      frame_credit_.count > 0 && size > frame_credit_ && offered_size_ + payload.size() <= kMaxOfferedSize;
  entries_.push_back({descriptor, ByteVector(payload.begin(), payload.end()), is_offered});
  if (!is_offered) {
    connection.send_frame(descriptor, payload, now);
    return;
  }
  offered_size_ += payload.size();
  FrameOffer offer{descriptor, size};
  offer.descriptor.capture_time = connection.convert_capture_time(descriptor.capture_time, now);
  connection.send_message(offer);
}

void SentFrames::handle_request(DesktopSideConnection& connection, const FrameRequest& request, Timestamp now) {
  for (Entry& entry : entries_) {
    if (entry.descriptor.index > request.index) return;
    if (entry.is_offered && entry.descriptor.index == request.index) {
      connection.send_frame(entry.descriptor, entry.payload, now);
    }
    withdraw_offer(entry);
  }
}

void SentFrames::remove_frames(FrameIndex end_index, Timestamp now) {
  while (!entries_.empty() && (entries_.front().descriptor.index < end_index ||
                               entries_.front().descriptor.capture_time <= now - kFrameDeadline)) {
    withdraw_offer(entries_.front());
    entries_.pop_front();
  }
}

void SentFrames::withdraw_offer(Entry& entry) {
  if (std::exchange(entry.is_offered, false)) offered_size_ -= entry.payload.size();
}

}  // namespace vuora
