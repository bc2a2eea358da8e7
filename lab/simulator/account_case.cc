#include "lab/simulator/account_case.h"

#include <algorithm>

#include "lab/simulator/case_writer.h"

namespace vuora {
namespace {

/// Two one-second windows follow the last change.
constexpr double kAccountSettlingSeconds = 3;

class AccountCaseGenerator : private CaseWriter {
 public:
  explicit AccountCaseGenerator(std::uint64_t seed) : CaseWriter(seed) {}

  FaultCase generate_case() {
    accounts_.resize(draw_integer(1, 3));
    gateway_count_ = draw_choice({1, 1, 2});
    group_count_ = static_cast<int>(accounts_.size()) + draw_integer(0, 2);
    for (int index = 0; index < group_count_; ++index) write_group(index);
    write_accounts_and_cluster();
    for (int remaining = draw_integer(0, 2); remaining > 0; --remaining) write_load_event(draw_log_uniform(1.5, 3.5));
    if (draw_boolean(0.4)) write_gateway_event(draw_log_uniform(1.5, 3.5));
    return finish_case(end_s_, {});
  }

 private:
  struct DrawnAccount {
    int session_weight = 0;  // The total of its sessions.
    double offered_mbps = 0;
  };

  static std::string get_account_name(std::size_t index) { return fmt::format("account{}", index); }

  /// Each account has one of the first groups. A later group has any account, or none that is configured.
  void write_group(int index) {
    write_text("\n[[groups]]\n");
    const std::string name = write_key("name", get_group_name(index));
    const int account_count = static_cast<int>(accounts_.size());
    const int account_index = index < account_count ? index : draw_integer(0, (2 * account_count) - 1);
    write_key("account", get_account_name(account_index));
    DrawnAccount& account = account_index < account_count ? accounts_[account_index] : others_;
    const int session_count = write_key("session_count", draw_choice({1, 2, 3, 5, 9}));
    const double mean_mbps = draw_boolean(0.25) ? draw_log_uniform(0.3, 2) : draw_log_uniform(5, 20);
    write_file_key("trace", name + ".csv", draw_trace(mean_mbps));
    account.session_weight += session_count * write_key("weight", draw_choice({1, 1, 2, 3}));
    account.offered_mbps += session_count * mean_mbps;
    if (!write_key("adaptive", draw_boolean(0.4))) write_key("keyframe_bytes", kSmallKeyframeBytes);
    write_optional_key(0.2, "aligned", true);
    write_optional_key(0.2, "start_s", draw_log_uniform(0.1, 2));
    write_optional_key(0.1, "stop_s", draw_log_uniform(2.7, 4));
    write_optional_key(0.3, "ramp_s", draw_log_uniform(0.05, 0.5));
    write_optional_key(0.5, "cursor_hz", 60);
    write_optional_key(0.2, "audio_hz", 50);
    write_optional_key(0.1, "channel_mbps", draw_log_uniform(0.5, 10));
    write_key("link.capacity_mbps",
              draw_boolean(0.15) ? draw_log_uniform(kMinLinkMbps, 20) : draw_log_uniform(50, 500));
    write_key("link.delay_ms", draw_log_uniform(2, 30));
    write_optional_key(0.2, "link.loss_percent", draw_log_uniform(0.2, kMaxLossPercent));
  }

  /// Any one gateway has room for every session, and a share for each that is no less than the slowest link.
  void write_accounts_and_cluster() {
    int total_weight = others_.session_weight;
    double offered_mbps = others_.offered_mbps;
    double min_level_mbps = kMinLinkMbps;
    for (std::size_t index = 0; index < accounts_.size(); ++index) {
      const DrawnAccount& account = accounts_[index];
      write_text("\n[[accounts]]\n");
      write_key("name", get_account_name(index));
      const int weight = write_key("weight", std::max(account.session_weight / draw_choice({1, 2, 3, 100}), 1));
      const double min_mbps = account.session_weight * kMinLinkMbps;
      write_optional_key(0.4, "max_mbps", std::max(account.offered_mbps * draw_log_uniform(0.3, 1.5), min_mbps));
      total_weight += weight;
      offered_mbps += account.offered_mbps;
      min_level_mbps = std::max(min_level_mbps, min_mbps / weight);
    }
    const double min_uplink_mbps = (total_weight * min_level_mbps) + kMinLinkMbps;
    write_text("\n[cluster]\n");
    write_key("gateway_count", gateway_count_);
    write_key("uplink_mbps", std::max(offered_mbps * draw_log_uniform(0.4, 1.5), min_uplink_mbps));
    write_key("thread_count", draw_integer(1, 4));
  }

  void begin_change(double time_s, Action action) {
    begin_event(time_s, action);
    end_s_ = std::max(end_s_, time_s + kAccountSettlingSeconds);
  }

  void write_load_event(double time_s) {
    const bool is_storm = draw_boolean(0.6);
    begin_change(time_s, is_storm ? Action::force_keyframe : Action::set_trace);
    write_key("group", get_group_name(draw_integer(0, group_count_ - 1)));
    if (is_storm) {
      write_key("size_bytes", draw_integer(kSmallKeyframeBytes, 2 * kSmallKeyframeBytes));
      write_key("repeat_every_s", draw_log_uniform(0.03, 0.1));
      write_key("repeat_count", draw_integer(1, 50));
    } else {
      write_key("trace", get_group_name(draw_integer(0, group_count_ - 1)) + ".csv");
    }
  }

  void write_gateway_event(double time_s) {
    const Action action = gateway_count_ == 1
                              ? Action::pause_gateway
                              : draw_choice({Action::pause_gateway, Action::kill_gateway, Action::drain_gateway});
    begin_change(time_s, action);
    write_key("gateway", 0);
    if (action == Action::pause_gateway) write_key("duration_s", 0.04);
    if (action == Action::kill_gateway) write_key("silent", draw_boolean(0.5));
  }

  std::vector<DrawnAccount> accounts_;
  DrawnAccount others_;  // The sessions without a configured account.
  int gateway_count_ = 0;
  int group_count_ = 0;
  double end_s_ = 5;
};

}  // namespace

FaultCase draw_account_case(std::uint64_t seed) { return AccountCaseGenerator(seed).generate_case(); }

}  // namespace vuora
