#pragma once

#include "protocol/aead.h"
#include "protocol/frame.h"
#include "protocol/messages.h"
#include "transport/datagram_arrival.h"
#include "transport/transport_config.h"

namespace vuora {

/// `urgent` is messages, path challenges and pings. `bulk` is repairs, then frame data and parity, then probes.
enum class TrafficClass : std::uint8_t { urgent, bulk };

struct PathDemand {
  Timestamp urgent_time = kNever;  // When the pacer permits the pending urgent datagram; kNever if there is none.
  Timestamp bulk_time = kNever;    // The same for bulk traffic; also kNever while the in-flight limit blocks it.
  WireBytes bulk_size;             // All pending bulk traffic, whether or not it may be sent yet.
};

/// Datagrams of `segment_size` bytes each, except that the last may be shorter.
struct Burst {
  ByteView bytes;
  std::uint16_t segment_size = 0;
  Traffic traffic;
  Route route;
};

/// The send times of a frame, reported once when the gateway releases it.
struct FrameTransfer {
  FrameDescriptor descriptor;
  Timestamp enqueue_time;
  std::optional<Timestamp> first_send_time;
  std::optional<Timestamp> last_send_time;  // Repairs included.
  Timestamp dequeue_time;                   // When its last data fragment first left, or it was discarded before that.
  WireRate pacing_rate;                     // The highest from the previous frame's last send to this one's.
  WireRate capacity_estimate;
  /// Set if the frame cannot be complete at the client: it expired with fragments unsent, or reported lost and not
  /// repaired. Unset if it was acknowledged, or if what the client needs may still be in flight.
  std::optional<LossReason> loss_reason;
};

struct PathStatus {
  bool is_validated = false;  // The client has proved that it receives on `route`.
  bool is_measured = false;   // `estimate.capacity` comes from a measurement, here or on the previous gateway.
  Route route;
  PathEstimate estimate;
  WireRate pacing_rate;         // Always positive.
  WireRate drain_rate;          // The expected delivery rate of a backlog. Always positive.
  WireRate sustainable_rate;    // The most that the session should offer now, after any cut to drain the link's queue.
  double payload_fraction = 1;  // Frame bytes per wire byte, after headers, parity and retransmissions.
  Duration min_round_trip{};
  Duration smoothed_round_trip{};
  Duration retransmission_timeout{};  // Includes the client's feedback delay.
  Duration queue_delay{};             // In the access link.
};

/// The gateway's end of one connection's datagram path: sealing, pacing, feedback, repair and probing.
/// Sans-I/O and not thread-safe. The scheduler decides when it may write a burst.
class PathSender {
 public:
  /// Callbacks must not call the sender's non-const methods, except queue_message.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_frame_released(const FrameTransfer& transfer) = 0;
  };

  /// Updates `counters`, which must outlive the sender.
  PathSender(const TransportConfig& config, SessionId session_id, const ChannelSecrets& secrets,
             TransportCounters& counters, BufferPool& pool, Observer& observer, std::uint64_t seed, Timestamp now);

  /// Starts capacity and MTU probing from `carried`, which is untrusted. A standby sends only urgent traffic.
  void activate_path(const PathEstimate& carried, Timestamp now);

  /// Processes the feedback in a datagram, and returns its encoded messages, which may be empty.
  /// Returns nothing if it is malformed, forged or replayed, or acknowledges a number that was never sent.
  [[nodiscard]] std::optional<ByteView> handle_datagram(const DatagramArrival& arrival, Timestamp now);

  /// Queues an encoded message for the next urgent datagram, which is not retransmitted.
  /// Returns false if the bounded message queue is full.
  bool queue_message(ByteView message);

  /// Returns whether every data and parity fragment of the frames started so far has been sent once.
  [[nodiscard]] bool can_start_frame() const;
  void start_frame(Frame frame, Timestamp now);
  /// Releases a started frame with `reason`, and books its unsent fragments under `cause`. Ignores an unknown `index`.
  void abandon_frame(FrameIndex index, LossReason reason, DiscardCause cause, Timestamp now);
  /// Releases every frame. One with unsent fragments gets `reason`.
  void release_frames(LossReason reason, Timestamp now);

  /// Returns the datagrams that a frame body or a message of `size` bytes takes now, without repair.
  [[nodiscard]] Traffic compute_frame_traffic(std::size_t size) const;
  [[nodiscard]] Traffic compute_message_traffic(std::size_t size) const;

  /// `max_burst_size` is the most that the scheduler grants in one turn.
  [[nodiscard]] PathDemand get_demand(WireBytes max_burst_size) const;

  /// Seals one burst into `output`, which has kMaxBurstSize bytes. The burst is within `max_size`, or is a single
  /// datagram. It is empty if nothing may be sent. Otherwise commit_burst is the next non-const call.
  [[nodiscard]] Burst write_burst(TrafficClass traffic_class, WireBytes max_size, MutableByteView output,
                                  Timestamp now);
  /// Books the first `accepted_count` datagrams as sent, and charges the pacer at `return_time`, when the send call
  /// returned. The others are discarded as `send_buffer_full`, and their content is sent again after a short delay.
  void commit_burst(std::size_t accepted_count, Timestamp return_time);

  [[nodiscard]] Timestamp get_next_timeout() const;
  void handle_timeout(Timestamp now);

  [[nodiscard]] const PathStatus& get_status() const;
};

}  // namespace vuora
