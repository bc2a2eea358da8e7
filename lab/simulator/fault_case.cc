#include "lab/simulator/fault_case.h"

#include <fmt/core.h>

#include <algorithm>

#include "lab/simulator/account_case.h"
#include "lab/simulator/bottleneck_case.h"
#include "lab/simulator/case_writer.h"
#include "lab/simulator/fleet_case.h"

namespace vuora {
namespace {

constexpr double kFirstEventSeconds = 1.2;
/// The longest time that a forced keyframe takes on its link.
constexpr Duration kMaxKeyframeDuration = 120ms;

class CaseGenerator : private CaseWriter {
 public:
  explicit CaseGenerator(std::uint64_t seed) : CaseWriter(seed) {}

  FaultCase generate_case() {
    gateways_.resize(draw_integer(1, 4));
    has_services_ = draw_boolean(0.3);
    group_count_ = draw_integer(1, 3);
    for (int index = 0; index < group_count_; ++index) write_group(index);
    write_cluster();
    for (int index = 0; index < group_count_ && is_monitor_seed(get_seed()); ++index) write_static_monitor(index);
    for (int remaining = draw_integer(1, 6); remaining > 0; --remaining) {
      time_s_ += draw_log_uniform(0.03, 2.5);
      end_s_ = std::max(end_s_, time_s_);
      if (draw_boolean(0.6)) {
        write_gateway_event();
      } else if (!observer_groups_.empty() && draw_boolean(0.4)) {
        write_observer_event();
      } else {
        write_other_event();
      }
    }
    for (int remaining = draw_integer(0, 3); remaining > 0; --remaining) add_host_fault();
    options_.clock_drift_ppm = draw_choice({0, -100, 100});
    write_text(fmt::format("\n# Clock drift: {} ppm\n", options_.clock_drift_ppm));
    return finish_case(end_s_ + kRecoverySeconds, std::move(options_));
  }

 private:
  struct GatewayState {
    bool is_running = true;
    double healthy_since_s = -kRecoverySeconds;
  };

  struct LinkLimits {
    int sharing_count = 1;
    double min_session_mbps = 0;
  };

  [[nodiscard]] bool is_wide() const { return get_seed() >= kFirstWideSeed; }

  GatewayId draw_gateway() { return draw_integer(0, static_cast<int>(gateways_.size()) - 1); }
  int draw_group_index() { return draw_integer(0, group_count_ - 1); }

  void write_group(int index) {
    write_text("\n[[groups]]\n");
    const std::string name = write_key("name", get_group_name(index));
    const int session_count = write_key("session_count", draw_integer(1, 3));
    const double mean_mbps = draw_log_uniform(0.3, 16);
    const int monitor_count = monitor_counts_.emplace_back(write_monitor_keys());
    write_file_key("trace", name + ".csv", draw_trace(mean_mbps / monitor_count));
    session_count_ += session_count;
    offered_mbps_ += session_count * mean_mbps;
    total_weight_ +=
        session_count * write_key("weight", is_wide() ? draw_choice({1, 1, 10, 100}) : draw_choice({1, 1, 2, 3}));
    if (!write_key("adaptive", draw_boolean(0.7))) write_key("keyframe_bytes", kSmallKeyframeBytes);
    write_optional_key(0.3, "feedback_lag_frames", draw_integer(0, 6));
    write_optional_key(0.2, "aligned", true);
    write_optional_key(0.3, "gateway", draw_gateway());
    write_optional_key(0.2, "start_s", draw_log_uniform(0.1, 1.5));
    write_optional_key(0.1, "stop_s", draw_log_uniform(2.5, 3.7));
    if (is_observer_seed(get_seed()) && (index == 0 || draw_boolean(0.5)))
      write_observers(name, session_count, mean_mbps);
    write_optional_key(0.5, "cursor_hz", draw_choice({10, 60}));
    write_optional_key(0.5, "input_hz", draw_choice({5, 30}));
    write_optional_key(0.2, "audio_hz", 50);
    write_optional_key(0.2, "receive_buffer_kb", 64);
    write_optional_key(0.3, "clock_offset_s", draw_integer(-86'400, 86'400));
    if (is_wide()) {
      write_optional_key(0.3, "ramp_s", draw_log_uniform(0.05, 0.5));
      write_optional_key(0.3, "max_mbps", draw_log_uniform(1, 100));
    }
    write_link(session_count);
  }

