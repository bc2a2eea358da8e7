#include "core/session/gateway/message_forwarder.h"

#include "core/session/gateway/video_flow.h"

namespace vuora {
namespace {

/// A client's channels keep this rate even if video takes the session's whole share.
constexpr WireRate kMinUpstreamBulkRate = WireRate::from_mbps(0.25);
/// Admits the segments that a stall delays.
constexpr Duration kUpstreamBulkDepth = 50ms;
/// Half of the backlog at which the gateway closes a stream.
constexpr std::size_t kMaxUnconfirmedBulkSize = 128'000;
/// Audio leaves the rest of a token's `max_rate` to the cursor and the frames.
constexpr double kMaxAudioRateFraction = 0.4;
/// Admits the messages that a stall delays.
constexpr Duration kAudioLimitDepth = 150ms;

}  // namespace

MessageForwarder::MessageForwarder(ShardContext& context, SessionEndpoints& endpoints, Timestamp now)
    : context_(context),
      endpoints_(endpoints),
      upstream_bulk_limit_(kMinUpstreamBulkRate, kUpstreamBulkDepth, now),
      audio_limit_(kUnlimitedRate, kAudioLimitDepth, now) {}

bool MessageForwarder::forward_message(SessionEndpoint& sender, const EndToEndMessage& message, VideoFlow* flow,
                                       Timestamp now) {
  if (message.payload.size() > kMaxMessagePayloadSize) return false;
  if (message.desktop_start && message.channel != EndToEndChannel::key_share) return false;
  const bool is_downstream = sender.stream.get_claims().role == Role::desktop;
  SessionEndpoint* const receiver = is_downstream ? endpoints_.get_client() : endpoints_.get_desktop();
  if (message.channel == EndToEndChannel::key_share) {
    if (!sender.stream.admit_message(message.channel, message.payload.size(), now)) return false;
    exchange_key_shares(sender, receiver, message, now);
    return true;
  }
  if (receiver == nullptr) return true;
  // The desktop discards these too, and any input among the control messages, which only it can read.
  const bool is_content = message.channel == EndToEndChannel::bulk || message.channel == EndToEndChannel::audio;
  if (is_content && !is_downstream && !sender.stream.get_claims().has_permission(Permission::input)) {
    context_.count_rejection(Rejection::access_denied);
    return true;
  }
  if (message.channel == EndToEndChannel::bulk) {
    if (flow != nullptr && is_downstream) send_bulk_to_client(message);
    if (flow != nullptr && !is_downstream) send_bulk_to_desktop(message, *flow, now);
    return true;
  }
  const bool is_admitted = sender.stream.admit_message(message.channel, message.payload.size(), now);
  if (is_downstream && message.channel != EndToEndChannel::reliable) {
    const WireRate max_rate = flow != nullptr ? flow->get_max_rate() : kUnlimitedRate;
    send_datagram_message(message, is_admitted && admit_audio(message, max_rate, now), now);
  } else if (is_admitted) {
    receiver->stream.send_common_message(message);
  }
  return is_admitted || message.channel != EndToEndChannel::reliable;
}

void MessageForwarder::exchange_key_shares(SessionEndpoint& sender, SessionEndpoint* receiver,
                                           const EndToEndMessage& message, Timestamp now) {
  std::optional<DesktopStart> start = message.desktop_start;
  if (const auto& read_wall_time = context_.core.get_config().read_wall_time; start && read_wall_time) {
    // The network may have delayed either this message or the Hello, which lowers the age.
    const Duration age = std::max(start->instance_age, now - sender.stream.get_instance_start_time());
    // The decoder refuses a later time.
    start->gateway_wall_time =
        std::clamp(read_wall_time() - age, WallTime{}, WallTime{Duration{Decoder::kMaxMagnitude}});
  }
  key_shares_[sender.stream.get_claims().role] = {
      sender.stream.get_id(), {message.payload.begin(), message.payload.end()}, start, now};
  if (receiver == nullptr) return;
  receiver->stream.send_common_message(EndToEndMessage{EndToEndChannel::key_share, message.payload, start});
  const StoredKeyShare& share = key_shares_[receiver->stream.get_claims().role];
  if (share.stream_id != receiver->stream.get_id()) return;
  EndToEndMessage answer{EndToEndChannel::key_share, share.payload, share.desktop_start};
  if (answer.desktop_start) answer.desktop_start->instance_age += now - share.arrival_time;
  sender.stream.send_common_message(answer);
}

bool MessageForwarder::admit_audio(const EndToEndMessage& message, WireRate max_rate, Timestamp now) {
  if (message.channel != EndToEndChannel::audio || max_rate == kUnlimitedRate) return true;
  audio_limit_.set_rate(max_rate * kMaxAudioRateFraction);
  if (audio_limit_.get_ready_time() > now) {
    context_.count_rejection(Rejection::message_rate_limit);
    return false;
  }
  const PathSender& path = endpoints_.get_connection()->get_path();
  audio_limit_.charge_bytes(path.compute_message_traffic(message.payload.size()).wire_bytes, now);
  return true;
}

void MessageForwarder::send_datagram_message(const EndToEndMessage& message, bool is_admitted, Timestamp now) {
  ClientConnection& connection = *endpoints_.get_connection();
  // A control message waits for the replication window. Audio would be stale by then.
  if (is_admitted &&
      (message.channel == EndToEndChannel::control || connection.get_replication_window().is_open(now))) {
    connection.send_message(message);
  } else {
    connection.record_discard(is_admitted ? DiscardCause::deadline_expired : DiscardCause::message_rate_limit,
                              connection.get_path().compute_message_traffic(message.payload.size()));
  }
}

void MessageForwarder::send_bulk_to_client(const EndToEndMessage& message) {
  ClientConnection& connection = *endpoints_.get_connection();
  const ByteView encoding = context_.encoder.encode_message(GatewayDatagramMessage{message});
  if (connection.get_path().queue_bulk_message(encoding)) return;
  connection.record_discard(DiscardCause::message_rate_limit,
                            connection.get_path().compute_message_traffic(encoding.size()));
}

void MessageForwarder::send_bulk_to_desktop(const EndToEndMessage& message, VideoFlow& flow, Timestamp now) {
  EndpointStream& desktop = endpoints_.get_desktop()->stream;
  // A stream is not writable between a write and the end of the worker's cycle, so one refusal shows no backlog.
  if (unconfirmed_bulk_size_ > kMaxUnconfirmedBulkSize / 4 && context_.io.is_stream_writable(desktop.get_id())) {
    unconfirmed_bulk_size_ = 0;
  }
  if (upstream_bulk_limit_.get_ready_time() > now || unconfirmed_bulk_size_ > kMaxUnconfirmedBulkSize) {
    context_.count_rejection(Rejection::message_rate_limit);
    return;
  }
  const WireRate share = flow.get_fair_share();
  upstream_bulk_limit_.set_rate(std::max(share - flow.get_encoder().get_offered_rate(), kMinUpstreamBulkRate));
  const Traffic traffic = endpoints_.get_connection()->get_path().compute_message_traffic(message.payload.size());
  upstream_bulk_limit_.charge_bytes(traffic.wire_bytes, now);
  endpoints_.get_connection()->record_upstream_channel(traffic);
  unconfirmed_bulk_size_ += message.payload.size();
  desktop.send_common_message(message);
}

}  // namespace vuora
