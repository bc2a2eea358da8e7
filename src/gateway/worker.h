#pragma once

#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "base/prefetch.h"
#include "gateway/poller.h"
#include "gateway/stream_socket.h"
#include "io/udp_socket.h"
#include "session/gateway/gateway_shard.h"

namespace vuora {

/// One sending thread: it drives a GatewayShard with a UDP socket and the TCP streams of the shard's sessions.
/// The public methods are for other threads.
class Worker final : private GatewayIo {
 public:
  Worker(GatewayCore& core, std::size_t shard_index, FileDescriptor udp_socket, std::unique_ptr<GatewayTracer> tracer);
  /// Waits until every session has closed.
  ~Worker() override;

  void add_connection(AcceptedConnection connection);
  void collect_status(GatewayStatus& status);
  /// Starts closing every session. The thread ends when they have closed.
  void request_stop();

 private:
  struct Stream {
    StreamId id = 0;  // A serial number in the upper half, and the descriptor in the lower half.
    StreamSocket socket;
    bool has_ended = false;  // The end of the stream is waiting to be read, and raises no further event.
    SocketAddress local_address;
  };

  Timestamp send_bursts(std::span<OutgoingBurst> bursts) override;
  void send_stream_message(StreamId stream_id, ByteView message) override;
  bool is_stream_writable(StreamId stream_id) override;
  void close_stream(StreamId stream_id) override;

  std::future<void> post_task(std::packaged_task<void()> task);
  void run_tasks();
  void run_loop();
  void handle_event(const epoll_event& event, Timestamp now);
  void open_stream(AcceptedConnection connection);
  void read_datagrams();
  void schedule_read(const Stream& stream, Timestamp now);
  void read_streams();
  void deliver_record(const Stream& stream, StreamRecord record, Timestamp now);
  void flush_streams(Timestamp now);
  void remove_stream(Stream& stream, Timestamp now);
  [[nodiscard]] Stream* find_stream(StreamId stream_id);

  BufferPool pool_;
  std::unique_ptr<GatewayTracer> tracer_;
  GatewayShard shard_;
  Poller poller_;
  Timestamp wake_time_;
  bool is_stopping_ = false;
  EnumArray<Rejection, std::uint64_t> rejection_counts_;

  FileDescriptor udp_socket_;
  bool is_wildcard_bound_;
  UdpReceiver udp_receiver_;
  UdpSender udp_sender_;
  std::vector<OutgoingSegments> udp_batch_;
  std::uint32_t udp_drop_count_ = 0;

  std::vector<std::unique_ptr<Stream>> streams_;  // By descriptor.
  std::uint32_t stream_serial_ = 0;
  IndexedQueue<Timestamp> readable_streams_;  // By descriptor.
  IndexedQueue<Timestamp> paused_streams_;    // Readable, but over their input rate limit.
  std::vector<StreamId> unflushed_stream_ids_;
  std::deque<std::pair<Timestamp, StreamId>> lingering_streams_;
  ByteVector read_buffer_;

  FileDescriptor task_event_;
  std::mutex task_mutex_;
  std::vector<std::packaged_task<void()>> tasks_;
  std::jthread thread_;
};

}  // namespace vuora
