#include "lab/simulator/drawn_link.h"

#include <algorithm>

namespace vuora {
namespace {

/// The slowest link on which the user must have a picture.
constexpr double kMinPictureMbps = 0.5;

bool allows_resume(AccessLinkKind kind) {
  return kind != AccessLinkKind::slow && kind != AccessLinkKind::lossy && kind != AccessLinkKind::cross_traffic;
}

class LinkGenerator {
 public:
  LinkGenerator(CaseWriter& writer, bool must_allow_resume) : writer_(writer), must_allow_resume_(must_allow_resume) {}

  DrawnLink write_link(const std::string& group_name) {
    link_.kind = kEnumValues<AccessLinkKind>.at(writer_.draw_integer(0, kEnumSize<AccessLinkKind> - 1));
    if (must_allow_resume_ && !allows_resume(link_.kind)) link_.kind = AccessLinkKind::plain;
    writer_.write_text(fmt::format("# Link: {}\n", get_enum_name(link_.kind)));
    link_.session_mbps = writer_.draw_log_uniform(CaseWriter::kMinLinkMbps, 100);
    if (link_.kind == AccessLinkKind::slow) link_.session_mbps = writer_.draw_log_uniform(kMinPictureMbps, 1.5);
    write_impairments();
    if (link_.kind == AccessLinkKind::varying) {
      writer_.write_file_key("link.capacity_trace", group_name + "_capacity.csv", draw_capacity_trace());
    } else {
      const double peak_factor = link_.kind == AccessLinkKind::policed ? writer_.draw_log_uniform(2, 20) : 1;
      writer_.write_key("link.capacity_mbps", link_.sessions_per_link * link_.session_mbps * peak_factor);
    }
    const bool is_distant = link_.kind == AccessLinkKind::distant || writer_.draw_boolean(0.1);
    write_log_uniform("link.delay_ms", is_distant ? 40 : 2, is_distant ? 300 : 40);
    return link_;
  }

 private:
  double write_log_uniform(std::string_view key, double minimum, double maximum) {
    return writer_.write_key(key, writer_.draw_log_uniform(minimum, maximum));
  }

  [[nodiscard]] double get_min_mbps() const { return must_allow_resume_ ? CaseWriter::kMinLinkMbps : kMinPictureMbps; }

  void write_impairments() {
    switch (link_.kind) {
      case AccessLinkKind::plain:
      case AccessLinkKind::slow:
      case AccessLinkKind::varying:
      case AccessLinkKind::distant:
        if (writer_.draw_boolean(0.3)) write_log_uniform("link.loss_percent", 0.2, CaseWriter::kMaxLossPercent);
        if (writer_.draw_boolean(0.3)) write_log_uniform("link.queue_ms", 50, 1'000);
        break;
      case AccessLinkKind::shared:
        write_sharing();
        break;
      case AccessLinkKind::radio:
        write_radio();
        break;
      case AccessLinkKind::lossy:
        write_log_uniform("link.loss_percent", 5, 10);
        break;
      case AccessLinkKind::bursty:
        write_log_uniform("link.loss_percent", 0.5, must_allow_resume_ ? CaseWriter::kMaxLossPercent : 5);
        write_log_uniform("link.loss_burst_length", 2, 10);
        break;
      case AccessLinkKind::policed:
        link_.session_mbps = write_log_uniform("link.policer_mbps", get_min_mbps(), 30);
        write_log_uniform("link.policer_burst_kb", 16, 256);
        break;
      case AccessLinkKind::shaped:
        link_.session_mbps = writer_.draw_log_uniform(get_min_mbps(), 30);
        write_log_uniform("link.shaper_burst_kb", 16, 128);
        break;
      case AccessLinkKind::cross_traffic:
        writer_.write_key("link.cross_traffic_flows", writer_.draw_integer(1, 3));
        write_log_uniform("link.queue_ms", 20, 200);
        break;
      case AccessLinkKind::short_buffer:
        // 12 to 64 KB.
        writer_.write_key("link.queue_ms", 8 * writer_.draw_log_uniform(12, 64) / link_.session_mbps);
        break;
      case AccessLinkKind::thin_upstream:
        link_.upstream_mbps = write_log_uniform("link.upstream_mbps", 0.5, 2);
        break;
      case AccessLinkKind::small_mtu:
        writer_.write_key("link.mtu", writer_.draw_integer(576, 1'400));
        break;
    }
  }

  /// A large office costs a hundred small ones, so it is rare.
  void write_sharing() {
    const double count = 2 * std::pow(100.5, std::pow(writer_.draw_fraction(), 2));
    link_.sessions_per_link = writer_.write_key("link.sessions_per_link", static_cast<int>(count));
    link_.session_mbps = writer_.draw_log_uniform(get_min_mbps(), 6);
    const double min_queue_ms = 100 / (link_.sessions_per_link * link_.session_mbps);  // 12.5 KB.
    writer_.write_key("link.queue_ms", std::max(writer_.draw_log_uniform(5, 300), min_queue_ms));
  }

  void write_radio() {
    const bool has_holds = writer_.draw_boolean(0.5);
    write_log_uniform("link.jitter_ms", has_holds ? 0.5 : 5, has_holds ? 10 : 40);
    if (!has_holds) return;
    const double hold_ms = write_log_uniform("link.hold_ms", 20, 150);
    const double interval_ms = write_log_uniform("link.hold_interval_ms", hold_ms + 12, 2'000);
    // What the link carries between its holds is still enough.
    link_.session_mbps = std::max(link_.session_mbps, get_min_mbps() * interval_ms / (interval_ms - hold_ms));
  }

  /// A random walk of the logarithm that returns to `session_mbps`, with sudden fades and outages.
  std::string draw_capacity_trace() {
    std::string csv = "time_ms,capacity_kbps\n";
    link_.session_mbps = writer_.draw_log_uniform(2 * get_min_mbps(), 40);
    const int bin_ms = writer_.draw_choice({50, 200, 1'000});
    double factor = 1;
    for (int time_ms = 0; time_ms < 12'000; time_ms += bin_ms) {
      factor = std::pow(factor, 0.8) * writer_.draw_log_uniform(0.6, 1.7);
      if (writer_.draw_boolean(bin_ms / 5'000.0)) factor *= writer_.draw_log_uniform(0.1, 0.5);
      const bool is_outage = !must_allow_resume_ && time_ms > 0 && writer_.draw_boolean(bin_ms / 20'000.0);
      const double mbps = is_outage ? 0 : std::max(link_.session_mbps * factor, get_min_mbps());
      if (!is_outage && mbps < CaseWriter::kMinLinkMbps) link_.has_deep_fade = true;
      csv += fmt::format("{},{:.0f}\n", time_ms, mbps * 1'000);
    }
    return csv;
  }

  CaseWriter& writer_;
  bool must_allow_resume_;
  DrawnLink link_;
};

}  // namespace

DrawnLink write_drawn_link(CaseWriter& writer, const std::string& group_name, bool must_allow_resume) {
  return LinkGenerator(writer, must_allow_resume).write_link(group_name);
}

}  // namespace vuora
