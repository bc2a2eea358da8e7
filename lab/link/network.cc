#include "lab/link/network.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "core/base/buffer_pool.h"
#include "lab/link/access_link.h"
#include "lab/link/ingest_sender.h"
#include "lab/link/partition_schedule.h"
#include "lab/records/table_writer.h"
#include "platform/io/udp_socket.h"

namespace vuora {
namespace {

constexpr std::size_t kMinStreamWindow = kTcpInitialSegmentCount * kTcpSegmentSize;
/// Stands for the socket buffers that fill while a desktop's connection is partitioned.
constexpr std::size_t kDesktopStreamWindow = 256'000;

WireBytes compute_stream_wire_size(std::size_t size) {
  return {static_cast<std::int64_t>(size + (kTcpOverhead * count_segments(size, kTcpSegmentSize)))};
}

std::size_t get_segment_size(const PacketHeader& header, std::size_t burst_size) {
  return header.segment_size == 0 ? burst_size : header.segment_size;
}

class ScenarioNetwork final : public Network {
 public:
  ScenarioNetwork(const Scenario& scenario, NetworkConfig config)
      : scenario_(scenario),
        config_(std::move(config)),
        partitions_(scenario, config_.start_time),
        wire_table_(config_.run_directory, config_.part_name),
        drop_table_(config_.run_directory, config_.part_name) {
    for (std::size_t group_index = 0; group_index < scenario.groups.size(); ++group_index) {
      schedules_.emplace_back(scenario, group_index, config_.start_time);
    }
    for (GatewayId gateway = 0; gateway < scenario.cluster.gateway_count; ++gateway) {
      uplink_losses_.emplace_back(scenario, Action::set_uplink, gateway, config_.start_time);
      ingest_losses_.emplace_back(scenario, Action::set_ingest, gateway, config_.start_time);
    }
    for (auto& links : links_.values) links.resize(scenario.sessions.size());
  }

  void send_packet(const PacketHeader& header, ByteView bytes, Timestamp send_time) override {
    if (header.direction == Direction::from_gateway) {
      cross_access_link(header, cross_uplink(header, bytes, send_time));
    } else if (header.kind != PacketKind::datagrams) {
      send_stream_packet(header, {bytes, send_time, send_time});
    } else if (header.peer_role == Role::desktop) {
      send_ingest_datagram(header, bytes, send_time);
    } else {
      PacketHeader translated = header;
      translated.rebind_count = get_schedule(header).get_rebind_count(send_time);
      cross_access_link(translated, {bytes, send_time});
    }
  }

  UplinkOutput cross_uplink(const PacketHeader& header, ByteView bytes, Timestamp send_time) override {
    UplinkQueue& uplink = (*config_.uplinks)[header.gateway];
    if (header.peer_role == Role::desktop) return {bytes, send_time, send_time};
    if (header.kind != PacketKind::datagrams) {
      if (partitions_.is_blocked(header, send_time)) return {bytes, send_time, send_time};
      return {bytes, uplink.admit_stream_bytes(compute_stream_wire_size(bytes.size()), send_time), send_time};
    }
    const auto row = build_row<WireRow>(header, bytes.size(), send_time);
    if (config_.records_udp_arrivals) wire_table_.append_row(row);
    if (partitions_.is_blocked(header, send_time)) {
      record_drop(header, bytes.size(), RelayDropCause::partition, send_time);
      return {};
    }
    const std::size_t segment_size = get_segment_size(header, bytes.size());
    const WireBytes datagram_size = compute_wire_size(segment_size, scenario_.cluster.ip_version);
    const auto admission = uplink.admit_burst({row.wire_bytes}, datagram_size, send_time);
    if (admission.size.count < row.wire_bytes) {
      const auto size = static_cast<std::size_t>(admission.size.count / datagram_size.count) * segment_size;
      record_drop(header, bytes.size() - size, RelayDropCause::uplink_queue, send_time);
      bytes = bytes.first(size);
    }
    return {bytes, admission.finish_time};
  }

