#pragma once

#include "core/session/endpoint/common/audio_receiver.h"
#include "core/session/endpoint/common/audio_sender.h"
#include "core/session/endpoint/common/end_to_end_cipher.h"
#include "core/session/endpoint/common/media_channel.h"
#include "core/session/endpoint/common/reliable_channels.h"
#include "core/session/endpoint/common/session_connections.h"
#include "core/session/endpoint/common/transit_tracker.h"

namespace vuora {

/// Throws InputError if `payload` exceeds kMaxApplicationMessageSize.
inline void check_message_size(ByteView payload) {
  if (payload.size() <= kMaxApplicationMessageSize) return;
  throw InputError("payload size must be at most " + std::to_string(kMaxApplicationMessageSize) + " bytes, got " +
                   std::to_string(payload.size()));
}

/// The traffic between the two ends of a session that is the same in both directions.
template <typename Interface, typename Connection>
class SessionBase : public SessionConnections<Interface, Connection> {
 public:
  void send_audio(ByteView payload, Timestamp capture_time, Timestamp now) final {
    // An ObservedAudio adds a header to a payload that has been checked.
    if (Connection::kRole == Role::client || !this->get_token().claims.observer) check_message_size(payload);
    if (Connection::kRole == Role::client && this->is_close_requested()) return;  // The ledger's counts are final.
    if (!can_seal()) {
      audio_sender_.skip_frame();
      return;
    }
    if (const std::optional<AudioLimits> limits = get_audio_limits()) audio_sender_.get_policy().set_limits(*limits);
    send_audio_packet(audio_sender_.create_packet(payload, capture_time, now), now);
  }

  [[nodiscard]] const std::shared_ptr<ReliableChannels>& get_channels() const final { return channels_; }

 protected:
  SessionBase(const EndpointConfig& config, EndpointIo& io, EndpointObserver& observer, Timestamp now)
      : SessionConnections<Interface, Connection>(config, io, observer, now),
        observer_(observer),
        cipher_(config.token.claims.session_id, Connection::kRole, this->get_instance_id(), config.broker_secret,
                config.token.claims.observer) {}

  /// Called only while there is a primary.
  virtual void send_to_counterpart(EndToEndChannel channel, const SealedMessage& message, Timestamp now) = 0;
  /// Handles the authentic messages that only this role receives.
  virtual void handle_role_content(const SealedContent& content, Timestamp now) = 0;
  /// An authentic payload of instance `sender_id` has arrived on `connection`.
  virtual void handle_authentic_sender(const Connection& /*connection*/, std::uint64_t /*sender_id*/,
                                       Timestamp /*now*/) {}
  virtual void handle_media_record(const MediaRecord& record, Timestamp now) = 0;
  /// Returns `now` as AudioPacket::send_time. Called only while there is a primary, as is measure_audio_age.
  [[nodiscard]] virtual Timestamp convert_send_time(Timestamp now) const = 0;
  [[nodiscard]] virtual Duration measure_audio_age(Timestamp capture_time, Timestamp now) const = 0;
  virtual void deliver_audio(const AudioFrame& frame, Timestamp now) { observer_.handle_audio(frame, now); }
  /// Returns false for an authentic message that its sender has no permission for.
  [[nodiscard]] virtual bool is_permitted(const SealedContent& /*content*/) const { return true; }
  /// Only a desktop has them.
  [[nodiscard]] virtual std::optional<AudioLimits> get_audio_limits() const { return std::nullopt; }
  /// The media channel has been read, and may have progressed.
  virtual void write_media_records(Timestamp /*now*/) {}

