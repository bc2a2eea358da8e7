#include "core/session/endpoint/client/echo_loss_counter.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

// Covers the difference between two gateways' round trips, at the shortest request interval.
constexpr std::size_t kMaxLossSampleCount = 32;

}  // namespace

void EchoLossCounter::record_probe(LossProbe probe) {
  if (std::exchange(last_probe_count_, probe.probe_count) != probe.probe_count) ++received_probe_count_;
}

void EchoLossCounter::record_echo(const ClientEcho& echo, bool is_comparing) {
  record_probe({echo.probe_count});
  if (!is_comparing) {
    samples_.clear();
    position_.reset();
    return;
  }
  if (!samples_.empty() && echo.echoed_client_time <= samples_.back().request_time) return;
  if (samples_.size() == kMaxLossSampleCount) samples_.erase(samples_.begin());
  Sample sample{.request_time = echo.echoed_client_time};
  sample.counts[PathDirection::downstream] = {echo.probe_count, received_probe_count_};
  sample.counts[PathDirection::upstream] = echo.requests;
  samples_.push_back(sample);
}

void EchoLossCounter::compare_losses(const EchoLossCounter& reference, ConnectionId reference_id) {
  if (position_ && position_->reference_id != reference_id) position_.reset();
  for (auto sample = samples_.rbegin(); sample != samples_.rend(); ++sample) {
    if (position_ && sample->request_time <= position_->sample.request_time) return;
    const auto match = std::ranges::find(reference.samples_, sample->request_time, &Sample::request_time);
    if (match == reference.samples_.end()) continue;
    if (position_) {
      for (const PathDirection direction : kEnumValues<PathDirection>) {
        comparison_[direction].tested += sample->counts[direction] - position_->sample.counts[direction];
        comparison_[direction].reference += match->counts[direction] - position_->reference_sample.counts[direction];
      }
    }
    position_ = {reference_id, *sample, *match};
    return;
  }
}

}  // namespace vuora
