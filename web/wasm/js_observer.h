#pragma once

#include "core/session/endpoint/client/client_session.h"
#include "js_values.h"

namespace vuora {

/// Forwards a session's events to a CoreObserver of core.d.ts.
class JsObserver final : public ClientObserver {
 public:
  explicit JsObserver(JsValue observer) : observer_(std::move(observer)) {}

  void handle_session_event(const SessionEvent& event, Timestamp /*now*/) override {
    observer_.call<void>("handleState", std::string(get_enum_name(event.state)), event.gateway_id, event.epoch,
                         std::string(event.cause));
  }

  void handle_token_expiring(Timestamp /*now*/) override { observer_.call<void>("handleTokenExpiring"); }

  void handle_audio(const AudioFrame& frame, Timestamp /*now*/) override {
    observer_.call<void>("handleAudio", static_cast<double>(frame.index), view_as_js_array(frame.payload),
                         to_milliseconds(frame.age));
  }

  void handle_user_audio(const AudioFrame& frame, Timestamp /*now*/) override {
    observer_.call<void>("handleUserAudio", static_cast<double>(frame.index), view_as_js_array(frame.payload),
                         to_milliseconds(frame.age));
  }

  void handle_input_ownership(bool has_input, Timestamp /*now*/) override {
    observer_.call<void>("handleInputOwnership", has_input);
  }

  void handle_channel_change(std::uint32_t channel, Timestamp /*now*/) override {
    observer_.call<void>("handleChannel", channel);
  }

  void handle_frame_outcome(const FrameOutcome& outcome, Timestamp /*now*/) override {
    const JsValue reason =
        outcome.loss_reason ? JsValue(std::string(get_enum_name(*outcome.loss_reason))) : JsValue::null();
    observer_.call<void>("handleFrame", static_cast<double>(outcome.index), reason, view_as_js_array(outcome.payload),
                         outcome.is_keyframe, to_milliseconds(outcome.age),
                         outcome.monitor_id ? JsValue(int{*outcome.monitor_id}) : JsValue::null());
  }

  void handle_cursor(ByteView payload, Timestamp /*now*/) override {
    observer_.call<void>("handleCursor", view_as_js_array(payload));
  }

  void handle_cursor_shape(ByteView shape, Timestamp /*now*/) override {
    observer_.call<void>("handleCursorShape", view_as_js_array(shape));
  }

  void handle_input_unconfirmed(std::uint64_t first_index, std::uint64_t event_count, Timestamp /*now*/) override {
    observer_.call<void>("handleInputUnconfirmed", static_cast<double>(first_index), static_cast<double>(event_count));
  }

 private:
  JsValue observer_;
};

}  // namespace vuora