  void cross_access_link(const PacketHeader& header, UplinkOutput burst) override {
    if (header.kind != PacketKind::datagrams) {
      send_stream_packet(header, burst);
      return;
    }
    if (header.peer_role == Role::desktop) {
      send_ingest_datagram(header, burst.bytes, burst.finish_time);
      return;
    }
    if (burst.bytes.empty()) return;
    if (header.rebind_count < get_schedule(header).get_rebind_count(burst.finish_time)) {
      record_drop(header, burst.bytes.size(), RelayDropCause::stale_address, burst.finish_time);
      return;
    }
    const IpVersion ip_version = scenario_.cluster.ip_version;
    const std::size_t segment_size = get_segment_size(header, burst.bytes.size());
    const std::size_t datagram_count = count_segments(burst.bytes.size(), segment_size);
    WireBytes remaining_size = compute_wire_size(burst.bytes.size(), ip_version, datagram_count);
    AccessLink& link = get_link(header);
    DatagramRun run;
    for (std::size_t index = 0; index < datagram_count; ++index) {
      const ByteView datagram = get_segment(burst.bytes, segment_size, index);
      const WireBytes size = compute_wire_size(datagram.size(), ip_version);
      remaining_size -= size;
      Timestamp arrival_time = burst.finish_time;
      if (header.direction == Direction::from_gateway) {
        arrival_time = (*config_.uplinks)[header.gateway].compute_start_time(remaining_size, burst.finish_time);
      }
      if (draw_uplink_loss(header, arrival_time)) {
        record_drop(header, datagram.size(), RelayDropCause::uplink_loss, arrival_time);
        continue;
      }
      const auto result = link.send_datagram(size, arrival_time);
      if (header.direction == Direction::to_gateway) {
        if (result.drop_cause || partitions_.is_blocked(header, result.due_time)) continue;
      } else if (result.drop_cause) {
        record_drop(header, datagram.size(), *result.drop_cause, arrival_time);
        continue;
      }
      queue_datagram(header, datagram, result, run);
    }
    flush_run(header, run);
  }

  [[nodiscard]] bool is_stream_full(const PacketHeader& header) const override {
    const auto stream = streams_[header.direction].find(header.flow_id);
    return stream != streams_[header.direction].end() && stream->second.queued_size >= stream->second.window_size;
  }

  [[nodiscard]] Timestamp get_next_due_time() const override {
    return queue_.empty() ? kNever : queue_.front().due_time;
  }

  void deliver_packets(Timestamp now, const PacketHandler& handle_packet) override {
    while (!queue_.empty() && get_next_due_time() <= now) {
      std::ranges::pop_heap(queue_, std::greater{});
      Packet& packet = slots_[queue_.back().slot_index];
      const PacketHeader header = packet.header;
      const MutableByteView bytes = packet.take_due_bytes(now);
      PooledBuffer finished_buffer;
      if (packet.chunks.empty()) {
        finished_buffer = std::move(packet.buffer);
        free_slots_.push_back(queue_.back().slot_index);
        queue_.pop_back();
      } else {
        queue_.back().due_time = packet.chunks.front().due_time;
        std::ranges::push_heap(queue_, std::greater{});
      }
      if (header.kind != PacketKind::datagrams) release_stream_window(header, bytes.size());
      handle_packet(header, bytes);
    }
  }

  void record_tunnelled_datagram(const PacketHeader& header, std::size_t size, Timestamp send_time) override {
    wire_table_.append_row(build_row<WireRow>(header, size, send_time));
  }

  void record_drop(const PacketHeader& header, std::size_t size, RelayDropCause cause, Timestamp now) override {
    if (header.peer_role == Role::desktop) return;
    auto row = build_row<RelayDropRow>(header, size, now);
    row.cause = cause;
    drop_table_.append_row(row);
  }

