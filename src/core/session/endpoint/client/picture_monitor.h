#pragma once

#include <map>

#include "core/session/endpoint/client/client_session.h"

namespace vuora {

/// Counts a client's frame outcomes and smooth seconds for its ledger records.
/// A picture ages from the capture of a newer one, and a second is smooth if that age stays within kSmoothPictureAge
/// beyond the one-way delay. A second is counted only once the client knows whether the screen changed in it.
/// A second of several monitors is smooth if each one's is.
/// Time in which the client's process is suspended is not observed. Every outcome is counted.
class PictureMonitor {
 public:
  void record_outcome(const FrameOutcome& outcome, Duration one_way_delay, Timestamp now);
  /// The primary has answered and has the desktop, so the client would learn of a change of the screen.
  void record_contact(Timestamp now);
  /// The other monitors have no picture that could be outdated.
  void set_open_monitors(MonitorMask monitors, Timestamp now);
  /// Call at least once a second while the process runs.
  void record_activity(Timestamp now);
  /// Adds the counts since the previous call to `record`.
  void flush_counts(ClientRecord& record, Timestamp now);
  /// The same for the counts of frames only.
  void flush_frame_counts(ClientRecord& record);

  /// Only the frame counters are set.
  [[nodiscard]] const SessionStatistics& get_statistics() const { return statistics_; }

 private:
  void count_seconds_until(Timestamp time);
  void update_stale_time();

  SessionStatistics statistics_;
  ClientRecord unflushed_;
  Timestamp second_end_time_ = kNever;  // Seconds count from the first frame that is shown or lost.
  bool is_second_smooth_ = true;
  // Capture times include the one-way delay.
  Timestamp known_capture_time_ = Timestamp::min();  // Every frame captured before this has an outcome.
  Timestamp stale_time_ = kNever;                    // When the picture becomes too old. kNever while it is current.
  // Its parts, for the monitors whose newest frame was lost. The next shown frame ends that of an unknown monitor.
  std::map<std::optional<MonitorId>, Timestamp> monitor_stale_times_;
  Timestamp contact_start_time_;  // Of the current uninterrupted contact.
  Timestamp last_contact_time_ = Timestamp::min();
  std::optional<Timestamp> activity_time_;
};

}  // namespace vuora
