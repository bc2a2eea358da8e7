#include "gateway/data_plane/worker.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

constexpr std::uint32_t kStreamEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;

constexpr std::size_t kUdpBatchSize = 64;
constexpr std::size_t kUdpBufferSize = 2'048;
/// Enough for the feedback of a long stall. Rejected datagrams end the read sooner, so a flood cannot starve sending.
constexpr std::size_t kMaxDatagramsPerRead = 8'192;
constexpr std::size_t kMaxRejectedDatagramsPerRead = kUdpBatchSize;
/// A worker sends after this many batches from its desktops, so a backlog of them delays no frame that it has read.
constexpr int kMaxIngestBatchCount = 4;
constexpr std::size_t kIngestPrefetchDistance = 2;

/// After a longer pause, feedback is read before any timer fires.
constexpr Duration kMaxUnreadFeedbackAge = 1ms;

/// A stream's events beyond 500 a second, and beyond a burst of 32, are a flood.
constexpr Duration kChargePerEvent = 2ms;
constexpr Duration kMaxEventCharge = 32 * kChargePerEvent;

/// Closing a socket with unread input resets the connection, which could destroy its last messages.
constexpr Duration kLingerTimeout = 500ms;
constexpr std::size_t kMaxCachedBufferSize = 64'000'000;

void log_lost_segmentation(const SocketAddress& address) {
  static std::once_flag flag;
  std::call_once(flag, [&] {
    spdlog::warn(
        "segmented UDP sends to {} are lost while single datagrams arrive; each such path is now sent single "
        "datagrams, which takes more CPU time; try `ethtool -K DEVICE tx-udp-segmentation off`",
        format_address(address));
  });
}

}  // namespace

Worker::Worker(GatewayCore& core, std::size_t shard_index, FileDescriptor udp_socket, FileDescriptor ingest_socket,
               std::unique_ptr<GatewayTracer> tracer, QuicRouter* quic_router)
    : pool_(kMaxCachedBufferSize),
      pool_trimmer_(pool_, get_monotonic_time()),
      tracer_(std::move(tracer)),
      shard_(core, shard_index, *this, pool_, tracer_.get(), generate_random<std::uint64_t>(), get_monotonic_time()),
      udp_socket_(std::move(udp_socket)),
      is_wildcard_bound_(get_local_address(udp_socket_.get()).ip == SocketAddress{}.ip),
      flood_filter_(udp_socket_.get(), get_monotonic_time()),
      udp_receiver_(kUdpBatchSize, kUdpBufferSize),
      ingest_socket_(std::move(ingest_socket)),
      read_buffer_(kMaxStreamReadSize) {
  udp_sender_.enable_overflow_sockets(udp_socket_.get());
  deferrable_epoll_.change_interest(EPOLL_CTL_ADD, udp_socket_.get(), EPOLLIN);
  urgent_epoll_.change_interest(EPOLL_CTL_ADD, ingest_socket_.get_descriptor(), EPOLLIN);
  urgent_epoll_.change_interest(EPOLL_CTL_ADD, task_event_.get_descriptor(), EPOLLIN);
  if (quic_router == nullptr) return;
  webtransport_.emplace(*quic_router, shard_index, shard_);
  deferrable_epoll_.change_interest(EPOLL_CTL_ADD, webtransport_->get_descriptor(), EPOLLIN);
}

void Worker::add_connection(AcceptedConnection connection) {
  post_task(std::packaged_task<void()>(
      [this, connection = std::move(connection)]() mutable { open_stream(std::move(connection)); }));
}

void Worker::collect_status(GatewayStatus& status) {
  const auto collect = [&] {
    shard_.collect_status(status, get_monotonic_time());
    status.counters.rejection_counts += rejection_counts_;
    status.counters.rejection_counts[Rejection::receive_socket_overflow] += ingest_socket_.get_drop_count();
    if (webtransport_)
      status.counters.rejection_counts[Rejection::receive_socket_overflow] += webtransport_->get_drop_count();
    status.counters.rejection_counts[Rejection::icmp_error] += udp_sender_.get_icmp_error_count();
  };
  post_task(std::packaged_task<void()>(collect)).get();
}

