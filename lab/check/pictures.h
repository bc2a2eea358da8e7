#pragma once

#include "lab/check/run_records.h"

namespace vuora {

/// One picture on a client's screen.
struct Picture {
  const CapturedRow* frame = nullptr;  // Null for the empty screen before the first frame.
  GatewayId gateway = 0;
  Interval shown;  // Until the next picture, or the session's stop.
  /// When a newer picture was captured, plus the link's one-way delay. It is kEndOfTime if none was.
  Duration stale_time = kEndOfTime;
  Duration static_time{};  // How long the desktop's screen stood still after the frame, if that was a visible pause.

  /// Returns the period in which the picture aged, so its length is the picture's highest age.
  [[nodiscard]] Interval get_aging_period() const { return {std::min(stale_time, shown.end), shown.end}; }
  /// Returns how long the picture stayed while the desktop's screen changed.
  [[nodiscard]] Duration get_frozen_time() const { return std::max(shown.get_length() - static_time, Duration{}); }
};

/// Returns what the user saw on one of a session's monitors, in time order, starting with the empty screen.
[[nodiscard]] std::vector<Picture> list_pictures(const RunRecords& run, const SessionRecords& session);
/// Returns the pictures of each monitor, one monitor after the other.
[[nodiscard]] std::vector<Picture> list_all_pictures(const RunRecords& run, const SessionRecords& session);

}  // namespace vuora