  [[nodiscard]] MediaChannel& get_media_channel() { return media_channel_; }
  /// A desktop's result relates the client's clock to its own.
  [[nodiscard]] const TransitTracker& get_transits() const { return transits_; }
  [[nodiscard]] SessionStatistics add_audio_statistics(SessionStatistics statistics) const {
    statistics.received_audio = audio_receiver_.get_counters();
    statistics.sent_audio = audio_sender_.get_counters();
    return statistics;
  }
  [[nodiscard]] AudioSender& get_audio_sender() { return audio_sender_; }
  [[nodiscard]] const AudioSender& get_audio_sender() const { return audio_sender_; }
  [[nodiscard]] EndToEndCipher& get_cipher() { return cipher_; }
  [[nodiscard]] bool can_seal() const { return this->primary_ != nullptr && cipher_.get_selected_id().has_value(); }
  [[nodiscard]] bool has_secret_mismatch(std::uint64_t instance_id) const { return mismatched_id_ == instance_id; }

  void handle_key_share(const KeyShare& share, Timestamp now) {
    if (cipher_.add_counterpart(share)) {
      if (has_secret_mismatch(share.instance_id)) mismatched_id_.reset();
      return;
    }
    mismatched_id_ = share.instance_id;
    if (!can_seal()) this->report_state(SessionState::refused, kSecretMismatchCause, now);
  }

  /// Discards what belongs to the previous instance of the other end.
  void reset_counterpart_state(Timestamp now) {
    audio_sender_.reset_receiver();
    audio_receiver_.reset_sender();
    handle_media_change(now);  // The previous instance's last records are on its own clock.
    transits_ = {};
    channels_->reset_streams(now);
  }

  /// Drops `content` unless can_seal is true.
  void send_sealed_message(EndToEndChannel channel, const SealedContent& content, Timestamp now) {
    if (can_seal())
      send_to_counterpart(channel, {cipher_.seal_payload({}, content_encoder_.encode_message(content))}, now);
  }

  /// Returns the plaintext, valid until the next call, if `sealed` is from the current instance of the other end.
  std::optional<ByteView> open_message(const Connection& connection, const SealContext& context, ByteView sealed,
                                       Timestamp now) {
    opened_message_.assign(sealed.begin(), sealed.end());
    const std::optional<EndToEndCipher::Plaintext> plaintext = cipher_.open_payload(context, opened_message_);
    if (!plaintext) return std::nullopt;
    handle_authentic_sender(connection, plaintext->sender_id, now);
    return plaintext->sender_id == cipher_.get_selected_id() ? std::optional(plaintext->bytes) : std::nullopt;
  }

  void handle_sealed_message(const Connection& connection, const SealedMessage& message, Timestamp now) {
    const std::optional<ByteView> plaintext = open_message(connection, {}, message.bytes, now);
    const auto content = Decoder(plaintext.value_or(ByteView{})).decode_value<SealedContent>();
    if (!content || !is_permitted(*content)) return;
    std::visit(Overloaded{[&](const AudioPacket& packet) {
                            // A desktop's times are on its gateway's clock, and a client's on its own.
                            const bool is_current = &connection == this->primary_ ||
                                                    (Connection::kRole == Role::desktop && this->primary_ != nullptr);
                            if (is_current) handle_audio_packet(packet, now);
                          },
                          [&](const AudioReport& report) {
                            if (report.limits) audio_sender_.get_policy().set_limits(*report.limits);
                            audio_sender_.handle_report(report, now);
                          },
                          [&](const ChannelSegment& segment) {
                            if (Connection::kRole == Role::desktop) transits_.add_sample(segment.send_time, now);
                            channels_->handle_segment(segment, now);
                          },
                          [&](const ChannelAcknowledgment& acknowledgment) {
                            channels_->handle_acknowledgment(acknowledgment, now);
                          },
                          [&](const auto& /*other*/) { handle_role_content(*content, now); }},
               *content);
  }

  void restart_channels(Duration round_trip, Timestamp now) {
    channels_->get_sender().restart_transmission(round_trip, now);
    if (Connection::kRole == Role::client) transits_ = {};  // The desktop's times are on the new gateway's clock.
  }

