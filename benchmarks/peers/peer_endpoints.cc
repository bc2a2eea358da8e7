#include <cstring>

#include "endpoints.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

/// Under backpressure, a frame waits this long at the source, as in the product's desktop.
constexpr Duration kMaxSourceDelay = 250ms;

/// Finds the ends of frames in a byte stream.
class FrameParser {
 public:
  void parse_bytes(ByteView bytes, MeasuredSession& session) {
    while (!bytes.empty()) {
      const bool is_stamp = offset_ < sizeof(stamp_);
      const std::size_t size = std::min(bytes.size(), (is_stamp ? sizeof(stamp_) : stamp_.frame_size) - offset_);
      if (is_stamp) std::memcpy(reinterpret_cast<std::uint8_t*>(&stamp_) + offset_, bytes.data(), size);
      bytes = bytes.subspan(size);
      offset_ += size;
      if (offset_ >= sizeof(stamp_) && offset_ == stamp_.frame_size) {
        session.record_arrival(stamp_);
        offset_ = 0;
      }
    }
  }

 private:
  FrameStamp stamp_;
  std::size_t offset_ = 0;
};

void send_frames(PeerTransport& transport, const std::vector<MeasuredSession*>& sessions, Timestamp end_time) {
  for (MeasuredSession* session : sessions) session->grant_keyframe({}, get_monotonic_time());
  for (Timestamp now = get_monotonic_time(); now < end_time; now = get_monotonic_time()) {
    Timestamp wake_time = end_time;
    for (std::size_t index = 0; index < sessions.size(); ++index) {
      if (!transport.flush_output(index)) continue;
      const auto submit_frame = [&](const EncodedFrame& frame) {
        if (frame.payload.size() > kPeerBufferSize) throw std::length_error("a frame exceeds kPeerBufferSize");
        if (now - frame.capture_time < kMaxSourceDelay) transport.write_bytes(index, frame.payload);
      };
      wake_time = std::min(wake_time, sessions[index]->capture_frame(now, submit_frame));
    }
    for (const std::size_t index : transport.wait_for_streams(wake_time)) transport.flush_output(index);
  }
}

void receive_frames(PeerTransport& transport, const std::vector<MeasuredSession*>& sessions, Timestamp end_time) {
  std::vector<FrameParser> parsers(sessions.size());
  ByteVector buffer(kPeerBufferSize);
  while (get_monotonic_time() < end_time) {
    for (const std::size_t index : transport.wait_for_streams(end_time)) {
      ByteView bytes;
      do {
        bytes = transport.read_bytes(index, buffer);
        parsers[index].parse_bytes(bytes, *sessions[index]);
      } while (bytes.size() > buffer.size() / 2);
    }
  }
}

}  // namespace

void run_peer_endpoints(const PeerOptions& options, std::size_t shard_index, Role role, MeasuredSessions& sessions,
                        const StartBarrier& wait_for_start) {
  const auto transport = create_transport(options.protocol.value(), {options.key.secret});
  std::vector<MeasuredSession*> shard_sessions;
  for (const SessionId session_id : options.list_sessions(shard_index)) {
    transport->connect_stream(get_shard_address(options.addresses[role], shard_index));
    shard_sessions.push_back(&sessions[session_id]);
  }
  (role == Role::desktop ? send_frames : receive_frames)(*transport, shard_sessions, wait_for_start());
}

}  // namespace vuora
