#include "core/session/endpoint/client/link_state_store.h"

#include "core/session/endpoint/common/reserved_value.h"

namespace vuora {
namespace {

// Each save causes a write of the state file.
constexpr Duration kLinkStateSaveInterval = 250ms;
// An older state may be that of another network.
constexpr Duration kMaxLinkStateAge = 60s;

struct StoredLinkState {
  std::uint32_t checksum = 0;
  std::uint32_t format_version = 1;
  Timestamp save_time;
  ClockOffset::RoundTripBounds round_trip_bounds;
  ClockOffset::DurationPair queue_delay;
};

}  // namespace

ClockOffset::LinkState LinkStateStore::load_state(Timestamp now) const {
  const auto stored = load_reserved_value<StoredLinkState>(region_.get(), session_id_);
  // A time after `now` is from an earlier boot.
  if (!stored || stored->save_time > now || stored->save_time < now - kMaxLinkStateAge) return {};
  return {.round_trip_bounds = stored->round_trip_bounds, .queue_delay = stored->queue_delay, .is_outdated = true};
}

void LinkStateStore::save_state(const ClockOffset::LinkState& state, Timestamp now) {
  if (now < next_save_time_) return;
  next_save_time_ = now + kLinkStateSaveInterval;
  save_reserved_value(
      region_.get(), session_id_,
      StoredLinkState{
          .save_time = now, .round_trip_bounds = state.round_trip_bounds, .queue_delay = state.queue_delay});
}

}  // namespace vuora
