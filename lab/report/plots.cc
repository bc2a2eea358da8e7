#include "lab/report/plots.h"

#include <fmt/core.h>

#include <cmath>
#include <numeric>

#include "lab/check/promise_limits.h"
#include "lab/report/svg_plot.h"

namespace vuora {
namespace {

/// About three pixels each.
constexpr std::int64_t kMaxBinCount = 200;
constexpr std::size_t kMaxMarkerCount = 100;

/// Divides the run into equal bins, and keeps one value in each for each series.
class TimeBins {
 public:
  TimeBins(const RunRecords& run, Duration min_width, const std::vector<std::string>& series_names)
      : duration_(run.scenario.duration), bin_count_(std::clamp<std::int64_t>(duration_ / min_width, 1, kMaxBinCount)) {
    std::vector<PlotPoint> points;
    for (std::int64_t bin = 0; bin < bin_count_; ++bin) {
      points.push_back({to_seconds(get_width() * (2 * bin + 1) / 2), 0});
    }
    for (const std::string& name : series_names) series_.push_back({name, points});
  }

  [[nodiscard]] Duration get_width() const { return duration_ / bin_count_; }
  [[nodiscard]] const std::vector<PlotSeries>& get_series() const { return series_; }

  /// For a `time` outside the run, returns a value that is not plotted.
  double& get_value(std::size_t series_index, Duration time) {
    const std::int64_t bin = time / get_width();
    return time >= 0s && bin < bin_count_ ? series_[series_index].points[bin].y : unplotted_value_;
  }

 private:
  Duration duration_;
  std::int64_t bin_count_;
  std::vector<PlotSeries> series_;
  double unplotted_value_ = 0;
};

/// One series for each gateway, those with a fault first. In a large fleet, the last series stands for the rest.
struct GatewaySeries {
  explicit GatewaySeries(const RunRecords& run) : indexes(run.gateways.size()) {
    std::vector<GatewayId> gateways(run.gateways.size());
    std::iota(gateways.begin(), gateways.end(), 0);
    std::ranges::stable_partition(gateways, [&](GatewayId gateway) { return !run.gateways[gateway].faults.empty(); });
    for (const GatewayId gateway : gateways) {
      if (names.size() < kPlotColorCount) names.push_back(fmt::format("gateway {}", gateway));
      indexes[gateway] = names.size() - 1;
    }
    gateway_counts.resize(names.size(), 1);
    gateway_counts.back() += static_cast<double>(gateways.size() - names.size());
    if (gateway_counts.back() > 1) names.back() = fmt::format("each of {} others", gateway_counts.back());
  }

