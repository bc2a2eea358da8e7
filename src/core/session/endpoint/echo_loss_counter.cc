#include "core/session/endpoint/echo_loss_counter.h"

#include <algorithm>

namespace vuora {
namespace {

// Covers the difference between two gateways' round trips, at the shortest comparison interval.
constexpr std::size_t kMaxLossSampleCount = 80;

}  // namespace

void EchoLossCounter::record_echo(const ClientEcho& echo, bool is_comparing) {
  if (echo.echo_count <= echo_count_) return;
  lost_echo_count_ += echo.echo_count - std::exchange(echo_count_, echo.echo_count) - 1;
  if (!is_comparing) {
    samples_.clear();
    position_.reset();
    return;
  }
  if (samples_.size() == kMaxLossSampleCount) samples_.erase(samples_.begin());
  samples_.push_back({echo.echoed_client_time, echo.request_count, echo.lost_request_count, lost_echo_count_});
}

void EchoLossCounter::compare_losses(const EchoLossCounter& reference, ConnectionId reference_id,
                                     CountedLosses counted) {
  const auto count_losses = [counted](const Sample& first, const Sample& last) {
    return (counted.has_requests ? last.lost_request_count - first.lost_request_count : 0) +
           (counted.has_echoes ? last.lost_echo_count - first.lost_echo_count : 0);
  };
  if (position_ && position_->reference_id != reference_id) position_.reset();
  for (auto sample = samples_.rbegin(); sample != samples_.rend(); ++sample) {
    if (position_ && sample->request_time <= position_->sample.request_time) return;
    const auto match = std::ranges::find(reference.samples_, sample->request_time, &Sample::request_time);
    if (match == reference.samples_.end()) continue;
    if (position_ && (counted.has_requests || counted.has_echoes)) {
      comparison_.request_count += sample->request_count - position_->sample.request_count;
      comparison_.loss_count += count_losses(position_->sample, *sample);
      comparison_.reference_loss_count += count_losses(position_->reference_sample, *match);
    }
    position_ = {reference_id, *sample, *match};
    return;
  }
}

}  // namespace vuora
