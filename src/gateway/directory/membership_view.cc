#include "gateway/directory/membership_view.h"

#include <utility>

namespace vuora {

MembershipView::MembershipView(FleetMember local_member, const std::vector<FleetMember>& cached_members,
                               const std::vector<FleetMember>& static_members)
    : local_member_(std::move(local_member)) {
  set_static_members(static_members);
  for (const FleetMember& member : cached_members) entries_[member.addresses.gateway_id].member = member;
  entries_[local_member_.addresses.gateway_id] = {local_member_, true};
  // A gateway that knows only itself must not replace the list that its sessions already have.
  has_changed_ = entries_.size() > 1;
}

void MembershipView::set_static_members(const std::vector<FleetMember>& members) {
  std::map<GatewayId, FleetMember> previous_members = std::exchange(static_members_, {});
  for (const FleetMember& member : members) {
    const GatewayId gateway_id = member.addresses.gateway_id;
    static_members_[gateway_id] = member;
    if (previous_members[gateway_id] == member || entries_[gateway_id].is_registered) continue;
    entries_[gateway_id] = {.member = member, .is_static = true};
    has_changed_ = true;
  }
  const auto is_removed = [this](const auto& item) {
    return item.second.is_static && !static_members_.contains(item.first);
  };
  has_changed_ |= std::erase_if(entries_, is_removed) > 0;
}

void MembershipView::apply_listing(const MemberChanges& listing, Timestamp now) {
  grace_end_time_ = kNever;
  for (auto& [gateway_id, entry] : entries_) entry.is_registered = gateway_id == local_member_.addresses.gateway_id;
  apply_changes(listing, now);
}

void MembershipView::apply_changes(const MemberChanges& changes, Timestamp now) {
  const GatewayId local_id = local_member_.addresses.gateway_id;
  if (const auto local_change = changes.find(local_id); local_change != changes.end()) {
    grace_end_time_ = local_change->second == local_member_ ? now + kRegistrationGracePeriod : kNever;
    has_deferred_removals_ = true;
  }
  for (const auto& [gateway_id, member] : changes) {
    if (gateway_id == local_id) continue;
    if (member) {
      has_changed_ |= std::exchange(entries_[gateway_id], {*member, true}).member != *member;
    } else if (is_local_member_registered() && !changes.contains(local_id)) {
      has_changed_ |= entries_.erase(gateway_id) > 0;
    } else if (entries_.contains(gateway_id)) {
      entries_[gateway_id].is_registered = false;
    }
  }
}

std::optional<std::vector<FleetMember>> MembershipView::poll_members(Timestamp now) {
  if (now >= grace_end_time_ && std::exchange(has_deferred_removals_, false)) {
    const auto is_absent = [](const auto& item) { return !item.second.is_registered && !item.second.is_static; };
    has_changed_ |= std::erase_if(entries_, is_absent) > 0;
  }
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  return list_members();
}

std::vector<FleetMember> MembershipView::list_members() const {
  std::vector<FleetMember> members;
  for (const auto& [gateway_id, entry] : entries_) members.push_back(entry.member);
  return members;
}

std::set<GatewayId> MembershipView::list_lowest_ids(std::size_t max_count) const {
  std::set<GatewayId> ids;
  for (auto entry = entries_.begin(); entry != entries_.end() && ids.size() < max_count; ++entry)
    ids.insert(entry->first);
  return ids;
}

}  // namespace vuora
