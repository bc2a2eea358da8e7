// Measures one stage of a gateway on one thread that never sleeps; see journal/send-path.md.
// Usage: stage_cost SCENARIO STAGE, where STAGE is a value of the enum Stage.
// Each sending stage includes `seal`. The other end runs on the same thread, outside the measured time.

#include <fmt/core.h>
#include <liburing.h>
#include <poll.h>

#include <deque>

#include "core/protocol/frame.h"
#include "cpu_time.h"
#include "experiment.h"
#include "platform/io/address.h"
#include "platform/io/epoll.h"
#include "platform/io/record_stream.h"
#include "platform/io/socket_option.h"
#include "platform/io/tcp_socket.h"
#include "traffic.h"

namespace vuora {

VUORA_ENUM(Stage, ingest, udp_ingest, udp_ingest_acknowledged, seal, sendmmsg, sendmmsg_zerocopy, io_uring,
           io_uring_zerocopy);

namespace {

constexpr Duration kTrafficDuration = 3s;
/// What one of a full gateway's four workers finds on a wake-up.
constexpr std::size_t kFramesPerBatch = 6;
constexpr unsigned kRingSize = 1'024;

std::vector<TrafficBurst> list_bursts(const Scenario& scenario, std::span<const OfferedFrame> frames) {
  std::vector<TrafficBurst> bursts;
  for (OfferedFrame frame : frames) {
    while (frame.size > 0) bursts.push_back(take_burst(scenario, frame));
  }
  return bursts;
}

WireBytes sum_wire_sizes(std::span<const OfferedFrame> frames) {
  WireBytes size;
  for (const OfferedFrame& frame : frames) size += compute_sealed_wire_size(frame.size);
  return size;
}

class CpuStopwatch {
 public:
  void measure_call(const auto& function) {
    elapsed_ -= read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    function();
    elapsed_ += read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  }
  [[nodiscard]] Duration get_elapsed() const { return elapsed_; }

 private:
  Duration elapsed_{};
};

/// Replaces sendmmsg with one io_uring_enter call, on a registered socket.
class RingSender {
 public:
  RingSender(int socket, bool is_zero_copy) : is_zero_copy_(is_zero_copy) {
    errno = -io_uring_queue_init(kRingSize, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    check_system_call(-errno, "create io_uring");
    errno = -io_uring_register_files(&ring_, &socket, 1);
    check_system_call(-errno, "register socket with io_uring");
  }
  RingSender(const RingSender&) = delete;
  ~RingSender() { io_uring_queue_exit(&ring_); }

  /// Returns once the kernel has released the buffers.
  int send_messages(std::span<mmsghdr> messages) {
    for (mmsghdr& message : messages) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      if (entry == nullptr) throw std::length_error("a batch exceeds kRingSize");
      (is_zero_copy_ ? io_uring_prep_sendmsg_zc : io_uring_prep_sendmsg)(entry, 0, &message.msg_hdr, 0);
      io_uring_sqe_set_flags(entry, IOSQE_FIXED_FILE);
    }
    const unsigned completion_count = messages.size() * (is_zero_copy_ ? 2 : 1);
    while (io_uring_cq_ready(&ring_) < completion_count) io_uring_submit_and_wait(&ring_, completion_count);
    io_uring_cq_advance(&ring_, completion_count);
    return static_cast<int>(messages.size());
  }

 private:
  io_uring ring_{};
  bool is_zero_copy_;
};

class SendStage {
 public:
  SendStage(const Scenario& scenario, Stage stage)
      : scenario_(scenario), stage_(stage), sealer_(scenario.sessions.size()), sender_(create_send_call()) {}

  void process_frames(std::span<const OfferedFrame> frames, CpuStopwatch& stopwatch) {
    const std::vector<TrafficBurst> bursts = list_bursts(scenario_, frames);
    stopwatch.measure_call([&] {
      const std::span<OutgoingSegments> batch = sealer_.seal_bursts(bursts);
      if (stage_ != Stage::seal) sender_.send_batch(sealer_.get_socket(), batch);
      if (stage_ == Stage::sendmmsg_zerocopy) drain_error_queue(sealer_.get_socket());
    });
    if (stage_ != Stage::seal && sealer_.drain_receiver() != sum_wire_sizes(frames)) {
      throw std::runtime_error("the receiver did not get every datagram");
    }
  }

 private:
  UdpSender::SendCall create_send_call() {
    if (stage_ == Stage::seal || stage_ == Stage::sendmmsg) return ::sendmmsg;
    if (stage_ == Stage::sendmmsg_zerocopy) {
      set_socket_option(sealer_.get_socket(), SOL_SOCKET, SO_ZEROCOPY, 1);
      return [](int socket, mmsghdr* messages, unsigned count, int flags) {
        return ::sendmmsg(socket, messages, count, flags | MSG_ZEROCOPY);
      };
    }
    const auto ring = std::make_shared<RingSender>(sealer_.get_socket(), stage_ == Stage::io_uring_zerocopy);
    return [ring](int, mmsghdr* messages, unsigned count, int) { return ring->send_messages({messages, count}); };
  }

