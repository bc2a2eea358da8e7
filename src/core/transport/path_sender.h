#pragma once

#include "core/congestion/rate_meter.h"
#include "core/congestion/round_trip_estimator.h"
#include "core/protocol/messages.h"
#include "core/transport/burst_writer.h"
#include "core/transport/segmentation_monitor.h"
#include "core/transport/tail_loss_timer.h"
#include "core/transport/transport_config.h"

namespace vuora {

/// The gateway's end of one connection's datagram path. It applies feedback to the rate controller, the frames and
/// the route, and its BurstWriter does the sending.
/// Sans-I/O and not thread-safe. The scheduler decides when it may write a burst.
class PathSender final : private SentHistory::Listener {
 public:
  /// Callbacks must not call the sender's non-const methods, except queue_message.
  using Observer = FrameTransferObserver;

  /// Updates `counters`, which must outlive the sender.
  PathSender(const TransportConfig& config, SessionId session_id, const ChannelSecrets& secrets,
             TransportCounters& counters, BufferPool& pool, Observer& observer, std::uint64_t seed, Timestamp now);
  PathSender(const PathSender&) = delete;
  PathSender& operator=(const PathSender&) = delete;

  /// Sets the rate of the gateway's own uplink, which hides a faster access link. Call before activate_path.
  void set_uplink_rate(WireRate rate) { controller_->set_uplink_rate(rate); }
  /// Starts capacity and MTU probing from `carried`, which is untrusted. A standby sends only urgent traffic.
  void activate_path(const PathEstimate& carried, Timestamp now);

  /// Sets whether the encoder ignores its rate target, so that only the pacer can keep the flow within its link.
  void set_unresponsive(bool is_unresponsive) { controller_->set_unresponsive(is_unresponsive); }
  /// See CongestionController::set_network_queue.
  void set_network_queue(const std::optional<QueueReport>& report) { controller_->set_network_queue(report); }
  /// Undoes the latest cuts of the budget. Call when the gateway's own uplink has caused them.
  void forget_congestion() { controller_->forget_congestion(); }

  /// Processes the feedback in a datagram, and returns its encoded messages, which may be empty.
  /// Returns nothing if it is malformed, forged or replayed, or acknowledges a number that was never sent.
  [[nodiscard]] std::optional<ByteView> handle_datagram(const DatagramArrival& arrival, Timestamp now);

  /// Queues an encoded message for the next urgent datagram, which is not retransmitted.
  /// Returns false if the bounded message queue is full.
  bool queue_message(ByteView message) { return queue_.push_message(message); }
  /// The same for a message of the lowest priority, which gets what the rest leaves of the budget, and at least 5%.
  bool queue_bulk_message(ByteView message);
  /// Returns the number of datagrams that such messages fill.
  [[nodiscard]] std::size_t get_bulk_queue_size() const { return queue_.get_bulk_payload_count(); }
  /// Returns what such messages leave of `rate` for a backlog of frames.
  [[nodiscard]] WireRate subtract_bulk_reserve(WireRate rate) const {
    return get_bulk_queue_size() == 0 ? rate : rate - rate / (SendQueue::kOtherBytesPerReservedByte + 1);
  }

  /// Returns whether every data and parity fragment of the frames started so far has been sent once.
  [[nodiscard]] bool can_start_frame() const { return !frames_.has_unsent_fragments(); }
  void start_frame(Frame frame, WireRate uplink_share, Timestamp now);
  /// Releases a started frame with `reason`, and records its unsent fragments under `cause`. Ignores an unknown
  /// `index`.
  void abandon_frame(FrameIndex index, LossReason reason, DiscardCause cause, Timestamp now);
  /// Releases every frame. One with unsent fragments gets `reason`.
  void release_frames(LossReason reason, Timestamp now);
  /// Starts the calls of Observer::handle_frame_sent.
  void enable_send_reports() { frames_.enable_send_reports(); }

  /// Returns the datagrams that a frame body or a message of `size` bytes takes now, without repair.
  [[nodiscard]] Traffic compute_frame_traffic(std::size_t size) const;
  [[nodiscard]] Traffic compute_message_traffic(std::size_t size) const;
  [[nodiscard]] bool is_lossy() const { return frames_.get_repair_policy().is_path_lossy(); }
  /// Returns the expected wire size of a frame body of `size` bytes, with repair. `size` must be positive.
  [[nodiscard]] WireBytes estimate_frame_size(std::size_t size) const;

