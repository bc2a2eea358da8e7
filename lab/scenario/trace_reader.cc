#include "lab/scenario/trace_reader.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <cmath>

#include "lab/scenario/trace_file.h"

namespace vuora {
namespace {

constexpr std::size_t kTimeColumn = 0;
constexpr std::size_t kSizeColumn = 1;
constexpr std::size_t kCapacityColumn = 1;
constexpr std::size_t kKeyframeColumn = 2;

/// Admits Unix times, and keeps the difference of two times within 64-bit nanoseconds.
constexpr double kMaxTimeMicroseconds = 4e15;
/// Over kMaxFrameSize, so that a trace can exercise the refusal of a frame.
constexpr double kMaxTraceFrameBytes = 100e6;
constexpr double kMaxCapacityKbps = 1e9;
/// The period of a trace with a single row: one frame at 60 fps.
constexpr Duration kSingleRowPeriod = Duration(1s) / 60;

/// Converts the time column to increasing offsets from its first value, with microsecond resolution.
class TimeColumn {
 public:
  TimeColumn(const TraceFile& file, Duration unit) : file_(file), unit_microseconds_(to_seconds(unit) * 1e6) {}

  Duration parse_offset(const CsvRecord& row) {
    const double limit = std::round(kMaxTimeMicroseconds / unit_microseconds_);
    const double value = file_.parse_number(row, kTimeColumn, -limit, limit);
    const std::chrono::microseconds time(std::llround(value * unit_microseconds_));
    if (row_count_ == 0) first_time_ = time;
    if (row_count_ > 0 && time <= first_time_ + last_offset_) {
      file_.reject_field(row, kTimeColumn, "must be greater than in the previous row");
    }
    ++row_count_;
    last_interval_ = time - first_time_ - last_offset_;
    last_offset_ = time - first_time_;
    return last_offset_;
  }

  /// Returns the period for which the last row lasts as long as the mean row.
  [[nodiscard]] Duration compute_period_from_mean() const {
    return row_count_ > 1 ? last_offset_ + (last_offset_ / (row_count_ - 1)) : kSingleRowPeriod;
  }

  /// Returns the period for which the last row lasts as long as its predecessor.
  [[nodiscard]] Duration compute_period_from_last() const {
    return row_count_ > 1 ? last_offset_ + last_interval_ : kSingleRowPeriod;
  }

 private:
  const TraceFile& file_;
  double unit_microseconds_;
  std::int64_t row_count_ = 0;
  Duration first_time_{};
  Duration last_offset_{};
  Duration last_interval_{};
};

bool is_ffprobe_flags(std::string_view field) {
  return field.size() >= 2 && field.find_first_not_of("KDC_") == std::string_view::npos;
}

/// Matches "packet,0.016667,20511,K_". The section name is absent with ffprobe's -of csv=p=0.
std::vector<std::size_t> match_ffprobe_record(const CsvRecord& record) {
  const std::vector<std::string>& fields = record.fields;
  if (fields.size() >= 4 && (fields[0] == "packet" || is_ffprobe_flags(fields[3]))) return {1, 2, 3};
  if (fields.size() >= 3 && is_ffprobe_flags(fields[2])) return {0, 1, 2};
  return {};
}

bool parse_ffprobe_keyframe(const TraceFile& file, const CsvRecord& row) {
  const std::string& flags = file.get_field(row, kKeyframeColumn);
  if (!is_ffprobe_flags(flags)) file.reject_field(row, kKeyframeColumn, "must be packet flags such as K_ or __");
  return flags.front() == 'K';
}

bool parse_keyframe(const TraceFile& file, const CsvRecord& row) {
  const std::string text = boost::to_lower_copy(file.get_field(row, kKeyframeColumn), std::locale::classic());
  if (text == "1" || text == "1.0" || text == "true" || text == "yes") return true;
  if (text == "0" || text == "0.0" || text == "false" || text == "no") return false;
  file.reject_field(row, kKeyframeColumn, "must be 0 or 1");
}

PayloadBytes parse_frame_size(const TraceFile& file, const CsvRecord& row) {
  const double size = file.parse_number(row, kSizeColumn, 0, kMaxTraceFrameBytes);
  if (size != std::floor(size)) file.reject_field(row, kSizeColumn, "must be an integer, with no thousands separator");
  return {static_cast<std::int64_t>(size)};
}

}  // namespace

FrameTrace read_frame_trace(const std::filesystem::path& path) {
  TraceFile file(path);
  const bool is_ffprobe = !file.find_header({"timestamp_us", "size_bytes", "keyframe"});
  if (is_ffprobe && !file.find_headerless_rows({"pts_time", "size", "flags"}, match_ffprobe_record)) {
    file.reject_line(1,
                     "expected UTF-8 text with the header timestamp_us,size_bytes,keyframe, or the output of "
                     "`ffprobe -select_streams v:0 -show_entries packet=pts_time,size,flags -of csv`");
  }
  FrameTrace trace;
  TimeColumn times(file, is_ffprobe ? Duration(1s) : Duration(1us));
  file.visit_rows([&](const CsvRecord& row) {
    if (is_ffprobe && row.fields.front() == "side_data") return;
    trace.frames.push_back({.time = times.parse_offset(row),
                            .size = parse_frame_size(file, row),
                            .is_keyframe = is_ffprobe ? parse_ffprobe_keyframe(file, row) : parse_keyframe(file, row)});
  });
  if (std::ranges::none_of(trace.frames, [](const TraceFrame& frame) { return frame.size.count > 0; })) {
    file.reject_line(1, "the trace has no row with a size above 0");
  }
  trace.period = times.compute_period_from_mean();
  return trace;
}

CapacityTrace read_capacity_trace(const std::filesystem::path& path) {
  TraceFile file(path);
  if (!file.find_header({"time_ms", "capacity_kbps"})) {
    file.reject_line(1, "expected UTF-8 text with the header time_ms,capacity_kbps");
  }
  CapacityTrace trace;
  TimeColumn times(file, 1ms);
  file.visit_rows([&](const CsvRecord& row) {
    const Duration start_time = times.parse_offset(row);
    const double kbps = file.parse_number(row, kCapacityColumn, 0, kMaxCapacityKbps);
    trace.bins.push_back({.start_time = start_time, .capacity = WireRate::from_mbps(kbps / 1e3)});
  });
  trace.period = times.compute_period_from_last();
  if (compute_mean_capacity(trace) == WireRate{}) {
    file.reject_line(1, "the trace has no row with capacity_kbps above 0");
  }
  return trace;
}

WireRate compute_mean_capacity(const CapacityTrace& trace) {
  WireRate mean;
  for (std::size_t index = 0; index < trace.bins.size(); ++index) {
    const CapacityBin& bin = trace.bins[index];
    const Duration end_time = index + 1 < trace.bins.size() ? trace.bins[index + 1].start_time : trace.period;
    mean = mean + bin.capacity * (to_seconds(end_time - bin.start_time) / to_seconds(trace.period));
  }
  return mean;
}

}  // namespace vuora
