#include "lab/simulator/fleet_case.h"

#include <algorithm>

#include "lab/simulator/case_writer.h"

namespace vuora {
namespace {

/// The last three hit one gateway or group, which the other ranges draw only in fleets too small for a dial budget.
VUORA_ENUM(LargeFleetFault, restart, pause, slow_hosts, zone_loss, full_fleet, rolling_restart, gateway_loss,
           gray_failure, endpoint_fault);

class FleetGenerator : private CaseWriter {
 public:
  explicit FleetGenerator(std::uint64_t seed) : CaseWriter(seed) {}

  FaultCase generate_case() {
    fault_ = kEnumValues<LargeFleetFault>.at(draw_integer(0, kEnumSize<LargeFleetFault> - 1));
    write_text(fmt::format("# Fault: {}\n", get_enum_name(fault_)));
    gateway_count_ = draw_integer(5, draw_choice({8, 24}));
    zone_count_ = draw_integer(fault_ == LargeFleetFault::zone_loss ? 2 : 1, 3);
    for (int index = 0, group_count = draw_integer(1, 2); index < group_count; ++index) write_group(index);
    write_cluster();
    const double end_s = write_fault(draw_log_uniform(3, 4)) + kRecoverySeconds;
    FaultCase fault_case = finish_case(end_s, {});
    fault_case.max_dial_count = session_count_ * kMaxDialsPerSession;
    return fault_case;
  }

 private:
  /// A login, and both ends' whole budgets with their repetitions.
  static constexpr int kMaxDialsPerSession = 32;

  void write_group(int index) {
    write_text("\n[[groups]]\n");
    const std::string name = write_key("name", get_group_name(index));
    write_file_key("trace", name + ".csv", draw_trace(draw_log_uniform(0.1, 0.6)));
    session_count_ += write_key("session_count", draw_integer(3, 12));
    write_key("keyframe_bytes", kSmallKeyframeBytes);
    write_key("ramp_s", draw_log_uniform(0.05, 1));
    write_key("link.capacity_mbps", draw_log_uniform(kMinLinkMbps, 100));
    write_key("link.delay_ms", draw_log_uniform(2, 40));
    write_optional_key(0.3, "link.loss_percent", draw_log_uniform(0.1, kMaxLossPercent));
  }

  void write_cluster() {
    write_text("\n[cluster]\n");
    write_key("gateway_count", gateway_count_);
    write_key("zone_count", zone_count_);
    // Nearly every slot is taken once one gateway, or one zone, has failed.
    const bool is_tight = fault_ == LargeFleetFault::full_fleet || draw_boolean(0.3);
    const int survivor_count =
        fault_ == LargeFleetFault::zone_loss ? gateway_count_ * (zone_count_ - 1) / zone_count_ : gateway_count_ - 1;
    if (is_tight) write_key("max_sessions", (session_count_ + survivor_count - 1) / survivor_count);
    write_optional_key(0.3, "gateway_core_count", 1);
    write_optional_key(0.5, "services", ServiceMode::external);
    write_optional_key(0.5, "seed_gateway", draw_integer(0, gateway_count_ - 1));
  }

  void begin_target_event(double time_s, Action action, std::string_view key, int index) {
    begin_event(time_s, action);
    write_key(key, index);
  }

  /// Makes the current event last half of the time, for `duration_s`.
  void write_repetition(double duration_s) {
    const double interval_s = write_key("repeat_every_s", draw_log_uniform(0.1, 0.5));
    write_key("duration_s", interval_s / 2);
    write_key("repeat_count", static_cast<int>(duration_s / interval_s));
  }

  /// Returns when the fault has ended.
  double write_fault(double time_s) {
    const double duration_s = draw_log_uniform(0.5, 4);
    switch (fault_) {
      case LargeFleetFault::restart:
        for (int zone = 0; zone < zone_count_; ++zone) {
          begin_target_event(time_s, Action::kill_gateway, "zone", zone);
          begin_target_event(time_s + duration_s, Action::start_gateway, "zone", zone);
        }
        return time_s + duration_s;
      case LargeFleetFault::pause:
        for (int zone = 0; zone < zone_count_; ++zone) {
          begin_target_event(time_s, Action::pause_gateway, "zone", zone);
          write_key("duration_s", duration_s);
        }
        return time_s + duration_s;
      case LargeFleetFault::slow_hosts:
        for (int gateway = 0; gateway < gateway_count_; ++gateway) {
          begin_target_event(time_s, Action::pause_gateway, "gateway", gateway);
          write_repetition(kGraySeconds);
        }
        return time_s + kGraySeconds;
      case LargeFleetFault::zone_loss:
        begin_target_event(time_s, Action::kill_gateway, "zone", 0);
        write_key("silent", draw_boolean(0.7));
        return time_s;
      case LargeFleetFault::rolling_restart:
        for (int gateway = 0; gateway < 3; ++gateway) {
          begin_target_event(time_s + (gateway * kRecoverySeconds), Action::drain_gateway, "gateway", gateway);
          begin_target_event(time_s + (gateway * kRecoverySeconds) + 1.5, Action::start_gateway, "gateway", gateway);
        }
        return time_s + (2 * kRecoverySeconds);
      case LargeFleetFault::full_fleet:
      case LargeFleetFault::gateway_loss:
        write_gateway_loss(time_s);
        return time_s;
      case LargeFleetFault::gray_failure:
        write_gray_failure(time_s);
        return time_s + kGraySeconds - kRecoverySeconds;
      case LargeFleetFault::endpoint_fault:
        break;
    }
    begin_event(time_s, draw_choice({Action::restart_clients, Action::restart_desktops, Action::pause_clients}));
    write_key("group", get_group_name(0));
    return time_s + write_key("duration_s", duration_s);
  }

  void write_gateway_loss(double time_s) {
    const bool is_cut = draw_boolean(0.5);
    begin_target_event(time_s, is_cut ? Action::partition : Action::kill_gateway, "gateway", 0);
    if (is_cut) {
      write_partition_keys();
      write_key("duration_s", kRecoverySeconds);
    } else {
      write_key("silent", draw_boolean(0.5));
    }
  }

  void write_gray_failure(double time_s) {
    const Action action = draw_choice({Action::pause_gateway, Action::set_uplink, Action::set_ingest});
    begin_target_event(time_s, action, "gateway", 0);
    if (action == Action::pause_gateway) {
      write_repetition(kGraySeconds);
    } else {
      write_key("loss_percent", draw_log_uniform(10, 50));
    }
  }

  /// Longer than the 3 s in which sessions must leave a gray failure.
  static constexpr double kGraySeconds = 4;

  LargeFleetFault fault_ = LargeFleetFault::restart;
  int gateway_count_ = 0;
  int zone_count_ = 1;
  int session_count_ = 0;
};

}  // namespace

FaultCase draw_fleet_case(std::uint64_t seed) { return FleetGenerator(seed).generate_case(); }

}  // namespace vuora