  /// Returns false if the demand has only an `urgent_time`, which get_urgent_time returns at less cost.
  [[nodiscard]] bool has_bulk_traffic() const { return queue_.has_bulk_traffic(); }
  [[nodiscard]] Timestamp get_urgent_time() const { return writer_.get_urgent_time(); }
  /// Returns the demand's `bulk_size`, or 0 if that is background traffic.
  [[nodiscard]] WireBytes get_foreground_size() const {
    if (frames_.get_pending_size() > WireBytes{} || !has_bulk_traffic()) return frames_.get_pending_size();
    const PathDemand demand = get_demand({});
    return demand.is_background ? WireBytes{} : demand.bulk_size;
  }
  /// `max_burst_size` is the most that the scheduler grants in one turn.
  [[nodiscard]] PathDemand get_demand(WireBytes max_burst_size) const { return writer_.get_demand(max_burst_size); }

  /// Seals one burst into `output`, which has kMaxBurstSize bytes. The burst is within `max_size`, or is a single
  /// datagram. It is empty if nothing may be sent. Otherwise commit_burst is the next non-const call.
  [[nodiscard]] Burst write_burst(TrafficClass traffic_class, WireBytes max_size, MutableByteView output,
                                  Timestamp now);
  /// Records the first `accepted_count` datagrams as sent, and charges the pacer at `return_time`, when the send call
  /// returned. The others' content is sent again after a short delay. They are discarded as `send_buffer_full`, unless
  /// `has_send_error` tells of another cause, such as the interface's MTU.
  void commit_burst(std::size_t accepted_count, bool has_send_error, Timestamp return_time);

  [[nodiscard]] Timestamp get_next_timeout() const {
    return std::min({frames_.get_earliest_deadline(), tail_timer_.get_expiry_time(), quic_ack_time_});
  }
  void handle_timeout(Timestamp now);

  [[nodiscard]] const PathStatus& get_status() const { return status_; }
  /// Returns whether feedback is long overdue and fragments have stopped leaving, as in an outage of the link.
  [[nodiscard]] bool is_stalled(Timestamp now) const;
  /// Returns whether the newest feedback is older than the tail loss timer permits.
  [[nodiscard]] bool has_tail_timeout() const { return tail_timer_.has_expired(); }
  /// Returns whether a datagram has had no feedback for `margin` beyond the round trip.
  [[nodiscard]] bool is_feedback_overdue(Duration margin, Timestamp now) const;

  void list_hot_memory(SessionMemory& memory) const;
  void prefetch_next_frame() const { frames_.prefetch_next_frame(); }

 private:
  void handle_delivery(const SentBurst& datagrams) override;
  void handle_loss(const SentBurst& datagram, DropCause cause) override;
  [[nodiscard]] bool is_replaced(const SentBurst& datagram) const override;

  void handle_feedback(const Feedback& feedback, Timestamp arrival_time, Timestamp now);
  void restart_measurements(Timestamp now);
  void switch_route(const Route& route, Timestamp now);
  void expire_frames(Timestamp now);
  void handle_tail_timeout(Timestamp now);
  void adapt_burst_duration(const FeedbackDigest& digest);
  void update_status();
  [[nodiscard]] std::size_t get_max_bulk_queue_size() const;
  /// Discards the newest bulk messages after a steep fall of the rate at which they were admitted.
  void trim_bulk_queue();

  TransportCounters& counters_;
  PathStatus status_;
  BurstWriter writer_;
  SendQueue queue_{frames_, mtu_, counters_};
  TailLossTimer tail_timer_{history_, round_trip_, status_};
  std::int64_t route_start_sequence_ = 0;  // Of the first datagram on the current route.
  RateMeter overhead_rate_;                // Of messages and partly filled datagrams, which no encoder can reduce.
  Timestamp last_fragment_time_ = Timestamp::min();
  Timestamp quic_ack_time_ = kNever;  // When an empty datagram must carry QUIC's acknowledgments.
  bool is_active_ = false;
  bool has_oversized_loss_ = false;  // In the current report.
  GatewayDatagramCodec codec_;
  SentHistory history_;
  MtuDiscovery mtu_;
  SegmentationMonitor segmentation_;
  OutgoingFrames frames_;
  PathValidator validator_;
  RoundTripEstimator round_trip_;
  std::unique_ptr<CongestionController> controller_;
};

}  // namespace vuora
