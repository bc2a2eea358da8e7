#pragma once

#include "core/transport/sent_history.h"

namespace vuora {

/// Notices a network card or kernel that discards segmented (GSO) sends without an error: every such burst is lost,
/// while single datagrams that are sent between them arrive. An outage loses both, and a full queue or a policer passes
/// the start of some bursts.
class SegmentationMonitor {
 public:
  [[nodiscard]] bool permits_segmentation() const { return permits_segmentation_; }

  void record_delivery(const SentBurst& datagrams) {
    if (datagrams.is_segmented) {
      has_delivered_segments_ = true;
      evidence_ = {};
    } else if (datagrams.kind != BurstKind::challenge) {  // A challenge takes another route.
      evidence_.single_send_time = std::max(evidence_.single_send_time, datagrams.send_time);
      evidence_.max_single_size = std::max(evidence_.max_single_size, datagrams.datagram_size);
    }
  }

  void record_loss(const SentBurst& datagram) {
    // The loss of a larger datagram may be an MTU black hole's.
    if (!datagram.is_segmented || datagram.datagram_size > evidence_.max_single_size ||
        datagram.send_time <= evidence_.lost_send_time)
      return;
    if (evidence_.single_send_time > std::exchange(evidence_.lost_send_time, datagram.send_time))
      ++evidence_.loss_count;
  }

  /// Call after each feedback. Returns true once if it has turned segmentation off on a path where that never worked,
  /// so that every measurement of the path is wrong.
  [[nodiscard]] bool finish_report() {
    const int max_count = has_delivered_segments_ ? kMaxLaterLossCount : kMaxInitialLossCount;
    return evidence_.loss_count >= max_count && std::exchange(permits_segmentation_, false) && !has_delivered_segments_;
  }

 private:
  static constexpr int kMaxInitialLossCount = 4;
  static constexpr int kMaxLaterLossCount = 16;

  /// Since a segmented datagram last arrived.
  struct Evidence {
    Timestamp single_send_time = Timestamp::min();  // Of the newest that arrived.
    Timestamp lost_send_time = Timestamp::min();
    int loss_count = 0;  // Counts a burst only if a single datagram has arrived that was sent after the previous one.
    std::uint16_t max_single_size = 0;
  };

  Evidence evidence_;
  bool has_delivered_segments_ = false;
  bool permits_segmentation_ = true;
};

}  // namespace vuora