void Worker::check_access(std::optional<SessionId> session_id) {
  post_task(std::packaged_task<void()>([&] { shard_.check_access(session_id, get_monotonic_time()); })).get();
  // Tasks run once per iteration, so the streams have been flushed when the next one runs.
  post_task(std::packaged_task<void()>([] {})).get();
}

void Worker::request_stop() {
  post_task(std::packaged_task<void()>([this] {
    is_stopping_ = true;
    shard_.close_sessions(get_monotonic_time());
  }));
}

std::future<void> Worker::post_task(std::packaged_task<void()> task) {
  std::future<void> result = task.get_future();
  const std::scoped_lock lock(task_mutex_);
  tasks_.push_back(std::move(task));
  task_event_.signal_event();
  return result;
}

void Worker::run_tasks() {
  task_event_.clear_events();
  std::unique_lock lock(task_mutex_);
  std::vector<std::packaged_task<void()>> tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (auto& task : tasks) task();
}

EventCounts Worker::run_iteration() {
  Timestamp now = get_monotonic_time();
  has_input_ = has_unread_datagrams_ = false;
  ingest_socket_.clear_backlog();
  const bool has_paused = now - std::exchange(iteration_time_, now) > kMaxUnreadFeedbackAge;
  EventCounts counts{.urgent = handle_events(urgent_epoll_)};
  // Light frames leave before any heavy stream is read. Without such streams, one cycle handles all input.
  const bool sends_early = has_input_ && heavy_stream_count_ > 0;
  if (!sends_early || has_paused) counts.deferrable = handle_events(deferrable_epoll_);
  if (sends_early) {
    read_streams(StreamClass::light);
    static_cast<void>(shard_.run_cycle(get_monotonic_time()));
    counts.deferrable += handle_events(deferrable_epoll_);
  }
  now = get_monotonic_time();
  counts.is_pacing = shard_.is_pacing(now);
  if (!has_input_ && now < wake_time_) return counts;
  while (!paused_streams_.empty() && paused_streams_.top().key <= now) {
    schedule_read(*streams_[paused_streams_.pop()], now);
  }
  if (!sends_early) read_streams(StreamClass::light);
  read_streams(StreamClass::heavy);
  counts.has_heavy_input = std::exchange(has_heavy_input_, false);
  now = get_monotonic_time();
  const Timestamp slice_end_time = now + readable_streams_.get_send_slice(now - iteration_time_, now);
  do {
    wake_time_ = shard_.run_cycle(now);
    now = get_monotonic_time();
  } while (shard_.has_ready_turn() && now < slice_end_time);
  counts.is_pacing = shard_.is_pacing(now);
  ingest_socket_.flush_datagrams();
  flush_streams(now);
  if (flood_filter_.is_update_due(now)) update_flood_filter(now);
  wake_time_ = std::min(wake_time_, pool_trimmer_.trim_pool(now));
  if (!paused_streams_.empty()) wake_time_ = std::min(wake_time_, paused_streams_.top().key);
  const bool has_input_left = !readable_streams_.is_empty() || ingest_socket_.has_backlog();
  shard_.record_iteration(std::max(readable_streams_.get_input_delay(now), ingest_socket_.get_input_delay(now)),
                          has_input_left, now);
  if (has_unread_datagrams_ || has_input_left || shard_.has_ready_turn()) wake_time_ = kNoWait;
  if (is_stopping_ && shard_.is_empty() && !has_stopped_.test_and_set()) has_stopped_.notify_all();
  return counts;
}

std::size_t Worker::handle_events(Epoll& epoll) {
  const std::span<const epoll_event> events = epoll.read_events(events_, 0ns);
  for (const epoll_event& event : events) {
    if (std::cmp_less(event.data.fd, streams_.size()) && streams_[event.data.fd]) {
      prefetch_bytes(streams_[event.data.fd].get(), sizeof(Stream));
    }
  }
  const Timestamp now = get_monotonic_time();
  for (const epoll_event& event : events) handle_event(event, now);
  has_input_ = has_input_ || !events.empty();
  return events.size() + std::exchange(ingest_event_count_, 0) - std::exchange(flood_event_count_, 0);
}

