#pragma once

#include <vector>

#include "core/transport/feedback.h"
#include "core/transport/reordering_meter.h"

namespace vuora {

/// An authentic datagram from the gateway.
struct ReceivedDatagram {
  Traffic sent_before;  // Its sequence number and wire offset.
  WireBytes wire_size;
  Timestamp arrival_time;
  bool follows_overflow = false;  // The socket's overflow counter rose since the previous datagram.
  bool is_tunnelled = false;
};

/// The client's record of sequence numbers: counters, gaps and arrival times. It tells loss from reordering.
class ReceiveHistory {
 public:
  /// Returns false for a duplicate, and for a datagram with a stale payload, which still counts as received.
  [[nodiscard]] bool record_datagram(const ReceivedDatagram& datagram);

  /// From now on, either route may overtake the other, so a gap stays unsettled for as long as it is reported.
  /// A gap that may be a datagram in the tunnel stays so for longer. Until the tunnel `is_selected`, the gateway sends
  /// only path challenges through it.
  void record_tunnel_use(bool is_selected, Timestamp now);
  /// The tunnel has delivered all of its datagrams.
  void record_tunnel_end();

  /// The gateway has stopped sending, and the socket is empty. It settles gaps as an arrival at `now` does.
  void record_final_silence(bool follows_overflow, Timestamp now);

  /// Returns when a loss or a full arrival list needs a report; kNever if neither does.
  [[nodiscard]] Timestamp get_report_time() const { return report_time_; }
  [[nodiscard]] Feedback build_feedback(Timestamp now);

  /// Returns the cause of the newest gap that touches the given inclusive range, or else of the newest gap of all,
  /// because repairs and other frames may separate a frame's fragments. Returns `late` if there is no gap.
  [[nodiscard]] LossReason explain_range(std::int64_t first_sequence, std::int64_t last_sequence) const;
  /// Returns until when reordering may explain that gap; Timestamp::min() if there is none.
  [[nodiscard]] Timestamp get_reordering_deadline(std::int64_t first_sequence, std::int64_t last_sequence) const;
  [[nodiscard]] const ReceiveCounters& get_counters() const { return counters_; }

 private:
  struct Gap {
    std::int64_t first_sequence = 0;
    std::int64_t end_sequence = 0;
    WireBytes first_offset;
    WireBytes end_offset;
    Timestamp detection_time;
    bool is_overflow = false;
    bool may_be_tunnelled = false;
    int loss_report_count = 0;

    [[nodiscard]] Traffic get_traffic() const { return {end_sequence - first_sequence, end_offset - first_offset}; }
  };

  struct Arrival {
    std::int64_t sequence = 0;
    Timestamp time;
  };

  [[nodiscard]] const Gap* find_newest_gap(std::int64_t first_sequence, std::int64_t last_sequence) const;
  [[nodiscard]] Duration get_max_reordering() const;
  [[nodiscard]] bool may_be_in_tunnel(const Gap& gap) const;
  void update_unsettled_traffic();
  void record_overflow(Timestamp now);
  void mark_overflowed(Gap& gap);
  void open_gap(const ReceivedDatagram& datagram);
  [[nodiscard]] bool fill_gap(const ReceivedDatagram& datagram);
  void retire_gaps(Timestamp now);
  void record_arrival(Arrival arrival);
  [[nodiscard]] GapState report_gap(Gap& gap, Timestamp now);

  ReceiveCounters counters_;
  std::int64_t first_described_sequence_ = 0;
  bool has_two_routes_ = false;
  bool has_selected_tunnel_ = false;
  Timestamp tunnel_use_time_ = Timestamp::min();
  std::int64_t tunnel_end_sequence_ = 0;  // The tunnel, which keeps the order, holds no datagram before this one.
  Duration reordering_window_{};
  ReorderingMeter reordering_;
  Timestamp report_time_ = kNever;
  Timestamp last_arrival_time_ = Timestamp::min();  // Of the highest sequence number.
  Timestamp last_report_time_ = Timestamp::min();
  Timestamp overflow_end_time_ = Timestamp::min();
  std::vector<Gap> gaps_;          // In sequence order.
  std::vector<Gap> retired_gaps_;  // The newest gaps before `first_described_sequence_`, in sequence order.
  boost::container::static_vector<Arrival, Feedback::kMaxArrivalCount> arrivals_;
};

}  // namespace vuora
