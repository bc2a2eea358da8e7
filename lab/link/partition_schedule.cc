#include "lab/link/partition_schedule.h"

#include <algorithm>

namespace vuora {

PartitionSchedule::PartitionSchedule(const Scenario& scenario, Timestamp start_time)
    : partitions_(scenario.cluster.gateway_count) {
  for (const Event& event : scenario.events) {
    if (!event.gateway) continue;
    std::vector<Partition>& partitions = partitions_.at(*event.gateway);
    const Timestamp time = start_time + event.time;
    if (event.action == Action::partition) {
      partitions.push_back({time, time + event.duration, event.side, event.direction});
    } else if (event.action == Action::kill_gateway && event.silent) {
      partitions.push_back({time});
    } else if (event.action == Action::start_gateway) {
      for (Partition& partition : partitions) {
        if (partition.end_time == kNever) partition.end_time = time;
      }
    }
  }
}

bool PartitionSchedule::is_blocked(const PacketHeader& header, Timestamp time) const {
  const auto side = header.peer_role == Role::client ? PartitionSide::clients : PartitionSide::desktops;
  const auto direction = header.direction == Direction::to_gateway ? PartitionDirection::in : PartitionDirection::out;
  return std::ranges::any_of(partitions_[header.gateway], [&](const Partition& partition) {
    return partition.start_time <= time && time < partition.end_time &&
           (partition.side == PartitionSide::all || partition.side == side) &&
           (partition.direction == PartitionDirection::both || partition.direction == direction);
  });
}

}  // namespace vuora
