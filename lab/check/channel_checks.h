#pragma once

#include "lab/check/check_context.h"
#include "lab/check/group_statistics.h"
#include "lab/check/result_table.h"

namespace vuora {

/// Judges that each reliable stream of a session delivers the bytes that were written, in order and exactly once.
void check_channels(const CheckContext& context, const SessionRecords& session, ClauseResults& results);

struct ChannelTotals {
  std::int64_t written_bytes = 0;
  std::int64_t read_bytes = 0;
  std::int64_t measured_bytes = 0;  // Read after the warm-up.
  Distribution delays;              // From a write until its last byte is read, beyond the one-way delay.
};
using ChannelsByGroup = std::vector<std::map<ChannelDirection, ChannelTotals>>;

[[nodiscard]] ChannelsByGroup sum_channels(const RunRecords& run);
[[nodiscard]] ResultTable build_channel_table(const Scenario& scenario, const ChannelsByGroup& channels,
                                              std::span<const GroupStatistics> groups);

}  // namespace vuora
