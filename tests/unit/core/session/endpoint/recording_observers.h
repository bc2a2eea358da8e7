#pragma once

#include "core/session/endpoint/client/client_session.h"
#include "core/session/endpoint/desktop/desktop_session.h"

namespace vuora {

/// Returns the payload of a shown frame, or the loss reason.
inline std::string describe_outcome(const FrameOutcome& outcome) {
  return std::string(outcome.loss_reason ? get_enum_name(*outcome.loss_reason) : view_as_text(outcome.payload));
}

template <typename Observer>
struct RecordingObserver : Observer {
  void handle_session_event(const SessionEvent& event, Timestamp /*now*/) override { last_event = event; }
  void handle_token_expiring(Timestamp now) override { token_request_times.push_back(now); }
  void handle_audio(const AudioFrame& frame, Timestamp /*now*/) override {
    audio_indexes.push_back(frame.index);
    audio_ages.push_back(frame.age);
  }

  SessionEvent last_event;
  std::vector<Timestamp> token_request_times;
  std::vector<std::uint64_t> audio_indexes;
  std::vector<Duration> audio_ages;
};

struct RecordingDesktop : RecordingObserver<DesktopObserver> {
  void handle_rate_target(PayloadRate /*target*/, Timestamp /*now*/) override {}
  void handle_keyframe_grant(const KeyframeGrant& grant, Timestamp /*now*/) override { grants.push_back(grant); }
  void handle_frames_lost(const LossNotice& notice, Timestamp /*now*/) override { losses.push_back(notice); }
  void handle_input(ByteView payload, Timestamp /*now*/) override { inputs.emplace_back(view_as_text(payload)); }
  void handle_input_reset(Timestamp /*now*/) override { inputs.emplace_back("reset"); }
  void handle_camera_frame(const FrameOutcome& outcome, Timestamp /*now*/) override {
    camera_outcomes.push_back(describe_outcome(outcome));
  }

  std::vector<std::string> camera_outcomes;
  std::vector<KeyframeGrant> grants;
  std::vector<LossNotice> losses;
  std::vector<std::string> inputs;
};

struct RecordingClient : RecordingObserver<ClientObserver> {
  void handle_frame_outcome(const FrameOutcome& outcome, Timestamp /*now*/) override {
    outcomes.push_back(describe_outcome(outcome));
  }
  void handle_cursor_shape(ByteView shape, Timestamp /*now*/) override { shapes.emplace_back(view_as_text(shape)); }
  void handle_cursor(ByteView payload, Timestamp /*now*/) override { cursors.emplace_back(view_as_text(payload)); }
  void handle_user_audio(const AudioFrame& frame, Timestamp /*now*/) override {
    user_audio_indexes.push_back(frame.index);
  }
  void handle_input_ownership(bool has_input, Timestamp /*now*/) override { input_ownerships.push_back(has_input); }
  void handle_input_unconfirmed(std::uint64_t first_index, std::uint64_t event_count, Timestamp /*now*/) override {
    for (std::uint64_t offset = 0; offset < event_count; ++offset) unconfirmed_indexes.push_back(first_index + offset);
  }

  std::vector<std::string> outcomes;
  std::vector<std::string> shapes;
  std::vector<std::string> cursors;
  std::vector<std::uint64_t> unconfirmed_indexes;
  std::vector<std::uint64_t> user_audio_indexes;
  std::vector<bool> input_ownerships;
};

}  // namespace vuora