  /// Covers audio too.
  [[nodiscard]] Timestamp get_channel_timeout() const {
    if (!can_seal()) return channels_->get_change_time();
    return std::min({channels_->get_change_time(), channels_->get_next_timeout(), audio_sender_.get_next_timeout(),
                     audio_receiver_.get_next_timeout()});
  }

  void handle_channel_timeout(Timestamp now) {
    if (now < get_channel_timeout()) return;
    report_channel_changes(now);
    if (!can_seal()) return;
    if (auto packet = audio_sender_.poll_repair_packet(now)) send_audio_packet(std::move(*packet), now);
    if (now >= audio_receiver_.get_next_timeout()) {
      AudioReport report = audio_receiver_.create_report(now);
      report.limits = get_audio_limits();
      send_sealed_message(EndToEndChannel::control, report, now);
    }
    if (auto acknowledgment = channels_->get_receiver().poll_acknowledgment(now)) {
      send_sealed_message(EndToEndChannel::control, std::move(*acknowledgment), now);
    }
    while (const auto segment = channels_->get_sender().poll_segment(now)) {
      send_sealed_message(EndToEndChannel::bulk, *segment, now);
    }
  }

  /// Sends a delayed acknowledgment on the stream, where the Close cannot overtake it.
  void flush_channel_acknowledgment(Timestamp now) {
    ChannelReceiver& receiver = channels_->get_receiver();
    if (receiver.get_next_timeout() == kNever) return;
    send_sealed_message(EndToEndChannel::reliable, receiver.poll_acknowledgment(receiver.get_next_timeout()).value(),
                        now);
  }

  /// Ends the received audio, and sends its final counts on the stream, where the Close cannot overtake them.
  void flush_audio_report(Timestamp now) {
    if (audio_receiver_.stop_reception())
      send_sealed_message(EndToEndChannel::reliable, audio_receiver_.create_report(now), now);
  }

  /// Tells the application of each channel whose bytes were not all acknowledged.
  void close_channels(Timestamp now) {
    channels_->close_streams();
    report_channel_changes(now);
  }

 private:
  void send_audio_packet(AudioPacket packet, Timestamp now) {
    packet.send_time = convert_send_time(now);
    send_sealed_message(EndToEndChannel::audio, std::move(packet), now);
  }

  void handle_audio_packet(const AudioPacket& packet, Timestamp now) {
    transits_.add_sample(packet.send_time, now);
    const Duration packet_age = measure_audio_age(packet.send_time, now);
    for (std::size_t offset =
             audio_receiver_.accept_packet(packet, transits_.compute_delay(packet.send_time, now), now);
         offset < packet.frames.size(); ++offset) {
      const AudioPacket::Frame& frame = packet.frames[offset];
      deliver_audio({packet.first_index + offset, frame.payload, packet_age + (frame.age_us * 1us)}, now);
    }
  }

  void handle_media_change(Timestamp now) {
    while (const std::optional<MediaRecord> record = media_channel_.read_record(now)) handle_media_record(*record, now);
  }

  void report_channel_changes(Timestamp now) {
    const ChannelSet changed_channels = channels_->take_changed_channels();
    if (changed_channels[kMediaChannel]) {
      handle_media_change(now);
      write_media_records(now);
    }
    for (ChannelNumber channel = 0; channel < kChannelCount; ++channel) {
      if (changed_channels[channel]) observer_.handle_channel_change(channel, now);
    }
  }

  EndpointObserver& observer_;
  EndToEndCipher cipher_;
  AudioSender audio_sender_;
  AudioReceiver audio_receiver_;
  TransitTracker transits_;
  std::shared_ptr<ReliableChannels> channels_ = std::make_shared<ReliableChannels>(Connection::kRole);
  MediaChannel media_channel_{*channels_};
  Encoder content_encoder_;
  ByteVector opened_message_;
  std::optional<std::uint64_t> mismatched_id_;  // The last instance whose key share was invalid.
};

}  // namespace vuora
