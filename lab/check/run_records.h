#pragma once

#include <set>

#include "lab/check/link_history.h"
#include "lab/check/promise_limits.h"
#include "lab/check/shard.h"
#include "lab/records/connection_rows.h"
#include "lab/records/placement_rows.h"
#include "lab/records/rows.h"
#include "lab/records/run_directory.h"

namespace vuora {

/// An applied event that disturbs a node. That of a kill or a drain lasts until the gateway's next start.
struct Fault {
  const Event* event = nullptr;
  Interval interval;
  bool is_disk_lost = false;     // The gateway's next start was on an empty disk.
  bool permits_failover = true;  // False for a pause that is only a stall.
  bool is_gray = false;          // It is one of the short pauses and cuts of a gray failure.
  /// The earliest begin from this fault on, and the latest end up to it. Both ascend in a list, for binary search.
  Interval search_bounds{-kEndOfTime, kEndOfTime};
};

/// Returns whether one of `faults` has one of `actions` and intersects `interval`.
[[nodiscard]] bool has_fault(std::span<const Fault> faults, std::initializer_list<Action> actions, Interval interval);

/// Sorts one session's rows by frame index, and keeps the last row that a gateway wrote for each frame.
void merge_send_rows(std::vector<SendRow>& sends);

/// Consecutive frames that a session's desktop gave to one gateway first. The times are capture times.
struct Attachment {
  GatewayId gateway = 0;
  Interval interval;                           // Until the next attachment begins.
  Duration first_decodable_time = kEndOfTime;  // Of a keyframe, or of a frame whose chain the gateway has taken over.
  Duration last_frame_time{};
};

struct SessionRecords {
  SessionPlan plan;
  SessionScope scope = SessionScope::judged;
  std::uint32_t host_index = 0;
  std::uint32_t process_index = 0;    // Of both its desktop and its client process.
  std::vector<CapturedRow> captured;  // By frame index.
  std::vector<SendRow> sends;         // By frame index.
  std::vector<OutcomeRow> outcomes;   // In the order given to the application.
  std::vector<WireRow> wire;          // By time.
  std::vector<RelayDropRow> drops;    // By time.
  std::vector<MessageRow> messages;   // Each end's in the order written.
  std::vector<ChannelRow> channels;   // The same.
  std::vector<LedgerRow> ledger;
  std::vector<TunnelUseRow> tunnel_uses;  // By time.
  std::vector<Attachment> attachments;
  std::vector<ObserverGrantRow> observer_grants;  // By time.
  std::set<GatewayId> wire_gateways;              // Those in `wire`.
  /// If the session has several monitors, the same for each: with its own frames, sends and outcomes only.
  std::vector<SessionRecords> monitors;
  std::optional<MonitorId> monitor_id;  // Set in those.

  [[nodiscard]] const SessionRecords& get_monitor(const CapturedRow& frame) const {
    return monitors.empty() ? *this : monitors[frame.monitor_id % monitors.size()];
  }
  /// Returns the records of each video stream, which for one monitor are the session's own.
  [[nodiscard]] std::span<const SessionRecords> get_monitors() const {
    return monitors.empty() ? std::span(this, 1) : std::span(monitors);
  }
  [[nodiscard]] bool is_judged() const { return scope == SessionScope::judged; }
  /// Returns null if the frame was never captured.
  [[nodiscard]] const CapturedRow* find_frame(std::int64_t frame_index) const;
  [[nodiscard]] std::span<const SendRow> find_sends(std::int64_t frame_index) const;
  [[nodiscard]] std::span<const OutcomeRow> find_outcomes_since(Duration time) const;
  /// Returns when the first frame captured at or after `time` was shown, on the last monitor, or kEndOfTime.
  [[nodiscard]] Duration find_recovery_time(Duration time) const;
};

/// A gateway that sends this much of its rate holds sessions back, because encoders stay somewhat under their targets.
inline constexpr double kMinSaturatedLoad = 0.75;
/// From the end of a window with degradation to the move. It is what promise 5 leaves after the first window.
inline constexpr Duration kMaxGrayDecisionTime = promise::kMaxGrayResumeTime - promise::kGrayWindow;

struct WireSample {
  Duration time{};
  std::int64_t cumulative_bytes = 0;  // Includes this arrival.
};

/// The state of a gateway's real uplink and ingest path between two `set_uplink` or `set_ingest` events.
struct UplinkPhase {
  Interval interval;
  WireRate capacity;
  double loss_percent = 0;             // Of the side that loses more.
  Action action = Action::set_uplink;  // Of the event that began it.
};

/// A period in which a gateway keeps answering, but stalls, is cut off or loses traffic as much as promise 5 defines.
struct GrayFailure {
  Interval interval;
  Action action = Action::pause_gateway;  // Of its first event.
  bool is_injected = true;
};

struct AttachedSession {
  const SessionRecords* session = nullptr;
  Interval interval;  // Until the session's next attachment, or its stop.
};

/// The sessions whose frames go to one gateway.
struct AttachedLoad {
  std::int32_t session_count = 0;
  std::int32_t total_weight = 0;
};

struct GatewayRecords {
  std::uint32_t host_index = 0;
  std::vector<WireSample> wire;           // By time.
  std::vector<UplinkRow> uplink;          // By time.
  std::vector<TunnelUseRow> tunnel_uses;  // By time.
  std::vector<Fault> faults;
  IntervalSet stalls;  // When the process did not run: injected pauses, and those of up to 300 ms that its host caused.
  IntervalSet hangs;   // The longer ones that its host caused.
  IntervalSet interruptions;  // Its stalls and cuts.
  std::vector<UplinkPhase> uplink_phases;
  std::vector<GrayFailure> gray_failures;
  std::vector<AttachedSession> attached_sessions;               // Complete only if this shard judges the gateway.
  std::vector<std::pair<Duration, AttachedLoad>> load_samples;  // Only if another does.

