#include "core/scheduler/path_sample.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// A light flow sends this many datagrams in half a second, and a backlogged one between two reports.
constexpr double kLossSampleDatagramCount = 32;
constexpr std::size_t kMinLossNetworkCount = 4;

template <typename Value>
Value select_quantile(std::vector<Value>& values, double fraction) {
  const auto position = values.begin() + static_cast<std::ptrdiff_t>(fraction * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, position);
  return *position;
}

}  // namespace

std::uint64_t compute_network_id(const SocketAddress& address) {
  const std::size_t prefix_size = address.ip_version == IpVersion::v4 ? 3 : 6;
  std::uint64_t prefix = 0;
  for (std::size_t index = 0; index < prefix_size; ++index) prefix = (prefix << 8) | address.ip[index];
  // IPv6 has one loopback address, so only the port tells the clients on this host apart.
  if (address.ip_version == IpVersion::v6 && prefix == 0) return address.port;
  return (std::uint64_t{prefix_size} << 48) | prefix;
}

ReceiveCounters PathLossMeter::update_counters(const ReceiveCounters& counters) {
  const ReceiveCounters added{.covered = counters.covered - std::exchange(covered_, counters.covered),
                              .received = counters.received - std::exchange(received_, counters.received)};
  const auto added_count = static_cast<double>(added.covered.datagram_count);
  const double decay = std::clamp(1 - (added_count / kLossSampleDatagramCount), 0.0, 1.0);
  datagram_count_ = (datagram_count_ * decay) + added_count;
  lost_count_ = (lost_count_ * decay) + added_count - static_cast<double>(added.received.datagram_count);
  return added;
}

std::optional<double> PathLossMeter::get_loss_fraction() const {
  if (datagram_count_ < kLossSampleDatagramCount / 2) return std::nullopt;
  return std::clamp(lost_count_ / datagram_count_, 0.0, 1.0);
}

CommonImpairment find_common_impairment(std::vector<PathSample>& samples) {
  if (samples.empty()) return {};
  std::ranges::sort(samples, {}, &PathSample::network_id);
  std::vector<Duration> delays;
  std::vector<Duration> foreign_delays;
  std::vector<double> losses;
  // A distant client reports the queue of long ago, so its delay counts only if most clients are distant.
  const auto is_near = [](const PathSample& sample) { return sample.round_trip < kReportLag; };
  const bool has_near_clients = std::ranges::count_if(samples, is_near) * 2 >= std::ssize(samples);
  std::size_t network_count = 0;
  for (auto sample = samples.begin(); sample != samples.end();) {
    PathSample best = *sample;
    for (; sample != samples.end() && sample->network_id == best.network_id; ++sample) {
      best.queue_delay = std::min(best.queue_delay, sample->queue_delay);
      best.foreign_queue_delay = std::min(best.foreign_queue_delay, sample->foreign_queue_delay);
      best.round_trip = std::min(best.round_trip, sample->round_trip);
      if (sample->loss_fraction) best.loss_fraction = std::min(best.loss_fraction.value_or(1), *sample->loss_fraction);
    }
    ++network_count;
    if (is_near(best) || !has_near_clients) {
      delays.push_back(best.queue_delay);
      foreign_delays.push_back(best.foreign_queue_delay);
    }
    if (best.loss_fraction) losses.push_back(*best.loss_fraction);
  }
  CommonImpairment common{.network_count = network_count,
                          .queue_delay = select_quantile(delays, 0.1),
                          .median_queue_delay = select_quantile(delays, 0.5),
                          .foreign_queue_delay = select_quantile(foreign_delays, 0.25)};
  if (losses.size() >= kMinLossNetworkCount) {
    // Samples of one loss rate scatter, so the median estimates it. The quartile rejects loss on some of the networks.
    common.loss_fraction = std::min(select_quantile(losses, 0.5), 3 * select_quantile(losses, 0.25));
    common.upper_loss_fraction = select_quantile(losses, 0.75);
  }
  return common;
}

}  // namespace vuora
