#include "lab/simulator/simulated_worker.h"

#include "core/protocol/datagram_prefix.h"
#include "platform/io/udp_socket.h"

namespace vuora {
namespace {

/// A thread that has gone to sleep does not run again sooner than this, which is Linux's default timer slack.
constexpr Duration kMinSleepDuration = 50us;
/// Thins the `uplink` table of a run over 17 minutes. At a row every 10 ms, 48 hours would take a gigabyte.
constexpr int kMaxUplinkRowCount = 100'000;

}  // namespace

SimulatedWorker::SimulatedWorker(const SimulatedProcess& process, GatewayCore& core, GatewayId gateway_id,
                                 std::size_t shard_index, std::uint64_t seed)
    : process_(process),
      context_(process.get_context()),
      core_(core),
      gateway_id_(gateway_id),
      shard_index_(shard_index),
      timer_(context_.clock, [this] { handle_timer(); }),
      spin_detector_("gateway", gateway_id),
      tracer_(context_.run_directory, gateway_id, shard_index, process.get_local_start_time()),
      shard_(core, shard_index, *this, context_.pool, this, seed, process.get_local_time()) {
  if (const std::optional<std::size_t> core_count = context_.scenario.cluster.gateway_core_count) {
    // The workers are assigned to the cores in turn.
    const std::size_t core_index = shard_index % *core_count;
    cpu_.emplace(context_.pool, (core.get_config().shard_count - core_index + *core_count - 1) / *core_count);
  }
  request_cycle();
}

void SimulatedWorker::handle_packet(const ReceivedPacket& packet) {
  if (cpu_) {
    cpu_->queue_packet(packet, context_.clock.get_time());
  } else {
    read_packet(packet);
  }
  request_cycle();
}

void SimulatedWorker::read_packet(const ReceivedPacket& packet) {
  switch (packet.header.kind) {
    case PacketKind::datagrams:
      if (packet.header.peer_role == Role::desktop) {
        packet.visit_datagrams({}, [&](const DatagramArrival& arrival) {
          shard_.handle_ingest_datagram(arrival, process_.get_local_time());
        });
        break;
      }
      packet.visit_datagrams(
          {.address = get_source_address(packet.header, context_.scenario.cluster.ip_version)},
          [&](const DatagramArrival& arrival) { shard_.handle_datagram(arrival, process_.get_local_time()); });
      break;
    case PacketKind::stream_open: {
      PacketHeader& header = streams_[packet.header.flow_id].header;
      header = packet.header;
      header.direction = Direction::from_gateway;
      break;
    }
    case PacketKind::stream_data:
      handle_stream_data(packet);
      break;
    case PacketKind::stream_close:
      handle_stream_close(packet.header.flow_id);
      break;
  }
}

void SimulatedWorker::request_cycle() { timer_.set_expiry(std::min(timer_.get_expiry(), earliest_wake_time_)); }

void SimulatedWorker::close_sessions() {
  shard_.close_sessions(process_.get_local_time());
  request_cycle();
}

void SimulatedWorker::reset_streams() {
  while (!streams_.empty()) close_stream(streams_.rbegin()->first);
}

Timestamp SimulatedWorker::send_bursts(std::span<OutgoingBurst> bursts) {
  for (OutgoingBurst& outgoing : bursts) {
    const bool is_accepted = outgoing.burst.route.is_tunnelled ? tunnel_burst(outgoing) : send_burst(outgoing);
    outgoing.accepted_count =
        is_accepted ? count_segments(outgoing.burst.bytes.size(), outgoing.burst.segment_size) : 0;
    charge_operation(CpuOperation::burst_send, outgoing.burst.bytes.size());
  }
  return process_.get_local_time();
}

void SimulatedWorker::send_stream_message(StreamId stream_id, ByteView message) {
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end()) return;
  context_.network.write_stream(stream->second.header, StreamContent::message, message);
  charge_operation(CpuOperation::stream_write, message.size());
}

void SimulatedWorker::send_ingest_datagram(StreamId stream_id, const SocketAddress& /*address*/, ByteView datagram) {
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end()) return;
  context_.network.send_datagrams(stream->second.header, datagram);
  charge_operation(CpuOperation::burst_send, datagram.size());
}

bool SimulatedWorker::is_stream_writable(StreamId stream_id) {
  const auto stream = streams_.find(stream_id);
  return stream != streams_.end() && context_.network.is_stream_writable(stream->second.header);
}

void SimulatedWorker::close_stream(StreamId stream_id) {
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end()) return;
  context_.network.close_stream(stream->second.header);
  streams_.erase(stream);
}

void SimulatedWorker::record_uplink(const UplinkStatus& status, Timestamp now) {
  if (now < next_uplink_row_time_) return;
  next_uplink_row_time_ = now + context_.scenario.duration / kMaxUplinkRowCount;
  tracer_.record_uplink(status, now);
}

bool SimulatedWorker::send_burst(const OutgoingBurst& outgoing) {
  const Burst& burst = outgoing.burst;
  const std::optional<SessionId> session_id = read_session_id(burst.bytes);
  if (!session_id) return false;
  PacketHeader header{.gateway = gateway_id_, .session_id = *session_id, .segment_size = burst.segment_size};
  set_destination_address(header, burst.route.address);
  context_.network.send_datagrams(header, burst.bytes);
  return true;
}

