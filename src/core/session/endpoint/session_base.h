#pragma once

#include "core/session/endpoint/audio_channel.h"
#include "core/session/endpoint/session_connections.h"

namespace vuora {

/// Throws InputError if `payload` exceeds kMaxApplicationMessageSize.
inline void check_message_size(ByteView payload) {
  if (payload.size() <= kMaxApplicationMessageSize) return;
  throw InputError("payload size must be at most " + std::to_string(kMaxApplicationMessageSize) + " bytes, got " +
                   std::to_string(payload.size()));
}

/// The traffic between the two ends of a session that is the same in both directions.
template <typename Interface, typename Link>
class SessionBase : public SessionConnections<Interface, Link> {
 public:
  void send_audio(ByteView payload, Timestamp now) final {
    check_message_size(payload);
    const AudioMessage message = audio_.create_message(payload);
    if (this->primary_ != nullptr) send_audio_message(message, now);
  }

 protected:
  SessionBase(const EndpointConfig& config, EndpointIo& io, EndpointObserver& observer, Timestamp now)
      : SessionConnections<Interface, Link>(config, io, observer, now),
        observer_(observer),
        audio_(static_cast<std::uint32_t>(this->get_instance_id())) {}

  /// Called only while there is a primary.
  virtual void send_audio_message(const AudioMessage& message, Timestamp now) = 0;

  void handle_audio(const Link& link, const AudioMessage& message, Timestamp now) {
    if (&link == this->primary_ && audio_.accept_message(message))
      observer_.handle_audio(message.index, message.payload, now);
  }

 private:
  EndpointObserver& observer_;
  AudioChannel audio_;
};

}  // namespace vuora
