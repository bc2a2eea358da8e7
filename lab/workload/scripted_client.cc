#include "lab/workload/scripted_client.h"

#include <map>

#include "lab/workload/hashing.h"
#include "lab/workload/scripted_endpoint.h"

namespace vuora {
namespace {

class ScriptedClient final : public ScriptedEndpoint, private ClientObserver {
 public:
  ScriptedClient(const SessionScript& script, FrameSink sink, EndpointIo& io, BufferPool& pool,
                 TableWriter<OutcomeRow>& outcome_writer, TableWriter<MessageRow>& message_writer)
      : ScriptedEndpoint(script, message_writer),
        sink_(std::move(sink)),
        camera_rate_(script.get_group().camera_rate),
        io_(io),
        pool_(pool),
        writer_(outcome_writer) {}

 private:
  Endpoint& create_session(EndpointConfig config, Timestamp protocol_time) override {
    client_ = create_client_session(std::move(config), io_, pool_, *this, protocol_time);
    return *client_;
  }

  void send_message(const MessageScript::Message& message, Timestamp protocol_time) override {
    if (message.channel == MessageChannel::camera) {
      send_camera_frame(message, protocol_time);
    } else if (message.channel == MessageChannel::audio_up) {
      client_->send_audio(message.payload, protocol_time);
    } else if (const auto event_index = client_->send_input(message.payload, protocol_time); !event_index) {
      record_unconfirmed_input(message.index);
    } else if (find_message_index(*event_index) != message.index) {
      input_ranges_[*event_index] = message.index;
    }
  }

  /// The camera obeys its target at once. A picture that it skips counts as lost.
  void send_camera_frame(const MessageScript::Message& message, Timestamp protocol_time) {
    constexpr std::int64_t kKeyframeSizeRatio = 5;
    const CameraTarget target = client_->get_camera_target(protocol_time);
    if (target.rate == PayloadRate{}) return;
    const Duration interval = from_seconds(1 / MessageScript::kCameraHz);
    const bool is_keyframe = target.keyframe_budget > PayloadBytes{};
    const PayloadBytes size = is_keyframe
                                  ? std::min(target.keyframe_budget, camera_rate_ * interval * kKeyframeSizeRatio)
                                  : std::min(target.rate, camera_rate_) * interval;
    client_->submit_camera_frame({message.pad_payload(size), protocol_time, is_keyframe}, protocol_time);
  }

  [[nodiscard]] std::int64_t find_message_index(std::uint64_t event_index) const {
    const auto& [first_event_index, first_message_index] = *std::prev(input_ranges_.upper_bound(event_index));
    return first_message_index + static_cast<std::int64_t>(event_index - first_event_index);
  }

  void record_unconfirmed_input(std::int64_t message_index) {
    get_messages().record_stage(MessageChannel::input, MessageStage::unconfirmed, message_index, get_scenario_time());
  }

  void handle_input_unconfirmed(std::uint64_t first_index, std::uint64_t event_count, Timestamp /*now*/) override {
    for (std::uint64_t offset = 0; offset < event_count; ++offset) {
      record_unconfirmed_input(find_message_index(first_index + offset));
    }
  }

  void handle_frame_outcome(const FrameOutcome& outcome, Timestamp /*now*/) override {
    writer_.append_row({.session_id = get_session_id(),
                        .gateway = outcome.gateway_id,
                        .frame_index = static_cast<std::int64_t>(outcome.index),
                        .time = get_scenario_time(),
                        .checksum = outcome.payload.empty() ? 0 : compute_checksum(outcome.payload),
                        .is_shown = !outcome.loss_reason,
                        .is_decoded = !outcome.payload.empty(),
                        .reason = outcome.loss_reason.value_or(LossReason::unknown),
                        .has_monitor_id = outcome.monitor_id.has_value(),
                        .monitor_id = outcome.monitor_id.value_or(0)});
    if (sink_) sink_(outcome);
  }

  void handle_cursor(ByteView payload, Timestamp /*now*/) override {
    get_messages().record_arrival(MessageChannel::cursor, payload, get_scenario_time());
  }

  void handle_cursor_shape(ByteView shape, Timestamp /*now*/) override {
    get_messages().record_arrival(MessageChannel::cursor_shape, shape, get_scenario_time());
  }

  void handle_audio(const AudioFrame& frame, Timestamp /*now*/) override {
    get_messages().record_arrival(MessageChannel::audio_down, frame.payload, get_scenario_time());
  }

  void handle_user_audio(const AudioFrame& frame, Timestamp /*now*/) override {
    get_messages().record_arrival(MessageChannel::audio_up, frame.payload, get_scenario_time());
  }

  void handle_session_event(const SessionEvent& event, Timestamp /*now*/) override {
    record_state(event);
    if (event.state != SessionState::active) return;
    get_messages().start_channels(get_scenario_time());
    get_channel_script().start_writing(get_scenario_time());
  }

  [[nodiscard]] ReliableChannels& get_channels() override { return *client_->get_channels(); }

  void handle_channel_change(ChannelNumber /*channel*/, Timestamp now) override {
    get_channel_script().read_bytes(get_channels(), get_scenario_time(), now);
  }

  void handle_token_expiring(Timestamp now) override { client_->renew_token(create_token(), now); }

  FrameSink sink_;
  PayloadRate camera_rate_;
  EndpointIo& io_;
  BufferPool& pool_;
  TableWriter<OutcomeRow>& writer_;
  /// Maps the session's index of an input event to its recorded index, at each point where their difference changes:
  /// after a restart, and after events that the session refused.
  std::map<std::uint64_t, std::int64_t> input_ranges_{{0, 0}};
  std::unique_ptr<ClientSession> client_;
};

}  // namespace

std::unique_ptr<Endpoint> create_scripted_client(const SessionScript& script, FrameSink sink, EndpointIo& io,
                                                 BufferPool& pool, TableWriter<OutcomeRow>& outcome_writer,
                                                 TableWriter<MessageRow>& message_writer) {
  return std::make_unique<ScriptedClient>(script, std::move(sink), io, pool, outcome_writer, message_writer);
}

}  // namespace vuora
