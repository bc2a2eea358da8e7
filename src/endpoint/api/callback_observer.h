#pragma once

// Observers that forward a session's events to the callbacks of the C API.

#include <functional>

#include "core/session/endpoint/client/client_session.h"
#include "core/session/endpoint/common/reliable_channels.h"
#include "core/session/endpoint/desktop/desktop_session.h"
#include "core/session/endpoint/desktop/observed_desktop.h"
#include "vuora/vuora.h"

namespace vuora {

[[nodiscard]] inline std::uint64_t convert_to_bits_per_second(PayloadRate rate) {
  return static_cast<std::uint64_t>(rate.bytes_per_second * 8);
}

/// `name` views a whole string literal, so it ends with NUL.
[[nodiscard]] inline const char* convert_name(std::string_view name) { return name.empty() ? "" : name.data(); }

[[nodiscard]] constexpr vuora_state convert_state(SessionState state) { return static_cast<vuora_state>(state); }

static_assert(convert_state(SessionState::connecting) == VUORA_STATE_CONNECTING &&
              convert_state(SessionState::active) == VUORA_STATE_ACTIVE &&
              convert_state(SessionState::refused) == VUORA_STATE_REFUSED &&
              convert_state(SessionState::closed) == VUORA_STATE_CLOSED);

[[nodiscard]] inline vuora_frame_outcome convert_outcome(const FrameOutcome& outcome) {
  return {.index = outcome.index,
          .loss_reason = outcome.loss_reason ? convert_name(get_enum_name(*outcome.loss_reason)) : nullptr,
          .data = outcome.payload.data(),
          .size = outcome.payload.size(),
          .is_keyframe = outcome.is_keyframe,
          .age_ns = outcome.age.count()};
}

[[nodiscard]] inline vuora_audio_frame convert_audio_frame(const AudioFrame& frame) {
  return {.struct_size = sizeof(vuora_audio_frame),
          .index = frame.index,
          .data = frame.payload.data(),
          .size = frame.payload.size(),
          .age_ns = frame.age.count()};
}

/// `options.handle_observer` must be set.
[[nodiscard]] inline ObserverOptions convert_observer_options(const vuora_session_options& options, void* user_data) {
  ObserverOptions result{
      .handle_change = [callback = options.handle_observer, user_data](const ObserverState& state, Timestamp /*now*/) {
        const vuora_observer observer{.struct_size = sizeof(vuora_observer),
                                      .id = state.id,
                                      .name = state.claims.name.c_str(),
                                      .permissions = state.claims.permissions.bits,
                                      .is_present = state.is_present,
                                      .has_input = state.has_input};
        callback(user_data, &observer);
      }};
  if (options.handle_observer_audio != nullptr) {
    result.handle_audio = [callback = options.handle_observer_audio, user_data](
                              SessionId observer_id, const AudioFrame& frame, Timestamp /*now*/) {
      const vuora_audio_frame converted_frame = convert_audio_frame(frame);
      callback(user_data, observer_id, &converted_frame);
    };
  }
  if (const std::size_t budget = options.min_observer_keyframe_budget; budget > 0) {
    result.min_keyframe_budget = {static_cast<std::int64_t>(std::min<std::size_t>(budget, VUORA_MAX_FRAME_SIZE))};
  }
  return result;
}

/// The callback that vuora_set_channel_callback sets. It remembers the changes that occur while there is none.
class ChannelCallback {
 public:
  using Function = void (*)(void* user_data, std::uint32_t channel);

  explicit ChannelCallback(void* user_data) : user_data_(user_data) {}

  void set_function(Function function) {
    function_ = function;
    const ChannelSet channels = std::exchange(unreported_channels_, {});
    for (ChannelNumber channel = 0; channel < kChannelCount; ++channel) {
      if (channels[channel]) report_change(channel);
    }
  }

  void report_change(ChannelNumber channel) {
    unreported_channels_[channel] = function_ == nullptr;
    if (function_ != nullptr) function_(user_data_, channel);
  }

 private:
  void* user_data_;
  Function function_ = nullptr;
  ChannelSet unreported_channels_;
};

template <typename Observer, typename Config>
class CallbackObserver : public Observer {
 public:
  /// `handle_close` runs before the application learns that the session has closed.
  CallbackObserver(const Config& config, const vuora_session_options& options, std::function<void()> handle_close)
      : config_(config), options_(options), handle_close_(std::move(handle_close)) {}

  void handle_session_event(const SessionEvent& event, Timestamp /*now*/) override {
    if (event.state == SessionState::closed) handle_close_();
    const vuora_session_event converted_event{.state = convert_state(event.state),
                                              .gateway_id = event.gateway_id,
                                              .epoch = event.epoch,
                                              .cause = convert_name(event.cause)};
    invoke_callback(config_.session.handle_event, &converted_event);
  }