  const Scenario& scenario_;
  Stage stage_;
  BurstSealer sealer_;
  UdpSender sender_;
};

/// Polls and reads one TCP connection for each session.
class IngestStage {
 public:
  explicit IngestStage(std::size_t session_count) {
    const FileDescriptor listener = open_tcp_listener(resolve_address("127.0.0.1:0"));
    while (desktops_.size() < session_count) {
      desktops_.emplace_back(start_tcp_connect(get_local_address(listener.get())), ChannelSecrets{}, 0, pool_);
      std::ignore = wait_for_socket(listener.get(), POLLIN, kNever);
      const int socket = check_system_call(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK), "accept");
      streams_.try_emplace(socket, FileDescriptor(socket), ChannelSecrets{}, kMaxFrameBodySize, pool_);
      epoll_.change_interest(EPOLL_CTL_ADD, socket, EPOLLIN);
    }
  }

  void process_frames(std::span<const OfferedFrame> frames, CpuStopwatch& stopwatch) {
    for (const OfferedFrame& frame : frames) {
      desktops_[frame.session_id].queue_message({}, ByteView(payload_).first(std::min(frame.size, payload_.size())));
    }
    for (std::size_t record_count = 0; record_count < frames.size();) {
      for (const OfferedFrame& frame : frames) desktops_[frame.session_id].flush_output();
      stopwatch.measure_call([&] {
        for (const epoll_event& event : epoll_.read_events(events_, 0ns)) {
          streams_.at(event.data.fd).receive_records(scratch_, [&](const StreamRecord&) { ++record_count; });
        }
      });
    }
  }

 private:
  BufferPool pool_;
  ByteVector payload_ = ByteVector(kMaxFrameBodySize);
  ByteVector scratch_ = ByteVector(256'000);
  Epoll epoll_;
  std::array<epoll_event, 1'024> events_{};
  std::deque<RecordStream> desktops_;
  std::unordered_map<int, RecordStream> streams_;
};

/// Reads every session's frames from one UDP socket with GRO. With `is_acknowledged`, it also sends the
/// acknowledgments that a congestion window needs. Nothing is lost, so both forms are lower bounds.
class UdpIngestStage {
 public:
  UdpIngestStage(const Scenario& scenario, bool is_acknowledged)
      : scenario_(scenario),
        is_acknowledged_(is_acknowledged),
        sealer_(scenario.sessions.size()),
        acknowledgment_sealer_(scenario.sessions.size()),
        unacknowledged_sizes_(scenario.sessions.size()) {}

  void process_frames(std::span<const OfferedFrame> frames, CpuStopwatch& stopwatch) {
    const std::vector<TrafficBurst> bursts = list_bursts(scenario_, frames);
    sender_.send_batch(sealer_.get_socket(), sealer_.seal_bursts(bursts));
    stopwatch.measure_call([&] {
      for (std::size_t burst_count = 0; burst_count < bursts.size();) {
        const std::span<const ReceivedSegments> batch = receiver_.receive_batch(sealer_.get_receiver_socket());
        if (batch.empty()) throw std::runtime_error("the receiver did not get every burst");
        for (const ReceivedSegments& burst : batch) handle_burst(burst);
        burst_count += batch.size();
      }
      sender_.send_batch(acknowledgment_sealer_.get_socket(), acknowledgment_sealer_.seal_bursts(acknowledgments_));
    });
    acknowledgments_.clear();
    acknowledgment_sealer_.drain_receiver();
  }

 private:
  /// Ten datagrams, as in QUIC implementations that thin their acknowledgments. A checkpoint acknowledges the rest.
  static constexpr std::size_t kMaxUnacknowledgedSize = 14'720;
  static constexpr std::size_t kAcknowledgmentSize = 16;

  void handle_burst(const ReceivedSegments& burst) {
    const SessionId session_id = sealer_.open_burst(burst, pool_.acquire_buffer(burst.bytes.size()).get_bytes());
    if (!is_acknowledged_ || (unacknowledged_sizes_[session_id] += burst.bytes.size()) < kMaxUnacknowledgedSize) return;
    unacknowledged_sizes_[session_id] = 0;
    acknowledgments_.push_back({session_id, kAcknowledgmentSize});
  }

  const Scenario& scenario_;
  bool is_acknowledged_;
  BufferPool pool_;
  BurstSealer sealer_;
  BurstSealer acknowledgment_sealer_;
  std::vector<std::size_t> unacknowledged_sizes_;  // By session.
  std::vector<TrafficBurst> acknowledgments_;
  UdpSender sender_;
  UdpReceiver receiver_{/*batch_size=*/16};
};

void measure_stage(const Scenario& scenario, auto&& stage) {
  const std::vector<OfferedFrame> frames = list_offered_frames(scenario, kTrafficDuration);
  CpuStopwatch stopwatch;
  for (std::size_t index = 0; index < count_segments(frames.size(), kFramesPerBatch); ++index) {
    stage.process_frames(get_segment(std::span(frames), kFramesPerBatch, index), stopwatch);
  }
  fmt::print("cores {}\ncores_per_10_gbps {}\n", to_seconds(stopwatch.get_elapsed()) / to_seconds(kTrafficDuration),
             WireRate::from_mbps(10'000) / (sum_wire_sizes(frames) / stopwatch.get_elapsed()));
}

}  // namespace

void run_experiment(const Scenario& scenario, std::string_view variant) {
  const auto stage = parse_variant<Stage>(variant);
  if (stage == Stage::ingest) return measure_stage(scenario, IngestStage(scenario.sessions.size()));
  if (stage == Stage::udp_ingest || stage == Stage::udp_ingest_acknowledged) {
    return measure_stage(scenario, UdpIngestStage(scenario, stage == Stage::udp_ingest_acknowledged));
  }
  measure_stage(scenario, SendStage(scenario, stage));
}

}  // namespace vuora
