#include "lab/simulator/bottleneck_case.h"

#include <algorithm>

#include "lab/simulator/drawn_link.h"

namespace vuora {
namespace {

/// What happens to gateway 0, or to each gateway in turn. Only with `none` may a link be too poor for promise 5.
VUORA_ENUM(FleetFault, none, repeated_stall, flapping_link, uplink_loss, ingest_loss, slow_uplink, lone_stall, kill,
           rolling_restart, cpu_overload);

/// The 3 s after which promise 3 bounds the rate on a changed link and a gray gateway has no sessions, and one window.
constexpr double kSettlingSeconds = 4.2;

class BottleneckGenerator : private CaseWriter {
 public:
  explicit BottleneckGenerator(std::uint64_t seed) : CaseWriter(seed) {}

  FaultCase generate_case() {
    if (draw_boolean(0.5)) fault_ = kEnumValues<FleetFault>.at(draw_integer(1, kEnumSize<FleetFault> - 1));
    // Filling a core takes gigabits, which cost as much as 50 other seeds.
    if (fault_ == FleetFault::cpu_overload && draw_boolean(0.85)) fault_ = FleetFault::slow_uplink;
    write_text(fmt::format("# Fault: {}\n", get_enum_name(fault_)));
    gateway_count_ = fault_ == FleetFault::cpu_overload ? 1 : draw_integer(needs_survivor() ? 2 : 1, 3);
    for (int index = 0, group_count = draw_choice({1, 1, 2, 3}); index < group_count; ++index) write_group(index);
    if (fault_ == FleetFault::slow_uplink) write_heavy_groups(draw_integer(2, 5), 8);
    if (fault_ == FleetFault::cpu_overload) write_heavy_groups(draw_integer(30, 50), 60);
    write_cluster();
    write_fleet_fault(draw_log_uniform(1.5, 3));
    for (int remaining = draw_choice({0, 0, 1, 2}); remaining > 0 && fault_ != FleetFault::cpu_overload; --remaining) {
      write_group_event(draw_log_uniform(1.5, 5));
    }
    return finish_case(end_s_, {});
  }

 private:
  [[nodiscard]] bool needs_survivor() const {
    return fault_ != FleetFault::none && fault_ != FleetFault::slow_uplink && fault_ != FleetFault::lone_stall;
  }

  void write_load(int session_count, double mean_mbps, int weight) {
    session_count_ += write_key("session_count", session_count);
    total_weight_ += session_count * write_key("weight", weight);
    offered_mbps_ += session_count * mean_mbps;
  }

