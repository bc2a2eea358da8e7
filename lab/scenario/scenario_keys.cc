#include "lab/scenario/scenario_keys.h"

#include <fmt/core.h>

#include <cmath>

#include "core/base/error.h"
#include "lab/scenario/trace_reader.h"

namespace vuora {
namespace {

template <typename Trace>
std::shared_ptr<const Trace> read_cached_trace(TomlTable& table, std::string_view key,
                                               std::map<std::filesystem::path, std::shared_ptr<const Trace>>& cache,
                                               Trace (*read_trace)(const std::filesystem::path&)) {
  const std::optional<std::filesystem::path> path = table.read_path(key);
  if (!path) return nullptr;
  std::shared_ptr<const Trace>& trace = cache[*path];
  try {
    if (!trace) trace = std::make_shared<Trace>(read_trace(*path));
  } catch (const InputError& error) {
    table.reject_key(key, fmt::format("is invalid: {}", error.what()));
  }
  return trace;
}

void read_count(TomlTable& table, std::string_view key, int minimum, int maximum, int& count) {
  count = static_cast<int>(table.read_integer(key, minimum, maximum).value_or(count));
}

void read_burst_size(TomlTable& table, std::string_view key, double minimum, WireBytes& size) {
  if (const auto kilobytes = table.read_number(key, minimum, 1'000'000)) size = {std::llround(*kilobytes * 1'000)};
}

void read_capacity(TomlTable& table, LinkSettings& link, TraceCache& traces) {
  if (const std::optional<WireRate> capacity = read_wire_rate(table, "capacity_mbps")) {
    link.capacity = *capacity;
    link.capacity_trace = nullptr;
  }
  if (const auto trace = traces.read_capacity_trace_key(table)) {
    link.capacity = compute_mean_capacity(*trace);
    link.capacity_trace = trace;
  }
}

}  // namespace

std::optional<Duration> read_seconds(TomlTable& table, std::string_view key, double minimum, double maximum) {
  const std::optional<double> seconds = table.read_number(key, minimum, maximum);
  return seconds ? std::optional(from_seconds(*seconds)) : std::nullopt;
}

std::optional<Duration> read_milliseconds(TomlTable& table, std::string_view key, double minimum, double maximum) {
  const std::optional<double> milliseconds = table.read_number(key, minimum, maximum);
  return milliseconds ? std::optional(from_seconds(*milliseconds / 1e3)) : std::nullopt;
}

std::optional<WireRate> read_wire_rate(TomlTable& table, std::string_view key) {
  const std::optional<double> mbps = table.read_number(key, 0.001, 1'000'000);
  return mbps ? std::optional(WireRate::from_mbps(*mbps)) : std::nullopt;
}

std::optional<double> read_size_scale(TomlTable& table) { return table.read_number("size_scale", 0.001, 10'000); }

std::shared_ptr<const FrameTrace> TraceCache::read_trace_key(TomlTable& table) {
  return read_cached_trace(table, "trace", frame_traces_, read_frame_trace);
}

std::shared_ptr<const CapacityTrace> TraceCache::read_capacity_trace_key(TomlTable& table) {
  return read_cached_trace(table, "capacity_trace", capacity_traces_, read_capacity_trace);
}

LinkSettings read_link_keys(TomlTable& table, LinkSettings link, TraceCache& traces) {
  read_capacity(table, link, traces);
  link.upstream_capacity = read_wire_rate(table, "upstream_mbps").value_or(link.upstream_capacity);
  if (const std::optional<WireRate> rate = read_wire_rate(table, "policer_mbps")) link.policer_rate = rate;
  read_burst_size(table, "policer_burst_kb", 1.6, link.policer_burst_size);
  read_burst_size(table, "shaper_burst_kb", 0, link.shaper_burst_size);
  read_count(table, "cross_traffic_flows", 0, 100, link.cross_traffic_flows);
  read_count(table, "sessions_per_link", 1, 1'000'000, link.sessions_per_link);
  link.delay = read_milliseconds(table, "delay_ms", 0, 10'000).value_or(link.delay);
  link.jitter = read_milliseconds(table, "jitter_ms", 0, 10'000).value_or(link.jitter);
  link.queue_duration = read_milliseconds(table, "queue_ms", 0.1, 60'000).value_or(link.queue_duration);
  link.loss_percent = table.read_number("loss_percent", 0, 100).value_or(link.loss_percent);
  link.loss_burst_length = table.read_number("loss_burst_length", 1, 10'000).value_or(link.loss_burst_length);
  link.reorder_percent = table.read_number("reorder_percent", 0, 100).value_or(link.reorder_percent);
  link.reorder_delay = read_milliseconds(table, "reorder_ms", 0, 1'000).value_or(link.reorder_delay);
  if (const auto delay = read_milliseconds(table, "upstream_reorder_ms", 0, 1'000)) link.upstream_reorder_delay = delay;
  link.duplicate_percent = table.read_number("duplicate_percent", 0, 100).value_or(link.duplicate_percent);
  link.hold = read_milliseconds(table, "hold_ms", 0, 60'000).value_or(link.hold);
  link.hold_interval = read_milliseconds(table, "hold_interval_ms", 0, 3'600'000).value_or(link.hold_interval);
  read_count(table, "mtu", 576, 65'535, link.mtu);
  link.block_udp = table.read_boolean("block_udp").value_or(link.block_udp);
  table.reject_unknown_keys();
  if (link.hold > 0ms && link.hold >= link.hold_interval) {
    table.reject_key("hold_ms", fmt::format("must be 0, or less than hold_interval_ms ({:g}), got {:g}",
                                            to_milliseconds(link.hold_interval), to_milliseconds(link.hold)));
  }
  return link;
}

}  // namespace vuora
