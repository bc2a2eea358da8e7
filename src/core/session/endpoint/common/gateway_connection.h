#pragma once

#include <algorithm>

#include "core/protocol/codec.h"
#include "core/session/endpoint/common/clock_offset.h"
#include "core/session/endpoint/common/echo_monitor.h"
#include "core/session/endpoint/common/endpoint.h"
#include "core/session/endpoint/common/gateway_ranking.h"
#include "core/session/endpoint/common/handover_queue.h"
#include "core/session/endpoint/common/unslewed_clock.h"

namespace vuora {

/// The alternatives that DesktopToGateway and ClientToGateway begin with, and so encode alike.
using EndpointToGateway = boost::mp11::mp_push_back<boost::mp11::mp_take_c<DesktopToGateway, 5>, UnknownMessage>;
static_assert(std::same_as<boost::mp11::mp_take_c<DesktopToGateway, 5>, boost::mp11::mp_take_c<ClientToGateway, 5>>);

/// A connection is `established` from the gateway's Welcome. A `lingering` one has exchanged Close, and only
/// carries handovers. A `finished` connection is about to be removed.
enum class ConnectionPhase : std::uint8_t { dialling, established, closing, lingering, finished };

struct ConnectionParameters {
  EndpointIo& io;
  UnslewedClock& local_clock;
  ConnectionHandle id = 0;
  DialTarget target;
  bool is_retry = false;  // The previous connection to this gateway failed.
  Timestamp dial_time;
  DialPurpose purpose = DialPurpose::login;
};

/// What both roles keep of one connection to one gateway.
class GatewayConnection {
 public:
  explicit GatewayConnection(ConnectionParameters parameters);
  GatewayConnection(const GatewayConnection&) = delete;
  GatewayConnection& operator=(const GatewayConnection&) = delete;

  [[nodiscard]] const ConnectionParameters& get_parameters() const { return parameters_; }
  [[nodiscard]] GatewayId get_gateway_id() const { return parameters_.target.gateway_id.value_or(0); }
  [[nodiscard]] ConnectionPhase get_phase() const { return phase_; }
  [[nodiscard]] bool is_established() const { return phase_ == ConnectionPhase::established; }
  [[nodiscard]] bool is_closing() const { return phase_ >= ConnectionPhase::closing; }
  /// Returns whether the connection is established and the gateway echoes its heartbeats.
  [[nodiscard]] bool is_responsive() const;
  /// Returns whether a newer stream to this gateway should give this one time to echo before it replaces it.
  [[nodiscard]] bool may_recover(Timestamp /*now*/) const { return is_established(); }
  /// Returns whether the connection's set-up or close has timed out, or the gateway has surely dropped it as idle.
  [[nodiscard]] bool has_expired(Timestamp now) const;
  [[nodiscard]] EchoMonitor& get_echoes() { return echoes_; }
  [[nodiscard]] const EchoMonitor& get_echoes() const { return echoes_; }
  /// The result's local times are those of the UnslewedClock.
  [[nodiscard]] const ClockOffset& get_clock() const { return clock_; }
  /// These two are ClockOffset's functions for a recent reading `time` of the monotonic clock.
  [[nodiscard]] Timestamp get_earliest_gateway_time(Timestamp time, Timestamp now) const;
  [[nodiscard]] Timestamp get_unqueued_send_time(Timestamp time, Timestamp now) const;
  void set_delivery_counts(DeliveryCounts counts) { clock_.set_delivery_counts(counts); }
  void add_network_queue(const QueueReport& report) { clock_.add_network_queue(report); }
  /// Call before the first echo, with the state that another connection has measured.
  void set_link_state(const ClockOffset::LinkState& link) { clock_.set_prior(get_handshake_round_trip(), link); }

  [[nodiscard]] bool is_overdue() const { return is_established() && echoes_.has_echoed() && echoes_.is_overdue(); }
  /// Returns what the other end has last reported through this gateway.
  [[nodiscard]] Duration get_counterpart_lateness() const { return counterpart_lateness_; }
  void set_counterpart_lateness(Duration lateness) { counterpart_lateness_ = lateness; }
  [[nodiscard]] Duration get_heartbeat_interval() const { return heartbeat_interval_; }
  void set_heartbeat_interval(Duration interval) { heartbeat_interval_ = interval; }
  /// `is_probed` is false for a connection that the end leaves at rest.
  void set_probing(Duration interval, bool is_probed) {
    probe_interval_ = interval;
    is_probed_ = is_probed;
  }

  /// The session releases a connection that it has not marked for a while.
  void mark_needed(Timestamp now) {
    needed_time_ = now;
    is_rejected_ = false;
  }
  /// The session has found the gateway of no use, and not merely surplus.
  void mark_rejected() { is_rejected_ = true; }
  [[nodiscard]] bool is_rejected() const { return is_rejected_; }
  [[nodiscard]] Timestamp get_needed_time() const { return needed_time_; }

