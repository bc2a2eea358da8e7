#pragma once

#include <optional>
#include <vector>

#include "core/base/socket_address.h"
#include "core/protocol/ledger_records.h"

namespace vuora {

/// The reports of all but distant clients show a change of the rate after this time, plus the queue delay.
inline constexpr Duration kReportLag = 200ms;

/// What one client has lately reported of its path.
struct PathSample {
  std::uint64_t network_id = 0;  // Equal for clients that may share an access link.
  Duration queue_delay{};
  std::optional<double> loss_fraction;  // Unset until the path has carried enough datagrams.
  Duration foreign_queue_delay{};       // The part of `queue_delay` that the flow's own bytes do not explain.
  Duration round_trip{};
};

/// Returns the id of the /24 of an IPv4 address, or the /48 of an IPv6 address.
[[nodiscard]] std::uint64_t compute_network_id(const SocketAddress& address);

/// Derives PathSample::loss_fraction from a client's cumulative counters.
class PathLossMeter {
 public:
  /// Returns what `counters` have gained since the last call.
  ReceiveCounters update_counters(const ReceiveCounters& counters);
  [[nodiscard]] std::optional<double> get_loss_fraction() const;

 private:
  Traffic covered_;
  Traffic received_;
  double datagram_count_ = 0;  // Both decay as datagrams are added.
  double lost_count_ = 0;
};

/// What the paths to unrelated clients have in common. The gateway's uplink is the only link that they all cross.
struct CommonImpairment {
  std::size_t network_count = 0;
  Duration queue_delay{};          // Nine in ten networks have at least this.
  Duration median_queue_delay{};   // Near `queue_delay` if one queue causes both.
  Duration foreign_queue_delay{};  // Three in four networks have at least this.
  double loss_fraction = 0;
  double upper_loss_fraction = 0;  // A quarter of the networks have at least this.
};

/// Each network counts once, with the lowest values of its clients. Reorders `samples`.
[[nodiscard]] CommonImpairment find_common_impairment(std::vector<PathSample>& samples);

}  // namespace vuora
