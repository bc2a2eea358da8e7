#include "lab/link/access_link.h"

#include <algorithm>

namespace vuora {
namespace {

/// The part of a wire size that does not count against the MTU.
constexpr WireBytes kEthernetOverhead{38};

}  // namespace

AccessLink::DatagramResult AccessLink::send_datagram(WireBytes size, Timestamp arrival_time) {
  const LinkSettings& settings = schedule_->get_settings(arrival_time);
  if (settings.block_udp) return {RelayDropCause::udp_blocked};
  if ((size - kEthernetOverhead).count > settings.mtu) return {RelayDropCause::mtu};
  run_cross_traffic(settings, arrival_time);
  if (!queue_.pass_policer(size, arrival_time)) return {RelayDropCause::policer};
  if (!queue_.can_accept(size, arrival_time)) return {RelayDropCause::link_queue};
  const Timestamp departure_time = queue_.push_packet(size, arrival_time);
  if (departure_time == kNever) return {RelayDropCause::link_queue};
  if (impairment_.draw_loss(settings)) return {RelayDropCause::random_loss};

  DatagramResult result{.due_time = add_delay(settings, departure_time)};
  result.is_reordered = impairment_.draw_event(settings.reorder_percent);
  result.is_duplicated = impairment_.draw_event(settings.duplicate_percent);
  if (result.is_reordered) {
    result.due_time +=
        is_upstream_ ? settings.upstream_reorder_delay.value_or(settings.reorder_delay) : settings.reorder_delay;
  }
  return result;
}

std::optional<Timestamp> AccessLink::send_segment(WireBytes size, Timestamp arrival_time) {
  const LinkSettings& settings = schedule_->get_settings(arrival_time);
  run_cross_traffic(settings, arrival_time);
  const Timestamp departure_time = queue_.push_packet(size, arrival_time);
  if (departure_time == kNever) return kNever;
  const Timestamp policer_time = queue_.wait_for_policer(size, arrival_time);
  if (impairment_.draw_loss(settings)) return std::nullopt;
  return std::max(add_delay(settings, departure_time), policer_time + settings.delay);
}

void AccessLink::run_cross_traffic(const LinkSettings& settings, Timestamp end_time) {
  while (!bulk_flows_.empty()) {
    BulkFlow& flow = *std::ranges::min_element(bulk_flows_, {}, &BulkFlow::get_next_report_time);
    if (flow.get_next_report_time() > end_time) break;
    flow.handle_next_report(schedule_->get_settings(flow.get_next_report_time()), queue_);
  }
  const auto flow_count = static_cast<std::size_t>(is_upstream_ ? 0 : settings.cross_traffic_flows);
  while (bulk_flows_.size() > flow_count) bulk_flows_.pop_back();
  while (bulk_flows_.size() < flow_count) bulk_flows_.emplace_back(impairment_.split_generator(), end_time);
}

Timestamp AccessLink::add_delay(const LinkSettings& settings, Timestamp departure_time) {
  last_due_time_ = std::max(last_due_time_, departure_time + settings.delay + impairment_.draw_jitter(settings.jitter));
  return last_due_time_;
}

}  // namespace vuora
