#pragma once

#include <deque>
#include <map>

#include "core/protocol/codec.h"
#include "core/protocol/frame.h"
#include "core/session/endpoint/common/end_to_end_cipher.h"
#include "core/session/endpoint/desktop/desktop_session.h"

namespace vuora {

/// One gateway as a desktop sees it, with a client attached.
struct FakeGateway {
  bool is_paused = false;
  Duration read_delay{};  // How long each of the desktop's records waits in `inbox`.
  std::optional<ConnectionError> connection_error;
  Availability availability = Availability::available;
  std::optional<AttachedClient> client;  // `instance_age` is the age at time 0.
  BatchDelays batch_delays;
  std::deque<GatewayToDesktop> outbox;
  Encoder encoder;  // Owns the payload of a EndToEndMessage in `outbox`.

  int dial_count = 0;
  std::vector<Activate> activations;
  std::vector<FrameDescriptor> frames;
  std::vector<LossNotice> notices;
  std::vector<std::uint64_t> cursor_indexes;
  std::vector<std::uint64_t> attached_cursor_indexes;  // Of the updates in a FrameHeader.
  std::vector<GatewayRecord> stored_records;
  std::vector<DetachClient> detachments;
  std::optional<FrameIndex> end_index;
  int renewal_count = 0;

  ConnectionHandle connection_handle = 0;
  bool is_handshake_complete = false;
  std::deque<std::pair<Timestamp, ByteVector>> inbox;  // With their send times.
  std::optional<Timestamp> heartbeat_time;
  bool has_desktop_key_share = false;
  std::optional<std::uint64_t> key_share_instance_id;  // Of the client whose key share this connection has carried.
};

/// Drives a DesktopSession on a virtual clock. A gateway's address is its id in decimal.
class FakeFleet : public EndpointIo {
 public:
  static constexpr Duration kClockOffset = 500s;

  explicit FakeFleet(GatewayId gateway_count);

  [[nodiscard]] FakeGateway& get_gateway(GatewayId gateway_id) { return gateways_.at(gateway_id); }
  [[nodiscard]] std::vector<GatewayAddresses> list_addresses() const;
  [[nodiscard]] Timestamp get_time() const { return now_; }
  /// Advances the clock without running the session.
  void skip_time(Duration duration) { now_ += duration; }
  void run_session(DesktopSession& session, Duration duration);
  /// Returns the cipher of a client instance. The desktop must have sent its key share.
  [[nodiscard]] EndToEndCipher& get_client_cipher(std::uint64_t instance_id);

  void open_connection(ConnectionHandle connection_handle, const std::string& address, const Token& token,
                       DialRequest request) override;
  void close_connection(ConnectionHandle connection_handle) override;
  void send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) override;
  [[nodiscard]] std::size_t get_unsent_size(ConnectionHandle connection_handle) const override;
  void send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool is_tunnelled) override;

  ByteVector broker_secret;  // Of the fake clients.

 private:
  [[nodiscard]] GatewayId find_gateway_id(ConnectionHandle connection_handle) const;
  /// Names the best-ranked gateway that qualifies.
  [[nodiscard]] Referral refer_session(const ReferralRequest& request) const;
  void run_gateway(GatewayId gateway_id, DesktopSession& session);
  void handle_record(GatewayId gateway_id, ByteView record);
  void handle_end_to_end_message(FakeGateway& gateway, const EndToEndMessage& message);
  void send_key_share(FakeGateway& gateway, DesktopSession& session);
  void send_update(FakeGateway& gateway) const;

  std::vector<FakeGateway> gateways_;
  Timestamp now_;
  SessionId session_id_ = 0;
  KeyShare desktop_key_share_;
  std::map<std::uint64_t, EndToEndCipher> client_ciphers_;
};

}  // namespace vuora
