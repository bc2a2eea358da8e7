#pragma once

#include "lab/link/impairment.h"
#include "lab/link/link_queue.h"

namespace vuora {

/// Cross traffic: an endless, acknowledgment-clocked download under CUBIC (RFC 9438). Its packets exist only as
/// entries in the link's queue.
class BulkFlow {
 public:
  BulkFlow(Impairment impairment, Timestamp start_time) : impairment_(impairment), reports_{{start_time, start_time}} {}

  [[nodiscard]] Timestamp get_next_report_time() const { return reports_.front().time; }
  /// Handles the next acknowledgment or loss, and sends what the window then allows.
  void handle_next_report(const LinkSettings& settings, LinkQueue& queue);

 private:
  /// When the sender learns whether a packet was delivered.
  struct Report {
    Timestamp time;
    Timestamp send_time;
    bool is_lost = false;
  };

  void reduce_window(Timestamp now);
  void increase_window(const Report& report);

  Impairment impairment_;
  std::deque<Report> reports_;  // One for each packet in flight.
  double window_ = 10;          // In packets.
  double reno_window_ = 0;
  double window_before_loss_ = 0;  // 0 during slow start.
  Timestamp reduction_time_ = Timestamp::min();
};

}  // namespace vuora
