#include "lab/check/ledger_checks.h"

#include <fmt/core.h>

#include <boost/range/adaptor/reversed.hpp>
#include <map>

#include "core/session/gateway/gateway_limits.h"
#include "lab/check/promise_limits.h"
#include "lab/check/resume_checks.h"

namespace vuora {
namespace {

/// The kernel's limits for one segmented datagram, which is one message of a send call.
constexpr Traffic kMaxSendMessage{64, {65'535 + (64 * 86)}};
/// From the sending of a datagram until the client's report of it is safe at the gateway.
constexpr Duration kMaxReportDelay = 250ms;

bool is_cut_towards_clients(const Event& event) {
  return event.action == Action::partition && event.side != PartitionSide::desktops &&
         event.direction != PartitionDirection::in;
}

bool is_cut_from_clients(const Event& event) {
  return event.action == Action::partition && event.side != PartitionSide::desktops &&
         event.direction != PartitionDirection::out;
}

bool blocks_client_reports(const Event& event) {
  return event.action != Action::partition || is_cut_from_clients(event);
}

bool is_within(Traffic traffic, Traffic limit) {
  return traffic.datagram_count <= limit.datagram_count && traffic.wire_bytes <= limit.wire_bytes;
}

Traffic get_traffic(const auto& row) { return {row.datagram_count, {row.wire_bytes}}; }

std::string format_traffic(Traffic traffic) {
  return fmt::format("{} datagrams ({} bytes)", traffic.datagram_count, traffic.wire_bytes.count);
}

struct RecordedTotals {
  Traffic sent;
  Traffic delivered;
  Traffic lost;  // Recovered or dropped. The next two are parts of it.
  Traffic network_loss;
  Traffic socket_overflow;
  Traffic in_flight;
  Traffic discarded;
  bool is_complete = true;
  bool has_invalid_row = false;

  void add_row(const LedgerRow& row) {
    const std::string_view state = row.get_state();
    const bool is_lost = state == "recovered" || state == "dropped";
    if (state == "sent") sent += row.traffic;
    if (state == "delivered") delivered += row.traffic;
    if (is_lost) lost += row.traffic;
    if (is_lost && row.get_cause() == "network_loss") network_loss += row.traffic;
    if (is_lost && row.get_cause() == "client_socket_overflow") socket_overflow += row.traffic;
    if (state == "in_flight") in_flight += row.traffic;
    if (state == "discarded") discarded += row.traffic;
    is_complete = is_complete && row.is_complete;
    const bool lacks_cause = (state == "dropped" || state == "discarded") && row.get_cause().empty();
    has_invalid_row = has_invalid_row || lacks_cause || !is_within({}, row.traffic);
  }
};

/// What the ledger, the relay and the `sends` table say about one session on one gateway.
struct FlowAccount {
  IntervalSet reading_periods;
  IntervalSet unreported_periods;
  IntervalSet unreplicated_periods;
  RecordedTotals ledger;
  Traffic wire;
  Traffic relay_drops;
  Traffic before_host_loss;  // The last 100 ms of traffic before each kill that also lost the disk.
  Traffic unconfirmable;     // What the client may not have read, or not have reported.
  Traffic held_at_kill;
  std::int64_t unsent_frame_count = 0;
};

class LedgerChecker {
 public:
  LedgerChecker(const RunRecords& run, const RigHealth& rig, ClauseResults& results)
      : run_(run), rig_(rig), results_(results), gateways_(run.gateways.size()) {
    for (std::size_t index = 0; index < gateways_.size(); ++index) {
      std::vector<Interval> host_losses;
      for (const Fault& fault : run.gateways[index].faults) {
        if (fault.event->action != Action::kill_gateway) continue;
        ++gateways_[index].kill_count;
        gateways_[index].has_crash |= !fault.is_disk_lost;
        if (!fault.is_disk_lost) continue;
        host_losses.push_back({find_last_activity(index, fault) - promise::kMaxHostLossDoubt, fault.interval.end});
      }
      gateways_[index].host_losses = IntervalSet(std::move(host_losses));
    }
  }

  void check_run() {
    for (const SessionRecords& session : run_.sessions) {
      check_balances(session);
      for (const auto& [gateway, account] : collect_accounts(session)) {
        check_sent(session, gateway, account);
        check_delivery(session, gateway, account);
        check_discards(session, gateway, account);
      }
    }
    for (GatewayId gateway = 0; gateway < gateways_.size(); ++gateway) check_crash_doubt(gateway);
  }

 private:
  struct GatewayState {
    std::int64_t kill_count = 0;
    bool has_crash = false;  // A kill that kept the disk.
    IntervalSet host_losses;
    int thread_count = 1;
    std::int64_t in_doubt_session_count = 0;
  };

  /// The traffic of a gateway that is killed while paused ended when the pause began.
  [[nodiscard]] Duration find_last_activity(std::size_t gateway, const Fault& kill) const {
    const auto stalls = run_.gateways[gateway].stalls.find_intersecting({kill.interval.begin, kill.interval.begin});
    return stalls.empty() ? kill.interval.begin : stalls.front().begin;
  }

  void check_balances(const SessionRecords& session) {
    std::map<std::pair<Epoch, GatewayId>, RecordedTotals> epochs;
    for (const LedgerRow& row : session.ledger) epochs[{row.epoch, row.gateway}].add_row(row);
    for (const auto& entry : epochs) {
      const RecordedTotals& totals = entry.second;
      const bool is_balanced = totals.sent == totals.delivered + totals.lost && totals.in_flight == Traffic{};
      results_[Clause::ledger_balance].judge_case(is_balanced && !totals.has_invalid_row, [&] {
        return fmt::format("{}, epoch {}: sent {}, delivered {}, recovered or dropped {}, in flight {}{}",
                           describe_flow(session, entry.first.second), entry.first.first, format_traffic(totals.sent),
                           format_traffic(totals.delivered), format_traffic(totals.lost),
                           format_traffic(totals.in_flight),
                           totals.has_invalid_row ? "; a row is negative or lacks its cause" : "");
      });
    }
  }

  /// Returns when the client certainly read what `gateway` sent: up to each frame that it went on to show, while no
  /// fault can have replaced the connection.
  [[nodiscard]] IntervalSet find_reading_periods(const SessionRecords& session, GatewayId gateway) const {
    std::vector<Interval> periods;
    bool is_continuous = false;
    for (const OutcomeRow& outcome : session.outcomes) {
      const CapturedRow* frame = session.find_frame(outcome.frame_index);
      if (!outcome.is_shown || frame == nullptr) continue;
      if (outcome.gateway == gateway) {
        const Interval gap{is_continuous ? periods.back().end : frame->capture_time, frame->capture_time};
        const auto intersects_gap = [&](const Fault& fault) { return fault.interval.intersects(gap); };
        const bool may_be_new_connection =
            frame->is_keyframe && (gap.get_length() > promise::kMaxStall ||
                                   std::ranges::any_of(run_.get_group(session).faults, intersects_gap) ||
                                   std::ranges::any_of(run_.gateways[gateway].faults, intersects_gap));
        if (!is_continuous || may_be_new_connection) periods.push_back({frame->capture_time, frame->capture_time});
        periods.back().end = frame->capture_time;
      }
      is_continuous = outcome.gateway == gateway;
    }
    return IntervalSet(std::move(periods));
  }

  /// Returns when `gateway` sent what a client received but could not report or hand over, because it was killed or
  /// could reach no gateway until after its session had closed.
  [[nodiscard]] IntervalSet find_unreported_periods(const SessionRecords& session, GatewayId gateway) const {
    std::vector<Interval> periods;
    const Duration close_time = session.plan.stop_time + promise::kMaxResumeTime;
    for (const Interval& outage : fleet_outages_.find_intersecting({close_time, close_time})) {
      for (const Fault& cut : run_.gateways[gateway].faults) {
        if (!is_cut_from_clients(*cut.event) || !cut.interval.contains(close_time)) continue;
        periods.push_back(
            {std::max(cut.interval.begin - kMaxReportDelay, outage.begin - promise::kMaxResumeTime), close_time});
      }
    }
    for (const Fault& restart : run_.get_group(session).faults) {
      if (restart.event->action != Action::restart_clients) continue;
      Duration kill_time = restart.interval.begin;
      // A client that is killed while paused made its last report before the pause.
      for (const Fault& pause : boost::adaptors::reverse(run_.get_group(session).faults)) {
        if (pause.interval.contains(kill_time)) kill_time = pause.interval.begin;
      }
      periods.push_back({kill_time - kMaxReportDelay, kill_time});
      for (const Fault& fault : run_.gateways[gateway].faults) {
        const Interval reportable{fault.interval.begin, kill_time - kMaxReportDelay};
        const bool has_handed_over = std::ranges::any_of(session.attachments, [&](const Attachment& next) {
          return reportable.contains(next.first_keyframe_time) &&
                 !run_.gateways[next.gateway].is_faulty(
                     {next.first_keyframe_time, next.first_keyframe_time + kMaxReportDelay});
        });
        if (fault.interval.intersects({kill_time - promise::kMaxResumeTime, kill_time}) && !has_handed_over) {
          periods.push_back({fault.interval.begin - kMaxReportDelay, kill_time});
        }
      }
    }
    return IntervalSet(std::move(periods));
  }

  /// Returns the flow's last 100 ms of traffic in each cut towards its client that lasted until `gateway` lost its
  /// disk, or after which the flow did not resume there.
  [[nodiscard]] IntervalSet find_unreplicated_periods(const SessionRecords& session, GatewayId gateway) const {
    std::vector<Interval> periods;
    const std::vector<Fault>& faults = run_.gateways[gateway].faults;
    for (const Fault& cut : faults) {
      if (!is_cut_towards_clients(*cut.event)) continue;
      const auto kill = std::ranges::find_if(
          faults, [&](const Fault& fault) { return fault.is_disk_lost && fault.interval.begin > cut.interval.begin; });
      if (kill == faults.end()) continue;
      const Interval blocked_period{cut.interval.begin, std::min(cut.interval.end, kill->interval.begin)};
      if (find_reading_periods(session, gateway).compute_overlap({blocked_period.end, kill->interval.begin}) > 0s)
        continue;
      Interval tail;
      for (const WireRow& row : select_rows(session.wire, blocked_period, &WireRow::time)) {
        if (row.gateway == gateway)
          tail = {std::max(row.time - promise::kMaxHostLossDoubt, blocked_period.begin), row.time};
      }
      periods.push_back(tail);
    }
    return IntervalSet(std::move(periods));
  }

  /// Returns whether a reordering link may still have held `row`, behind a reported gap, when a kill ended the
  /// connection.
  [[nodiscard]] bool may_be_held_at_kill(const SessionRecords& session, const WireRow& row) const {
    const GroupRecords& group = run_.get_group(session);
    const Interval transit{row.time, row.time + promise::kFrameDeadline};
    return group.link.get_settings(row.time).reorder_percent > 0 &&
           (has_fault(run_.gateways[row.gateway].faults, {Action::kill_gateway}, transit) ||
            has_fault(group.faults, {Action::restart_clients}, transit));
  }

  /// Returns whether the gateway lost its disk, and a fault can have kept this discard's checkpoint from the desktop.
  [[nodiscard]] bool may_lack_discard(const SessionRecords& session, const SendRow& row) const {
    const Interval transit{row.dequeue_time - promise::kMaxResumeTime, row.dequeue_time + promise::kMaxHostLossDoubt};
    return !gateways_[row.gateway].host_losses.find_intersecting({row.dequeue_time, kEndOfTime}).empty() &&
           (has_fault(run_.gateways[row.gateway].faults,
                      {Action::kill_gateway, Action::pause_gateway, Action::partition}, transit) ||
            has_fault(run_.get_group(session).faults, {Action::restart_desktops}, transit));
  }

  std::map<GatewayId, FlowAccount> collect_accounts(const SessionRecords& session) {
    std::map<GatewayId, FlowAccount> accounts;
    for (const WireRow& row : session.wire) {
      if (!accounts.contains(row.gateway)) {
        accounts[row.gateway] = {find_reading_periods(session, row.gateway),
                                 find_unreported_periods(session, row.gateway),
                                 find_unreplicated_periods(session, row.gateway)};
      }
      FlowAccount& account = accounts[row.gateway];
      account.wire += get_traffic(row);
      if (gateways_[row.gateway].host_losses.contains(row.time) || account.unreplicated_periods.contains(row.time)) {
        account.before_host_loss += get_traffic(row);
      }
      if (account.reading_periods.contains(row.time) && !account.unreported_periods.contains(row.time)) continue;
      account.unconfirmable += get_traffic(row);
      if (may_be_held_at_kill(session, row)) account.held_at_kill += get_traffic(row);
    }
    for (const LedgerRow& row : session.ledger) accounts[row.gateway].ledger.add_row(row);
    for (const RelayDropRow& row : session.drops) accounts[row.gateway].relay_drops += get_traffic(row);
    for (const SendRow& row : session.sends) {
      if (row.is_discarded && row.first_send_time == kNoTime && !may_lack_discard(session, row))
        ++accounts[row.gateway].unsent_frame_count;
      gateways_[row.gateway].thread_count = std::max(gateways_[row.gateway].thread_count, row.shard_index + 1);
    }
    return accounts;
  }

  /// A failure is inconclusive if the relay's own socket overflowed, because its counts then lack datagrams.
  void judge_against_relay(Clause clause, GatewayId gateway, bool is_satisfied, const auto& describe_failure) {
    results_[clause].judge_timed_case(
        is_satisfied, [&] { return rig_.get_gateway_path(gateway).has_overflowed(); }, describe_failure);
  }

  void check_sent(const SessionRecords& session, GatewayId gateway, const FlowAccount& account) {
    GatewayState& state = gateways_[gateway];
    const Traffic sent = account.ledger.sent;
    const auto is_within_doubt = [&](Traffic doubt) {
      // The last 100 ms before a host loss already include its last send call.
      const Traffic missing_limit = account.before_host_loss + (state.has_crash ? doubt : Traffic{});
      return is_within(sent, account.wire + doubt) && is_within(account.wire, sent + missing_limit);
    };
    if (!is_within_doubt({})) ++state.in_doubt_session_count;
    const bool is_bounded = is_within_doubt(
        {kMaxSendMessage.datagram_count * state.kill_count, kMaxSendMessage.wire_bytes * state.kill_count});
    const bool is_declared = sent == account.wire || !account.ledger.is_complete || sent == Traffic{};
    judge_against_relay(Clause::ledger_sent, gateway, is_bounded && is_declared, [&] {
      return fmt::format("{}: the ledger has sent {}, but the relay counted {}{}", describe_flow(session, gateway),
                         format_traffic(sent), format_traffic(account.wire),
                         is_bounded ? ", and no record says that it may lack its tail" : "");
    });
  }

  void check_crash_doubt(GatewayId gateway) {
    const GatewayState& state = gateways_[gateway];
    if (state.kill_count == 0) return;
    const std::int64_t limit = state.kill_count * state.thread_count * std::int64_t{kMaxBatchBurstCount};
    judge_against_relay(Clause::ledger_sent, gateway, state.in_doubt_session_count <= limit, [&] {
      return fmt::format(
          "gateway {}: {} sessions differ from the relay's count, but one send call per thread covers {}", gateway,
          state.in_doubt_session_count, limit);
    });
  }

  void check_delivery(const SessionRecords& session, GatewayId gateway, const FlowAccount& account) {
    const auto judge_bound = [&](std::string_view name, Traffic traffic, std::string_view limit_name, Traffic limit) {
      judge_against_relay(Clause::ledger_delivery, gateway, is_within(traffic, limit), [&] {
        return fmt::format("{}: {} {}, but {} only {}", describe_flow(session, gateway), name, format_traffic(traffic),
                           limit_name, format_traffic(limit));
      });
    };
    const Traffic forwarded = account.wire - account.relay_drops;
    const Traffic arrived = account.ledger.delivered + account.ledger.socket_overflow;
    // Where both kinds of loss occur, the client sees one gap in the sequence numbers and cannot divide it.
    const bool has_mixed_loss = account.ledger.socket_overflow != Traffic{} && account.relay_drops != Traffic{};
    judge_bound("the ledger has, as delivered or overflowed,", has_mixed_loss ? account.ledger.delivered : arrived,
                "the relay forwarded", forwarded);
    judge_bound("the ledger has, as network_loss,", account.ledger.network_loss, "the relay dropped",
                account.relay_drops + account.held_at_kill);
    judge_bound("the client's socket got at least", forwarded - account.unconfirmable,
                "the ledger has, as delivered or overflowed,", arrived);
  }

  void check_discards(const SessionRecords& session, GatewayId gateway, const FlowAccount& account) {
    ClauseResult& result = results_[Clause::ledger_discards];
    if (account.unsent_frame_count == 0) return;
    result.judge_case(account.ledger.discarded.datagram_count >= account.unsent_frame_count, [&] {
      return fmt::format("{}: {} frames never left, but the ledger has discarded only {}",
                         describe_flow(session, gateway), account.unsent_frame_count,
                         format_traffic(account.ledger.discarded));
    });
  }

  [[nodiscard]] std::string describe_flow(const SessionRecords& session, GatewayId gateway) const {
    return fmt::format("{} on gateway {}", run_.describe_session(session), gateway);
  }

  const RunRecords& run_;
  const RigHealth& rig_;
  ClauseResults& results_;
  std::vector<GatewayState> gateways_;
  IntervalSet fleet_outages_ = find_fleet_outages(run_, blocks_client_reports);
};

}  // namespace

void check_ledger(const RunRecords& run, const RigHealth& rig, ClauseResults& results) {
  LedgerChecker(run, rig, results).check_run();
}

}  // namespace vuora
