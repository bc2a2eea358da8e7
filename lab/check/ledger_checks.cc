#include "lab/check/ledger_checks.h"

#include <fmt/core.h>

#include <map>

#include "core/session/gateway/gateway_limits.h"

namespace vuora {
namespace {

/// The kernel's limits for one segmented datagram, which is one message of a send call.
constexpr Traffic kMaxSendMessage{64, {65'535 + (64 * 86)}};

/// A gateway answers each datagram from a route that it has not validated with at most three challenges.
constexpr Traffic kMaxChallengeTraffic{3, {3 * 109}};
/// The most that the TCP buffers of a tunnel that carries its flow hold: 16 KB unsent, and 150 ms at 12 Mbps in flight.
constexpr Traffic kMaxTunnelBacklog{512, {256'000}};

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
  Traffic refused;  // The part of `discarded` that the kernel did not accept.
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
    if (state == "discarded" && row.get_cause() == "send_buffer_full") refused += row.traffic;
    is_complete = is_complete && row.is_complete;
    const bool lacks_cause = (state == "dropped" || state == "discarded") && row.get_cause().empty();
    has_invalid_row = has_invalid_row || lacks_cause || !is_within({}, row.traffic);
  }
};

/// What the ledger, the relay and the `sends` table say about one session on one gateway.
struct FlowAccount {
  IntervalSet host_losses;  // This and the next three are the flow's exemptions.
  IntervalSet unconfirmable_periods;
  IntervalSet reordering_periods;
  IntervalSet discard_losses;
  RecordedTotals ledger;
  Traffic wire;
  Traffic relay_drops;
  Traffic before_host_loss;  // The last 100 ms of traffic before each kill that also lost the disk.
  Traffic unconfirmable;     // What the client may not have read, or not have reported.
  Traffic held_at_kill;
  Traffic unread_in_tunnel;
  std::int64_t unsent_frame_count = 0;
};

/// Returns what the ledger has beyond the wire, if TCP can have discarded that much before the client read it.
Traffic find_unread_tunnel_traffic(const SessionRecords& session, GatewayId gateway, const FlowAccount& account) {
  Traffic limit;
  bool has_read_datagram = false;
  bool may_carry_flow = false;  // Only the answer to a tunnelled challenge moves the flow there.
  for (const TunnelUseRow& row : session.tunnel_uses) {
    if (row.gateway != gateway) continue;
    if (row.read_wire_bytes > 0) {
      has_read_datagram = true;
    } else {
      limit += kMaxChallengeTraffic;
      may_carry_flow = has_read_datagram;
    }
  }
  if (may_carry_flow) limit = kMaxTunnelBacklog;
  const Traffic missing = account.ledger.sent - account.wire;
  return is_within({}, missing) && is_within(missing, limit) ? missing : Traffic{};
}

class LedgerChecker {
 public:
  LedgerChecker(const CheckContext& context, ClauseResults& results)
      : context_(context),
        run_(context.run),
        results_(results),
        gateways_(run_.gateways.size()),
        doubts_(gateways_.size()) {
    for (std::size_t index = 0; index < gateways_.size(); ++index) {
      for (const Fault& fault : run_.gateways[index].faults) {
        if (fault.event->action != Action::kill_gateway) continue;
        ++gateways_[index].kill_count;
        gateways_[index].has_crash |= !fault.is_disk_lost;
      }
    }
  }

  std::vector<CrashDoubt> check_sessions() {
    for (const SessionRecords& session : run_.sessions) {
      if (!session.is_judged()) continue;
      check_balances(session);
      for (const auto& [gateway, account] : collect_accounts(session)) {
        check_sent(session, gateway, account);
        check_delivery(session, gateway, account);
        check_discards(session, gateway, account);
      }
    }
    return doubts_;
  }

 private:
  struct GatewayState {
    std::int64_t kill_count = 0;
    bool has_crash = false;  // A kill that kept the disk.
  };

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

  std::map<GatewayId, FlowAccount> collect_accounts(const SessionRecords& session) {
    std::map<GatewayId, FlowAccount> accounts;
    const ExemptionList& exemptions = context_.get_exemptions(session);
    for (const GatewayId gateway : session.wire_gateways) {
      using enum ExemptionReason;
      accounts[gateway] = {exemptions.find_intervals(Clause::ledger_sent, gateway, {host_lost}),
                           exemptions.find_intervals(Clause::ledger_delivery, gateway, {not_known_read, report_lost}),
                           exemptions.find_intervals(Clause::ledger_delivery, gateway, {reordered_at_kill}),
                           exemptions.find_intervals(Clause::ledger_discards, gateway)};
    }
    for (const WireRow& row : session.wire) {
      FlowAccount& account = accounts[row.gateway];
      account.wire += get_traffic(row);
      if (account.host_losses.contains(row.time)) account.before_host_loss += get_traffic(row);
      if (!account.unconfirmable_periods.contains(row.time)) continue;
      account.unconfirmable += get_traffic(row);
      if (account.reordering_periods.contains(row.time)) account.held_at_kill += get_traffic(row);
    }
    for (const LedgerRow& row : session.ledger) accounts[row.gateway].ledger.add_row(row);
    for (const RelayDropRow& row : session.drops) accounts[row.gateway].relay_drops += get_traffic(row);
    for (const SendRow& row : session.sends) {
      if (row.is_discarded && row.first_send_time == kNoTime) {
        FlowAccount& account = accounts[row.gateway];
        ++(account.discard_losses.contains(row.dequeue_time) ? results_[Clause::ledger_discards].exempt_count
                                                             : account.unsent_frame_count);
      }
      doubts_[row.gateway].thread_count =
          std::max<std::optional<int>>(doubts_[row.gateway].thread_count, row.shard_index + 1);
    }
    for (auto& [gateway, account] : accounts)
      account.unread_in_tunnel = find_unread_tunnel_traffic(session, gateway, account);
    return accounts;
  }

  /// A failure is inconclusive if the relay's own socket overflowed, because its counts then lack datagrams.
  void judge_against_relay(Clause clause, const SessionRecords& session, GatewayId gateway, bool is_satisfied,
                           bool is_unobserved, const auto& describe_failure) {
    results_[clause].judge_wire_case(
        is_satisfied, [&] { return is_unobserved; }, [&] { return context_.rig.has_lost_count(session, gateway); },
        describe_failure);
  }

  /// A device with no queue discipline refuses a datagram after the packet socket has counted it.
  [[nodiscard]] bool may_count_refused_datagrams(GatewayId gateway, const FlowAccount& account) const {
    const std::uint32_t host_index = run_.gateways[gateway].host_index;
    const auto has_drops = [&](const HostTimeRow& row) {
      return row.host_index == host_index && row.dropped_packets > 0;
    };
    const auto is_tap = [&](const ProcessRow& row) { return row.role == ProcessRole::tap && row.index == host_index; };
    const Traffic sent = account.ledger.sent;
    return account.wire != sent && is_within(sent, account.wire) &&
           is_within(account.wire, sent + account.ledger.refused) && std::ranges::any_of(run_.processes, is_tap) &&
           std::ranges::any_of(run_.host_times, has_drops);
  }

  void check_sent(const SessionRecords& session, GatewayId gateway, const FlowAccount& account) {
    const GatewayState& state = gateways_[gateway];
    const Traffic sent = account.ledger.sent;
    const auto is_within_doubt = [&](Traffic doubt) {
      // The last 100 ms before a host loss already include its last send call.
      const Traffic missing_limit = account.before_host_loss + (state.has_crash ? doubt : Traffic{});
      return is_within(sent, account.wire + doubt) && is_within(account.wire, sent + missing_limit);
    };
    const bool is_unobserved = account.unread_in_tunnel != Traffic{} || may_count_refused_datagrams(gateway, account);
    if (!is_within_doubt({})) {
      ++doubts_[gateway].session_count;
      if (is_unobserved) ++doubts_[gateway].unobserved_count;
    }
    const bool is_bounded = is_within_doubt(
        {kMaxSendMessage.datagram_count * state.kill_count, kMaxSendMessage.wire_bytes * state.kill_count});
    const bool is_declared = sent == account.wire || !account.ledger.is_complete || sent == Traffic{};
    if (sent != account.wire && is_bounded && is_declared) {
      ++results_[Clause::ledger_sent].exempt_count;
      return;
    }
    judge_against_relay(Clause::ledger_sent, session, gateway, is_bounded && is_declared, is_unobserved, [&] {
      return fmt::format("{}: the ledger has sent {}, but the relay counted {}{}", describe_flow(session, gateway),
                         format_traffic(sent), format_traffic(account.wire),
                         is_bounded ? ", and no record says that it may lack its tail" : "");
    });
  }

  void check_delivery(const SessionRecords& session, GatewayId gateway, const FlowAccount& account) {
    const auto judge_bound = [&](std::string_view name, Traffic traffic, std::string_view limit_name, Traffic limit,
                                 Traffic unobserved = {}) {
      judge_against_relay(Clause::ledger_delivery, session, gateway, is_within(traffic, limit),
                          is_within(traffic, limit + unobserved), [&] {
                            return fmt::format("{}: {} {}, but {} only {}", describe_flow(session, gateway), name,
                                               format_traffic(traffic), limit_name, format_traffic(limit));
                          });
    };
    const Traffic forwarded = account.wire - account.relay_drops;
    const Traffic arrived = account.ledger.delivered + account.ledger.socket_overflow;
    // Where both kinds of loss occur, the client sees one gap in the sequence numbers and cannot divide it.
    const bool has_mixed_loss = account.ledger.socket_overflow != Traffic{} && account.relay_drops != Traffic{};
    judge_bound("the ledger has, as delivered or overflowed,", has_mixed_loss ? account.ledger.delivered : arrived,
                "the relay forwarded", forwarded);
    judge_bound("the ledger has, as network_loss,", account.ledger.network_loss, "the relay dropped",
                account.relay_drops + account.held_at_kill, account.unread_in_tunnel);
    if (!is_within(forwarded, arrived) && is_within(forwarded - account.unconfirmable, arrived)) {
      ++results_[Clause::ledger_delivery].exempt_count;
      return;
    }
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

  const CheckContext& context_;
  const RunRecords& run_;
  ClauseResults& results_;
  std::vector<GatewayState> gateways_;
  std::vector<CrashDoubt> doubts_;
};

}  // namespace

std::vector<CrashDoubt> check_ledger(const CheckContext& context, ClauseResults& results) {
  return LedgerChecker(context, results).check_sessions();
}

void check_crash_doubts(const CheckContext& context, std::span<const CrashDoubt> doubts, ClauseResults& results) {
  for (GatewayId gateway = 0; gateway < doubts.size(); ++gateway) {
    const std::int64_t kill_count = std::ranges::count(context.run.gateways[gateway].faults, Action::kill_gateway,
                                                       [](const Fault& fault) { return fault.event->action; });
    if (kill_count == 0) continue;
    const CrashDoubt& doubt = doubts[gateway];
    const std::int64_t limit = kill_count * doubt.thread_count.value_or(1) * std::int64_t{kMaxBatchBurstCount};
    results[Clause::ledger_sent].judge_wire_case(
        doubt.session_count <= limit, [&] { return doubt.session_count - doubt.unobserved_count <= limit; },
        [&] { return context.rig.has_lost_count(gateway); },
        [&] {
          return fmt::format(
              "gateway {}: {} sessions differ from the relay's count, but one send call per thread covers {}", gateway,
              doubt.session_count, limit);
        });
  }
}

}  // namespace vuora
