#pragma once

#include "lab/workload/channel_script.h"
#include "lab/workload/message_script.h"
#include "lab/workload/protocol_clock.h"
#include "lab/workload/session_script.h"

namespace vuora {

/// What a scripted desktop and a scripted client share: the session's lifetime, its clock and its messages.
/// The driver calls it with the driver's clock, and it calls the session with the protocol clock.
class ScriptedEndpoint : public Endpoint {
 public:
  void handle_connection_opened(ConnectionHandle connection_handle, const ChannelSecrets& datagram_secrets,
                                Timestamp now) final;
  void handle_connection_failed(ConnectionHandle connection_handle, ConnectionError error, Timestamp now) final;
  void handle_connection_refused(ConnectionHandle connection_handle, const DialRefusal& refusal, Timestamp now) final;
  void handle_stream_message(ConnectionHandle connection_handle, ByteView message, Timestamp now) final;
  void handle_datagram(ConnectionHandle connection_handle, const DatagramArrival& arrival, Timestamp now) final;
  [[nodiscard]] Timestamp get_next_timeout() const final;
  void handle_timeout(Timestamp now) final;
  void close_session(Timestamp now) final;
  [[nodiscard]] bool is_closed() const final;

 protected:
  ScriptedEndpoint(const SessionScript& script, TableWriter<MessageRow>& message_writer);

  /// Creates the session, which the subclass owns.
  virtual Endpoint& create_session(EndpointConfig config, Timestamp protocol_time) = 0;
  virtual void send_message(const MessageScript::Message& message, Timestamp protocol_time) = 0;
  [[nodiscard]] virtual ReliableChannels& get_channels() = 0;
  /// Returns the scenario time at which capture_frame is due.
  [[nodiscard]] virtual Duration get_next_frame_tick() const { return kNoTick; }
  virtual void capture_frame(Timestamp /*protocol_capture_time*/, Timestamp /*protocol_time*/) {}

  /// Returns the scenario time of the driver's current call.
  [[nodiscard]] Duration get_scenario_time() const { return now_ - start_time_; }
  [[nodiscard]] Duration convert_protocol_time(Timestamp time) const {
    return clock_.to_driver_time(time) - start_time_;
  }
  [[nodiscard]] std::uint32_t get_session_id() const { return static_cast<std::uint32_t>(script_.plan.session_id); }
  [[nodiscard]] MessageScript& get_messages() { return messages_; }
  [[nodiscard]] ChannelScript& get_channel_script() { return channel_script_; }
  [[nodiscard]] Token create_token() const { return script_.create_token(now_); }
  void record_state(const SessionEvent& event) const { script_.record_state(event, get_scenario_time()); }

 private:
  /// Stores the driver's time and returns the protocol time.
  Timestamp advance_clock(Timestamp now);
  void run_due_ticks(Timestamp protocol_time);

  Endpoint* session_ = nullptr;  // Null until `join_time_`.
  bool is_closing_ = false;
  Timestamp now_;
  Timestamp start_time_;
  Timestamp join_time_;
  Timestamp close_time_;
  ProtocolClock clock_;
  SessionScript script_;
  MessageScript messages_;
  ChannelScript channel_script_{script_};
};

}  // namespace vuora
