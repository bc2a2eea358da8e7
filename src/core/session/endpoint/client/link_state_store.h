#pragma once

#include <memory>

#include "core/protocol/types.h"
#include "core/session/endpoint/common/clock_offset.h"

namespace vuora {

/// Keeps a client's LinkState in the reserved bytes of a RecordStore's region. Without it, a client that restarts
/// behind a standing queue would take that queue for propagation delay.
class LinkStateStore {
 public:
  /// If `region` is null, nothing is stored.
  LinkStateStore(SessionId session_id, std::shared_ptr<std::uint8_t> region)
      : session_id_(session_id), region_(std::move(region)) {}

  /// Returns the stored state if it is intact and recent, and otherwise the state of an unmeasured link.
  [[nodiscard]] ClockOffset::LinkState load_state(Timestamp now) const;
  /// Does nothing if it has just saved a state.
  void save_state(const ClockOffset::LinkState& state, Timestamp now);

 private:
  SessionId session_id_;
  std::shared_ptr<std::uint8_t> region_;
  Timestamp next_save_time_ = Timestamp::min();
};

}  // namespace vuora
