#pragma once

#include <memory>
#include <span>

#include "core/base/units.h"

namespace vuora {

class Account;

struct FlowDemand {
  WireRate rate;
  std::uint32_t weight = 1;
  WireRate offered_rate;  // Less than `rate` if the encoder is held back by its rate target.
  WireRate
      message_rate;  // Of the desktop's cursor, audio and control messages, which go first and are in neither rate.
  WireRate protocol_rate;  // Of the gateway's own echoes, notices and loss probes, which are part of no share.
  std::shared_ptr<Account> account;  // Set if this is the demand of a configured account, or part of it.
};

/// Returns the weighted max-min level: a flow's share, which includes its messages, is the lesser of its demand and the
/// level times its weight. If `capacity` covers every demand, returns the highest demand per weight plus the spare
/// capacity.
[[nodiscard]] WireRate compute_share_per_weight(std::span<const FlowDemand> demands, WireRate capacity);

/// Estimates the level if half of the weight became backlogged: a typical offered rate, plus its part of the spare
/// capacity.
[[nodiscard]] WireRate estimate_contended_share_per_weight(std::span<const FlowDemand> demands, WireRate capacity);

}  // namespace vuora
