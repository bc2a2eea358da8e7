#include "lab/workload/scripted_desktop.h"

#include "core/protocol/monitors.h"
#include "core/session/endpoint/desktop/desktop_session.h"
#include "lab/workload/hashing.h"
#include "lab/workload/scripted_endpoint.h"

namespace vuora {
namespace {

std::uint8_t encode_deferral(Duration deferral) {
  const std::int64_t unit_count = (deferral + CapturedRow::kDeferralUnit - 1ns) / CapturedRow::kDeferralUnit;
  return static_cast<std::uint8_t>(std::min<std::int64_t>(unit_count, UINT8_MAX));
}

class ScriptedDesktop final : public ScriptedEndpoint, private DesktopObserver {
 public:
  ScriptedDesktop(const SessionScript& script, std::unique_ptr<FrameSource> source, EndpointIo& io,
                  TableWriter<CapturedRow>& captured_writer, TableWriter<MessageRow>& message_writer,
                  ObserverRecorder observers)
      : ScriptedEndpoint(script, message_writer),
        source_(std::move(source)),
        io_(io),
        writer_(captured_writer),
        observers_(std::move(observers)),
        last_encoded_indexes_(script.get_group().monitor_count),
        reroutes_on_silence_(script.get_group().reroutes_on_silence) {}

 private:
  Endpoint& create_session(EndpointConfig config, Timestamp protocol_time) override {
    config.reroutes_on_silence = reroutes_on_silence_;
    if (observers_.has_observers()) {
      ObserverOptions options = observers_.create_options(
          [this](Timestamp time) { return convert_protocol_time(time); }, [this] { return get_scenario_time(); });
      desktop_ =
          create_observed_desktop(config, source_->get_capabilities(), std::move(options), io_, *this, protocol_time);
    } else {
      desktop_ = create_desktop_session(config, source_->get_capabilities(), io_, *this, protocol_time);
    }
    desktop_->set_open_monitors(create_monitor_mask(last_encoded_indexes_.size()));
    return *desktop_;
  }

  void send_message(const MessageScript::Message& message, Timestamp protocol_time) override {
    observers_.record_message(message.channel, message.index, get_scenario_time());
    if (message.channel == MessageChannel::cursor) {
      desktop_->send_cursor(message.payload, protocol_time);
    } else if (message.channel == MessageChannel::cursor_shape) {
      constexpr PayloadBytes kShapeSize{8 + (64 * 64 * 4)};
      desktop_->set_cursor_shape(message.pad_payload(kShapeSize), protocol_time);
    } else {
      desktop_->send_audio(message.payload, protocol_time);
    }
  }

  [[nodiscard]] Duration get_next_frame_tick() const override { return source_->get_next_tick(); }

  void capture_frame(Timestamp protocol_capture_time, Timestamp protocol_time) override {
    const SessionStatistics statistics = desktop_->get_statistics();
    if (source_->defer_tick(statistics.frame_rate_target)) return;
    source_->set_frame_size_limit(statistics.frame_size_limit);
    const Duration tick = source_->get_next_tick();
    const FrameIndex index = desktop_->get_next_frame_index();
    const SourceFrame frame = source_->encode_frame(index);
    // Beside a busy monitor, each static tick would cost a notice.
    if (last_encoded_indexes_.size() > 1 && frame.payload.empty() && !frame.is_skipped) return;
    FrameIndex& last_encoded_index = last_encoded_indexes_[frame.monitor_id];
    const auto reference_index = static_cast<std::int64_t>(frame.reference_index.value_or(last_encoded_index));
    // The row comes first, so that a kill cannot leave a shown frame that was never captured.
    const CapturedRow row{.session_id = get_session_id(),
                          .size_bytes = static_cast<std::uint32_t>(frame.payload.size()),
                          .frame_index = static_cast<std::int64_t>(index),
                          .capture_time = tick,
                          .reference_index = frame.is_keyframe ? -1 : reference_index,
                          .checksum = frame.payload.empty() ? 0 : compute_checksum(frame.payload),
                          .target_mbps = static_cast<float>(frame.rate_target.to_mbps()),
                          .is_keyframe = frame.is_keyframe,
                          .is_skipped = frame.is_skipped,
                          .deferral = encode_deferral(frame.deferral),
                          .monitor_id = frame.monitor_id};
    writer_.append_row(row);
    observers_.record_frame(row);
    if (!frame.payload.empty()) last_encoded_index = index;
    desktop_->submit_frame({.payload = frame.payload,
                            .capture_time = protocol_capture_time,
                            .is_keyframe = frame.is_keyframe,
                            .reference_index = frame.reference_index,
                            .is_dropped = frame.is_skipped,
                            .monitor_id = frame.monitor_id},
                           protocol_time);
  }

  void handle_rate_target(PayloadRate target, Timestamp /*now*/) override { source_->handle_rate_target(target); }

  void handle_keyframe_grant(const KeyframeGrant& grant, Timestamp /*now*/) override {
    source_->handle_keyframe_grant(grant, get_scenario_time());
    get_messages().start_channels(get_scenario_time());
    get_channel_script().start_writing(get_scenario_time());
  }

  void handle_input(ByteView payload, Timestamp /*now*/) override {
    get_messages().record_arrival(MessageChannel::input, payload, get_scenario_time());
  }

  void handle_audio(const AudioFrame& frame, Timestamp /*now*/) override {
    get_messages().record_arrival(MessageChannel::audio_up, frame.payload, get_scenario_time());
    observers_.record_message(MessageChannel::audio_up, MessageScript::read_index(frame.payload), get_scenario_time());
  }

  void handle_camera_frame(const FrameOutcome& outcome, Timestamp /*now*/) override {
    if (!outcome.loss_reason)
      get_messages().record_arrival(MessageChannel::camera, outcome.payload, get_scenario_time());
  }

  [[nodiscard]] ReliableChannels& get_channels() override { return *desktop_->get_channels(); }

  void handle_channel_change(ChannelNumber /*channel*/, Timestamp now) override {
    get_channel_script().read_bytes(get_channels(), get_scenario_time(), now);
  }

  void handle_token_expiring(Timestamp now) override { desktop_->renew_token(create_token(), now); }

  void handle_session_event(const SessionEvent& event, Timestamp /*now*/) override { record_state(event); }

  // The encoder recovers only on a grant, and the scripted user holds no key.
  void handle_frames_lost(const LossNotice& /*notice*/, Timestamp /*now*/) override {}
  void handle_input_reset(Timestamp /*now*/) override {}

  std::unique_ptr<FrameSource> source_;
  EndpointIo& io_;
  TableWriter<CapturedRow>& writer_;
  ObserverRecorder observers_;
  std::vector<FrameIndex> last_encoded_indexes_;  // By monitor.
  bool reroutes_on_silence_;
  std::unique_ptr<DesktopSession> desktop_;
};

}  // namespace

std::unique_ptr<Endpoint> create_scripted_desktop(const SessionScript& script, std::unique_ptr<FrameSource> source,
                                                  EndpointIo& io, TableWriter<CapturedRow>& captured_writer,
                                                  TableWriter<MessageRow>& message_writer, ObserverRecorder observers) {
  return std::make_unique<ScriptedDesktop>(script, std::move(source), io, captured_writer, message_writer,
                                           std::move(observers));
}

}  // namespace vuora
