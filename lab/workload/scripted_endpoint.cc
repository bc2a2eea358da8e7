#include "lab/workload/scripted_endpoint.h"

#include <utility>

namespace vuora {

ScriptedEndpoint::ScriptedEndpoint(const SessionScript& script, TableWriter<MessageRow>& message_writer)
    : start_time_(script.config.start_time),
      join_time_(script.get_join_time()),
      close_time_(script.get_close_time()),
      clock_(script.create_clock()),
      script_(script),
      messages_(script.scenario, script.plan, script.config.role, script.resume_point.next_message_indexes,
                message_writer) {}

void ScriptedEndpoint::handle_connection_opened(ConnectionHandle connection_handle,
                                                const ChannelSecrets& datagram_secrets, Timestamp now) {
  session_->handle_connection_opened(connection_handle, datagram_secrets, advance_clock(now));
}

void ScriptedEndpoint::handle_connection_failed(ConnectionHandle connection_handle, ConnectionError error,
                                                Timestamp now) {
  session_->handle_connection_failed(connection_handle, error, advance_clock(now));
}

void ScriptedEndpoint::handle_connection_refused(ConnectionHandle connection_handle, const DialRefusal& refusal,
                                                 Timestamp now) {
  session_->handle_connection_refused(connection_handle, refusal, advance_clock(now));
}

void ScriptedEndpoint::handle_stream_message(ConnectionHandle connection_handle, ByteView message, Timestamp now) {
  session_->handle_stream_message(connection_handle, message, advance_clock(now));
}

void ScriptedEndpoint::handle_datagram(ConnectionHandle connection_handle, const DatagramArrival& arrival,
                                       Timestamp now) {
  DatagramArrival protocol_arrival = arrival;
  protocol_arrival.arrival_time = clock_.to_protocol_time(arrival.arrival_time);
  session_->handle_datagram(connection_handle, protocol_arrival, advance_clock(now));
}

Timestamp ScriptedEndpoint::get_next_timeout() const {
  if (is_closed()) return kNever;
  if (session_ == nullptr) return join_time_;
  const Timestamp session_timeout = clock_.to_driver_time(session_->get_next_timeout());
  if (is_closing_) return session_timeout;
  const Duration tick = std::min({get_next_frame_tick(), messages_.get_next_tick(), channel_script_.get_next_tick()});
  return std::min(session_timeout, tick < script_.plan.stop_time ? start_time_ + tick : close_time_);
}

void ScriptedEndpoint::handle_timeout(Timestamp now) {
  if (is_closed() || now < join_time_) return;
  const Timestamp protocol_time = advance_clock(now);
  if (session_ == nullptr) {
    EndpointConfig config = script_.create_endpoint_config(now);
    config.read_clock_slew = [this] { return clock_.get_slew(now_); };
    config.record_dial = [this](const DialRecord& dial) {
      script_.record_dial(dial, convert_protocol_time(dial.dial_time));
    };
    session_ = &create_session(std::move(config), protocol_time);
    session_->handle_timeout(protocol_time);
  }
  // A desktop that restarts after its close time still has to report its last frames.
  if (now >= close_time_) close_session(now);
  if (!is_closing_) run_due_ticks(protocol_time);
  if (session_->get_next_timeout() <= protocol_time) session_->handle_timeout(protocol_time);
}

void ScriptedEndpoint::close_session(Timestamp now) {
  if (!std::exchange(is_closing_, true) && !is_closed()) session_->close_session(advance_clock(now));
}

bool ScriptedEndpoint::is_closed() const { return session_ != nullptr ? session_->is_closed() : is_closing_; }

Timestamp ScriptedEndpoint::advance_clock(Timestamp now) {
  now_ = now;
  return clock_.to_protocol_time(now);
}

void ScriptedEndpoint::run_due_ticks(Timestamp protocol_time) {
  while (const auto message = messages_.poll_message(get_scenario_time())) send_message(*message, protocol_time);
  channel_script_.write_due_bytes(get_channels(), get_scenario_time(), protocol_time);
  // A process that ran late still captures every tick, each with its scheduled time.
  const Duration last_tick = std::min(get_scenario_time(), script_.plan.stop_time - 1ns);
  for (Duration tick = get_next_frame_tick(); tick <= last_tick; tick = get_next_frame_tick()) {
    capture_frame(clock_.to_protocol_time(start_time_ + tick), protocol_time);
  }
}

}  // namespace vuora
