#include "lab/check/pacing_periods.h"

#include "core/transport/frame_transfer.h"

namespace vuora {
namespace {

bool has_attachment_end(const SessionRecords& session, Interval interval) {
  const auto get_end = [](const Attachment& attachment) { return attachment.interval.end; };
  const auto next = std::ranges::lower_bound(session.attachments, interval.begin, {}, get_end);
  return next != session.attachments.end() && interval.contains(get_end(*next));
}

}  // namespace

std::vector<PacingPeriod> collect_pacing_periods(const RunRecords& run, const SessionRecords& session,
                                                 GatewayId gateway) {
  std::vector<PacingPeriod> periods;
  std::int64_t previous_index = 0;
  for (const SendRow& send : session.sends) {
    if (send.gateway != gateway || send.last_send_time == kNoTime) continue;
    const Duration previous_end = periods.empty() ? send.enqueue_time : periods.back().interval.end;
    Interval interval{std::min(previous_end, send.first_send_time), send.last_send_time};
    const auto extend_previous_rate = [&](Duration end) {
      periods.push_back({.interval = {previous_end, end}, .rate = periods.back().rate, .is_pause = true});
    };
    const bool is_new_connection =
        has_fault(run.gateways[gateway].faults, {Action::kill_gateway, Action::partition}, interval) ||
        has_fault(run.get_group(session).faults, {Action::restart_clients, Action::restart_desktops}, interval) ||
        has_attachment_end(session, interval);
    if (is_new_connection) {
      interval.begin = send.first_send_time;
    } else if (!periods.empty() && session.find_sends(previous_index + 1).empty()) {
      // A frame that reached no gateway separates two connections, so the gap can hold the probes of both.
      extend_previous_rate(send.first_send_time);
    } else if (!periods.empty() && interval.begin < send.first_send_time - kPacingRateWindow) {
      interval.begin = send.first_send_time - kPacingRateWindow;
      extend_previous_rate(interval.begin);
    }
    previous_index = send.frame_index;
    periods.push_back({interval, WireRate::from_mbps(send.pacing_mbps)});
  }
  return periods;
}

}  // namespace vuora
