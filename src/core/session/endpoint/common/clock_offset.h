#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <span>
#include <utility>

#include "core/base/time.h"
#include "core/protocol/heartbeat.h"

namespace vuora {

/// Relates a gateway's clock to the local one, and separates propagation delay from queue delay, by timestamp echoes.
///
/// A direction's *transit* is its arrival time minus its send time. The two are on different clocks, so a transit is
/// the one-way delay plus or minus the clocks' offset, and the two directions' transits add up to the round trip.
/// A *base* transit is one without queue delay. Three facts determine it:
/// - A queue raises one direction's transit, and varies.
/// - A route change moves both transits by the same amount.
/// - A change of the clocks' offset moves them by opposite amounts.
class ClockOffset {
 public:
  struct Sample {
    Timestamp local_send_time;
    Timestamp gateway_receive_time;
    Timestamp gateway_send_time;
    Timestamp local_receive_time;

    /// The gateway supplies three of the times. add_sample could overflow on a sample that fails this check.
    [[nodiscard]] bool is_plausible() const {
      return local_receive_time - local_send_time < 24h &&
             std::chrono::abs(gateway_send_time - gateway_receive_time) < 24h;
    }
  };

  struct DurationPair {
    Duration upstream{};
    Duration downstream{};
  };

  /// What is known of the round trip with empty queues.
  struct RoundTripBounds {
    Duration lower{};                  // From a delay that has stayed constant.
    Duration upper = Duration::max();  // From the lowest measurement.
  };

  /// What one connection knows of the access link, which the endpoint's other connections share.
  struct LinkState {
    RoundTripBounds round_trip_bounds;
    DurationPair queue_delay;  // Includes the queue that the base transit is known to contain.
    bool is_outdated = false;  // It is from an earlier process.
  };

  /// For a sender that keeps constant queues of a few milliseconds in both directions, which are not a longer route.
  ClockOffset() = default;
  /// A route whose one-way delay increases by less than `min_route_increase` counts as a queue.
  explicit ClockOffset(Duration min_route_increase) : min_route_increase_(min_route_increase) {}

  /// Call before the first sample, which may wait in a queue that earlier measurements did not.
  void set_prior(Duration handshake_round_trip, const LinkState& link);
  /// Call before add_sample, with the cumulative counts of downstream datagrams.
  void set_delivery_counts(DeliveryCounts counts) { delivery_counts_ = counts; }
  void add_sample(const Sample& sample);
  /// Call after add_sample. `report` is from a client that may share the access link, or only its public address.
  void add_network_queue(const QueueReport& report);
  /// Returns the downstream queue of the newest sample, unless it is negligible.
  [[nodiscard]] std::optional<QueueReport> report_queue() const;

  /// Returns a reading that the gateway's clock had certainly reached at `local_time`.
  [[nodiscard]] Timestamp get_earliest_gateway_time(Timestamp local_time) const { return local_time + min_offset_; }
  /// Returns the gateway's clock at `local_time` if the route is symmetric. A queue makes the result early, not late.
  [[nodiscard]] Timestamp estimate_gateway_time(Timestamp local_time) const { return local_time + estimated_offset_; }
  /// Returns when a datagram left the gateway, on its clock, if it arrives at `local_time` with the base transit.
  [[nodiscard]] Timestamp get_unqueued_send_time(Timestamp local_time) const { return local_time - base_.downstream; }
  /// Returns the minimum on the current route.
  [[nodiscard]] Duration get_min_round_trip() const { return base_.upstream + base_.downstream; }
  [[nodiscard]] LinkState get_link_state() const;
  /// Returns how long the newest sample's request waited in queues.
  [[nodiscard]] Duration get_outbound_queue_delay() const { return queue_delay_.upstream; }
  /// Returns how much downstream queue delay the base transit may include: a queue that no sample has seen empty, or
  /// one behind which the route has become shorter.
  [[nodiscard]] Duration estimate_hidden_delay() const;

 private:
  /// The lowest transits of the samples in a short interval. It makes the statistics independent of the sample rate.
  struct Bucket {
    Timestamp start_time;
    DurationPair transit;
    // At `start_time`: the upstream minus the downstream base transit, RoundTripBounds::upper, and the counts.
    Duration base_difference{};
    Duration max_round_trip{};
    DeliveryCounts delivery_counts;
  };

  static constexpr std::size_t kMaxBucketCount = 8;

  void initialize_base(const DurationPair& transit, Timestamp now);
  void update_base(const DurationPair& transit, Duration drift);
  void set_base(const DurationPair& base);
  /// Returns the downstream queue delay that the base transit is known to include.
  [[nodiscard]] Duration get_proven_delay() const { return get_min_round_trip() - round_trip_bounds_.upper; }
  void add_to_bucket(const DurationPair& transit, Timestamp now);
  /// Returns each direction's queue delay in the bucket that has `rank` lower ones in that direction.
  [[nodiscard]] DurationPair select_queue_delays(std::span<const Bucket> buckets, std::size_t rank) const;
  void detect_longer_route(Timestamp now);
  /// Returns whether `buckets_` span the loss of a queue that overflows, whose delay is nearly constant.
  [[nodiscard]] bool may_overflow() const;
  /// Returns how far the round trip has fallen during `buckets_`.
  [[nodiscard]] Duration get_recent_decrease() const {
    return buckets_.front().max_round_trip - round_trip_bounds_.upper;
  }
  void measure_variation(Duration drift, Timestamp now);
  void update_round_trip_bounds(Timestamp now);
  void update_estimated_offset(const DurationPair& transit, Duration drift);
  [[nodiscard]] Duration estimate_standing_delay() const;

  Duration min_route_increase_ = 30ms;
  Timestamp start_time_;
  std::optional<Timestamp> last_sample_time_;
  Duration min_offset_{};                        // A lower bound on the gateway's clock minus the local one.
  std::pair<Duration, Duration> offset_bounds_;  // Lower and upper. A route change leaves them as they are.
  Duration estimated_offset_{};
  Duration lowest_round_trip_ = Duration::max();  // On any route.
  std::optional<DurationPair> variation_;         // The lower quartile of the queue delays in `buckets_`.
  DurationPair base_;
  DurationPair queue_delay_;  // Of the newest sample.
  boost::container::static_vector<Bucket, kMaxBucketCount> buckets_;
  Duration handshake_round_trip_ = Duration::max();
  RoundTripBounds round_trip_bounds_;
  bool is_prior_outdated_ = false;
  DeliveryCounts delivery_counts_;
  // The upstream minus the downstream transit with empty queues, which a route change leaves as it is.
  std::optional<Duration> transit_difference_;
  Timestamp route_decrease_time_ = Timestamp::min();
  // The longest downstream queue in `base_` that the variation in `buckets_` allows.
  std::optional<Duration> max_standing_delay_;
  // Its maximum in the current observation period.
  Duration period_standing_delay_{};
  Timestamp period_start_time_;
  Duration network_delay_{};  // The queue in `base_` according to the newest sample's QueueReport.
};

}  // namespace vuora
