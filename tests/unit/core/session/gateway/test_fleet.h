#pragma once

// Several TestGateways and the successive instances of one session's ends, with their faults.

#include <algorithm>
#include <map>
#include <set>

#include "core/session/endpoint/desktop/observed_desktop.h"
#include "core/session/endpoint/recording_observers.h"
#include "core/session/gateway/test_gateway.h"

namespace vuora {

class TestFleet;

/// The sockets and the process of one instance of an end.
class FleetEnd : public EndpointIo {
 public:
  explicit FleetEnd(TestFleet& fleet) : fleet_(fleet) {}

  /// Resets its connections and stops it for good.
  void kill_process();
  [[nodiscard]] bool is_killed() const { return is_killed_; }
  [[nodiscard]] std::size_t get_connection_count() const { return dials_.size(); }
  [[nodiscard]] bool has_connection(GatewayId gateway_id) const {
    return std::ranges::any_of(dials_,
                               [gateway_id](const auto& entry) { return entry.second.gateway_id == gateway_id; });
  }
  /// Stops its current streams to `gateway_id` for `duration`. New ones pass.
  void stall_streams(GatewayId gateway_id, Duration duration);
  /// Resets them at this end only, as a NAT does that has forgotten them.
  void reset_streams(GatewayId gateway_id);

  std::size_t dial_count = 0;
  bool is_paused = false;
  bool is_link_down = false;
  bool is_tunnelled = false;         // Its datagrams travel in its streams.
  bool are_streams_stalled = false;  // As in TCP's back-off. Datagrams still pass.
  Duration suspended_duration{};
  std::size_t max_sent_datagram_size = SIZE_MAX;    // A larger one is dropped.
  std::optional<GatewayId> unreachable_gateway_id;  // New dials to it get no answer.
  std::set<GatewayId> refusing_gateway_ids;         // New dials to them fail at once.

 private:
  friend class TestFleet;

  struct Dial {
    GatewayId gateway_id = 0;
    Token token;
    TestEndpoint* endpoint = nullptr;  // Set once the dial has reached its gateway.
  };

  void open_connection(ConnectionHandle connection_handle, const std::string& address, const Token& token,
                       DialRequest request) override;
  [[nodiscard]] std::optional<ConnectionError> get_dial_error(ConnectionHandle /*connection_handle*/) const override {
    return ConnectionError::connect_timeout;
  }
  void close_connection(ConnectionHandle connection_handle) override;
  void send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) override;
  [[nodiscard]] std::size_t get_unsent_size(ConnectionHandle connection_handle) const override;
  [[nodiscard]] Duration get_stream_silence(ConnectionHandle connection_handle) const override;
  void send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool is_tunnelled) override;
  [[nodiscard]] EndpointIo& get_sockets(ConnectionHandle connection_handle) {
    return *dials_.at(connection_handle).endpoint;
  }

  TestFleet& fleet_;
  Endpoint* endpoint_ = nullptr;
  std::map<ConnectionHandle, Dial> dials_;
  bool is_killed_ = false;
};

struct FleetDesktop final : FleetEnd, RecordingDesktop {
  using FleetEnd::FleetEnd;

  /// Submits a keyframe if one is granted. `size` is 0 for a tick without a change.
  FrameIndex submit_frame(std::size_t size, Timestamp now);
  void handle_frames_lost(const LossNotice& notice, Timestamp now) override;
  void handle_channel_change(std::uint32_t channel, Timestamp /*now*/) override { changed_channels.push_back(channel); }

  std::unique_ptr<DesktopSession> session;
  std::shared_ptr<std::uint8_t> region;
  std::vector<std::size_t> frame_sizes{1'000};  // Repeated at 60 Hz from the first grant on. Empty for no stream.
  std::map<FrameIndex, std::size_t> submitted_sizes;
  std::multimap<FrameIndex, LossReason> loss_reasons;
  std::vector<std::uint32_t> changed_channels;
  std::size_t answered_grant_count = 0;
  bool answers_losses = false;                // With a frame, inside the callback.
  std::vector<std::string> observer_changes;  // Such as "7 present", "7 has_input" or "7 absent".
  std::vector<SessionId> observer_audio_senders;
};

struct FleetClient final : FleetEnd, RecordingClient {
  using FleetEnd::FleetEnd;

  void handle_frame_outcome(const FrameOutcome& outcome, Timestamp /*now*/) override {
    loss_reasons.emplace(outcome.index, outcome.loss_reason);
    if (!outcome.loss_reason) last_age = outcome.age;
  }

  std::unique_ptr<ClientSession> session;
  std::multimap<FrameIndex, std::optional<LossReason>> loss_reasons;  // Unset for a shown frame.
  Duration last_age{};
};

class TestFleet {
 public:
  explicit TestFleet(GatewayId gateway_count, std::size_t max_sessions = GatewayCoreConfig{}.max_sessions);

  /// `region` is the memory of its state file, if it has one.
  FleetDesktop& start_desktop(std::shared_ptr<std::uint8_t> region = nullptr);
  /// By default it is the user's.
  FleetClient& start_client(const std::optional<Token>& token = std::nullopt);
  void run_for(Duration duration);

  /// A cut drops datagrams, and delays dials and stream messages until it ends.
  void set_gateway_cut(GatewayId gateway_id, bool is_cut) { hosts_.at(gateway_id).is_cut = is_cut; }
  void reset_streams(GatewayId gateway_id);
  [[nodiscard]] TestGateway& get_gateway(GatewayId gateway_id) { return hosts_.at(gateway_id).gateway; }
  [[nodiscard]] Timestamp get_time() const { return hosts_.front().gateway.get_time(); }
  /// Returns the newest ClientRecord of each connection in any gateway's ledger.
  [[nodiscard]] std::map<ConnectionId, ClientRecord> merge_client_records() const;

  std::vector<std::string> seed_addresses;  // Of the next end that starts.
  ByteVector broker_secret;                 // Of the same.
  Duration wall_clock_error{};              // Of the same.
  bool admits_observers = false;            // Of the same.
  Duration gateway_clock_error{};
  Duration desktop_delay{};  // One way.
  Duration client_delay{};

 private:
  friend class FleetEnd;

  struct Link {
    Link(TestGateway& gateway, FleetEnd& owner) : endpoint(gateway), end(owner) {}

    TestEndpoint endpoint;
    FleetEnd& end;
    Duration delay{};
    Timestamp stall_start_time;
    Timestamp stall_end_time;
    std::deque<std::pair<Timestamp, TestPacket>> packets;  // With their arrival times.
  };

  struct Host {
    explicit Host(const GatewayCoreConfig& config) : gateway(config) {}

    TestGateway gateway;
    std::deque<Link> links;  // By StreamId.
    bool is_cut = false;
  };

  [[nodiscard]] EndpointConfig create_config(Role role, const FleetEnd& end) const;
  [[nodiscard]] static bool is_blocked(const Host& host, const FleetEnd& end);
  void spread_loads();
  void run_end(FleetEnd& end);
  void run_host(Host& host) const;

  BufferPool pool_;
  std::deque<Host> hosts_;

 public:
  std::deque<FleetDesktop> desktops;
  std::deque<FleetClient> clients;
};

}  // namespace vuora