  void handle_token_expiring(Timestamp /*now*/) override { invoke_callback(config_.session.handle_token_expiring); }

  void handle_audio(const AudioFrame& frame, Timestamp /*now*/) override {
    const vuora_audio_frame converted_frame = convert_audio_frame(frame);
    if (options_.handle_audio_frame != nullptr) {
      invoke_callback(options_.handle_audio_frame, &converted_frame);
    } else {
      invoke_callback(config_.session.handle_audio, frame.index, converted_frame.data, converted_frame.size);
    }
  }

  void handle_channel_change(ChannelNumber channel, Timestamp /*now*/) override {
    channel_callback_.report_change(channel);
  }
  [[nodiscard]] ChannelCallback& get_channel_callback() { return channel_callback_; }

 protected:
  [[nodiscard]] const Config& get_config() const { return config_; }
  [[nodiscard]] const vuora_session_options& get_options() const { return options_; }

  void invoke_callback(auto* callback, auto... arguments) const {
    if (callback != nullptr) callback(config_.session.user_data, arguments...);
  }

 private:
  Config config_;
  vuora_session_options options_;
  std::function<void()> handle_close_;
  ChannelCallback channel_callback_{config_.session.user_data};
};

class DesktopCallbackObserver final : public CallbackObserver<DesktopObserver, vuora_desktop_config> {
 public:
  using CallbackObserver::CallbackObserver;

  void handle_rate_target(PayloadRate target, Timestamp /*now*/) override {
    invoke_callback(get_config().handle_rate_target, convert_to_bits_per_second(target));
  }

  void handle_keyframe_grant(const KeyframeGrant& grant, Timestamp /*now*/) override {
    const vuora_keyframe_grant converted_grant{.byte_budget = static_cast<std::size_t>(grant.byte_budget.count),
                                               .has_reference = grant.reference_index.has_value(),
                                               .reference_index = grant.reference_index.value_or(0)};
    if (get_options().handle_monitor_grant != nullptr) {
      invoke_callback(get_options().handle_monitor_grant, std::uint32_t{grant.monitor_id.value_or(0)},
                      &converted_grant);
    } else {
      invoke_callback(get_config().handle_keyframe_grant, &converted_grant);
    }
  }

  void handle_frames_lost(const LossNotice& notice, Timestamp /*now*/) override {
    invoke_callback(get_config().handle_frames_lost, notice.first_index, notice.frame_count,
                    convert_name(get_enum_name(notice.reason)));
  }

  void handle_input(ByteView payload, Timestamp /*now*/) override {
    invoke_callback(get_config().handle_input, payload.data(), payload.size());
  }

  void handle_input_reset(Timestamp /*now*/) override { invoke_callback(get_config().handle_input_reset); }

  void handle_camera_frame(const FrameOutcome& outcome, Timestamp /*now*/) override {
    const vuora_frame_outcome converted_outcome = convert_outcome(outcome);
    invoke_callback(get_options().handle_camera_frame, &converted_outcome);
  }
};

class ClientCallbackObserver final : public CallbackObserver<ClientObserver, vuora_client_config> {
 public:
  using CallbackObserver::CallbackObserver;

  void handle_frame_outcome(const FrameOutcome& outcome, Timestamp /*now*/) override {
    if (get_options().handle_monitor_frame != nullptr) {
      const vuora_frame_outcome converted_outcome = convert_outcome(outcome);
      const std::uint32_t monitor_id = outcome.monitor_id ? *outcome.monitor_id : VUORA_UNKNOWN_MONITOR;
      invoke_callback(get_options().handle_monitor_frame, monitor_id, &converted_outcome);
      return;
    }
    const vuora_frame_outcome converted_outcome =
        convert_outcome(outcome.monitor_id > 0 ? FrameOutcome{outcome.index, LossReason::encoder_skipped} : outcome);
    invoke_callback(get_config().handle_frame, &converted_outcome);
  }

  void handle_cursor(ByteView payload, Timestamp /*now*/) override {
    invoke_callback(get_config().handle_cursor, payload.data(), payload.size());
  }

  void handle_cursor_shape(ByteView shape, Timestamp /*now*/) override {
    invoke_callback(get_options().handle_cursor_shape, shape.data(), shape.size());
  }

  void handle_user_audio(const AudioFrame& frame, Timestamp /*now*/) override {
    const vuora_audio_frame converted_frame = convert_audio_frame(frame);
    invoke_callback(get_options().handle_user_audio, &converted_frame);
  }

  void handle_input_ownership(bool has_input, Timestamp /*now*/) override {
    invoke_callback(get_options().handle_input_ownership, has_input);
  }

  void handle_input_unconfirmed(std::uint64_t first_index, std::uint64_t event_count, Timestamp /*now*/) override {
    invoke_callback(get_config().handle_input_unconfirmed, first_index, event_count);
  }
};

}  // namespace vuora
