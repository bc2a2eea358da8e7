#include "core/session/gateway/session_sender.h"

namespace vuora {
namespace {

constexpr Duration kTunnelPollInterval = 1ms;

/// Urgent datagrams pass every session's video, so a burst of them is spread out. The message limits sum to less.
constexpr WireRate kUrgentPeakRate = WireRate::from_mbps(4);
constexpr Duration kUrgentLimitDepth = 4ms;
/// A frame of the mean size at a token's `max_rate` leaves at the rate of the path.
constexpr Duration kTokenLimitDepth = 20ms;
/// Control messages always leave, so without a limit on their debt they could stop the video long after they end.
constexpr Duration kMaxTokenLimitDebt = 250ms;

}  // namespace

SessionSender::SessionSender(ShardContext& context, const SessionEndpoints& endpoints, Timestamp now)
    : context_(context),
      endpoints_(endpoints),
      urgent_limit_(kUrgentPeakRate, kUrgentLimitDepth, now),
      token_limit_(kUnlimitedRate, kTokenLimitDepth, now) {}

SessionSchedule SessionSender::compute_schedule(VideoFlow* flow, Timestamp now) {
  ClientConnection* const connection = endpoints_.get_connection();
  SessionSchedule schedule;
  const auto wake_at = [&](Timestamp time) { schedule.wake_time = std::min(schedule.wake_time, time); };
  backlog_ = {};
  may_combine_ = false;
  if (connection == nullptr) return schedule;

  const PathSender& path = connection->get_path();
  const PathDemand demand = path.has_bulk_traffic() ? path.get_demand(get_turn_size(flow))
                                                    : PathDemand{.urgent_time = path.get_urgent_time()};
  wake_at(connection->get_next_timeout());
  const bool is_window_open = connection->get_replication_window().is_open(now);
  const Timestamp urgent_time = is_window_open ? std::max(demand.urgent_time, urgent_limit_.get_ready_time()) : kNever;
  schedule.flow.has_urgent_traffic = urgent_time <= now;
  if (!schedule.flow.has_urgent_traffic) wake_at(urgent_time);
  if (flow == nullptr) return schedule;

  schedule.flow.weight = endpoints_.get_desktop()->stream.get_weight();
  schedule.flow.account = flow->get_share().get_account().get();
  token_limit_.set_rate(endpoints_.get_max_rate());
  flow->set_max_rate(token_limit_.get_rate());
  if (demand.bulk_time == kNever && demand.bulk_size.count == 0) {
    schedule.flow.activity = flow->is_waiting_for_desktop() ? FlowActivity::starved : FlowActivity::idle;
    return schedule;
  }
  const Timestamp send_time = std::max({demand.bulk_time, flow->get_release_time(), token_limit_.get_ready_time()});
  if (!connection->may_send_frames(now) || !is_window_open) {
    schedule.flow.activity = FlowActivity::blocked;  // Until a message from one of the ends arrives.
  } else if (send_time > now) {
    schedule.flow.activity = FlowActivity::blocked;
    wake_at(send_time);
  } else if (path.get_status().route.is_tunnelled &&
             !context_.io.is_stream_writable(endpoints_.get_client()->stream.get_id())) {
    schedule.flow.activity = FlowActivity::blocked;
    wake_at(now + kTunnelPollInterval);
  } else {
    schedule.flow.activity = FlowActivity::ready;
    backlog_ = demand.bulk_size + flow->get_queued_size();
    flow->describe_flow(schedule.flow, demand.bulk_size, now);
    if (demand.is_background) schedule.flow.flow_class = FlowClass::background;
    may_combine_ = backlog_ == demand.bulk_size && schedule.flow.flow_class != FlowClass::overloaded;
  }
  return schedule;
}

WireBytes SessionSender::get_turn_size(const VideoFlow* flow) const {
  const SharedUplink& uplink = context_.core.get_uplink();
  const WireBytes size = uplink.get_turn_size(
      flow != nullptr ? flow->get_share().get_contended_share(endpoints_.get_desktop()->stream.get_weight())
                      : uplink.get_shares().get_contended_share(1),
      flow != nullptr && !flow->get_encoder().is_unresponsive());
  return size / token_limit_.get_rate() > kTokenLimitDepth ? token_limit_.get_rate() * kTokenLimitDepth : size;
}

OutgoingBurst SessionSender::write_burst(const VideoFlow* flow, bool is_urgent, MutableByteView output, Timestamp now) {
  ClientConnection* const connection = endpoints_.get_connection();
  if (connection == nullptr || !connection->get_replication_window().is_open(now)) return {};
  const TrafficClass urgent_class = may_combine_ ? TrafficClass::combined : TrafficClass::urgent;
  const Burst burst = connection->get_path().write_burst(is_urgent ? urgent_class : TrafficClass::bulk,
                                                         get_turn_size(flow), output, now);
  if (!burst.bytes.empty()) connection->write_intent(burst);
  if (is_urgent && !burst.has_fragments) urgent_limit_.charge_bytes(burst.traffic.wire_bytes, now);
  if (token_limit_.get_rate() < kUnlimitedRate && token_limit_.get_ready_time() < now + kMaxTokenLimitDebt)
    token_limit_.charge_bytes(burst.traffic.wire_bytes, now);
  return {.burst = burst, .stream_id = endpoints_.get_client()->stream.get_id()};
}

}  // namespace vuora