 private:
  /// Adjacent bytes of a packet that are delivered together.
  struct Chunk {
    std::size_t size = 0;
    Timestamp due_time;
  };
  using Chunks = boost::container::small_vector<Chunk, 4>;

  struct Packet {
    PacketHeader header;
    PooledBuffer buffer;
    Chunks chunks;  // Those not yet delivered.
    std::size_t delivered_size = 0;

    /// A late caller gets several chunks at once, so its cost per byte falls as its load rises.
    MutableByteView take_due_bytes(Timestamp now) {
      const std::size_t offset = delivered_size;
      auto chunk = chunks.begin();
      for (; chunk != chunks.end() && chunk->due_time <= now; ++chunk) delivered_size += chunk->size;
      chunks.erase(chunks.begin(), chunk);
      return buffer.get_bytes().subspan(offset, delivered_size - offset);
    }
  };

  struct QueueEntry {
    Timestamp due_time;
    std::uint64_t sequence;  // Keeps the order of packets that are due together.
    std::size_t slot_index;

    auto operator<=>(const QueueEntry&) const = default;
  };

  /// Adjacent datagrams of one burst that arrive in order.
  struct DatagramRun {
    ByteView bytes;
    Chunks chunks;
    Timestamp chunk_start_time;  // When the first datagram of the last chunk is due.
  };

  /// One direction of a TCP connection that has packets in the queue.
  struct Stream {
    std::size_t packet_count = 0;
    std::size_t queued_size = 0;
    std::size_t window_size = kDesktopStreamWindow;
    Timestamp last_due_time = Timestamp::min();
    Timestamp recovery_time = Timestamp::min();  // When the oldest lost segment is retransmitted with success.

    bool operator==(const Stream&) const = default;
  };

  using IngestKey = std::tuple<SessionId, GatewayId, Direction>;

  template <typename Row>
  [[nodiscard]] Row build_row(const PacketHeader& header, std::size_t size, Timestamp time) const {
    const std::size_t datagram_count = count_segments(size, get_segment_size(header, size));
    const WireBytes wire_size = compute_wire_size(size, scenario_.cluster.ip_version, datagram_count);
    return {.session_id = static_cast<std::uint32_t>(header.session_id),
            .gateway = header.gateway,
            .time = time - config_.start_time,
            .datagram_count = static_cast<std::uint32_t>(datagram_count),
            .wire_bytes = static_cast<std::uint32_t>(wire_size.count)};
  }

  [[nodiscard]] const LinkSchedule& get_schedule(const PacketHeader& header) const {
    return schedules_[scenario_.sessions[header.session_id].group_index];
  }

  AccessLink& get_link(const PacketHeader& header) {
    const bool is_upstream = header.direction == Direction::to_gateway;
    const std::size_t index = is_upstream ? header.session_id : scenario_.sessions[header.session_id].link_index;
    std::unique_ptr<AccessLink>& link = links_[header.direction][index];
    if (!link) {
      const std::size_t seed = boost::hash_value(std::tuple(scenario_.seed, index, is_upstream));
      link = std::make_unique<AccessLink>(get_schedule(header), is_upstream, Impairment(seed));
    }
    return *link;
  }

  bool draw_uplink_loss(const PacketHeader& header, Timestamp time) {
    if (header.direction == Direction::to_gateway) return false;
    const double loss_percent = uplink_losses_[header.gateway].get_loss_percent(time);
    return loss_percent > 0 && get_link(header).draw_uplink_loss(loss_percent);
  }

