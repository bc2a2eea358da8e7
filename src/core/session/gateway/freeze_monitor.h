#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "core/base/time.h"
#include "core/protocol/frame.h"
#include "core/protocol/messages.h"

namespace vuora {

/// Measures for how long the client has shown none of the new frames, although datagrams reach it.
class FreezeMonitor {
 public:
  explicit FreezeMonitor(Timestamp now) : reception_time_(now) {}

  void record_frame(const FrameDescriptor& frame);
  /// `received_count` is the cumulative number of datagrams that the client has confirmed.
  void record_status(const ClientStatus& status, std::int64_t received_count, Timestamp now);

  /// Returns the time from the first capture after the client's picture until the latest status. It includes a round
  /// trip, and is up to kSampleInterval too long.
  [[nodiscard]] Duration get_unconfirmed_age() const {
    return samples_.empty() ? 0ns : reception_time_ - samples_.front().first_capture_time;
  }
  /// Returns the time of the latest status that confirmed new datagrams.
  [[nodiscard]] Timestamp get_reception_time() const { return reception_time_; }

 private:
  static constexpr Duration kSampleInterval = 100ms;
  /// Spans the longest round trip. If all are in use, the two oldest merge.
  static constexpr std::size_t kMaxSampleCount = 12;

  /// Consecutive frames that are not known to be shown.
  struct Sample {
    Timestamp first_capture_time;
    FrameIndex last_index = 0;
  };

  std::int64_t received_count_ = 0;
  Timestamp reception_time_;
  boost::container::static_vector<Sample, kMaxSampleCount> samples_;
};

}  // namespace vuora
