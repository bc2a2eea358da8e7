#pragma once

#include <fmt/core.h>

#include <cmath>

#include "lab/simulator/fault_case.h"
#include "lab/workload/hashing.h"

namespace vuora {

/// Draws seeded values and writes a scenario in file order. A statement must not make two unsequenced draws, which a
/// compiler could reorder.
class CaseWriter {
 public:
  /// Promise 5's limit, with a margin. The run lasts this long after the last fault has ended.
  static constexpr double kRecoverySeconds = 2.5;
  static constexpr double kFrameRate = 60;
  static constexpr int kTraceFrameCount = 90;
  /// The slowest and lossiest link for which promise 5 holds.
  static constexpr double kMinLinkMbps = 4;
  static constexpr double kMaxLossPercent = 2;
  /// A keyframe that cannot cross its link breaks promise 5 by definition. This size crosses the slowest link.
  static constexpr int kSmallKeyframeBytes = 30'000;

  explicit CaseWriter(std::uint64_t seed) : seed_(seed) {}

  [[nodiscard]] std::uint64_t get_seed() const { return seed_; }
  static std::string get_group_name(int index) { return fmt::format("group{}", index); }

  double draw_fraction() { return to_unit_interval(derive_seed("fault_case", {seed_, draw_count_++})); }
  bool draw_boolean(double probability) { return draw_fraction() < probability; }
  int draw_integer(int minimum, int maximum) {
    return minimum + static_cast<int>(draw_fraction() * (maximum - minimum + 1));
  }
  double draw_log_uniform(double minimum, double maximum) {
    return std::round(minimum * std::pow(maximum / minimum, draw_fraction()) * 1e3) / 1e3;
  }
  template <typename Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return values.begin()[draw_integer(0, static_cast<int>(values.size()) - 1)];
  }

  void write_text(std::string_view text) { text_ += text; }

  template <typename Value>
  Value write_key(std::string_view key, Value value) {
    if constexpr (std::is_enum_v<Value>) {
      write_key(key, get_enum_name(value));
    } else if constexpr (std::is_floating_point_v<Value>) {
      text_ += fmt::format("{} = {:g}\n", key, value);
    } else if constexpr (std::is_integral_v<Value>) {
      text_ += fmt::format("{} = {}\n", key, value);
    } else {
      text_ += fmt::format("{} = \"{}\"\n", key, value);
    }
    return value;
  }

  template <typename Value>
  void write_optional_key(double probability, std::string_view key, Value value) {
    if (draw_boolean(probability)) write_key(key, value);
  }

  std::string draw_trace(double mean_mbps) {
    std::string csv = "timestamp_us,size_bytes,keyframe\n";
    const double mean_size = PayloadRate::from_mbps(mean_mbps).bytes_per_second / kFrameRate;
    const bool has_keyframe = draw_boolean(0.3);
    for (int index = 0; index < kTraceFrameCount; ++index) {
      const bool is_keyframe = has_keyframe && index == 0;
      const double size = is_keyframe ? kSmallKeyframeBytes : mean_size * draw_log_uniform(0.25, 2.5);
      csv += fmt::format("{:.0f},{:.0f},{:d}\n", index * 1e6 / kFrameRate, size, is_keyframe);
    }
    return csv;
  }

  /// Either a frame every few seconds, or ticks at the frame rate of which nearly all are empty.
  std::string draw_static_trace() {
    std::string csv = "timestamp_us,size_bytes,keyframe\n";
    const int update_interval = draw_integer(30, 300);  // In ticks.
    const int step = draw_choice({1, update_interval});
    for (int index = 0; index < 2 * update_interval; index += step) {
      const double size = index % update_interval == 0 ? draw_log_uniform(100, 8'000) : 0;
      csv += fmt::format("{:.0f},{:.0f},0\n", index * 1e6 / kFrameRate, size);
    }
    return csv;
  }

  /// Writes a group's keys for a monitor seed, and returns its number of monitors.
  int write_monitor_keys() {
    if (!is_monitor_seed(seed_)) return 1;
    write_optional_key(0.2, "camera_mbps", draw_log_uniform(0.3, 4));
    write_optional_key(0.2, "cursor_shape_hz", draw_log_uniform(0.3, 3));
    return write_key("monitor_count", draw_choice({2, 2, 2, 3, 3, 4, 6}));
  }

  void write_file_key(std::string_view key, const std::string& file_name, std::string content) {
    files_[write_key(key, file_name)] = std::move(content);
  }

  Action begin_event(double time_s, Action action) {
    write_text("\n[[events]]\n");
    write_key("at_s", time_s);
    return write_key("action", action);
  }

  void write_partition_keys() {
    write_key("side", draw_choice({PartitionSide::all, PartitionSide::clients, PartitionSide::desktops}));
    write_key("direction", draw_choice({PartitionDirection::both, PartitionDirection::in, PartitionDirection::out}));
  }

  FaultCase finish_case(double duration_s, SimulationOptions options) {
    files_.emplace(kFaultCaseScenarioName,
                   fmt::format("seed = {}\nduration_s = {:.3f}\nwarmup_s = 1\n{}", seed_, duration_s, text_));
    return {std::move(files_), std::move(options)};
  }

 private:
  std::uint64_t seed_;
  std::uint64_t draw_count_ = 0;
  std::string text_;
  std::map<std::string, std::string> files_;
};

}  // namespace vuora
