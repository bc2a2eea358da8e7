#include "gateway/admin/status_report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/ledger/traffic_states.h"
#include "core/scheduler/uplink_pacer.h"
#include "gateway/admin/account_request.h"
#include "platform/io/address.h"

namespace vuora {
namespace {

/// The lowest video rate of a session, below which placement passes over a gateway.
constexpr double kMinSessionMbps = 4;

std::string_view explain_bottleneck(Bottleneck bottleneck) {
  switch (bottleneck) {
    case Bottleneck::none:
      break;
    case Bottleneck::encoder:
      return "The network carries all that the encoder produces: if the picture is bad, check the desktop.";
    case Bottleneck::uplink_share:
      return "The session's share of the gateway's uplink limits the picture: add a gateway or raise the weight.";
    case Bottleneck::access_link:
      return "The user's access link limits the picture: see its capacity, loss and queue delay.";
    case Bottleneck::client:
      return "The client limits the picture: the device does not read its socket fast enough.";
    case Bottleneck::gateway_uplink:
      return "The gateway's uplink loses traffic or carries less than uplink_mbps: check its interface and switch "
             "port.";
    case Bottleneck::gateway_cpu:
      return "The gateway lacks CPU time: give it more cores, or add a gateway.";
    case Bottleneck::cross_traffic:
      return "Another program fills the queue of the user's access link: stop its download, or enable fair queuing in "
             "the router.";
    case Bottleneck::token_limit:
      return "The max_mbps of the token or of the account limits the picture: raise that limit.";
    case Bottleneck::desktop_link:
      return "The stream from the desktop stalls: check the network to the gateway, and that the desktop is running.";
  }
  return "The desktop sent no frame in the last second.";
}

/// `report` has the fields of the primary's describe_connection.
std::string_view explain_session(const Json& report) {
  if (!report.at("client_attached")) return "No client is attached.";
  if (report.value("client_silent", false))
    return "The client sends no reports: its link is down, or its device is suspended.";
  return explain_bottleneck(parse_enum<Bottleneck>(report.value("bottleneck", "")).value_or(Bottleneck::none));
}

/// Both are null for a direction that has had no audio.
Json compute_audio_loss_percent(const AudioCounters& audio) {
  const auto lost_count = static_cast<double>(audio.lost_count);
  return audio.received_count > 0 ? Json(100 * lost_count / (static_cast<double>(audio.received_count) + lost_count))
                                  : Json();
}
Json convert_audio_jitter(const AudioCounters& audio) {
  return audio.received_count > 0 ? Json(audio.jitter_us / 1e3) : Json();
}

/// A `gateway_id` becomes a column. New columns go last, so that readers of the CSV can keep their indexes.
Json describe_session_status(const SessionStatus& session, std::optional<GatewayId> gateway_id = std::nullopt) {
  const LedgerTotals totals =
      derive_totals({.gateway = GatewayCopy{session.gateway_record}, .client = session.client_record});
  Json row{{"session_id", session.session_id},
           {"account", session.account},
           {"role", session.epoch != 0 ? "primary" : "standby"},
           {"epoch", session.epoch},
           {"weight", session.weight},
           {"bottleneck", get_enum_name(session.bottleneck)},
           {"offered_mbps", session.offered_rate.to_mbps()},
           {"target_mbps", session.rate_target.to_mbps()},
           {"share_mbps", session.fair_share.to_mbps()},
           {"link_mbps", session.path.estimate.capacity.to_mbps()},
           {"shown_frames", totals.shown_frame_count},
           {"lost_frames", sum_causes(totals.lost_frame_counts)},
           {"client_address", session.client_address ? Json(format_address(*session.client_address)) : Json()}};
  if (gateway_id) row["gateway_id"] = *gateway_id;
  row.update({{"monitors", session.monitor_count},
              {"audio_down_loss_percent", compute_audio_loss_percent(session.client_record.downstream_audio.value)},
              {"audio_down_jitter_ms", convert_audio_jitter(session.client_record.downstream_audio.value)},
              {"audio_up_loss_percent", compute_audio_loss_percent(session.client_record.upstream_audio.value)},
              {"audio_up_jitter_ms", convert_audio_jitter(session.client_record.upstream_audio.value)},
              {"observed_session_id", session.observer ? Json(session.observer->observed_session_id) : Json()},
              {"observer_name", session.observer ? Json(session.observer->name) : Json()},
              {"permissions", session.observer ? Json(format_permissions(session.observer->permissions)) : Json()}});
  return row;
}

Json describe_minute(const MinuteTotals& minute) {
  const LedgerTotals& totals = minute.totals;
  const std::int64_t lost_frame_count = sum_causes(totals.lost_frame_counts);
  const LossReason main_reason = std::ranges::max(kEnumValues<LossReason>, {},
                                                  [&](LossReason reason) { return totals.lost_frame_counts[reason]; });
  Json row{{"time", format_wall_time(minute.minute)}, {"bottleneck", get_enum_name(totals.get_main_bottleneck())}};
  for (const Bottleneck bottleneck : kEnumValues<Bottleneck>) {
    if (bottleneck == Bottleneck::none) continue;
    row[std::string(get_enum_name(bottleneck)) + "_s"] = totals.bottleneck_seconds[bottleneck];
  }
  row.update({{"smooth_s", totals.smooth_seconds},
              {"unsmooth_s", totals.unsmooth_seconds},
              {"shown_frames", totals.shown_frame_count},
              {"lost_frames", lost_frame_count},
              {"main_loss_reason", lost_frame_count > 0 ? Json(get_enum_name(main_reason)) : Json()},
              {"moves", sum_causes(totals.move_counts) - totals.move_counts[MoveCause::session_start]},
              {"reroutes", totals.reroute_count}});
  return row;
}

/// Returns how many of the largest `capacities` can be removed while at least one remains and they cover `demand`.
std::size_t count_spare_capacities(std::vector<double> capacities, double demand) {
  std::erase(capacities, 0.0);
  std::ranges::sort(capacities);
  for (std::size_t index = 0; index < capacities.size(); ++index) {
    demand -= capacities[index];
    if (demand <= 0) return capacities.size() - index - 1;
  }
  return 0;
}

}  // namespace

std::string_view get_gateway_state(const GatewaySnapshot& snapshot) {
  const Availability availability = snapshot.status.availability;
  return snapshot.is_policy_synchronized || availability == Availability::draining ? get_enum_name(availability)
                                                                                   : kCatchingUpState;
}

Json summarize_gateway(const GatewaySnapshot& snapshot) {
  const GatewayStatus& status = snapshot.status;
  return {{"gateway_id", snapshot.config.gateway_id},
          {"state", get_gateway_state(snapshot)},
          {"active_sessions", status.active_session_count},
          {"max_sessions", snapshot.config.max_sessions},
          {"standby_sessions", status.standby_session_count},
          {"missing_standbys", status.missing_standby_count},
          {"offered_mbps", status.uplink.offered_rate.to_mbps()},
          {"pacing_mbps", status.uplink.pacing_rate.to_mbps()},
          {"share_mbps", status.uplink.share_per_weight.to_mbps()},
          {"uplink_mbps", snapshot.config.scheduler.uplink_rate.to_mbps()},
          {"effective_uplink_mbps", status.uplink.pacing_rate.to_mbps() / UplinkPacer::kPacingFraction},
          {"pacing_constraint", get_enum_name(status.uplink.constraint)},
          {"zone", snapshot.config.zone}};
}

Json describe_gateway(const GatewaySnapshot& snapshot) {
  const LedgerHealth& health = snapshot.ledger_health;
  const std::optional<DegradationCause> cause = snapshot.status.degradation_cause;
  Json report = summarize_gateway(snapshot);
  report.update(
      {{"debt_bytes", snapshot.status.uplink.debt.count},
       {"forgiven_debt_bytes", snapshot.status.uplink.forgiven_debt.count},
       {"uplink_loss_percent", snapshot.status.uplink.health.uplink_loss_fraction * 100},
       {"stall_percent", snapshot.status.uplink.health.stall_fraction * 100},
       {"degradation_cause", cause ? Json(get_enum_name(*cause)) : Json()},
       {"shown_frames", snapshot.ledger.shown_frame_count},
       {"lost_frames", sum_causes(snapshot.ledger.lost_frame_counts)},
       {"active_observers", snapshot.status.observer_count},
       {"moves", sum_causes(snapshot.ledger.move_counts) - snapshot.ledger.move_counts[MoveCause::session_start]},
       {"reroutes", snapshot.status.counters.reroute_count},
       {"fleet_members", snapshot.member_count},
       {"directory_connected", snapshot.is_directory_connected},
       {"policy_entries", snapshot.policy_entry_count},
       {"policy_revision", snapshot.policy_revision},
       {"policy_members", fmt::format("{}", fmt::join(snapshot.policy_member_ids, " "))},
       {"awaited_gateways", fmt::format("{}", fmt::join(snapshot.awaited_gateway_ids, " "))},
       {"disk_error", health.disk.current_error},
       {"archive_error", health.archive.current_error},
       {"archive_backlog_s", to_seconds(health.archive_backlog_age)},
       {"sessions", Json::array()},
       {"ledger", Json::array()},
       {"accounts", Json::array()}});
  for (const AccountStatus& account : snapshot.status.accounts) {
    report["accounts"]
        .emplace_back(describe_account(account.settings))
        .update({{"active_sessions", account.session_count},
                 {"offered_mbps", account.offered_rate.to_mbps()},
                 {"share_mbps", account.share.to_mbps()},
                 {"share_per_weight_mbps", account.share_per_weight.to_mbps()},
                 {"sent_wire_bytes", account.sent.count}});
  }
  std::map<SessionId, Json> sessions;
  for (const SessionStatus& session : snapshot.status.sessions) {
    sessions[session.session_id] = describe_session_status(session);
  }
  for (auto& [session_id, row] : sessions) report["sessions"].push_back(std::move(row));
  for (const TrafficState& state : list_traffic_states(snapshot.ledger)) {
    if (state.is_unused_cause()) continue;
    report["ledger"].push_back({{"state", state.state},
                                {"cause", state.cause},
                                {"datagram_count", state.traffic.datagram_count},
                                {"wire_bytes", state.traffic.wire_bytes.count}});
  }
  return report;
}

Json describe_connection(const GatewaySnapshot& snapshot, SessionId session_id) {
  const auto session = std::ranges::find(snapshot.status.sessions, session_id, &SessionStatus::session_id);
  if (session == snapshot.status.sessions.end()) return nullptr;
  const PathStatus& path = session->path;
  Json row{{"gateway_id", snapshot.config.gateway_id}};
  row.update(describe_session_status(*session));
  row.update({{"desktop_attached", session->is_desktop_attached},
              {"client_attached", session->is_client_attached},
              {"client_silent", session->is_client_silent},
              {"has_standby", session->has_standby},
              {"transport", path.route.is_tunnelled   ? "tcp"
                            : path.route.quic_id != 0 ? "quic"
                                                      : "udp"},
              {"round_trip_ms", to_milliseconds(path.smoothed_round_trip)},
              {"link_queue_ms", to_milliseconds(path.queue_delay)},
              {"link_loss_percent", path.estimate.loss_per_million / 1e4},
              {"backlog_bytes", session->backlog.count},
              {"debt_bytes", session->debt.count},
              {"sent_wire_bytes", session->gateway_record.transport.sent.wire_bytes.count}});
  return row;
}

Json list_observers(const GatewaySnapshot& snapshot, SessionId session_id) {
  Json rows = Json::array();
  for (const SessionStatus& session : snapshot.status.sessions) {
    if (session.epoch == 0 || !session.observer || session.observer->observed_session_id != session_id) continue;
    const Json status = describe_session_status(session);
    Json& row = rows.emplace_back(Json{{"gateway_id", snapshot.config.gateway_id}});
    for (const char* name : {"session_id", "observer_name", "permissions", "epoch", "bottleneck", "client_address"}) {
      row[name] = status.at(name);
    }
  }
  return rows;
}

bool accepts_moves(std::string_view state) {
  return state != kCatchingUpState && state != get_enum_name(Availability::draining) &&
         state != get_enum_name(Availability::degraded);
}

Json list_active_sessions(const GatewaySnapshot& snapshot, const std::optional<std::string>& account) {
  Json rows = Json::array();
  for (const SessionStatus& session : snapshot.status.sessions) {
    if (session.epoch == 0 || (account && account != session.account)) continue;
    rows.emplace_back(describe_session_status(session, snapshot.config.gateway_id)).erase("role");
  }
  return rows;
}

Json merge_session_lists(const std::vector<Json>& lists) {
  Json report{{"sessions", Json::array()}, {"unreachable_gateways", Json::array()}};
  std::map<SessionId, Json> sessions;
  for (const Json& list : lists) {
    if (!list.is_array()) {
      report["unreachable_gateways"].push_back(list.at("gateway_id"));
      continue;
    }
    for (const Json& row : list) {
      // A gateway that was cut off may still hold an older epoch.
      Json& newest = sessions[row.at("session_id")];
      if (newest.is_null() || newest.at("epoch") <= row.at("epoch")) newest = row;
    }
  }
  for (auto& [session_id, row] : sessions) report["sessions"].push_back(std::move(row));
  return report;
}

Json describe_fleet(const std::vector<Json>& summaries, std::size_t duplicate_session_count) {
  std::vector<GatewayCapacity> loads;
  std::size_t session_count = 0;
  std::size_t missing_standby_count = 0;
  std::size_t degraded_count = 0;
  for (const Json& summary : summaries) {
    if (summary.contains("error")) continue;
    GatewayCapacity& load =
        loads.emplace_back(GatewayCapacity{summary.at("active_sessions"), 0, summary.at("offered_mbps")});
    load.zone = summary.value("zone", "");
    // Only the sum over the gateways is used.
    const std::size_t removed_count = std::min(duplicate_session_count, load.active_session_count);
    load.active_session_count -= removed_count;
    duplicate_session_count -= removed_count;
    const std::string state = summary.at("state");
    if (accepts_moves(state)) {
      load.max_sessions = summary.at("max_sessions");
      load.pacing_mbps = summary.at("pacing_mbps");
    }
    if (state == get_enum_name(Availability::degraded)) ++degraded_count;
    session_count += load.active_session_count;
    missing_standby_count += summary.at("missing_standbys").get<std::size_t>();
  }
  const Json zones = describe_zones(loads);
  const auto is_loss_survived = [](const Json& zone) { return zone.at("survives_loss").get<bool>(); };
  return {
      {"reachable_gateways", loads.size()},
      {"unreachable_gateways", summaries.size() - loads.size()},
      {"active_sessions", session_count},
      {"missing_standbys", missing_standby_count},
      {"tolerated_gateway_failures", count_tolerated_failures(loads)},
      {"degraded_gateways", degraded_count},
      {"survives_zone_loss", zones.empty() ? Json() : Json(std::all_of(zones.begin(), zones.end(), is_loss_survived))},
      {"gateways", summaries},
      {"zones", zones}};
}

Json describe_session(SessionId session_id, const std::vector<Json>& connections,
                      const std::vector<MinuteTotals>& history) {
  Json report{{"session_id", session_id}, {"explanation", "The session is not active on any reachable gateway."}};
  Json gateways = Json::array();
  for (const Json& connection : connections) {
    if (connection.is_null()) continue;
    // A gateway that was cut off may still hold an older epoch.
    if (connection.value("epoch", Epoch{}) > report.value("epoch", Epoch{})) report.update(connection);
    Json& row = gateways.emplace_back();
    for (const char* name : {"gateway_id", "role", "desktop_attached", "client_attached", "transport", "error"}) {
      if (connection.contains(name)) row[name] = connection[name];
    }
  }
  report.erase("role");
  Json minutes = Json::array();
  std::ranges::transform(history, std::back_inserter(minutes), describe_minute);
  if (report.contains("bottleneck")) {
    report["explanation"] = explain_session(report);
    minutes.push_back({{"time", "now"}, {"bottleneck", report["bottleneck"]}});
  }
  report.update({{"history", minutes}, {"gateways", gateways}});
  return report;
}

Json describe_zones(const std::vector<GatewayCapacity>& gateways) {
  GatewayCapacity fleet;
  std::map<std::string, GatewayCapacity> zones;
  for (const GatewayCapacity& gateway : gateways) {
    for (GatewayCapacity* sum : {&fleet, &zones[gateway.zone]}) {
      sum->active_session_count += gateway.active_session_count;
      sum->max_sessions += gateway.max_sessions;
      sum->offered_mbps += gateway.offered_mbps;
      sum->pacing_mbps += gateway.pacing_mbps;
    }
  }
  Json rows = Json::array();
  if (zones.size() == 1 && zones.contains("")) return rows;
  const std::size_t session_count = fleet.active_session_count;
  const double needed_mbps = std::min(fleet.offered_mbps, static_cast<double>(session_count) * kMinSessionMbps);
  for (const auto& [name, zone] : zones) {
    const std::size_t remaining_slot_count = fleet.max_sessions - zone.max_sessions;
    const std::size_t missing_slot_count = session_count - std::min(session_count, remaining_slot_count);
    const double missing_mbps = std::max(needed_mbps - (fleet.pacing_mbps - zone.pacing_mbps), 0.0);
    rows.push_back({{"zone", name},
                    {"gateways", std::ranges::count(gateways, name, &GatewayCapacity::zone)},
                    {"usable_slots", zone.max_sessions},
                    {"missing_slots", missing_slot_count},
                    {"missing_mbps", missing_mbps},
                    {"survives_loss", remaining_slot_count > 0 && missing_slot_count == 0 && missing_mbps == 0}});
  }
  return rows;
}

std::size_t count_tolerated_failures(const std::vector<GatewayCapacity>& gateways) {
  std::vector<double> slot_counts;
  std::vector<double> pacing_rates;
  double session_count = 0;
  double offered_mbps = 0;
  for (const GatewayCapacity& gateway : gateways) {
    slot_counts.push_back(static_cast<double>(gateway.max_sessions));
    pacing_rates.push_back(gateway.pacing_mbps);
    session_count += static_cast<double>(gateway.active_session_count);
    offered_mbps += gateway.offered_mbps;
  }
  return std::min(count_spare_capacities(slot_counts, session_count),
                  count_spare_capacities(pacing_rates, std::min(offered_mbps, session_count * kMinSessionMbps)));
}

}  // namespace vuora
