#include "gateway/admin/metrics.h"

#include <prometheus/text_serializer.h>

#include "core/ledger/traffic_states.h"
#include "core/scheduler/uplink_pacer.h"
#include "gateway/admin/status_report.h"

namespace vuora {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;

class MetricList {
 public:
  /// A name that ends with _total is a counter, and any other a gauge.
  prometheus::MetricFamily& add_family(const std::string& name, const char* help) {
    const MetricType type = name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
    return families_.emplace_back(prometheus::MetricFamily{"vuora_" + name, help, type});
  }

  /// Adds a series to the newest family.
  void add_series(std::vector<ClientMetric::Label> labels, auto value) {
    const auto number = static_cast<double>(value);
    families_.back().metric.push_back({.label = std::move(labels), .counter = {number}, .gauge = {number}});
  }

  void add_value(const std::string& name, const char* help, auto value) {
    add_family(name, help);
    add_series({}, value);
  }

  template <typename Enum, typename Value>
  void add_values(const std::string& name, const char* help, const char* label, const EnumArray<Enum, Value>& values) {
    add_family(name, help);
    for (const Enum key : kEnumValues<Enum>) add_series({{label, std::string(get_enum_name(key))}}, values[key]);
  }

  [[nodiscard]] std::string format_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void add_session_metrics(MetricList& metrics, const GatewaySnapshot& snapshot) {
  const GatewayStatus& status = snapshot.status;
  metrics.add_family("availability", "1 for the gateway's current state.");
  const auto add_state = [&](std::string_view state) {
    metrics.add_series({{"state", std::string(state)}}, state == get_gateway_state(snapshot));
  };
  for (const Availability availability : kEnumValues<Availability>) add_state(get_enum_name(availability));
  add_state(kCatchingUpState);
  metrics.add_value("max_sessions", "Limit on active sessions.", snapshot.config.max_sessions);
  metrics.add_value("active_sessions", "Sessions whose primary is this gateway.", status.active_session_count);
  metrics.add_value("active_observers", "Active sessions that observe another one.", status.observer_count);
  metrics.add_value("standby_sessions", "Sessions whose standby is this gateway.", status.standby_session_count);
  metrics.add_value("sessions_without_standby", "Active sessions with no live standby.", status.missing_standby_count);
  metrics.add_values("activations_total", "Sessions that started on or moved to this gateway.", "cause",
                     status.counters.activation_counts);
  metrics.add_value("reroutes_total", "Sessions that were rerouted to this gateway. One that stays is also a move.",
                    status.counters.reroute_count);
  metrics.add_value("reroute_returns_total", "Rerouted sessions that returned to this gateway.",
                    status.counters.reroute_return_count);
  metrics.add_value("slow_resumes_total", "Activations after which the client decoded no frame for 1.4 s.",
                    status.counters.slow_resume_count);
  metrics.add_values("rejections_total", "Input that was refused or limited.", "reason",
                     status.counters.rejection_counts);
}

void add_dial_metrics(MetricList& metrics, const DialCounters& dials) {
  metrics.add_family("dials_total", "Dials with a valid token. `result` is admitted, or the reason of the refusal.");
  for (const DialPurpose purpose : kEnumValues<DialPurpose>) {
    const auto add_result = [&](std::string_view result, std::uint64_t count) {
      metrics.add_series({{"purpose", std::string(get_enum_name(purpose))}, {"result", std::string(result)}}, count);
    };
    add_result("admitted", dials.admitted_counts[purpose]);
    for (const RefusalReason reason : kEnumValues<RefusalReason>)
      add_result(get_enum_name(reason), dials.refused_counts[reason][purpose]);
  }
}

void add_zone_metrics(MetricList& metrics, const GatewaySnapshot& snapshot) {
  const bool takes_sessions = accepts_moves(get_gateway_state(snapshot));
  // Service discovery often sets a label `zone`.
  const std::vector<ClientMetric::Label> labels{{"gateway_zone", snapshot.config.zone}};
  metrics.add_family("usable_slots", "max_sessions, or 0 while the gateway takes no session.");
  metrics.add_series(labels, takes_sessions ? snapshot.config.max_sessions : 0);
  metrics.add_family("usable_bytes_per_second", "The pacing rate, or 0 while the gateway takes no session.");
  metrics.add_series(labels, takes_sessions ? snapshot.status.uplink.pacing_rate.bytes_per_second : 0);
}

void add_uplink_metrics(MetricList& metrics, const GatewaySnapshot& snapshot) {
  const UplinkStatus& uplink = snapshot.status.uplink;
  metrics.add_value("uplink_capacity_bytes_per_second", "Configured wire rate of the uplink.",
                    snapshot.config.scheduler.uplink_rate.bytes_per_second);
  metrics.add_value("uplink_effective_bytes_per_second", "Wire rate that the uplink and the CPU currently sustain.",
                    uplink.pacing_rate.bytes_per_second / UplinkPacer::kPacingFraction);
  EnumArray<PacingConstraint, int> constraint;
  constraint[uplink.constraint] = 1;
  metrics.add_values("pacing_constraint", "1 for what limits the effective rate.", "constraint", constraint);
  metrics.add_value("uplink_loss_ratio", "Recent loss on the gateway's own uplink.",
                    uplink.health.uplink_loss_fraction);
  metrics.add_value("stall_ratio", "Recent share of time in which a worker was stalled.", uplink.health.stall_fraction);
  metrics.add_value("uplink_offered_bytes_per_second", "Wire rate that the sessions offer.",
                    uplink.offered_rate.bytes_per_second);
  metrics.add_value("fair_share_bytes_per_second", "Max-min fair wire rate per unit of weight.",
                    uplink.share_per_weight.bytes_per_second);
  metrics.add_value("min_session_weight", "Lowest weight of the active sessions, or 1.", uplink.min_weight);
  metrics.add_value("uplink_sent_bytes_total", "Wire bytes charged to the uplink pacer.", uplink.sent.count);
  metrics.add_value("debt_bytes", "Missed link time that is being repaid, in wire bytes.", uplink.debt.count);
  metrics.add_value("forgiven_debt_bytes_total", "Debt beyond the 50 ms cap.", uplink.forgiven_debt.count);
}

void add_account_metrics(MetricList& metrics, const std::vector<AccountStatus>& accounts) {
  const auto add_accounts = [&](const char* name, const char* help, const auto& get_value) {
    metrics.add_family(name, help);
    for (const AccountStatus& account : accounts) {
      metrics.add_series({{"account", account.settings.name}}, get_value(account));
    }
  };
  add_accounts("account_active_sessions", "Sessions of a configured account whose primary is this gateway.",
               [](const AccountStatus& account) { return account.session_count; });
  add_accounts("account_offered_bytes_per_second", "Wire rate that the account's sessions offer.",
               [](const AccountStatus& account) { return account.offered_rate.bytes_per_second; });
  add_accounts("account_share_bytes_per_second", "Wire rate that the account's weight and max_mbps permit.",
               [](const AccountStatus& account) { return account.share.bytes_per_second; });
  add_accounts("account_sent_bytes_total", "Wire bytes charged to the account's share.",
               [](const AccountStatus& account) { return account.sent.count; });
}

void add_queue_delay_histogram(MetricList& metrics, const GatewayCounters& counters) {
  ClientMetric::Histogram histogram{.sample_sum = to_seconds(counters.queue_delay_sum)};
  for (std::size_t index = 0; index < counters.queue_delay_counts.size(); ++index) {
    histogram.sample_count += counters.queue_delay_counts[index];
    // The serializer appends the +Inf bucket.
    if (index < kQueueDelayBounds.size()) {
      histogram.bucket.push_back({histogram.sample_count, to_seconds(kQueueDelayBounds[index])});
    }
  }
  auto& family = metrics.add_family("queue_delay_seconds", "Time that sent frames spent in the gateway's queue.");
  family.type = MetricType::Histogram;
  family.metric.push_back({.histogram = histogram});
}

void add_frame_metrics(MetricList& metrics, const GatewayCounters& counters, const LedgerTotals& ledger) {
  metrics.add_value("received_frames_total", "Frames received from desktops.", counters.received_frame_count);
  metrics.add_values("discarded_frames_total", "Frames that the gateway discarded.", "reason",
                     counters.discarded_frame_counts);
  metrics.add_value("keyframe_grants_total", "Recovery frames granted.", counters.keyframe_grant_count);
  metrics.add_value("shown_frames_total", "Frames that clients reported as shown.", ledger.shown_frame_count);
  metrics.add_values("lost_frames_total", "Frames that clients reported as lost.", "reason", ledger.lost_frame_counts);
  metrics.add_value("smooth_seconds_total", "Session-seconds with a picture at most 150 ms old.",
                    ledger.smooth_seconds);
  metrics.add_value("unsmooth_seconds_total", "Session-seconds with an older picture, while the client ran.",
                    ledger.unsmooth_seconds);
  metrics.add_values("bottleneck_seconds_total", "Session-seconds by what limited the picture.", "bottleneck",
                     ledger.bottleneck_seconds);
}

void add_audio_metrics(MetricList& metrics, const GatewaySnapshot& snapshot) {
  const EnumArray<PathDirection, AudioTotals> totals{
      {snapshot.ledger.downstream_audio, snapshot.ledger.upstream_audio}};
  const auto add_counts = [&](const char* name, const char* help, std::int64_t AudioTotals::* member) {
    EnumArray<PathDirection, std::int64_t> counts;
    for (const PathDirection direction : kEnumValues<PathDirection>) counts[direction] = totals[direction].*member;
    metrics.add_values(name, help, "direction", counts);
  };
  add_counts("audio_received_frames_total", "Audio frames that reached the other end.", &AudioTotals::received_count);
  add_counts("audio_repaired_frames_total", "Received audio frames that came from a copy.",
             &AudioTotals::repaired_count);
  add_counts("audio_lost_frames_total", "Audio frames lost after repair.", &AudioTotals::lost_count);
  EnumArray<PathDirection, double> jitters;
  for (const SessionStatus& session : snapshot.status.sessions) {
    const auto add_jitter = [&](PathDirection direction, const AudioCounters& audio) {
      jitters[direction] = std::max(jitters[direction], audio.jitter_us / 1e6);
    };
    add_jitter(PathDirection::downstream, session.client_record.downstream_audio.value);
    add_jitter(PathDirection::upstream, session.client_record.upstream_audio.value);
  }
  metrics.add_values("audio_max_jitter_seconds", "Highest interarrival jitter of the sessions' audio.", "direction",
                     jitters);
}

void add_traffic_metrics(MetricList& metrics, const LedgerTotals& ledger) {
  const auto add_states = [&](const char* name, const char* help, const auto& get_value) {
    metrics.add_family(name, help);
    for (const auto& [state, cause, traffic] : list_traffic_states(ledger)) {
      metrics.add_series({{"state", std::string(state)}, {"cause", std::string(cause)}}, get_value(traffic));
    }
  };
  add_states("ledger_datagrams", "Datagrams since the start. A gauge, because a late acknowledgment corrects a loss.",
             [](Traffic traffic) { return traffic.datagram_count; });
  add_states("ledger_wire_bytes", "Wire bytes of vuora_ledger_datagrams.",
             [](Traffic traffic) { return traffic.wire_bytes.count; });
  EnumArray<TrafficKind, std::int64_t> sent_bytes;
  for (const TrafficKind kind : kEnumValues<TrafficKind>) sent_bytes[kind] = ledger.sent_by_kind[kind].wire_bytes.count;
  metrics.add_values("sent_wire_bytes_total", "Wire bytes sent to clients, by what they carried.", "kind", sent_bytes);
  metrics.add_value("ledger_incomplete_records", "Ended records that may lack their tail.",
                    ledger.incomplete_record_count);
}

void add_storage_metrics(MetricList& metrics, const LedgerHealth& health) {
  metrics.add_value("ledger_free_slots", "Connections that the ledger can still open.",
                    health.slot_count - health.used_slot_count);
  metrics.add_value("ledger_unsaved_entries", "Entries that are only in memory.", health.unsaved_entry_count);
  metrics.add_value("ledger_skipped_snapshots_total", "Per-minute entries omitted at a full backlog.",
                    health.skipped_snapshot_count);
  metrics.add_value("ledger_refused_handovers_total", "Records of other gateways refused at a full backlog.",
                    health.refused_handover_count);
  metrics.add_value("ledger_disk_errors_total", "Failed operations on the log.", health.disk.error_count);
  metrics.add_value("ledger_disk_backlog_seconds", "Age of the oldest entry that waits for the disk.",
                    to_seconds(health.disk_backlog_age));
  metrics.add_value("ledger_log_bytes", "Size of the log.", health.log_bytes);
  metrics.add_value("ledger_torn_segments_total", "Log files that end in an incomplete write.",
                    health.torn_segment_count);
  metrics.add_value("ledger_corrupt_segments_total", "Log files with a checksum mismatch.",
                    health.corrupt_segment_count);
  metrics.add_value("ledger_restored_entries_total", "Entries downloaded from the archive.",
                    health.restored_entry_count);
  metrics.add_value("archive_errors_total", "Failed operations on the archive.", health.archive.error_count);
  metrics.add_value("archive_backlog_bytes", "Log bytes that wait for the archive.", health.archive_backlog_bytes);
  metrics.add_value("archive_backlog_seconds", "Time since the archive last held the whole log.",
                    to_seconds(health.archive_backlog_age));
}

void add_fleet_metrics(MetricList& metrics, const GatewaySnapshot& snapshot) {
  metrics.add_value("gateway_id", "The gateway_id setting.", snapshot.config.gateway_id);
  metrics.add_value("fleet_members", "Gateways in this gateway's list.", snapshot.member_count);
  metrics.add_value("directory_connected", "0 while the registration or the watch in etcd fails.",
                    snapshot.is_directory_connected);
  metrics.add_value("policy_synchronized", "0 while the gateway catches up and admits no new session.",
                    snapshot.is_policy_synchronized);
  metrics.add_value("policy_entries", "Entries in the policy table.", snapshot.policy_entry_count);
  metrics.add_value("policy_reconciliation_age_seconds", "Time since the policy log was known to be current.",
                    to_seconds(snapshot.policy_reconciliation_age));
}

}  // namespace

std::string format_metrics(const GatewaySnapshot& snapshot) {
  MetricList metrics;
  add_session_metrics(metrics, snapshot);
  add_dial_metrics(metrics, snapshot.dials);
  add_zone_metrics(metrics, snapshot);
  add_uplink_metrics(metrics, snapshot);
  add_account_metrics(metrics, snapshot.status.accounts);
  add_queue_delay_histogram(metrics, snapshot.status.counters);
  add_frame_metrics(metrics, snapshot.status.counters, snapshot.ledger);
  add_audio_metrics(metrics, snapshot);
  add_traffic_metrics(metrics, snapshot.ledger);
  add_storage_metrics(metrics, snapshot.ledger_health);
  add_fleet_metrics(metrics, snapshot);
  return metrics.format_text();
}

}  // namespace vuora
