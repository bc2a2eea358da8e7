#pragma once

#include "core/session/endpoint/client_session.h"
#include "core/session/endpoint/desktop_session.h"

namespace vuora {

template <typename Observer>
struct RecordingObserver : Observer {
  void handle_session_event(const SessionEvent& event, Timestamp /*now*/) override { last_event = event; }
  void handle_token_expiring(Timestamp now) override { token_request_times.push_back(now); }
  void handle_audio(std::uint64_t index, ByteView /*payload*/, Timestamp /*now*/) override {
    audio_indexes.push_back(index);
  }

  SessionEvent last_event;
  std::vector<Timestamp> token_request_times;
  std::vector<std::uint64_t> audio_indexes;
};

struct RecordingDesktop : RecordingObserver<DesktopObserver> {
  void handle_rate_target(PayloadRate /*target*/, Timestamp /*now*/) override {}
  void handle_keyframe_grant(const KeyframeGrant& grant, Timestamp /*now*/) override { grants.push_back(grant); }
  void handle_frames_lost(const LossNotice& notice, Timestamp /*now*/) override { losses.push_back(notice); }
  void handle_input(ByteView payload, Timestamp /*now*/) override { inputs.emplace_back(view_as_text(payload)); }
  void handle_input_reset(Timestamp /*now*/) override { inputs.emplace_back("reset"); }

  std::vector<KeyframeGrant> grants;
  std::vector<LossNotice> losses;
  std::vector<std::string> inputs;
};

struct RecordingClient : RecordingObserver<ClientObserver> {
  void handle_frame_outcome(const FrameOutcome& outcome, Timestamp /*now*/) override {
    outcomes.emplace_back(outcome.loss_reason ? get_enum_name(*outcome.loss_reason) : view_as_text(outcome.payload));
  }
  void handle_cursor(ByteView payload, Timestamp /*now*/) override { cursors.emplace_back(view_as_text(payload)); }
  void handle_input_unconfirmed(std::uint64_t first_index, std::uint64_t event_count, Timestamp /*now*/) override {
    for (std::uint64_t offset = 0; offset < event_count; ++offset) unconfirmed_indexes.push_back(first_index + offset);
  }

  std::vector<std::string> outcomes;  // The payload of a shown frame, or the loss reason.
  std::vector<std::string> cursors;
  std::vector<std::uint64_t> unconfirmed_indexes;
};

}  // namespace vuora
