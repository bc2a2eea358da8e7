#pragma once

#include <deque>
#include <functional>
#include <map>
#include <random>

#include "core/transport/path_receiver.h"
#include "core/transport/path_sender.h"

namespace vuora {

/// A datagram that the gateway's kernel accepted.
struct WireDatagram {
  Timestamp send_time;
  ByteVector bytes;
  Route route;
  Timestamp due_time;  // When the link delivers it, before any extra delay.

  [[nodiscard]] DatagramType get_type() const { return load_header<GatewayHeader>(bytes).get_type(); }
  [[nodiscard]] WireBytes get_wire_size() const { return route.compute_wire_size(bytes.size()); }
  [[nodiscard]] bool has_fragment() const { return is_fragment_type(get_type()); }
  [[nodiscard]] bool is_fragment(std::size_t fragment_index) const {
    return has_fragment() &&
           load_header<FragmentHeader>(ByteView(bytes).subspan(sizeof(GatewayHeader))).fragment_index == fragment_index;
  }
};

/// A test may change these at any time.
struct PathConditions {
  WireRate capacity = WireRate::from_mbps(50);
  Duration delay = 10ms;
  Duration jitter{};
  Duration queue_limit = 100ms;
  double loss_rate = 0;  // In both directions.
  bool blocks_udp = false;
  bool drops_segmented_sends = false;
  Duration tunnel_lag{};                             // Added to the delay of the client's tunnelled datagrams.
  std::size_t max_accepted_size = kMaxDatagramSize;  // The gateway's kernel refuses a larger datagram.
  std::size_t max_datagram_size = kMaxDatagramSize;  // The link drops a larger datagram, in both directions.
  SocketAddress client_address{.port = 1};
  QuicId quic_id = 0;  // Of the datagrams that are not tunnelled.
  std::uint32_t socket_drop_count = 0;
  std::function<bool(const WireDatagram&)> should_drop;
  std::function<Duration(const WireDatagram&)> get_extra_delay;
  /// If set, it receives the gateway's datagrams in place of the link.
  std::function<void(const WireDatagram&)> intercept_datagram;
  /// Returns how many datagrams of a burst the gateway's kernel accepts.
  std::function<std::size_t(std::size_t)> get_accepted_count;
};

/// A PathSender and a PathReceiver on a virtual clock, with control over each datagram between them. It plays both
/// sessions: it queues frames, and sends a message in each direction every 100 ms.
class TestPath final : PathSender::Observer, PathReceiver::Observer {
 public:
  explicit TestPath(PathConditions initial_conditions = {}, const TransportConfig& config = {}, std::uint64_t seed = 1);

  /// Activates the path of a session that starts now.
  void activate_path(PathEstimate carried = {}) { sender.activate_path(carried, now); }
  /// Validates and activates the path, and runs until its first probes are done.
  void connect_path();
  /// Queues a frame with a body of `size` random bytes, at least 8, and returns its index.
  FrameIndex send_frame(std::size_t size);
  void send_client_message(ByteView message);
  /// Starts such a frame and queues `message`, as a gateway does with the input of one tick, and sends one burst.
  FrameIndex send_frame_with_message(std::size_t size, ByteView message);
  /// Sends 60 frames per second.
  void stream_frames(std::size_t size, Duration duration);
  void advance_time(Duration duration);
  /// Puts `datagram` on the link to the client.
  void forward_datagram(WireDatagram& datagram);
  /// Runs for a frame deadline, and on until the client has covered every datagram.
  void drain_path();
  [[nodiscard]] Traffic get_confirmed_loss() const { return counters.confirmed.covered - counters.confirmed.received; }

  static const ChannelSecrets kClientSecrets;
  static constexpr SessionId kSessionId = 7;

  PathConditions conditions;
  Timestamp now{1'000s};
  BufferPool pool;
  TransportCounters counters;
  PathSender sender;
  PathReceiver receiver;
  std::vector<WireDatagram> sent_datagrams;
  ByteVector last_client_datagram;
  int client_datagram_count = 0;
  Traffic dropped;
  bool permits_segmentation = true;  // Of the last burst.
  std::vector<FrameTransfer> transfers;
  std::map<FrameIndex, Duration> frame_delays;  // Of intact frames, beyond the link's delay.
  std::vector<ByteVector> received_messages;
  std::vector<ByteVector> client_messages;  // At the sender, except heartbeats.

 private:
  struct SentFrame {
    Timestamp capture_time;
    ByteVector body;
  };

  void handle_frame_released(const FrameTransfer& transfer) override { transfers.push_back(transfer); }
  void handle_frame_body(PooledBuffer body, Timestamp client_time) override;
  void handle_messages(ByteView messages, Timestamp arrival_time, Timestamp client_time) override;
  void send_datagram(ByteView datagram, bool is_tunnelled) override;

  /// Returns when the next work is due.
  Timestamp run_due_work();
  void send_burst(TrafficClass traffic_class);
  bool draw_loss() { return std::bernoulli_distribution(conditions.loss_rate)(random_); }

  std::mt19937_64 random_;
  std::multimap<Timestamp, std::function<void()>> deliveries_;
  std::deque<Frame> queued_frames_;
  std::map<FrameIndex, SentFrame> undelivered_frames_;
  FrameIndex next_frame_index_ = 0xffff'fff0;  // The 32-bit frame number wraps around within each test.
  ByteVector output_ = ByteVector(kMaxBurstSize);
  Timestamp heartbeat_time_ = now;
  Timestamp link_idle_time_;
  Timestamp last_arrival_time_;
};

}  // namespace vuora