  /// An observer's link is drawn apart from its user's, so it is often slower than the stream.
  void write_observers(const std::string& group_name, int session_count, double mean_mbps) {
    const int observer_count = session_count * write_key("observer_count", draw_choice({1, 1, 2, 4}));
    observer_groups_.push_back(group_name + ".observers");
    session_count_ += observer_count;
    total_weight_ += observer_count;
    offered_mbps_ += observer_count * mean_mbps;
    write_optional_key(0.3, "observer_start_s", draw_log_uniform(1.5, 1.9));
    write_optional_key(0.1, "observer_stop_s", 2.5);
    write_key("observer_link.capacity_mbps", draw_log_uniform(kMinLinkMbps, 200));
    write_optional_key(0.5, "observer_link.delay_ms", draw_log_uniform(1, 60));
    write_optional_key(0.4, "observer_link.loss_percent", draw_log_uniform(0.2, kMaxLossPercent));
    write_optional_key(0.05, "observer_link.block_udp", true);
  }

  void write_observer_event() {
    const Action action = begin_event(
        time_s_, draw_choice({Action::set_link, Action::rebind, Action::pause_clients, Action::restart_clients}));
    write_key("group", observer_groups_[draw_integer(0, static_cast<int>(observer_groups_.size()) - 1)]);
    if (action == Action::set_link) {
      write_key("capacity_mbps", draw_log_uniform(kMinLinkMbps, 200));
    } else if (action != Action::rebind) {
      write_duration(5);
    }
  }

  void write_static_monitor(int group_index) {
    if (!draw_boolean(0.4)) return;
    begin_event(draw_log_uniform(0.1, 2), Action::set_trace);
    const std::string name = write_key("group", get_group_name(group_index));
    write_key("monitor", draw_integer(0, monitor_counts_[group_index] - 1));
    write_file_key("trace", name + "-static.csv", draw_static_trace());
  }

  void write_capacity(const LinkLimits& link) {
    const double session_mbps =
        draw_boolean(0.4) ? link.min_session_mbps : draw_log_uniform(link.min_session_mbps, 200);
    write_key("capacity_mbps", link.sharing_count * session_mbps);
  }

