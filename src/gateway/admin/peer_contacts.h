#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "core/protocol/types.h"

namespace vuora {

/// When each peer last answered a policy call, and what its wall clock showed. Thread-safe and sans-I/O.
class PeerContacts {
 public:
  /// `wall_time` is unset in a reply of release 0.2.0.
  void record_answer(GatewayId gateway_id, std::optional<WallTime> wall_time, Timestamp now);
  void record_stop(GatewayId gateway_id, Timestamp now);
  /// The peer has answered a call that began at `call_time`, so a stop before that has ended.
  void clear_stop(GatewayId gateway_id, Timestamp call_time);
  /// Forgets the peers that are not in `member_ids` and have been silent for an hour.
  void erase_former_members(const std::set<GatewayId>& member_ids, Timestamp now);

  [[nodiscard]] std::set<GatewayId> list_peers() const;
  [[nodiscard]] std::optional<Timestamp> find_answer_time(GatewayId gateway_id) const;
  [[nodiscard]] bool has_stopped(GatewayId gateway_id) const;
  /// Returns whether a peer's clock has been reported, and none is before `wall_time`.
  [[nodiscard]] bool have_clocks_reached(WallTime wall_time, Timestamp now) const;
  /// Returns what the fastest of the peers' clocks shows, unless it has stepped since that peer's last answer.
  [[nodiscard]] std::optional<WallTime> estimate_max_wall_time(Timestamp now) const;

 private:
  struct Contact {
    Timestamp answer_time;
    std::optional<WallTime> wall_time;
  };

  mutable std::mutex mutex_;
  std::map<GatewayId, Contact> contacts_;
  std::map<GatewayId, Timestamp> stop_times_;
};

}  // namespace vuora