bool SimulatedWorker::tunnel_burst(const OutgoingBurst& outgoing) {
  const auto stream = streams_.find(outgoing.stream_id);
  if (stream == streams_.end()) return false;
  const Burst& burst = outgoing.burst;
  const PacketHeader& header = stream->second.header;
  for (std::size_t index = 0; index < count_segments(burst.bytes.size(), burst.segment_size); ++index) {
    const ByteView datagram = get_segment(burst.bytes, burst.segment_size, index);
    context_.network.get_links().record_tunnelled_datagram(header, datagram.size(), context_.clock.get_time());
    context_.network.write_stream(header, StreamContent::datagram, datagram);
  }
  return true;
}

void SimulatedWorker::handle_hello(const PacketHeader& header, ByteView body) {
  const SimulatedHello hello = Decoder(body).decode_value<SimulatedHello>().value();
  TokenClaims claims = parse_token(hello.token).value_or(Token{}).claims;
  if (const std::optional<DialRefusal> refusal = core_.admit_dial(claims, hello.request, process_.get_local_time())) {
    charge_operation(CpuOperation::refusal, 0);
    context_.network.write_stream(header, StreamContent::refusal, Encoder().encode_message(*refusal));
    return;
  }
  charge_operation(CpuOperation::handshake, 0);
  handshakes_[header.flow_id] = std::move(claims);
  context_.network.write_stream(header, StreamContent::finished);
}

void SimulatedWorker::handle_stream_data(const ReceivedPacket& packet) {
  const StreamId stream_id = packet.header.flow_id;
  const auto entry = streams_.find(stream_id);
  if (entry == streams_.end()) return;
  Stream& stream = entry->second;
  const Timestamp now = process_.get_local_time();
  switch (const auto [content, body] = parse_stream_packet(packet.bytes); content) {
    case StreamContent::hello:
      handle_hello(stream.header, body);
      break;
    case StreamContent::refusal:
      break;  // Only a gateway sends it.
    case StreamContent::finished:
      stream.is_open = true;
      shard_.handle_stream_opened(stream_id, handshakes_.extract(stream_id).mapped(), context_.cluster_key.secret,
                                  context_.network.derive_secrets(stream.header), now);
      break;
    case StreamContent::message:
      shard_.handle_stream_message(stream_id, context_.pool.copy_bytes(body), now);
      break;
    case StreamContent::datagram: {
      const Route route{.address = {.ip_version = context_.scenario.cluster.ip_version}, .is_tunnelled = true};
      shard_.handle_datagram({.bytes = body, .route = route, .arrival_time = now}, now);
      break;
    }
  }
}

void SimulatedWorker::handle_stream_close(StreamId stream_id) {
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end()) return;
  const bool was_open = stream->second.is_open;
  streams_.erase(stream);
  handshakes_.erase(stream_id);
  if (was_open) shard_.handle_stream_closed(stream_id, process_.get_local_time());
}

void SimulatedWorker::handle_timer() {
  if (process_.is_paused()) return;
  const Timestamp now = context_.clock.get_time();
  if (cpu_) {
    run_timed_step(now);
    return;
  }
  const Timestamp timeout = process_.to_virtual_time(shard_.run_cycle(process_.get_local_time()));
  earliest_wake_time_ = timeout > now ? now + kMinSleepDuration : now;
  timer_.set_expiry(std::max(spin_detector_.check_timeout(timeout, now), earliest_wake_time_));
}

void SimulatedWorker::run_timed_step(Timestamp now) {
  // The previous step lasted until now, pauses included, unless the worker slept after it.
  if (step_time_) core_.get_uplink().get_cpu_meter().add_busy_time(shard_index_, now - *step_time_);
  if (!step_time_ && now > due_time_) core_.get_uplink().get_cpu_meter().add_lost_time(shard_index_, now - due_time_);
  Timestamp wake_time = now;
  if (slice_end_time_) {
    wake_time = process_.to_virtual_time(shard_.run_cycle(process_.get_local_time()));
    charge_operation(CpuOperation::iteration, 0);
    if (!shard_.has_ready_turn() || cpu_->get_idle_time() >= *slice_end_time_) {
      slice_end_time_.reset();
      shard_.record_iteration(cpu_->get_input_delay(now), cpu_->has_input_left(), process_.get_local_time());
    }
  } else {
    cpu_->read_packets([this](const ReceivedPacket& packet) { read_packet(packet); }, now);
    slice_end_time_ = cpu_->get_idle_time() + cpu_->get_send_slice(now);
  }
  const bool sleeps = wake_time > cpu_->get_idle_time() && !cpu_->has_input();
  if (sleeps) core_.get_uplink().get_cpu_meter().add_busy_time(shard_index_, cpu_->get_idle_time() - now);
  step_time_ = sleeps ? std::nullopt : std::optional(now);
  earliest_wake_time_ = cpu_->get_idle_time() + (sleeps ? kMinSleepDuration : 0us);
  due_time_ = sleeps ? std::max(wake_time, earliest_wake_time_) : earliest_wake_time_;
  timer_.set_expiry(due_time_);
}

void SimulatedWorker::charge_operation(CpuOperation operation, std::size_t size) {
  if (cpu_) cpu_->charge_operation(operation, size, context_.clock.get_time());
}

}  // namespace vuora
