#include "lab/check/fluid_model.h"

#include <cmath>
#include <limits>
#include <map>
#include <utility>

namespace vuora {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
/// UDP, IPv4 and Ethernet, then the least that any encrypted datagram adds: a type, a session id and an AEAD tag.
constexpr double kMinDatagramOverhead = 66 + 1 + 8 + 16;

IntervalSet find_disconnections(const ExemptionList& exemptions, const Attachment& attachment) {
  using enum ExemptionReason;
  std::vector<Interval> intervals =
      exemptions
          .find_intervals(Clause::fair_share, attachment.gateway,
                          {resuming, session_stopped, endpoint_fault, link_outage, keyframe_interval})
          .get_intervals();
  intervals.push_back({-kEndOfTime, attachment.interval.begin});
  intervals.push_back({attachment.interval.end, kEndOfTime});
  return IntervalSet(std::move(intervals));
}

/// A session probes its link before its first frame, and those bytes compete by its weight like any others.
Interval get_traffic_interval(const SessionRecords& session, const Attachment& attachment) {
  const Interval interval = attachment.interval;
  if (interval.begin != session.attachments.front().interval.begin) return interval;
  return {std::min(session.plan.start_time, interval.begin), interval.end};
}

bool was_started(const FluidFlow& flow, const CapturedRow& frame) {
  return std::ranges::any_of(flow.session->find_sends(frame.frame_index),
                             [](const SendRow& send) { return send.first_send_time != kNoTime; });
}

/// `capacity` is that of `step`, and `queue` is the link's at its end.
void update_overshoot(LinkOvershoot& overshoot, const LinkHistory& link, Interval step, double capacity, double queue) {
  const Duration delay = link.get_settings(step.begin).delay;
  if (capacity + 1 < std::exchange(overshoot.previous_capacity, capacity)) {
    overshoot.feedback_time = step.begin + (2 * delay) + kCapacityDetectionTime;
  }
  if (step.end > overshoot.feedback_time) {
    overshoot.initial_queue = queue;
  } else if (queue > link.compute_capacity({step.end, step.end + promise::kFrameDeadline - delay})) {
    overshoot.time = step.end;
    overshoot.bytes = queue - overshoot.initial_queue;
  }
}

std::vector<bool> find_groups_with_shared_links(const Scenario& scenario) {
  std::vector<bool> is_shared;
  for (const Group& group : scenario.groups) {
    is_shared.push_back(std::min(group.link.sessions_per_link, group.session_count) > 1 ||
                        group.link.cross_traffic_flows > 0);
  }
  for (const Event& event : scenario.events) {
    if (event.group_index && event.link.cross_traffic_flows > 0) is_shared[*event.group_index] = true;
  }
  return is_shared;
}

}  // namespace

double compute_offered_bytes(const CapturedRow& frame) {
  if (frame.size_bytes > promise::kMaxFrameBytes) return 0;
  const double datagram_count = std::ceil(frame.size_bytes / (promise::kMaxDatagramWireBytes - kMinDatagramOverhead));
  return frame.size_bytes + (datagram_count * kMinDatagramOverhead);
}

FluidModel::FluidModel(const CheckContext& context)
    : run_(context.run), has_shared_links_(find_groups_with_shared_links(run_.scenario)) {
  for (GatewayId gateway = 0; gateway < run_.gateways.size(); ++gateway) {
    unknown_rate_periods_.push_back(context.exemptions.gateways.find_intervals(Clause::gateway_rate, gateway));
  }
  for (const SessionRecords& session : run_.sessions) add_session_flows(session, context.get_exemptions(session));
  history_.fill(std::vector<FlowTotals>(flows_.size()));
}

void FluidModel::add_session_flows(const SessionRecords& session, const ExemptionList& exemptions) {
  for (const Attachment& attachment : session.attachments) {
    if (!run_.shard.has_gateway(attachment.gateway)) continue;
    const Interval traffic_interval = get_traffic_interval(session, attachment);
    flows_.push_back(
        {.session = &session,
         .attachment = attachment,
         .weight = static_cast<double>(run_.scenario.groups[session.plan.group_index].weight),
         .account_index = run_.scenario.groups[session.plan.group_index].account_index,
         .disconnections = find_disconnections(exemptions, attachment),
         .cross_traffic_periods = exemptions.find_intervals(Clause::fair_share, {}, {ExemptionReason::cross_traffic}),
         .queue_drains = exemptions.find_intervals(Clause::fair_share, {}, {ExemptionReason::link_queue_draining}),
         .remaining_frames = select_rows(session.captured, attachment.interval, &CapturedRow::capture_time),
         .remaining_wire = select_rows(session.wire, traffic_interval, &WireRow::time),
         .remaining_drops = select_rows(session.drops, traffic_interval, &RelayDropRow::time)});
  }
}

