#include "core/session/gateway/bottleneck.h"

namespace vuora {
namespace {

/// Stalls of this part of the health window make frames late.
constexpr double kLimitingStallFraction = 0.05;
/// Repair hides less loss than this.
constexpr double kLimitingUplinkLoss = 0.03;
/// An encoder that obeys a frame rate target stays a little under it.
constexpr double kLimitingFrameRateFraction = 0.85;

Bottleneck get_share_bottleneck(PacingConstraint constraint) {
  switch (constraint) {
    case PacingConstraint::uplink:
      return Bottleneck::gateway_uplink;
    case PacingConstraint::cpu:
      return Bottleneck::gateway_cpu;
    case PacingConstraint::configuration:
      break;
  }
  return Bottleneck::uplink_share;
}

}  // namespace

Bottleneck find_bottleneck(const BottleneckSignals& signals, const UplinkStatus& uplink) {
  if (signals.is_client_slow) return Bottleneck::client;
  if (signals.frame_count > 0 && uplink.health.stall_fraction >= kLimitingStallFraction) return Bottleneck::gateway_cpu;
  if (signals.is_client_silent) {
    return uplink.health.uplink_loss_fraction >= kLimitingUplinkLoss ? Bottleneck::gateway_uplink
                                                                     : Bottleneck::access_link;
  }
  const auto is_reached = [&](std::optional<FrameRate> limit) {
    return limit && signals.frame_count >= *limit * kLimitingFrameRateFraction;
  };
  if (is_reached(signals.max_frame_rate)) return Bottleneck::client;
  if (is_reached(signals.cpu_frame_rate)) return Bottleneck::gateway_cpu;
  if (!signals.is_rate_limited && !signals.has_late_frames && !signals.has_network_loss) {
    if (signals.frame_count == 0) return Bottleneck::none;
    return signals.has_cross_traffic ? Bottleneck::cross_traffic : Bottleneck::encoder;
  }
  if (uplink.health.uplink_loss_fraction >= kLimitingUplinkLoss) return Bottleneck::gateway_uplink;
  if (signals.has_cross_traffic) return Bottleneck::cross_traffic;
  if (signals.has_network_loss) return Bottleneck::access_link;
  if (signals.is_token_limited) return Bottleneck::token_limit;
  return signals.is_uplink_limited ? get_share_bottleneck(uplink.constraint) : Bottleneck::access_link;
}

}  // namespace vuora
