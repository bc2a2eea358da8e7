#pragma once

#include "lab/link/packet.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// When each gateway's traffic is dropped: during a `partition`, and from a silent kill until the next start.
class PartitionSchedule {
 public:
  PartitionSchedule(const Scenario& scenario, Timestamp start_time);

  [[nodiscard]] bool is_blocked(const PacketHeader& header, Timestamp time) const;

 private:
  struct Partition {
    Timestamp start_time;
    Timestamp end_time = kNever;
    PartitionSide side = PartitionSide::all;
    PartitionDirection direction = PartitionDirection::both;
  };

  std::vector<std::vector<Partition>> partitions_;  // By gateway.
};

}  // namespace vuora