/// A flow stays active after its end until its totals are the same throughout the history.
void FluidModel::select_active_flows(Duration now) {
  constexpr Duration kHistoryLength = kFluidStep * std::int64_t{kHistorySize};
  active_flows_.clear();
  flows_by_gateway_.assign(run_.gateways.size(), {});
  flows_by_account_.assign(run_.gateways.size(), {});
  std::map<std::size_t, std::vector<std::size_t>> flows_by_link;
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    const FluidFlow& flow = flows_[index];
    const Interval interval = get_traffic_interval(*flow.session, flow.attachment);
    if (!interval.intersects({now - (2 * kHistoryLength), now + kHistoryLength})) continue;
    active_flows_.push_back(index);
    flows_by_gateway_[flow.attachment.gateway].push_back(index);
    if (flow.account_index) flows_by_account_[flow.attachment.gateway][*flow.account_index].push_back(index);
    if (has_shared_links_[flow.session->plan.group_index])
      flows_by_link[flow.session->plan.link_index].push_back(index);
  }
  flows_by_shared_link_.clear();
  for (auto& [link_index, flow_indexes] : flows_by_link) flows_by_shared_link_.push_back(std::move(flow_indexes));
}

void FluidModel::run_step() {
  const Interval step{step_count_ * kFluidStep, (step_count_ + 1) * kFluidStep};
  if (get_history_index(step_count_) == 0) select_active_flows(step.begin);
  const std::vector<FlowTotals>& previous_totals = history_[get_history_index(step_count_++)];
  std::vector<double> link_capacities;
  std::vector<double> known_capacities;
  for (const GroupRecords& group : run_.groups) {
    link_capacities.push_back(group.link.compute_capacity(step));
    known_capacities.push_back(group.link.compute_known_capacity(step));
  }
  for (const std::size_t index : active_flows_) {
    get_current_totals(index) = previous_totals[index];
    read_records(index, step);
    const std::size_t group_index = flows_[index].session->plan.group_index;
    flows_[index].link_allowance = link_capacities[group_index];
    flows_[index].known_allowance = known_capacities[group_index];
    if (!has_shared_links_[group_index]) drain_link_queue({&index, 1}, step);
  }
  for (const auto& flow_indexes : flows_by_shared_link_) {
    drain_link_queue(flow_indexes, step);
    divide_shared_link(flow_indexes, step);
  }
  for (const GatewayId gateway : run_.judged_gateways) serve_gateway(gateway, step);
}

void FluidModel::read_records(std::size_t flow_index, Interval step) {
  FluidFlow& flow = flows_[flow_index];
  FlowTotals& totals = get_current_totals(flow_index);
  double sent = 0;
  for (auto& rows = flow.remaining_wire; !rows.empty() && rows.front().time < step.end; rows = rows.subspan(1)) {
    if (rows.front().gateway == flow.attachment.gateway) sent += rows.front().wire_bytes;
  }
  double overflowed = 0;
  for (auto& rows = flow.remaining_drops; !rows.empty() && rows.front().time < step.end; rows = rows.subspan(1)) {
    const RelayDropRow& row = rows.front();
    if (row.gateway == flow.attachment.gateway && row.cause == RelayDropCause::uplink_queue)
      overflowed += row.wire_bytes;
  }
  totals.sent += sent - overflowed;
  flow.link_queue = std::max(flow.link_queue + sent - overflowed, 0.0);
  double offered = 0;
  for (auto& rows = flow.remaining_frames; !rows.empty() && rows.front().capture_time < step.end;
       rows = rows.subspan(1)) {
    const double frame_bytes = compute_offered_bytes(rows.front());
    offered += frame_bytes;
    if (was_started(flow, rows.front())) flow.unsent_frame_bytes += frame_bytes;
  }
  const double overhead = std::max(sent - flow.unsent_frame_bytes, 0.0);
  flow.unsent_frame_bytes -= sent - overhead;
  const bool was_connected = std::exchange(flow.is_connected, !flow.disconnections.contains(step.end));
  if (was_connected && !flow.is_connected) flow.queue = 0;
  if (flow.is_connected) totals.offered += offered;
  // A flow that is starting or resuming is owed no share, but its probes and first keyframe occupy the uplink.
  const double enqueued = flow.is_connected ? offered + overhead : sent;
  totals.enqueued += enqueued;
  const double unexpired = get_totals(flow_index, step_count_ - kStepsPerDeadline, step_count_).enqueued;
  flow.queue = std::min(flow.queue + enqueued, unexpired);
}