void Worker::handle_event(const epoll_event& event, Timestamp now) {
  if (event.data.fd == task_event_.get_descriptor()) {
    run_tasks();
  } else if (event.data.fd == udp_socket_.get()) {
    if ((event.events & EPOLLERR) != 0) {
      rejection_counts_[Rejection::icmp_error] += drain_error_queue(udp_socket_.get());
    }
    read_datagrams();
  } else if (event.data.fd == ingest_socket_.get_descriptor()) {
    read_ingest_datagrams();
  } else if (webtransport_ && event.data.fd == webtransport_->get_descriptor()) {
    webtransport_->read_packets();
  } else {
    Stream& stream = *streams_[event.data.fd];
    charge_event(stream, now);
    stream.has_ended = stream.has_ended || (event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    if ((event.events & EPOLLIN) != 0 || stream.has_ended) schedule_read(stream, now);
    if (stream.socket.has_output()) unflushed_stream_ids_.push_back(stream.id);
  }
}

void Worker::open_stream(AcceptedConnection connection) {
  if (is_stopping_) return;
  const auto descriptor = static_cast<std::uint32_t>(connection.socket.get());
  const StreamId stream_id = (StreamId{++stream_serial_} << 32) | descriptor;
  const TokenClaims claims = connection.claims;
  const Secret key_secret = connection.key_secret;
  const ChannelSecrets datagram_secrets = connection.secrets.datagram;
  auto stream = std::make_unique<Stream>(Stream{.id = stream_id, .socket = {std::move(connection), pool_}});
  stream->local_address = get_local_address(stream->socket.get_descriptor());
  if (claims.role == Role::client) stream->client_session_id = claims.session_id;
  get_epoll(*stream).change_interest(EPOLL_CTL_ADD, stream->socket.get_descriptor(), kStreamEvents);
  if (descriptor >= streams_.size()) streams_.resize(descriptor + 1);
  streams_[descriptor] = std::move(stream);
  shard_.handle_stream_opened(stream_id, claims, key_secret, datagram_secrets, get_monotonic_time());
  // A layer may hold input that arrived with the end of the handshake.
  if (streams_[descriptor]->socket.get_records().get_layer() != nullptr)
    schedule_read(*streams_[descriptor], get_monotonic_time());
}

void Worker::read_datagrams() {
  const std::uint64_t initial_rejected_count = shard_.count_rejected_datagrams();
  std::size_t datagram_count = 0;
  std::size_t rejected_count = 0;
  do {
    const std::span<const ReceivedSegments> batch = udp_receiver_.receive_batch(udp_socket_.get());
    for (const ReceivedSegments& datagram : batch) shard_.prepare_datagram_input(datagram.bytes);
    const Timestamp now = get_monotonic_time();
    for (const ReceivedSegments& datagram : batch) {
      rejection_counts_[Rejection::receive_socket_overflow] +=
          datagram.drop_count - std::exchange(udp_drop_count_, datagram.drop_count);
      if (webtransport_ && webtransport_->route_packet(datagram)) {
        if (flood_filter_.is_active()) flood_filter_.record_datagram(datagram, false);
        continue;
      }
      const std::uint64_t previous_rejected_count = shard_.count_rejected_datagrams();
      shard_.handle_datagram(
          {.bytes = datagram.bytes, .route = {datagram.source}, .arrival_time = datagram.arrival_time}, now);
      if (flood_filter_.is_active())
        flood_filter_.record_datagram(datagram, shard_.count_rejected_datagrams() == previous_rejected_count);
    }
    datagram_count += batch.size();
    rejected_count = shard_.count_rejected_datagrams() - initial_rejected_count;
    has_unread_datagrams_ = batch.size() == kUdpBatchSize;
  } while (has_unread_datagrams_ && datagram_count < kMaxDatagramsPerRead &&
           rejected_count < kMaxRejectedDatagramsPerRead);
  if (rejected_count == datagram_count) ++flood_event_count_;
  if (webtransport_) webtransport_->read_routed_packets();
}

void Worker::read_ingest_datagrams() {
  ++flood_event_count_;  // Each authentic datagram counts in place of the socket's event.
  for (int batch_index = 0; batch_index < kMaxIngestBatchCount; ++batch_index) {
    const std::span<const ReceivedSegments> batch = ingest_socket_.receive_batch(udp_receiver_, kUdpBatchSize);
    const Timestamp now = get_monotonic_time();
    for (std::size_t index = 0; index < batch.size() + kIngestPrefetchDistance; ++index) {
      if (index < batch.size()) shard_.prepare_ingest_input(batch[index].bytes);
      if (index < kIngestPrefetchDistance) continue;
      const ReceivedSegments& datagram = batch[index - kIngestPrefetchDistance];
      const std::optional<StreamId> stream_id = shard_.handle_ingest_datagram(
          {datagram.bytes, {datagram.source}, datagram.arrival_time, datagram.drop_count}, now);
      if (!stream_id) continue;
      ++ingest_event_count_;
      charge_event(*find_stream(*stream_id), now);
    }
    if (!ingest_socket_.has_backlog()) return;
  }
}

void Worker::update_flood_filter(Timestamp now) {
  if (flood_filter_.is_active()) {
    for (const std::unique_ptr<Stream>& stream : streams_) {
      if (stream && stream->client_session_id)
        flood_filter_.add_client(stream->socket.get_peer_address(), *stream->client_session_id);
    }
  }
  if (webtransport_) {
    webtransport_->remove_idle_connections(now);
    if (flood_filter_.is_active()) {
      for (const auto& [address, key] : webtransport_->list_sources()) flood_filter_.add_client(address, key);
    }
  }
  flood_filter_.update_filter(shard_.count_rejected_datagrams(), now);
}

void Worker::charge_event(Stream& stream, Timestamp now) {
  if (stream.event_charge_time - now >= kMaxEventCharge) {
    ++flood_event_count_;
  } else {
    stream.event_charge_time = std::max(stream.event_charge_time, now) + kChargePerEvent;
  }
}

void Worker::schedule_read(const Stream& stream, Timestamp now) {
  shard_.prefetch_stream_slot(stream.id);
  readable_streams_.add_stream(stream.socket.get_descriptor(), stream.socket.get_profile(), now);
}

void Worker::update_epoll(Stream& stream) {
  const bool is_heavy = stream.socket.get_profile().get_class() == StreamClass::heavy;
  if (stream.is_deferrable == is_heavy) return;
  get_epoll(stream).change_interest(EPOLL_CTL_DEL, stream.socket.get_descriptor(), 0);
  stream.is_deferrable = is_heavy;
  heavy_stream_count_ += is_heavy ? 1 : -1;
  get_epoll(stream).change_interest(EPOLL_CTL_ADD, stream.socket.get_descriptor(), kStreamEvents);
}

void Worker::read_streams(StreamClass stream_class) {
  readable_streams_.read_streams(stream_class,
                                 [this](std::size_t descriptor) { return read_stream(*streams_[descriptor]); });
}

StreamRead Worker::read_stream(Stream& stream) {
  Timestamp now = get_monotonic_time();
  if (stream.socket.get_read_time() > now) {
    paused_streams_.lower_key(stream.socket.get_descriptor(), stream.socket.get_read_time());
    return {};
  }
  stream.socket.prefetch_key();
  shard_.prepare_stream_input(stream.id);
  const StreamRead result = stream.socket.receive_records(read_buffer_, now, [&](StreamRecord record) {
    now = get_monotonic_time();  // The read can return a frame that was captured after the previous clock reading.
    deliver_record(stream, std::move(record), now);
  });
  update_epoll(stream);
  has_heavy_input_ = has_heavy_input_ || stream.is_deferrable;
  if (stream.socket.get_read_time() > now) ++rejection_counts_[Rejection::message_rate_limit];
  if (const RecordStream& records = stream.socket.get_records(); records.has_failed()) {
    if (records.has_invalid_record()) ++rejection_counts_[Rejection::invalid_stream_message];
    remove_stream(stream, now);
    return {.cost = result.cost};
  }
  return {.cost = result.cost, .may_have_input = result.may_have_input || stream.has_ended};
}

void Worker::deliver_record(const Stream& stream, StreamRecord record, Timestamp now) {
  if (record.type == RecordType::message) {
    shard_.handle_stream_message(stream.id, std::move(record.body), now);
  } else {
    const Route route{.address = stream.socket.get_peer_address(), .is_tunnelled = true};
    shard_.handle_datagram({.bytes = record.body.get_bytes(), .route = route, .arrival_time = now}, now);
  }
}

void Worker::flush_streams(Timestamp now) {
  // Removing a stream can append to the list.
  while (!unflushed_stream_ids_.empty()) {
    Stream* const stream = find_stream(unflushed_stream_ids_.back());
    unflushed_stream_ids_.pop_back();
    if (stream == nullptr) continue;
    stream->socket.flush_output();
    if (stream->socket.has_overflowed()) {
      ++rejection_counts_[Rejection::slow_reader];
      remove_stream(*stream, now);
    }
  }
  for (; !lingering_streams_.empty() && lingering_streams_.front().first <= now; lingering_streams_.pop_front()) {
    if (Stream* const stream = find_stream(lingering_streams_.front().second)) remove_stream(*stream, now);
  }
  if (!lingering_streams_.empty()) wake_time_ = std::min(wake_time_, lingering_streams_.front().first);
}

void Worker::remove_stream(Stream& stream, Timestamp now) {
  if (!stream.socket.is_finishing()) shard_.handle_stream_closed(stream.id, now);
  wake_time_ = now;
  if (stream.is_deferrable) --heavy_stream_count_;
  readable_streams_.remove_stream(stream.socket.get_descriptor());
  paused_streams_.erase(stream.socket.get_descriptor());
  streams_[stream.socket.get_descriptor()].reset();
}

Worker::Stream* Worker::find_stream(StreamId stream_id) {
  Stream* const stream = streams_[static_cast<std::uint32_t>(stream_id)].get();
  return stream != nullptr && stream->id == stream_id ? stream : nullptr;
}

Timestamp Worker::send_bursts(std::span<OutgoingBurst> bursts) {
  udp_batch_.clear();
  for (const auto& [burst, stream_id, accepted_count, has_send_error] : bursts) {
    if (burst.route.is_tunnelled || burst.route.quic_id != 0) continue;
    udp_batch_.push_back({burst.bytes, burst.segment_size, burst.route.address});
    udp_batch_.back().permits_segmentation = burst.permits_segmentation;
    if (!burst.permits_segmentation) log_lost_segmentation(burst.route.address);
    // The client and its NAT accept only the address that it dialled, and the kernel's route may choose another.
    if (is_wildcard_bound_) udp_batch_.back().source = &find_stream(stream_id)->local_address;
  }
  udp_sender_.send_batch(udp_socket_.get(), udp_batch_);
  if (webtransport_) webtransport_->send_bursts(bursts, udp_sender_, udp_socket_.get());
  auto udp_result = udp_batch_.begin();
  for (auto& [burst, stream_id, accepted_count, has_send_error] : bursts) {
    if (burst.route.quic_id != 0) continue;
    has_send_error = !burst.route.is_tunnelled && udp_result->has_send_error;
    accepted_count = burst.route.is_tunnelled ? find_stream(stream_id)->socket.write_burst(burst, get_monotonic_time())
                                              : (udp_result++)->accepted_count;
  }
  return get_monotonic_time();
}

void Worker::send_stream_message(StreamId stream_id, ByteView message) {
  find_stream(stream_id)->socket.write_message(message);
  if (unflushed_stream_ids_.empty() || unflushed_stream_ids_.back() != stream_id) {
    unflushed_stream_ids_.push_back(stream_id);
  }
}

bool Worker::is_stream_writable(StreamId stream_id) { return find_stream(stream_id)->socket.is_writable(); }

void Worker::close_stream(StreamId stream_id) {
  find_stream(stream_id)->socket.finish_output();
  unflushed_stream_ids_.push_back(stream_id);
  lingering_streams_.emplace_back(get_monotonic_time() + kLingerTimeout, stream_id);
}

}  // namespace vuora
