#pragma once

#include <atomic>
#include <mutex>

#include "platform/io/event_counter.h"
#include "platform/quic/webtransport_connection.h"

namespace vuora {

/// What one call takes from a QuicInbox.
struct QuicBatch {
  struct Packet {
    std::size_t size = 0;
    SocketAddress peer_address;
    SocketAddress local_address;
    Timestamp arrival_time;
  };

  /// Calls `handle_packet(QuicPacket, Timestamp arrival_time)` in the order of arrival.
  void visit_packets(const auto& handle_packet) const {
    ByteView remaining = bytes;
    for (const Packet& packet : packets) {
      handle_packet(QuicPacket{remaining.first(packet.size), packet.peer_address, packet.local_address},
                    packet.arrival_time);
      remaining = remaining.subspan(packet.size);
    }
  }

  std::vector<OpenedConnection> connections;
  std::vector<Packet> packets;
  ByteVector bytes;
};

/// A bounded queue to one worker or to the acceptor. Thread-safe.
class QuicInbox {
 public:
  explicit QuicInbox(std::size_t max_packet_count) : max_packet_count_(max_packet_count) {}

  /// It is readable from a push with `should_wake` until take_batch.
  [[nodiscard]] int get_descriptor() const { return event_.get_descriptor(); }

  /// Returns false if the queue is full.
  [[nodiscard]] bool push_packet(const QuicPacket& packet, Timestamp arrival_time, bool should_wake) {
    const std::scoped_lock lock(mutex_);
    if (batch_.packets.size() == max_packet_count_) {
      ++drop_count_;
      return false;
    }
    batch_.packets.push_back({packet.bytes.size(), packet.peer_address, packet.local_address, arrival_time});
    batch_.bytes.insert(batch_.bytes.end(), packet.bytes.begin(), packet.bytes.end());
    if (should_wake) signal_event();
    return true;
  }

  /// Returns how many packets have found the queue full.
  [[nodiscard]] std::uint64_t get_drop_count() const { return drop_count_; }

  /// The acceptor's CPU budget bounds these.
  void push_connection(OpenedConnection connection) {
    const std::scoped_lock lock(mutex_);
    batch_.connections.push_back(std::move(connection));
    signal_event();
  }

  /// Replaces the contents of `batch`, and reuses its memory.
  void take_batch(QuicBatch& batch) {
    batch.connections.clear();
    batch.packets.clear();
    batch.bytes.clear();
    const std::scoped_lock lock(mutex_);
    std::swap(batch, batch_);
    if (std::exchange(is_signalled_, false)) event_.clear_events();
  }

 private:
  void signal_event() {
    if (!std::exchange(is_signalled_, true)) event_.signal_event();
  }

  std::size_t max_packet_count_;
  EventCounter event_;
  std::mutex mutex_;
  QuicBatch batch_;
  bool is_signalled_ = false;
  std::atomic<std::uint64_t> drop_count_ = 0;
};

}  // namespace vuora