  [[nodiscard]] const UplinkPhase& find_uplink_phase(Duration time) const;
  /// Returns how much of a gray failure the gateway had in `window`, which is 1 at promise 5's thresholds. Stalls of up
  /// to 300 ms in all do not count, nor does loss of up to 2%, or a lone cut of under 10% of promise 5's window.
  [[nodiscard]] double compute_degradation(Interval window) const;
  [[nodiscard]] bool has_gray_failure(Interval interval) const;
  [[nodiscard]] WireBytes sum_wire_bytes(Interval interval) const;
  /// Returns nothing if the gateway took no sample in `interval`.
  [[nodiscard]] std::optional<WireRate> compute_mean_pacing_rate(Interval interval) const;
  /// Returns whether a fault that permits a failover intersects `interval`.
  [[nodiscard]] bool is_faulty(Interval interval) const;
  /// The same, except that a drain does not count, and a hang or any degradation does.
  [[nodiscard]] bool has_failed(Interval interval) const;
  /// A gateway records a frame when it releases it. Returns whether a kill can have come first.
  [[nodiscard]] bool may_lack_send_row(Duration capture_time) const;
};

struct GroupRecords {
  LinkHistory link;
  std::vector<Fault> faults;       // Pauses and restarts of its clients and desktops.
  bool has_static_ticks = false;   // One of its traces has an empty frame.
  Duration max_change_interval{};  // The longest time between two frames of its traces that are not empty.
};

/// One access link. A group's last link can have fewer sessions than `sessions_per_link`.
struct LinkRecords {
  std::vector<Duration> start_times;  // Of its sessions, in order.
  IntervalSet degradations;
  IntervalSet picture_outages;
};

/// Everything that a run recorded, indexed for the checks. Its members point into `scenario`, so it cannot move.
struct RunRecords {
  /// Throws InputError if `run_directory` holds no run, or a damaged one.
  explicit RunRecords(const std::filesystem::path& run_directory, Shard run_shard = {});
  RunRecords(const RunRecords&) = delete;
  RunRecords& operator=(const RunRecords&) = delete;

  [[nodiscard]] const GroupRecords& get_group(const SessionRecords& session) const {
    return groups[session.plan.group_index];
  }
  /// Returns the sessions that share the access link of `session`, which is one of them.
  [[nodiscard]] std::span<const SessionRecords> find_link_sessions(const SessionRecords& session) const;
  /// Returns how many of them have started at `time`.
  [[nodiscard]] int count_link_sessions(const SessionRecords& session, Duration time) const {
    return count_started_sessions(links[session.plan.link_index].start_times, time);
  }
  [[nodiscard]] WireRate get_uplink_rate() const { return scenario.cluster.scheduler.uplink_rate; }
  [[nodiscard]] WireRate get_pacing_rate() const;
  /// Returns the pacing rate, or the capacity of the real uplink of `gateway` at `time` if that is lower.
  [[nodiscard]] WireRate get_usable_rate(GatewayId gateway, Duration time) const;
  [[nodiscard]] AttachedLoad compute_load(GatewayId gateway, Duration time) const;
  /// Returns the run after its warm-up.
  [[nodiscard]] Interval get_measured_interval() const { return {scenario.warmup, scenario.duration}; }
  /// Returns text such as `session 7 (agents)`.
  [[nodiscard]] std::string describe_session(const SessionRecords& session) const;

  Shard shard;
  RunStatus status;
  Scenario scenario;
  std::vector<SessionRecords> sessions;
  std::vector<GatewayRecords> gateways;
  std::vector<GatewayId> judged_gateways;
  std::vector<GroupRecords> groups;
  std::vector<LinkRecords> links;
  std::vector<ConnectionRow> dials;  // Complete on the first shard.
  std::vector<ProcessRow> processes;
  std::vector<ProcessFailureRow> process_failures;
  std::vector<RigDelayRow> rig_delays;
  std::vector<HostLoadRow> host_loads;
  std::vector<HostTimeRow> host_times;
  std::vector<HostSettingsRow> host_settings;
};

}  // namespace vuora
