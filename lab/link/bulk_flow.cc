#include "lab/link/bulk_flow.h"

#include <algorithm>
#include <cmath>

namespace vuora {
namespace {

/// An IP packet of 1,500 bytes with its Ethernet overhead.
constexpr WireBytes kPacketSize{1'538};
/// The constants of RFC 9438.
constexpr double kCubicC = 0.4;
constexpr double kBeta = 0.7;
constexpr double kRenoAlpha = 3 * (1 - kBeta) / (1 + kBeta);
constexpr double kMinWindow = 2;

}  // namespace

void BulkFlow::handle_next_report(const LinkSettings& settings, LinkQueue& queue) {
  const Report report = reports_.front();
  reports_.pop_front();
  const Timestamp now = report.time;
  if (report.send_time > reduction_time_) {
    if (report.is_lost) {
      reduce_window(now);
    } else {
      increase_window(report);
    }
  }
  while (static_cast<double>(reports_.size() + 1) <= window_) {
    const bool is_queued = queue.pass_policer(kPacketSize, now) && queue.can_accept(kPacketSize, now);
    const Timestamp departure_time =
        is_queued ? queue.push_packet(kPacketSize, now) : std::max(queue.get_finish_time(), now);
    const Timestamp report_time = departure_time == kNever ? kNever : departure_time + 2 * settings.delay;
    reports_.push_back({report_time, now, !is_queued || impairment_.draw_loss(settings)});
  }
}

void BulkFlow::reduce_window(Timestamp now) {
  window_before_loss_ = window_ < window_before_loss_ ? window_ * (1 + kBeta) / 2 : window_;
  window_ = std::max(window_ * kBeta, kMinWindow);
  reno_window_ = window_;
  reduction_time_ = now;
}

void BulkFlow::increase_window(const Report& report) {
  if (window_before_loss_ == 0) {
    window_ += 1;
    return;
  }
  const Duration round_trip = report.time - report.send_time;
  const double plateau_s = std::cbrt(window_before_loss_ * (1 - kBeta) / kCubicC);
  const double offset_s = to_seconds(report.time + round_trip - reduction_time_) - plateau_s;
  const double target = std::clamp((kCubicC * std::pow(offset_s, 3)) + window_before_loss_, window_, 1.5 * window_);
  reno_window_ += kRenoAlpha / window_;
  window_ = std::max(window_ + ((target - window_) / window_), reno_window_);
}

}  // namespace vuora
