#pragma once

#include "core/session/endpoint/audio_channel.h"
#include "core/session/endpoint/peer_cipher.h"
#include "core/session/endpoint/reliable_channels.h"
#include "core/session/endpoint/session_connections.h"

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
  void send_audio(ByteView payload, Timestamp now) final {
    check_message_size(payload);
    send_sealed_message(PeerChannel::audio, audio_.create_message(payload), now);
  }

  [[nodiscard]] const std::shared_ptr<ReliableChannels>& get_channels() const final { return channels_; }

 protected:
  SessionBase(const EndpointConfig& config, EndpointIo& io, EndpointObserver& observer, Timestamp now)
      : SessionConnections<Interface, Connection>(config, io, observer, now),
        observer_(observer),
        cipher_(config.token.claims.session_id, Connection::kRole, this->get_instance_id(), config.broker_secret) {}

  /// Called only while there is a primary.
  virtual void send_to_peer(PeerChannel channel, const SealedMessage& message, Timestamp now) = 0;
  /// Handles the authentic messages that only this role receives.
  virtual void handle_role_content(const SealedContent& content, Timestamp now) = 0;
  /// An authentic payload of instance `sender_id` has arrived on `connection`.
  virtual void handle_authentic_sender(const Connection& /*connection*/, std::uint64_t /*sender_id*/,
                                       Timestamp /*now*/) {}

  [[nodiscard]] PeerCipher& get_cipher() { return cipher_; }
  [[nodiscard]] bool can_seal() const { return this->primary_ != nullptr && cipher_.get_selected_id().has_value(); }
  [[nodiscard]] bool has_secret_mismatch(std::uint64_t instance_id) const { return mismatched_id_ == instance_id; }

  void handle_key_share(const KeyShare& share, Timestamp now) {
    if (cipher_.add_peer(share)) {
      if (has_secret_mismatch(share.instance_id)) mismatched_id_.reset();
      return;
    }
    mismatched_id_ = share.instance_id;
    if (!can_seal()) this->report_state(SessionState::refused, kSecretMismatchCause, now);
  }

  /// Discards what belongs to the previous instance of the other end.
  void reset_peer_state(Timestamp now) {
    audio_.reset_receiver();
    channels_->reset_streams(now);
  }

  /// Drops `content` unless can_seal is true.
  void send_sealed_message(PeerChannel channel, const SealedContent& content, Timestamp now) {
    if (can_seal()) send_to_peer(channel, {cipher_.seal_payload({}, content_encoder_.encode_message(content))}, now);
  }

  /// Returns the plaintext, valid until the next call, if `sealed` is from the current instance of the other end.
  std::optional<ByteView> open_message(const Connection& connection, const SealContext& context, ByteView sealed,
                                       Timestamp now) {
    opened_message_.assign(sealed.begin(), sealed.end());
    const std::optional<PeerCipher::Plaintext> plaintext = cipher_.open_payload(context, opened_message_);
    if (!plaintext) return std::nullopt;
    handle_authentic_sender(connection, plaintext->sender_id, now);
    return plaintext->sender_id == cipher_.get_selected_id() ? std::optional(plaintext->bytes) : std::nullopt;
  }

  void handle_sealed_message(const Connection& connection, const SealedMessage& message, Timestamp now) {
    const std::optional<ByteView> plaintext = open_message(connection, {}, message.bytes, now);
    const auto content = Decoder(plaintext.value_or(ByteView{})).decode_value<SealedContent>();
    if (!content) return;
    std::visit(Overloaded{[&](const AudioMessage& audio) {
                            if (&connection != this->primary_ || !audio_.accept_message(audio)) return;
                            observer_.handle_audio(audio.index, audio.payload, now);
                          },
                          [&](const ChannelSegment& segment) { channels_->handle_segment(segment, now); },
                          [&](const ChannelAcknowledgment& acknowledgment) {
                            channels_->handle_acknowledgment(acknowledgment, now);
                          },
                          [&](const auto& /*other*/) { handle_role_content(*content, now); }},
               *content);
  }

  void restart_channels(Duration round_trip, Timestamp now) {
    channels_->get_sender().restart_transmission(round_trip, now);
  }

  [[nodiscard]] Timestamp get_channel_timeout() const {
    return std::min(channels_->get_change_time(), can_seal() ? channels_->get_next_timeout() : kNever);
  }

  void handle_channel_timeout(Timestamp now) {
    if (now < get_channel_timeout()) return;
    report_channel_changes(now);
    if (!can_seal()) return;
    if (auto acknowledgment = channels_->get_receiver().poll_acknowledgment(now)) {
      send_sealed_message(PeerChannel::control, std::move(*acknowledgment), now);
    }
    while (const auto segment = channels_->get_sender().poll_segment(now)) {
      send_sealed_message(PeerChannel::bulk, *segment, now);
    }
  }

  /// Sends a delayed acknowledgment on the stream, where the Close cannot overtake it.
  void flush_channel_acknowledgment(Timestamp now) {
    ChannelReceiver& receiver = channels_->get_receiver();
    if (receiver.get_next_timeout() == kNever) return;
    send_sealed_message(PeerChannel::reliable, receiver.poll_acknowledgment(receiver.get_next_timeout()).value(), now);
  }

  /// Tells the application of each channel whose bytes were not all acknowledged.
  void close_channels(Timestamp now) {
    channels_->close_streams();
    report_channel_changes(now);
  }

 private:
  void report_channel_changes(Timestamp now) {
    const ChannelSet changed_channels = channels_->take_changed_channels();
    for (ChannelNumber channel = 0; channel < kChannelCount; ++channel) {
      if (changed_channels[channel]) observer_.handle_channel_change(channel, now);
    }
  }

  EndpointObserver& observer_;
  PeerCipher cipher_;
  AudioChannel audio_;
  std::shared_ptr<ReliableChannels> channels_ = std::make_shared<ReliableChannels>(Connection::kRole);
  Encoder content_encoder_;
  ByteVector opened_message_;
  std::optional<std::uint64_t> mismatched_id_;  // The last instance whose key share was invalid.
};

}  // namespace vuora
