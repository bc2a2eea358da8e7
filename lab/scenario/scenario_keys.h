#pragma once

// Readers of the keys that both groups and events have.

#include <map>

#include "lab/scenario/scenario.h"
#include "platform/text/toml_table.h"

namespace vuora {

/// 30 days, which is longer than any soak test on the virtual clock.
inline constexpr double kMaxScenarioSeconds = 2'592'000;
/// Over kMaxFrameSize, so that a scenario can exercise the refusal of a frame.
inline constexpr std::int64_t kMaxScenarioFrameBytes = 2 * kMaxFrameSize.count;

[[nodiscard]] std::optional<Duration> read_seconds(TomlTable& table, std::string_view key, double minimum,
                                                   double maximum);
[[nodiscard]] std::optional<Duration> read_milliseconds(TomlTable& table, std::string_view key, double minimum,
                                                        double maximum);
[[nodiscard]] std::optional<WireRate> read_wire_rate(TomlTable& table, std::string_view key);
[[nodiscard]] std::optional<double> read_size_scale(TomlTable& table);

/// Reads each trace file of a scenario once. A method returns null if its key is absent.
class TraceCache {
 public:
  [[nodiscard]] std::shared_ptr<const FrameTrace> read_trace_key(TomlTable& table);
  [[nodiscard]] std::shared_ptr<const CapacityTrace> read_capacity_trace_key(TomlTable& table);

 private:
  std::map<std::filesystem::path, std::shared_ptr<const FrameTrace>> frame_traces_;
  std::map<std::filesystem::path, std::shared_ptr<const CapacityTrace>> capacity_traces_;
};

/// Returns `link` with the link keys of `table` applied, except for `queue_size`. Rejects unknown keys.
[[nodiscard]] LinkSettings read_link_keys(TomlTable& table, LinkSettings link, TraceCache& traces);

}  // namespace vuora
