#pragma once

#include <deque>
#include <future>
#include <mutex>

#include "core/base/prefetch.h"
#include "core/session/gateway/gateway_shard.h"
#include "gateway/data_plane/flood_filter.h"
#include "gateway/data_plane/ingest_socket.h"
#include "gateway/data_plane/pool_trimmer.h"
#include "gateway/data_plane/stream_socket.h"
#include "gateway/data_plane/tcp_statistics.h"
#include "gateway/data_plane/wake_policy.h"
#include "gateway/webtransport/webtransport_shard.h"
#include "platform/io/epoll.h"
#include "platform/io/event_counter.h"
#include "platform/io/udp_socket.h"

namespace vuora {

/// Drives a GatewayShard with a UDP socket for each role, and the TCP streams of the shard's sessions.
class Worker final : private GatewayIo {
 public:
  /// The wake time of a worker that has work left. Any other time may be delayed by moderation.
  static constexpr Timestamp kNoWait{};

  /// `tracer` and `quic_router` may be null.
  Worker(GatewayCore& core, std::size_t shard_index, FileDescriptor udp_socket, FileDescriptor ingest_socket,
         std::unique_ptr<GatewayTracer> tracer, QuicRouter* quic_router = nullptr);

  // For one thread at a time.

  /// Reads pending input and sends what is due, without blocking. The returned counts exclude floods, with which one
  /// peer could otherwise delay every session.
  EventCounts run_iteration();
  [[nodiscard]] Timestamp get_wake_time() const { return wake_time_; }
  /// These descriptors are readable while input is pending. Clients' datagrams and high-rate streams are deferrable.
  [[nodiscard]] int get_urgent_descriptor() const { return urgent_epoll_.get_descriptor(); }
  [[nodiscard]] int get_deferrable_descriptor() const { return deferrable_epoll_.get_descriptor(); }

  // For other threads.

  void add_connection(AcceptedConnection connection);
  void collect_status(GatewayStatus& status);
  void check_access(std::optional<SessionId> session_id);
  /// Starts closing every session.
  void request_stop();
  void wait_until_stopped() const { has_stopped_.wait(false); }

 private:
  struct Stream {
    StreamId id = 0;  // A serial number in the upper half, and the descriptor in the lower half.
    StreamSocket socket;
    bool has_ended = false;  // The end of the stream is waiting to be read, and raises no further event.
    bool is_deferrable = false;
    Timestamp event_charge_time;  // Each counted event advances it.
    SocketAddress local_address;
    std::optional<SessionId> client_session_id;  // Unset for a desktop.
  };

  Timestamp send_bursts(std::span<OutgoingBurst> bursts) override;
  void send_stream_message(StreamId stream_id, ByteView message) override;
  void send_ingest_datagram(StreamId stream_id, const SocketAddress& address, ByteView datagram) override {
    ingest_socket_.queue_datagram(datagram, address, find_stream(stream_id)->local_address);
  }
  bool is_stream_writable(StreamId stream_id) override;
  [[nodiscard]] SocketAddress get_peer_address(StreamId stream_id) override {
    return find_stream(stream_id)->socket.get_peer_address();
  }
  [[nodiscard]] SegmentCounts read_segment_counts(StreamId stream_id) override {
    return read_tcp_segment_counts(find_stream(stream_id)->socket.get_descriptor());
  }
  [[nodiscard]] QuicControlCounters take_quic_control(QuicId quic_id) override {
    return webtransport_->take_quic_control(quic_id);
  }
  void expect_input(StreamId stream_id, std::size_t size) override {
    find_stream(stream_id)->socket.expect_input(size);
  }
  void close_stream(StreamId stream_id) override;

  std::future<void> post_task(std::packaged_task<void()> task);
  void run_tasks();
  std::size_t handle_events(Epoll& epoll);
  void handle_event(const epoll_event& event, Timestamp now);
  void open_stream(AcceptedConnection connection);
  void read_datagrams();
  void read_ingest_datagrams();
  void update_flood_filter(Timestamp now);
  void charge_event(Stream& stream, Timestamp now);
  void schedule_read(const Stream& stream, Timestamp now);
  [[nodiscard]] Epoll& get_epoll(const Stream& stream) {
    return stream.is_deferrable ? deferrable_epoll_ : urgent_epoll_;
  }
  void update_epoll(Stream& stream);
  void read_streams(StreamClass stream_class);
  StreamRead read_stream(Stream& stream);
  void deliver_record(const Stream& stream, StreamRecord record, Timestamp now);
  void flush_streams(Timestamp now);
  void remove_stream(Stream& stream, Timestamp now);
  [[nodiscard]] Stream* find_stream(StreamId stream_id);

  BufferPool pool_;
  PoolTrimmer pool_trimmer_;
  std::unique_ptr<GatewayTracer> tracer_;
  GatewayShard shard_;
  Epoll urgent_epoll_;
  Epoll deferrable_epoll_;
  std::array<epoll_event, 1'024> events_{};
  std::size_t flood_event_count_ = 0;   // In this call of handle_events.
  std::size_t ingest_event_count_ = 0;  // The same, for the datagrams of desktops.
  bool has_input_ = false;              // In this iteration.
  bool has_heavy_input_ = false;        // The same.
  Timestamp iteration_time_;
  Timestamp wake_time_;
  bool is_stopping_ = false;
  EnumArray<Rejection, std::uint64_t> rejection_counts_;

  FileDescriptor udp_socket_;
  bool is_wildcard_bound_;
  FloodFilter flood_filter_;
  UdpReceiver udp_receiver_;
  UdpSender udp_sender_;
  std::vector<OutgoingSegments> udp_batch_;
  std::uint32_t udp_drop_count_ = 0;
  bool has_unread_datagrams_ = false;
  IngestSocket ingest_socket_;
  std::optional<WebTransportShard> webtransport_;

  std::vector<std::unique_ptr<Stream>> streams_;  // By descriptor.
  std::uint32_t stream_serial_ = 0;
  int heavy_stream_count_ = 0;
  IngestQueue readable_streams_;            // By descriptor.
  IndexedQueue<Timestamp> paused_streams_;  // Readable, but over their input rate limit.
  std::vector<StreamId> unflushed_stream_ids_;
  std::deque<std::pair<Timestamp, StreamId>> lingering_streams_;
  ByteVector read_buffer_;

  EventCounter task_event_;
  std::mutex task_mutex_;
  std::vector<std::packaged_task<void()>> tasks_;
  std::atomic_flag has_stopped_;
};

}  // namespace vuora
