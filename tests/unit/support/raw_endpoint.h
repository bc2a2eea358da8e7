#pragma once

#include "core/protocol/codec.h"
#include "core/protocol/messages.h"
#include "platform/io/record_stream.h"
#include "platform/io/tls_handshake.h"
#include "support/wait_until.h"

namespace vuora {

/// An authenticated connection that sends whatever the test chooses.
class RawEndpoint {
 public:
  RawEndpoint(const SocketAddress& address, const Token& token)
      : connection_(connect_tls(address, token, kTestTimeout)) {}

  /// Sends `count` copies, unless earlier ones are still unsent. Hello has the same encoding in both roles.
  void send_messages(const DesktopToGateway& message, int count = 1, ByteView payload = {}) {
    if (records_.get_unsent_size() == 0) {
      const ByteView encoding = encoder_.encode_message(message);
      for (int index = 0; index < count; ++index) records_.queue_message(encoding, payload);
    }
    records_.flush_output();
  }

  void send_client_message(const ClientToGateway& message) {
    records_.queue_message(encoder_.encode_message(message), {});
    records_.flush_output();
  }

  /// Reads once, and returns whether the gateway has closed the connection.
  bool poll_close() {
    records_.receive_records(buffer_, [&](const StreamRecord& record) {
      messages.push_back(Decoder(record.body.get_bytes()).decode_value<GatewayToDesktop>().value());
    });
    return records_.has_failed();
  }

  [[nodiscard]] const Secret& get_datagram_secret() const { return connection_.secrets.datagram.send; }

  std::vector<GatewayToDesktop> messages;

 private:
  BufferPool pool_;
  Encoder encoder_;
  ByteVector buffer_ = ByteVector(4'096);
  TlsConnection connection_;
  RecordStream records_{std::move(connection_.socket), connection_.secrets.stream, buffer_.size(), pool_};
};

}  // namespace vuora
