#include "core/session/gateway/desktop_channel.h"

namespace vuora {
namespace {

/// 220 Mbps, which a desktop sends in datagrams only while its path loses packets.
constexpr double kMaxDesktopDatagramsPerSecond = 20'000;
constexpr Duration kDesktopDatagramBurstDuration = 500ms;
/// The desktop's next frame or heartbeat carries the acknowledgment. A later update or EndToEndMessage reveals a lost
/// one.
constexpr Duration kMaxRepeatedAcknowledgmentDelay = 100ms;
constexpr Duration kMaxMessageAcknowledgmentDelay = 25ms;

}  // namespace

DesktopChannel::DesktopChannel(ShardContext& context, StreamId stream_id, SessionId session_id,
                               const ChannelSecrets& secrets)
    : context_(context),
      stream_id_(stream_id),
      address_(context.io.get_peer_address(stream_id)),
      datagram_bucket_(WireRate{kMaxDesktopDatagramsPerSecond}, kDesktopDatagramBurstDuration, context.time),
      channel_(session_id, secrets, kBaseDatagramSize, *this) {}

void DesktopChannel::send_message(const GatewayToDesktop& message) {
  if (std::holds_alternative<Close>(message)) get_channel().close_datagram_path();
  const bool is_repeated =
      std::holds_alternative<SessionUpdate>(message) || std::holds_alternative<EndToEndMessage>(message);
  get_channel().send_message(context_.encoder.encode_message(message), {},
                             is_repeated ? kMaxRepeatedAcknowledgmentDelay : kMaxMessageAcknowledgmentDelay);
}

std::optional<ByteView> DesktopChannel::handle_datagram(const DatagramArrival& arrival) {
  const SocketAddress& source = arrival.route.address;
  if (source.ip != address_.ip || source.ip_version != address_.ip_version ||
      context_.time < datagram_bucket_.get_ready_time()) {
    return std::nullopt;
  }
  const std::optional<ByteView> message = get_channel().handle_datagram(arrival.bytes, context_.ingest_overflow_time);
  if (!message) return std::nullopt;
  datagram_bucket_.charge_bytes(WireBytes{1}, context_.time);
  address_.port = source.port;
  return message;
}

SegmentCounts DesktopChannel::read_segment_counts() const {
  SegmentCounts counts = context_.io.read_segment_counts(stream_id_);
  counts.sent_count += channel_.get_outgoing_counts().sent_count;
  counts.lost_count += channel_.get_outgoing_counts().count_losses();
  counts.received_count += channel_.get_incoming_counts().sent_count;
  counts.missing_count += channel_.get_incoming_counts().count_losses();
  return counts;
}

void DesktopChannel::list_hot_memory(SessionMemory& memory) const {
  memory.ingest.add_prefix(*this, channel_);
  channel_.list_hot_memory(memory.ingest);
}

void DesktopChannel::write_record(ByteView message, ByteView /*payload*/) {
  context_.io.send_stream_message(stream_id_, message);
}

void DesktopChannel::write_datagram(ByteView datagram) {
  context_.io.send_ingest_datagram(stream_id_, address_, datagram);
}

}  // namespace vuora