  void queue_packet(const PacketHeader& header, ByteView bytes, const Chunks& chunks) {
    if (free_slots_.empty()) {
      free_slots_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const std::size_t slot_index = free_slots_.back();
    free_slots_.pop_back();
    slots_[slot_index] = {header, bytes.empty() ? PooledBuffer{} : pool_.copy_bytes(bytes), chunks};
    queue_.push_back({chunks.front().due_time, next_sequence_++, slot_index});
    std::ranges::push_heap(queue_, std::greater{});
  }

  void queue_datagram(const PacketHeader& header, ByteView datagram, const AccessLink::DatagramResult& result,
                      DatagramRun& run) {
    if (result.is_reordered || run.bytes.data() + run.bytes.size() != datagram.data()) flush_run(header, run);
    if (run.chunks.empty() || result.due_time - run.chunk_start_time > config_.max_chunk_duration) {
      run.chunks.emplace_back();
      run.chunk_start_time = result.due_time;
    }
    run.chunks.back() = {run.chunks.back().size + datagram.size(), result.due_time};
    run.bytes = {datagram.data() - run.bytes.size(), run.bytes.size() + datagram.size()};
    if (result.is_reordered || result.is_duplicated) flush_run(header, run);
    if (result.is_duplicated) queue_packet(header, datagram, {{datagram.size(), result.due_time}});
  }

  void flush_run(const PacketHeader& header, DatagramRun& run) {
    if (!run.bytes.empty()) queue_packet(header, run.bytes, run.chunks);
    run = {};
  }

  void send_stream_packet(const PacketHeader& header, const UplinkOutput& packet) {
    const auto& [bytes, finish_time, send_time] = packet;
    Stream& stream = streams_[header.direction][header.flow_id];
    Timestamp due_time = send_time;
    if (partitions_.is_blocked(header, send_time)) {
      due_time = retransmit_segment(header, send_time, kMinRetransmissionTimeout);
    } else if (header.peer_role == Role::client) {
      due_time = send_segments(header, bytes, finish_time);
    } else if (ingest_losses_[header.gateway].get_loss_percent(send_time) > 0) {
      due_time = cross_lossy_ingest(header, bytes.size(), send_time);
    }
    if (header.peer_role == Role::client) stream.window_size = compute_stream_window(header, send_time);
    ++stream.packet_count;
    stream.queued_size += bytes.size();
    stream.last_due_time = std::max(stream.last_due_time, due_time);
    queue_packet(header, bytes, {{bytes.size(), stream.last_due_time}});
  }

  void send_ingest_datagram(const PacketHeader& header, ByteView bytes, Timestamp time) {
    if (partitions_.is_blocked(header, time)) return;
    if (const double loss_percent = ingest_losses_[header.gateway].get_loss_percent(time); loss_percent > 0) {
      const IngestKey key{header.session_id, header.gateway, header.direction};
      const std::size_t seed = boost::hash_value(std::pair(key, scenario_.seed));
      if (ingest_impairments_.try_emplace(key, seed).first->second.draw_event(loss_percent)) return;
    }
    queue_packet(header, bytes, {{bytes.size(), time}});
  }

  /// Returns when `size` bytes of a desktop's stream have arrived.
  Timestamp cross_lossy_ingest(const PacketHeader& header, std::size_t size, Timestamp time) {
    const IngestKey key{header.session_id, header.gateway, header.direction};
    std::unique_ptr<IngestSender>& sender = ingest_senders_[key];
    if (!sender) {
      const std::size_t seed = boost::hash_value(std::pair(scenario_.seed, key));
      sender = std::make_unique<IngestSender>(ingest_losses_[header.gateway], Impairment(seed));
    }
    if (header.kind == PacketKind::stream_open) return sender->send_syn(time);
    return sender->send_segments(std::max<std::size_t>(count_segments(size, kTcpSegmentSize), 1), time);
  }

  /// Returns the window at which a loss-based sender would fill its part of the link's queue.
  [[nodiscard]] std::size_t compute_stream_window(const PacketHeader& header, Timestamp time) const {
    const LinkSettings& link = get_schedule(header).get_settings(time);
    WireBytes size = header.direction == Direction::to_gateway
                         ? link.upstream_capacity * (link.delay + link.queue_duration)
                         : link.capacity * link.delay + link.queue_size / link.sessions_per_link;
    if (link.policer_rate && header.direction == Direction::from_gateway) {
      size = std::min(size, *link.policer_rate * link.delay + link.policer_burst_size / link.sessions_per_link);
    }
    return std::max(static_cast<std::size_t>(size.count), kMinStreamWindow);
  }

  /// Returns when every segment of `bytes` has arrived.
  Timestamp send_segments(const PacketHeader& header, ByteView bytes, Timestamp time) {
    // Fast retransmit or a tail loss probe repairs the first loss after one to two round trips.
    const Duration first_timeout = std::max<Duration>(3 * get_schedule(header).get_settings(time).delay, 1ms);
    Timestamp due_time = time;
    for (std::size_t index = 0; index < count_segments(bytes.size(), kTcpSegmentSize); ++index) {
      const WireBytes size = compute_stream_wire_size(get_segment(bytes, kTcpSegmentSize, index).size());
      const std::optional<Timestamp> arrival_time =
          draw_uplink_loss(header, time) ? std::nullopt : get_link(header).send_segment(size, time);
      due_time = std::max(due_time, arrival_time ? *arrival_time : retransmit_segment(header, time, first_timeout));
    }
    return due_time;
  }

  /// Returns when a segment that was lost at `time` arrives, after retransmissions with exponential backoff.
  Timestamp retransmit_segment(const PacketHeader& header, Timestamp time, Duration first_timeout) {
    Duration timeout = header.kind == PacketKind::stream_open ? kSynRetransmissionTimeout : first_timeout;
    // A connection has one timer, so the segment waits for the oldest lost one, whose arrival resets the backoff.
    Timestamp& recovery_time = streams_[header.direction].at(header.flow_id).recovery_time;
    const bool starts_timer = recovery_time <= time;
    for (int attempt = 0; attempt < kMaxRetransmissionCount; ++attempt) {
      time = std::max(time + timeout, recovery_time);
      timeout = std::max(2 * timeout, kMinRetransmissionTimeout);
      const bool is_client = header.peer_role == Role::client;
      if (partitions_.is_blocked(header, time)) continue;
      if (is_client && (draw_uplink_loss(header, time) || get_link(header).draw_retransmission_loss(time))) continue;
      if (starts_timer) recovery_time = time;
      return is_client ? time + get_schedule(header).get_settings(time).delay : time;
    }
    return kNever;
  }

  void release_stream_window(const PacketHeader& header, std::size_t size) {
    auto& streams = streams_[header.direction];
    const auto stream = streams.find(header.flow_id);
    stream->second.queued_size -= size;
    if (--stream->second.packet_count == 0) streams.erase(stream);
  }

  const Scenario& scenario_;
  NetworkConfig config_;
  PartitionSchedule partitions_;
  std::vector<LinkSchedule> schedules_;      // By group.
  std::vector<LossSchedule> uplink_losses_;  // By gateway.
  std::vector<LossSchedule> ingest_losses_;  // By gateway.
  boost::unordered_flat_map<IngestKey, std::unique_ptr<IngestSender>> ingest_senders_;
  std::map<IngestKey, Impairment> ingest_impairments_;  // Of the datagrams.
  /// Created on first use. Downstream links are indexed by SessionPlan::link_index, and upstream links by session.
  EnumArray<Direction, std::vector<std::unique_ptr<AccessLink>>> links_;
  EnumArray<Direction, boost::unordered_flat_map<std::uint64_t, Stream>> streams_;
  BufferPool pool_;
  std::vector<Packet> slots_;
  std::vector<std::size_t> free_slots_;
  std::vector<QueueEntry> queue_;  // A min-heap.
  std::uint64_t next_sequence_ = 0;
  TableWriter<WireRow> wire_table_;
  TableWriter<RelayDropRow> drop_table_;
};

}  // namespace

std::unique_ptr<Network> create_network(const Scenario& scenario, NetworkConfig config) {
  return std::make_unique<ScenarioNetwork>(scenario, std::move(config));
}

}  // namespace vuora