/// `flow_indexes` are all the flows of one link, and their `link_allowance` is still its whole capacity.
void FluidModel::drain_link_queue(std::span<const std::size_t> flow_indexes, Interval step) {
  double queued = 0;
  for (const std::size_t index : flow_indexes) queued += flows_[index].link_queue;
  const FluidFlow& first_flow = flows_[flow_indexes.front()];
  const LinkHistory& history = run_.get_group(*first_flow.session).link;
  const LinkSettings& link = history.get_settings(step.begin);
  // Over a window, a bucket absorbs a burst as a queue of its size does.
  const bool is_policed = link.policer_rate && *link.policer_rate < link.capacity;
  const WireBytes buffer_size = is_policed ? link.policer_burst_size : link.queue_size + link.shaper_burst_size;
  const double carried = std::min(queued, first_flow.link_allowance);
  const double retained = std::min(queued - carried, static_cast<double>(buffer_size.count));
  for (const std::size_t index : flow_indexes) {
    const double fraction = queued > 0 ? flows_[index].link_queue / queued : 0;
    get_current_totals(index).carried += carried * fraction;
    flows_[index].link_queue = retained * fraction;
    update_overshoot(flows_[index].overshoot, history, step, first_flow.link_allowance, retained);
  }
}

/// Each flow of cross traffic counts as one more session with unlimited demand.
void FluidModel::divide_shared_link(std::span<const std::size_t> flow_indexes, Interval step) {
  const FluidFlow& first_flow = flows_[flow_indexes.front()];
  const LinkSettings& link = run_.get_group(*first_flow.session).link.get_settings(step.begin);
  demands_.assign(link.cross_traffic_flows, {.bytes = kInfinity});
  for (const std::size_t index : flow_indexes) demands_.push_back({.bytes = flows_[index].queue});
  const double allowance = compute_water_level(demands_, first_flow.link_allowance);
  const double known_allowance = first_flow.known_allowance < first_flow.link_allowance
                                     ? compute_water_level(demands_, first_flow.known_allowance)
                                     : allowance;
  for (const std::size_t index : flow_indexes) {
    flows_[index].link_allowance = allowance;
    flows_[index].known_allowance = known_allowance;
  }
}

double FluidModel::compute_gateway_capacity(GatewayId gateway, Interval step) const {
  if (unknown_rate_periods_[gateway].contains(step.begin)) {
    double sent = 0;
    for (const std::size_t index : flows_by_gateway_[gateway])
      sent += get_totals(index, step_count_ - 1, step_count_).sent;
    return sent;
  }
  const WireRate uplink_rate =
      std::min(run_.get_uplink_rate(), run_.gateways[gateway].find_uplink_phase(step.begin).capacity);
  return uplink_rate.bytes_per_second * promise::kPacingFraction * to_seconds(kFluidStep);
}

void FluidModel::serve_gateway(GatewayId gateway, Interval step) {
  const std::vector<std::size_t>& flow_indexes = flows_by_gateway_[gateway];
  const double stalled_fraction =
      to_seconds(run_.gateways[gateway].stalls.compute_overlap(step)) / to_seconds(kFluidStep);
  demands_.clear();
  for (const std::size_t index : flow_indexes) {
    const FluidFlow& flow = flows_[index];
    demands_.push_back({std::min(flow.queue, flow.link_allowance), flow.weight, flow.account_index});
  }
  const ShareLevels levels(demands_, run_.scenario.accounts, compute_gateway_capacity(gateway, step),
                           to_seconds(kFluidStep));
  for (const std::size_t index : flow_indexes) {
    FluidFlow& flow = flows_[index];
    FlowTotals& totals = get_current_totals(index);
    const double served =
        std::min({flow.queue, flow.link_allowance, levels.get_level(flow.account_index) * flow.weight});
    totals.served += served;
    totals.served_in_stall += served * stalled_fraction;
    const double owed = std::min(served, flow.known_allowance);
    totals.owed += owed;
    totals.owed_in_stall += owed * stalled_fraction;
    flow.queue -= served;
    if (flow.queue == 0 || !flow.is_connected) continue;
    ++totals.queued_step_count;
    if (served >= flow.known_allowance) ++totals.link_limited_step_count;
  }
}

}  // namespace vuora
