#pragma once

// A real shard, desktops and clients on a virtual clock, joined by a network that holds every connection's keys. A test
// can therefore change or add any packet, and its receiver takes it as authentic.

#include <deque>
#include <functional>

#include "core/session/endpoint/client/client_session.h"
#include "core/session/endpoint/desktop/desktop_session.h"
#include "core/session/gateway/gateway_shard.h"
#include "support/gateway_fakes.h"

namespace vuora {

struct TestPacket {
  StreamId stream_id = 0;
  bool is_to_gateway = true;
  bool is_datagram = false;
  ByteVector bytes;            // A stream message, or a datagram's header and plaintext.
  bool is_stream_end = false;  // It has no bytes, and closes the stream.
};

class TestGateway;

/// The sockets and the application of one desktop or client.
class TestEndpoint final : public EndpointIo, public DesktopObserver, public ClientObserver {
 public:
  explicit TestEndpoint(TestGateway& gateway) : gateway_(gateway) {}

  Endpoint* endpoint = nullptr;
  StreamId stream_id = 0;  // Of the newest connection.
  bool is_tunnelled = false;
  PayloadRate max_rate_target;
  bool has_keyframe_grant = false;
  SessionEvent last_event;
  int renewal_request_count = 0;
  std::vector<Timestamp> capture_times;   // By frame index.
  std::vector<Duration> frame_latencies;  // Of the shown frames.

 private:
  void open_connection(ConnectionHandle connection_handle, const std::string& address, const Token& token,
                       DialRequest request) override;
  void close_connection(ConnectionHandle connection_handle) override;
  void send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) override;
  [[nodiscard]] std::size_t get_unsent_size(ConnectionHandle /*connection_handle*/) const override { return 0; }
  void send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool is_tunnelled) override;

  void handle_frame_outcome(const FrameOutcome& outcome, Timestamp now) override;
  void handle_keyframe_grant(const KeyframeGrant& /*grant*/, Timestamp /*now*/) override { has_keyframe_grant = true; }
  void handle_session_event(const SessionEvent& event, Timestamp /*now*/) override { last_event = event; }
  void handle_token_expiring(Timestamp /*now*/) override { ++renewal_request_count; }
  void handle_audio(const AudioFrame& /*frame*/, Timestamp /*now*/) override {}
  void handle_rate_target(PayloadRate target, Timestamp /*now*/) override {
    max_rate_target = std::max(max_rate_target, target);
  }
  void handle_frames_lost(const LossNotice& /*notice*/, Timestamp /*now*/) override {}
  void handle_input(ByteView /*payload*/, Timestamp /*now*/) override {}
  void handle_input_reset(Timestamp /*now*/) override {}
  void handle_cursor(ByteView /*payload*/, Timestamp /*now*/) override {}
  void handle_input_unconfirmed(std::uint64_t /*first_index*/, std::uint64_t /*count*/, Timestamp /*now*/) override {}

  TestGateway& gateway_;
  boost::unordered_flat_map<ConnectionHandle, StreamId> stream_ids_;
};

struct TestSession {
  explicit TestSession(TestGateway& gateway) : desktop_endpoint(gateway), client_endpoint(gateway) {}

  /// Submits a keyframe if one is granted, and otherwise a delta frame.
  void submit_frame(std::size_t size, Timestamp now);

  TestEndpoint desktop_endpoint;
  TestEndpoint client_endpoint;
  std::unique_ptr<DesktopSession> desktop;
  std::unique_ptr<ClientSession> client;
};

class TestGateway final : private GatewayIo {
 public:
  explicit TestGateway(const GatewayCoreConfig& config);

  TestSession& add_session();
  /// Adds a session object with one end for each of `tokens`.
  TestSession& add_endpoints(const std::vector<Token>& tokens);

  /// Advances the clock by `duration`, delivers the packets of the previous step, and fires the timers.
  void run_step(Duration duration);

  void send_packet(TestPacket packet) const { route_packet(std::move(packet)); }
  /// Delivers `packet` in the next step.
  void queue_packet(TestPacket packet);

  /// Resets a connection in the next step, after its packets are delivered.
  void reset_stream(StreamId stream_id) { closing_stream_ids_.push_back(stream_id); }

  [[nodiscard]] Timestamp get_time() const { return now_; }
  [[nodiscard]] GatewayCore& get_core() { return core_; }
  [[nodiscard]] GatewayShard& get_shard() { return shard_; }
  [[nodiscard]] FakePolicy& get_policy() { return policy_; }
  [[nodiscard]] const FakeLedger& get_ledger() const { return ledger_; }
  [[nodiscard]] GatewayStatus get_status() const;

  /// Takes each packet that is sent. A replacement may delay it.
  std::function<void(TestPacket)> route_packet = [this](TestPacket packet) { queue_packet(std::move(packet)); };
  /// Sees each packet before its delivery, and returns false to drop it.
  std::function<bool(TestPacket&)> filter_packet = [](TestPacket&) { return true; };

  /// Takes each sealed datagram of a desktop. If it drops them, the stream carries the desktop's messages unchanged.
  std::function<void(StreamId, ByteVector)> route_ingest_datagram = [](StreamId, const ByteVector&) {};

  std::function<SocketAddress(StreamId)> get_stream_address = [](StreamId) { return SocketAddress{}; };

  /// Sees each sealed datagram after its delivery to the gateway.
  std::function<void(ByteView)> observe_datagram = [](ByteView) {};

 private:
  friend class TestEndpoint;

  struct Connection {
    TestEndpoint* endpoint = nullptr;
    ConnectionHandle connection_handle = 0;
    TokenClaims claims;
    Secret key_secret{};     // At the time of the dial.
    ChannelSecrets secrets;  // The endpoint's.
    AeadCipher uplink_cipher;
    AeadCipher downconnection_cipher;
    std::uint32_t uplink_nonce = 0;
    bool is_open_at_endpoint = true;
    bool is_open_at_gateway = true;
  };

  Timestamp send_bursts(std::span<OutgoingBurst> bursts) override;
  void send_stream_message(StreamId stream_id, ByteView message) override;
  void send_ingest_datagram(StreamId stream_id, const SocketAddress& /*address*/, ByteView datagram) override {
    desktop_datagrams_.emplace_back(stream_id, ByteVector(datagram.begin(), datagram.end()));
  }
  SocketAddress get_peer_address(StreamId stream_id) override { return get_stream_address(stream_id); }
  bool is_stream_writable(StreamId /*stream_id*/) override { return true; }
  void close_stream(StreamId stream_id) override;

  /// Throws if the shard may no longer use `stream_id`, for which a worker would have no socket.
  Connection& get_open_connection(StreamId stream_id);
  void accept_connections();
  void deliver_to_gateway(Connection& connection, TestPacket& packet);
  void deliver_to_endpoint(Connection& connection, TestPacket& packet);

  Timestamp now_{1h};
  FakePolicy policy_;
  FakeLedger ledger_;
  BufferPool pool_{0};  // Caches nothing, so that ASan sees each release.
  GatewayCore core_;
  GatewayShard shard_;
  std::deque<Connection> connections_;  // By StreamId.
  std::size_t accepted_count_ = 0;
  std::vector<TestPacket> packets_;
  std::vector<std::pair<StreamId, ByteVector>> desktop_datagrams_;
  std::vector<StreamId> closing_stream_ids_;
  std::deque<TestSession> sessions_;
};

}  // namespace vuora