  void write_group(int index) {
    write_text("\n[[groups]]\n");
    const std::string name = write_key("name", get_group_name(index));
    const DrawnLink link = links_.emplace_back(write_drawn_link(*this, name, fault_ != FleetFault::none));
    const bool is_static = draw_boolean(0.12);
    const double mean_mbps = is_static ? 0 : std::min(link.session_mbps, 6.0) * draw_log_uniform(0.15, 3);
    const int monitor_count = write_monitor_keys();
    write_file_key("trace", name + ".csv", is_static ? draw_static_trace() : draw_trace(mean_mbps / monitor_count));
    const int session_count = link.sessions_per_link > 1 ? link.sessions_per_link : draw_integer(1, 3);
    write_load(session_count, mean_mbps, draw_choice({1, 1, 2, 3}));
    if (link.session_mbps > std::max(3 * mean_mbps, kMinLinkMbps) && draw_boolean(0.2) && !link.has_deep_fade) {
      write_key("adaptive", false);
      write_key("keyframe_bytes", kSmallKeyframeBytes);
    }
    write_optional_key(index == 0 ? 0.8 : 0.3, "gateway", 0);
    write_optional_key(0.3, "feedback_lag_frames", draw_integer(0, 6));
    write_optional_key(0.1, "aligned", true);
    write_optional_key(0.4, "ramp_s", draw_log_uniform(0.05, 1));
    write_optional_key(0.3, "clock_offset_s", draw_integer(-86'400, 86'400));
    write_optional_key(0.4, "cursor_hz", draw_choice({10, 60}));
    const bool is_thin = link.kind == AccessLinkKind::thin_upstream;
    write_optional_key(is_thin ? 1 : 0.4, "input_hz", is_thin ? draw_choice({125, 500, 1'000}) : draw_choice({5, 30}));
    write_optional_key(is_thin ? 0.8 : 0.2, "audio_hz", 50);
    const double max_channel_mbps = std::min({link.session_mbps, link.upstream_mbps, 5.0});
    write_optional_key(0.12, "channel_mbps", max_channel_mbps * draw_log_uniform(0.05, 1.5));
  }

  /// Two groups of different weights on fast private links, which make gateway 0 the bottleneck.
  void write_heavy_groups(int session_count, double mean_mbps) {
    for (const int weight : {1, 2}) {
      write_text("\n[[groups]]\n");
      const std::string name = write_key("name", fmt::format("heavy{}", weight));
      write_file_key("trace", name + ".csv", draw_trace(mean_mbps));
      write_load(session_count, mean_mbps, weight);
      write_key("gateway", 0);
      write_key("max_mbps", 2 * mean_mbps);
      write_key("link.capacity_mbps", mean_mbps * draw_log_uniform(4, 10));
      write_key("link.delay_ms", draw_log_uniform(2, 40));
    }
  }

  /// Any one gateway has room for every session, and a share for each on which promise 5 holds.
  [[nodiscard]] double get_min_uplink_mbps() const { return (total_weight_ + 1) * kMinLinkMbps; }

  void write_cluster() {
    write_text("\n[cluster]\n");
    write_key("gateway_count", gateway_count_);
    uplink_mbps_ = std::max(offered_mbps_ * draw_log_uniform(0.5, 8), get_min_uplink_mbps());
    if (fault_ == FleetFault::cpu_overload || draw_boolean(0.4)) uplink_mbps_ = std::max(uplink_mbps_, 10'000.0);
    if (fault_ == FleetFault::slow_uplink) uplink_mbps_ = get_min_uplink_mbps() * draw_log_uniform(1.3, 5);
    write_key("uplink_mbps", uplink_mbps_);
    write_key("max_sessions", session_count_);
    if (fault_ == FleetFault::cpu_overload || draw_boolean(0.2)) {
      write_key("gateway_core_count", draw_choice({1, 1, 2}));
    } else {
      write_key("thread_count", draw_integer(1, 3));
    }
    write_optional_key(0.3, "services", ServiceMode::external);
  }

  /// Starts an event after which the run lasts until everything has settled.
  void begin_change(double time_s, Action action) {
    begin_event(time_s, action);
    end_s_ = std::max(end_s_, time_s + kSettlingSeconds);
  }

  void begin_gateway_change(double time_s, Action action, int gateway = 0) {
    begin_change(time_s, action);
    write_key("gateway", gateway);
  }

  /// Repeats the current event until the end, for over 30% of any 2 s.
  void write_repetition() {
    const double interval_s = write_key("repeat_every_s", draw_log_uniform(0.1, 1));
    write_key("duration_s", interval_s * draw_log_uniform(0.38, 0.85));
    write_key("repeat_count", 200);
  }

  void write_fleet_fault(double time_s) {
    switch (fault_) {
      case FleetFault::none:
        end_s_ = time_s + kSettlingSeconds;
        break;
      case FleetFault::cpu_overload:
        end_s_ = kSettlingSeconds;
        break;
      case FleetFault::repeated_stall:
        begin_gateway_change(time_s, Action::pause_gateway);
        write_repetition();
        break;
      case FleetFault::flapping_link:
        begin_gateway_change(time_s, Action::partition);
        write_partition_keys();
        write_repetition();
        break;
      case FleetFault::uplink_loss:
      case FleetFault::ingest_loss:
        begin_gateway_change(time_s, fault_ == FleetFault::uplink_loss ? Action::set_uplink : Action::set_ingest);
        write_key("loss_percent", draw_log_uniform(10, 50));
        break;
      case FleetFault::slow_uplink:
        begin_gateway_change(time_s, Action::set_uplink);
        write_key("capacity_mbps", get_min_uplink_mbps());
        if (draw_boolean(0.5)) break;
        begin_gateway_change(time_s + draw_log_uniform(0.5, 4), Action::set_uplink);
        write_key("capacity_mbps", uplink_mbps_);
        break;
      case FleetFault::lone_stall:
        begin_gateway_change(time_s, Action::pause_gateway);
        write_key("duration_s", draw_log_uniform(0.04, 0.3));
        break;
      case FleetFault::kill:
        begin_gateway_change(time_s, Action::kill_gateway);
        write_key("silent", draw_boolean(0.5));
        break;
      case FleetFault::rolling_restart:
        write_rolling_restart(time_s);
        break;
    }
  }

  void write_rolling_restart(double time_s) {
    for (int gateway = 0; gateway < gateway_count_; ++gateway) {
      begin_gateway_change(time_s, Action::drain_gateway, gateway);
      time_s += draw_log_uniform(1, kRecoverySeconds);
      begin_gateway_change(time_s, Action::start_gateway, gateway);
      write_key("wipe", draw_boolean(0.3));
      time_s += kRecoverySeconds;
    }
  }

  /// A route change, a capacity step, a smaller MTU, a NAT rebinding or a clock slew.
  void write_group_event(double time_s) {
    const int group_index = draw_integer(0, static_cast<int>(links_.size()) - 1);
    const DrawnLink& link = links_[group_index];
    const Action action =
        draw_choice({Action::set_link, Action::set_link, has_slew_ ? Action::rebind : Action::slew_clock});
    begin_change(time_s, action);
    write_key("group", get_group_name(group_index));
    if (action == Action::slew_clock) {
      has_slew_ = true;
      write_key("role", draw_choice({Role::client, Role::desktop}));
      write_key("offset_ms", draw_choice({-400, -100, 100, 400}));
    } else if (action == Action::set_link) {
      write_link_change(link);
    }
  }

  void write_link_change(const DrawnLink& link) {
    if (draw_boolean(0.15)) {
      write_key("mtu", draw_integer(576, 1'400));
    } else if (link.kind == AccessLinkKind::radio || draw_boolean(0.5)) {
      write_key("delay_ms", draw_log_uniform(5, 300));
    } else {
      const double min_mbps = std::min(link.session_mbps, kMinLinkMbps);
      write_key("capacity_mbps",
                link.sessions_per_link * std::max(link.session_mbps * draw_log_uniform(0.2, 4), min_mbps));
    }
  }

  FleetFault fault_ = FleetFault::none;
  std::vector<DrawnLink> links_;  // By group.
  bool has_slew_ = false;
  int gateway_count_ = 0;
  int session_count_ = 0;
  int total_weight_ = 0;
  double offered_mbps_ = 0;
  double uplink_mbps_ = 0;
  double end_s_ = 0;
};

}  // namespace

FaultCase draw_bottleneck_case(std::uint64_t seed) { return BottleneckGenerator(seed).generate_case(); }

}  // namespace vuora