  std::vector<std::size_t> indexes;  // By gateway.
  std::vector<std::string> names;    // This and the next are by series.
  std::vector<double> gateway_counts;
};

std::string render_time_plot(const RunRecords& run, std::string title, std::string y_label, const TimeBins& bins) {
  LinePlot plot{std::move(title), {"time (s)"}, {std::move(y_label)}, bins.get_series()};
  for (const Event& event : run.scenario.events) {
    if (event.action == Action::force_keyframe || plot.markers.size() == kMaxMarkerCount) continue;
    const std::string target = event.gateway ? fmt::format(" {}", *event.gateway) : "";
    plot.markers.push_back({std::string(get_enum_name(event.action)) + target, to_seconds(event.time)});
  }
  return render_line_plot(plot);
}

std::string render_delay_plot(const RunRecords& run, const RunAnalysis& analysis) {
  constexpr double kMinDelayMs = 0.1;
  const double max_delay_ms = to_milliseconds(promise::kFrameDeadline);
  LinePlot plot{.title = "Frame delay by group",
                .x_axis = {"delay beyond the link's one-way delay (ms)", true},
                .y_axis = {"frames later or never shown (%)", true},
                .markers = {{"deadline", max_delay_ms}}};
  for (std::size_t index = 0; index < analysis.groups.size(); ++index) {
    PlotSeries& series = plot.series.emplace_back(PlotSeries{run.scenario.groups[index].name});
    for (int step = 0; step <= kMaxBinCount; ++step) {
      const double delay_ms =
          kMinDelayMs * std::pow(max_delay_ms / kMinDelayMs, static_cast<double>(step) / kMaxBinCount);
      const std::optional<double> percent = analysis.groups[index].frame_delays.compute_percent_within(delay_ms);
      if (percent) series.points.push_back({delay_ms, 100 - *percent});
    }
  }
  return render_line_plot(plot);
}

std::string render_share_plot(const RunRecords& run) {
  std::vector<std::string> names(run.groups.size());
  std::ranges::transform(run.scenario.groups, names.begin(), &Group::name);
  TimeBins bins(run, 250ms, names);
  for (const SessionRecords& session : run.sessions) {
    const Group& group = run.scenario.groups[session.plan.group_index];
    const double mbps_per_byte = (WireBytes{1} / bins.get_width()).to_mbps() / group.weight / group.session_count;
    for (const WireRow& row : session.wire) {
      bins.get_value(session.plan.group_index, row.time) += row.wire_bytes * mbps_per_byte;
    }
  }
  return render_time_plot(run, "Share: mean wire rate per unit of weight", "Mbps", bins);
}

std::string render_uplink_plot(const RunRecords& run) {
  const GatewaySeries series(run);
  TimeBins bins(run, 100ms, series.names);
  for (GatewayId gateway = 0; gateway < run.gateways.size(); ++gateway) {
    const std::size_t index = series.indexes[gateway];
    for (Duration time{}; time < run.scenario.duration; time += bins.get_width()) {
      const WireRate rate = run.gateways[gateway].sum_wire_bytes({time, time + bins.get_width()}) / bins.get_width();
      bins.get_value(index, time) += 100 * (rate / run.get_uplink_rate()) / series.gateway_counts[index];
    }
  }
  return render_time_plot(run, "Uplink use", "wire rate (% of the uplink)", bins);
}

std::string render_debt_plot(const RunRecords& run) {
  const GatewaySeries series(run);
  TimeBins bins(run, 20ms, series.names);
  for (const GatewayRecords& gateway : run.gateways) {
    for (const UplinkRow& row : gateway.uplink) {
      double& max_debt = bins.get_value(series.indexes[row.gateway], row.time);
      max_debt = std::max(max_debt, to_milliseconds(row.status.debt / run.get_pacing_rate()));
    }
  }
  return render_time_plot(run, "Debt: uplink time still owed", "highest debt (ms)", bins);
}

std::string render_failover_plot(const RunRecords& run) {
  const GatewaySeries series(run);
  TimeBins bins(run, 100ms, series.names);
  for (const SessionRecords& session : run.sessions) {
    std::int64_t counted_bin = -1;
    for (const OutcomeRow& outcome : session.outcomes) {
      if (!outcome.is_shown || outcome.time / bins.get_width() == counted_bin) continue;
      counted_bin = outcome.time / bins.get_width();
      const std::size_t index = series.indexes[outcome.gateway];
      bins.get_value(index, outcome.time) += 1 / series.gateway_counts[index];
    }
  }
  const std::string label = fmt::format("sessions with a frame in {:.0f} ms", to_milliseconds(bins.get_width()));
  return render_time_plot(run, "Failover timeline: live sessions by gateway", label, bins);
}

std::optional<std::string> render_resume_plot(const RunAnalysis& analysis) {
  std::vector<FaultRecovery> recoveries = analysis.recoveries;
  std::erase_if(recoveries, [](const FaultRecovery& item) { return item.resume_times.get_sample_count() == 0; });
  if (recoveries.empty()) return std::nullopt;
  std::ranges::stable_sort(recoveries, std::greater(),
                           [](const FaultRecovery& item) { return item.resume_times.compute_quantile(1); });
  recoveries.resize(std::min(recoveries.size(), kPlotColorCount));
  LinePlot plot{.title = "Time to resume, slowest faults first",
                .x_axis = {"time since the fault (ms)"},
                .y_axis = {"sessions resumed (%)"},
                .markers = {{"promise", to_milliseconds(promise::kMaxResumeTime)}}};
  for (const FaultRecovery& recovery : recoveries) {
    PlotSeries& series = plot.series.emplace_back();
    series.name =
        fmt::format("{} ({}) at {:.1f} s", get_enum_name(recovery.action), recovery.target, to_seconds(recovery.time));
    for (int percent = 0; percent <= 100; ++percent) {
      series.points.push_back(
          {recovery.resume_times.compute_quantile(percent / 100.0).value_or(0), static_cast<double>(percent)});
    }
  }
  return render_line_plot(plot);
}

std::string render_ledger_plot(const RunRecords& run) {
  BarPlot plot{"Ledger by state and cause", {"datagrams", true}};
  for (const LedgerTotal& total : sum_ledger(run)) {
    const std::string label = fmt::format("{}{}{}", total.state, total.cause.empty() ? "" : ": ", total.cause);
    plot.bars.push_back({label, static_cast<double>(total.traffic.datagram_count)});
  }
  return render_bar_plot(plot);
}

}  // namespace

std::optional<std::string> render_plot(PlotKind kind, const RunRecords& run, const RunAnalysis& analysis) {
  switch (kind) {
    case PlotKind::delay:
      return render_delay_plot(run, analysis);
    case PlotKind::share:
      return render_share_plot(run);
    case PlotKind::uplink:
      return render_uplink_plot(run);
    case PlotKind::debt:
      return render_debt_plot(run);
    case PlotKind::failover:
      return render_failover_plot(run);
    case PlotKind::resume:
      return render_resume_plot(analysis);
    case PlotKind::ledger:
      return render_ledger_plot(run);
  }
  return std::nullopt;
}

}  // namespace vuora
