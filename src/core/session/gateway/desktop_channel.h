#pragma once

#include "core/base/token_bucket.h"
#include "core/session/gateway/shard_context.h"
#include "core/transport/ingest_channel.h"

namespace vuora {

/// The gateway's end of one desktop's IngestChannel. Its datagrams go only to the IP address that the TCP handshake
/// has validated.
class DesktopChannel final : private IngestChannel::Output {
 public:
  DesktopChannel(ShardContext& context, StreamId stream_id, SessionId session_id, const ChannelSecrets& secrets);

  /// Returns the channel, with its time set.
  [[nodiscard]] IngestChannel& get_channel() {
    channel_.set_time(context_.time);
    return channel_;
  }
  [[nodiscard]] Timestamp get_next_timeout() const { return channel_.get_next_timeout(); }
  /// Returns whether the path adds so little delay that a checkpoint is acknowledged with the next frame.
  [[nodiscard]] bool is_short_and_lossless() {
    return get_channel().is_light_and_lossless() && channel_.get_round_trip() <= 3ms;
  }

  void send_message(const GatewayToDesktop& message);
  /// As in IngestChannel. It also returns nothing for another IP address than the stream's, or over the rate limit.
  [[nodiscard]] std::optional<ByteView> handle_datagram(const DatagramArrival& arrival);
  /// Adds the datagrams to the kernel's counts of the stream's segments.
  [[nodiscard]] SegmentCounts read_segment_counts() const;
  void list_hot_memory(SessionMemory& memory) const;

 private:
  void write_record(ByteView message, ByteView payload) override;
  void write_datagram(ByteView datagram) override;

  ShardContext& context_;
  StreamId stream_id_;
  SocketAddress address_;        // The stream's IP address, and the port of the last authentic datagram.
  TokenBucket datagram_bucket_;  // Each authentic datagram costs one unit.
  IngestChannel channel_;
};

}  // namespace vuora
