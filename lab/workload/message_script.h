#pragma once

#include "lab/records/table_writer.h"
#include "lab/workload/frame_source.h"

namespace vuora {

/// The scripted cursor updates, input events, audio and camera frames of one end of a session, and their records.
/// Each payload starts with its message index, so both ends record the same index across restarts.
/// Times count from the scenario's time 0.
class MessageScript {
 public:
  struct Message {
    MessageChannel channel = MessageChannel::cursor;
    std::int64_t index = 0;
    ByteView payload;  // Valid until the next poll_message.

    /// Returns the payload with zeros appended up to `size`.
    [[nodiscard]] ByteVector pad_payload(PayloadBytes size) const {
      ByteVector bytes(payload.begin(), payload.end());
      bytes.resize(std::max(bytes.size(), static_cast<std::size_t>(size.count)));
      return bytes;
    }
  };

  static constexpr double kCameraHz = 30;

  MessageScript(const Scenario& scenario, const SessionPlan& session, Role role,
                const EnumArray<MessageChannel, std::int64_t>& next_indexes, TableWriter<MessageRow>& writer);

  /// Starts each channel at its next tick. Later calls have no effect.
  void start_channels(Duration time);
  [[nodiscard]] Duration get_next_tick() const;
  /// Returns a message that is due at `time`, and records it as sent.
  [[nodiscard]] std::optional<Message> poll_message(Duration time);

  /// No message has index -1, so the checker reports a truncated payload as a message that was never sent.
  [[nodiscard]] static std::int64_t read_index(ByteView payload);
  void record_arrival(MessageChannel channel, ByteView payload, Duration time);
  void record_stage(MessageChannel channel, MessageStage stage, std::int64_t index, Duration time,
                    std::size_t size = 0);

 private:
  /// A pointer position or a key event, with a timestamp.
  static constexpr std::size_t kEventSize = 16;
  /// 20 ms of Opus at 64 kbit/s.
  static constexpr std::size_t kAudioSize = 160;

  struct Channel {
    MessageChannel name = MessageChannel::cursor;
    std::size_t payload_size = 0;
    Duration interval{};
    Duration phase{};
    Duration next_tick = kNoTick;
    std::int64_t next_index = 0;
  };

  void schedule_next_tick(Channel& channel, Duration time) const;

  SessionPlan session_;
  TableWriter<MessageRow>& writer_;
  std::vector<Channel> channels_;
  bool is_started_ = false;
  std::array<std::uint8_t, kAudioSize> payload_{};
};

}  // namespace vuora