  /// Returns true on the first call.
  [[nodiscard]] bool mark_dial_ended() { return !std::exchange(has_dial_ended_, true); }
  /// Keeps a connection that has not echoed yet for as long as its gateway may.
  void prolong_setup(Timestamp now);
  /// The handshake has completed.
  void mark_opened(Timestamp hello_time);
  [[nodiscard]] bool has_opened() const { return hello_time_ != kNever; }
  /// Returns for how long the Hello has waited, or did wait, for its Welcome. The connection must have opened.
  [[nodiscard]] Duration get_hello_delay(Timestamp now) const { return std::min(now, welcome_time_) - hello_time_; }
  /// Returns the time from the dial to the Hello. The connection must have opened.
  [[nodiscard]] Duration get_handshake_duration() const { return hello_time_ - parameters_.dial_time; }
  /// Returns true once, when the connection's first Hello is due.
  [[nodiscard]] bool poll_hello(Timestamp now);
  [[nodiscard]] bool has_sent_hello_since(const GatewayConnection& other) const {
    return has_sent_hello_ && hello_time_ >= other.hello_time_;
  }
  void handle_welcome(const Welcome& welcome, Timestamp now);
  /// Returns whether the echo is newer than every earlier one.
  bool handle_echo(const ClockOffset::Sample& sample, Timestamp now);
  /// Sends Close and waits for the gateway's answer. A connection that is still dialling finishes at once.
  void start_close(CloseReason reason, Timestamp now);
  /// The connection finishes at `deadline` at the latest.
  void set_closing(Timestamp deadline);
  void set_finished() { phase_ = ConnectionPhase::finished; }
  /// The driver has reported the stream's failure, so the connection must send nothing more.
  void mark_stream_failed();
  [[nodiscard]] bool has_stream() const { return has_stream_; }
  void record_close_reason(CloseReason reason);
  /// Returns the reason in the gateway's Close, if it has sent one.
  [[nodiscard]] std::optional<CloseReason> get_received_close_reason() const { return received_close_reason_; }
  /// Returns whether the access policy ended the connection. Its stream then carries only handovers.
  [[nodiscard]] bool has_lost_access() const { return close_reason_ && is_access_refusal(*close_reason_); }
  /// Returns true on the first call.
  [[nodiscard]] bool mark_retired() { return !std::exchange(is_retired_, true); }
  /// Keeps the stream of a finished connection if the gateway closed it in order, and returns whether it
  /// did.
  [[nodiscard]] bool start_linger(Timestamp now);
  /// Makes a connection that a closing session has just established carry only handovers.
  void restrict_to_handovers();
  void close_sockets() {
    close_datagram_path();
    parameters_.io.close_connection(parameters_.id);
  }

  /// Returns true once each time that an echo becomes overdue.
  [[nodiscard]] bool poll_overdue_echo() { return echoes_.is_overdue() && !std::exchange(is_overdue_polled_, true); }
  [[nodiscard]] HandoverQueue::Cursor& get_handover_cursor() { return handover_cursor_; }

  void send_common_message(const EndpointToGateway& message) { send_record(message); }

 protected:
  ~GatewayConnection() = default;

  template <typename Message>
  void send_record(const Message& message, ByteView payload = {}) {
    if (has_stream_) send_encoded_message(encoder_.encode_message(message), payload);
  }
  virtual void send_encoded_message(ByteView message, ByteView payload) {
    parameters_.io.send_stream_message(parameters_.id, message, payload);
  }
  /// Makes the stream carry every message that the gateway may still lack, and all later ones.
  virtual void close_datagram_path() {}

  [[nodiscard]] bool is_probed() const { return is_probed_; }
  [[nodiscard]] Duration get_probe_interval() const { return probe_interval_; }
  /// The echo of the heartbeat sent at `send_time` does not measure the clock offset.
  void exclude_clock_sample(Timestamp send_time) { excluded_send_time_ = send_time; }
  [[nodiscard]] bool has_sent_hello() const { return has_sent_hello_; }
  [[nodiscard]] Timestamp get_hello_time() const { return hello_time_; }
  [[nodiscard]] ConnectionId get_welcomed_connection_id() const { return connection_id_; }

 private:
  /// TCP and TLS take one round trip each.
  [[nodiscard]] Duration get_handshake_round_trip() const { return get_handshake_duration() / 2; }

  ConnectionParameters parameters_;
  ConnectionPhase phase_ = ConnectionPhase::dialling;
  Timestamp hello_time_ = kNever;
  Timestamp welcome_time_ = kNever;
  bool has_dial_ended_ = false;
  bool has_sent_hello_ = false;
  bool has_stream_ = true;
  std::optional<CloseReason> close_reason_;  // From the gateway, if it still accepts handovers.
  std::optional<CloseReason> received_close_reason_;
  bool is_retired_ = false;
  bool is_rejected_ = false;
  bool is_probed_ = true;
  bool is_overdue_polled_ = false;
  HandoverQueue::Cursor handover_cursor_;
  ConnectionId connection_id_ = 0;
  Timestamp deadline_;
  Timestamp needed_time_;
  Timestamp excluded_send_time_ = kNever;
  Duration heartbeat_interval_ = kProbeHeartbeatInterval;
  Duration probe_interval_ = kProbeHeartbeatInterval;
  Duration counterpart_lateness_{};
  EchoMonitor echoes_;
  ClockOffset clock_;
  Encoder encoder_;
};

}  // namespace vuora