  void write_link(int session_count) {
    write_text("[groups.link]\n");
    const int sharing_count = write_key("sessions_per_link", draw_boolean(0.15) ? session_count : 1);
    write_capacity(links_.emplace_back(LinkLimits{sharing_count, draw_log_uniform(kMinLinkMbps, 30)}));
    write_key("delay_ms", draw_log_uniform(1, 40));
    write_optional_key(0.3, "queue_ms", draw_log_uniform(20, 1'000));
    write_optional_key(0.3, "jitter_ms", draw_log_uniform(0.2, 5));
    write_optional_key(0.4, "loss_percent", draw_log_uniform(0.2, kMaxLossPercent));
    write_optional_key(0.2, "loss_burst_length", draw_integer(2, 3));
    write_optional_key(0.2, "reorder_percent", draw_log_uniform(0.5, 5));
    write_optional_key(0.2, "duplicate_percent", draw_log_uniform(0.5, 5));
    write_optional_key(0.2, "mtu", draw_integer(1'280, 1'499));
    write_optional_key(0.05, "block_udp", true);
    if (draw_boolean(0.1)) {
      write_key("hold_ms", draw_integer(20, 150));
      write_key("hold_interval_ms", draw_integer(1'000, 3'000));
    }
  }

  /// Any one gateway has room for every session, and a share for each that is no less than the slowest link.
  void write_cluster() {
    write_text("\n[cluster]\n");
    write_key("gateway_count", gateways_.size());
    uplink_mbps_ = std::max(offered_mbps_ * draw_log_uniform(0.4, 8), (total_weight_ + 1) * kMinLinkMbps);
    if (draw_boolean(0.3)) uplink_mbps_ = 10'000;
    write_key("uplink_mbps", uplink_mbps_);
    write_key("max_sessions", session_count_);
    write_key("thread_count", draw_integer(1, 3));
    write_key("services", has_services_ ? ServiceMode::external : ServiceMode::embedded);
    write_optional_key(0.2, "ipv6", true);
  }

  /// Returns when the event ends.
  double write_duration(double maximum_s) {
    const double end_s = time_s_ + write_key("duration_s", draw_log_uniform(0.03, maximum_s));
    end_s_ = std::max(end_s_, end_s);
    return end_s;
  }

  /// Returns whether another gateway has been healthy throughout any recovery that may still be in progress.
  [[nodiscard]] bool has_survivor(const GatewayState& failing) const {
    return std::ranges::any_of(gateways_, [&](const GatewayState& gateway) {
      return &gateway != &failing && gateway.is_running && gateway.healthy_since_s + kRecoverySeconds <= time_s_;
    });
  }

  void write_gateway_event() {
    const GatewayId gateway_id = draw_gateway();
    GatewayState& gateway = gateways_[gateway_id];
    const bool may_fail = has_survivor(gateway);
    Action action = gateway.is_running ? Action::pause_gateway : Action::start_gateway;
    if (gateway.is_running && may_fail) {
      action = draw_choice({Action::pause_gateway, Action::partition, Action::partition, Action::kill_gateway,
                            Action::kill_gateway, Action::drain_gateway});
    } else if (gateway.is_running && is_wide()) {
      action = draw_choice({Action::pause_gateway, Action::partition, Action::partition});
    }
    begin_event(time_s_, action);
    write_key("gateway", gateway_id);
    gateway.is_running = action != Action::kill_gateway && action != Action::drain_gateway;
    if (action == Action::kill_gateway) write_key("silent", draw_boolean(0.5));
    if (action == Action::start_gateway) write_key("wipe", draw_boolean(0.5));
    if (action == Action::partition) write_partition_keys();
    const bool has_duration = action == Action::partition || action == Action::pause_gateway;
    const double end_s = has_duration ? write_duration(may_fail || is_wide() ? 5 : 0.3) : time_s_;
    gateway.healthy_since_s = std::max(gateway.healthy_since_s, end_s);
  }

  void write_other_event() {
    if (has_services_ && draw_boolean(0.4)) {
      begin_event(time_s_, Action::stop_service);
      write_key("service", draw_choice({Service::directory, Service::archive}));
      write_key("wipe", draw_boolean(0.3));
      write_duration(4);
      return;
    }
    const Action action =
        begin_event(time_s_, draw_choice({Action::set_trace, Action::force_keyframe, Action::set_link, Action::rebind,
                                          Action::pause_clients, Action::restart_clients, Action::restart_desktops}));
    const int group_index = draw_group_index();
    const LinkLimits& link = links_[group_index];
    write_key("group", get_group_name(group_index));
    if (action == Action::set_trace) {
      write_key("trace", get_group_name(draw_group_index()) + ".csv");
      write_key("size_scale", draw_log_uniform(0.5, 2));
    } else if (action == Action::force_keyframe) {
      const WireRate rate = WireRate::from_mbps(std::min(link.min_session_mbps, uplink_mbps_));
      write_key("size_bytes", draw_integer(kSmallKeyframeBytes, static_cast<int>((rate * kMaxKeyframeDuration).count)));
      if (monitor_counts_[group_index] > 1) write_key("monitor", draw_integer(0, monitor_counts_[group_index] - 1));
      write_key("repeat_every_s", draw_log_uniform(0.05, 0.2));
      write_key("repeat_count", draw_integer(1, 8));
    } else if (action == Action::set_link) {
      write_capacity(link);
      write_optional_key(0.3, "loss_percent", draw_log_uniform(0.2, kMaxLossPercent));
      write_optional_key(0.3, "delay_ms", draw_log_uniform(1, 40));
      write_optional_key(0.2, "mtu", draw_integer(1'280, 1'500));
    } else if (action != Action::rebind) {
      write_duration(2);
    }
  }

  void add_host_fault() {
    HostFault& fault = options_.host_faults.emplace_back();
    fault.time = from_seconds(draw_fraction() * end_s_);
    fault.gateway = draw_gateway();
    fault.kind = kEnumValues<HostFaultKind>.at(draw_integer(0, kEnumSize<HostFaultKind> - 1));
    if (fault.kind == HostFaultKind::wall_clock_step) fault.step = from_seconds(draw_integer(-600, 600));
    write_text(fmt::format("\n# Host fault at {:.3f} s on gateway {}: {} {:+g} s", to_seconds(fault.time),
                           fault.gateway, get_enum_name(fault.kind), to_seconds(fault.step)));
  }

  SimulationOptions options_;
  std::vector<GatewayState> gateways_;
  std::vector<LinkLimits> links_;    // By group.
  std::vector<int> monitor_counts_;  // The same.
  std::vector<std::string> observer_groups_;
  bool has_services_ = false;
  int group_count_ = 0;
  int session_count_ = 0;
  int total_weight_ = 0;
  double uplink_mbps_ = 0;
  double offered_mbps_ = 0;
  double time_s_ = kFirstEventSeconds;
  double end_s_ = 0;  // Of the last fault.
};

}  // namespace

FaultCase draw_fault_case(std::uint64_t seed) {
  if (seed >= kFirstAccountSeed && seed < kFirstAccountSeed + kAccountSeedCount) return draw_account_case(seed);
  if (is_observer_seed(seed)) return CaseGenerator(seed).generate_case();
  if (is_monitor_seed(seed)) return seed % 2 == 0 ? CaseGenerator(seed).generate_case() : draw_bottleneck_case(seed);
  if (seed >= kFirstFleetSeed) return draw_fleet_case(seed);
  return seed >= kFirstBottleneckSeed ? draw_bottleneck_case(seed) : CaseGenerator(seed).generate_case();
}

}  // namespace vuora
