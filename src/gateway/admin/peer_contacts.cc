#include "gateway/admin/peer_contacts.h"

namespace vuora {

void PeerContacts::record_answer(GatewayId gateway_id, std::optional<WallTime> wall_time, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  contacts_[gateway_id] = {now, wall_time};
}

void PeerContacts::record_stop(GatewayId gateway_id, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  stop_times_[gateway_id] = now;
}

void PeerContacts::clear_stop(GatewayId gateway_id, Timestamp call_time) {
  const std::scoped_lock lock(mutex_);
  if (stop_times_.contains(gateway_id) && stop_times_.at(gateway_id) < call_time) stop_times_.erase(gateway_id);
}

bool PeerContacts::has_stopped(GatewayId gateway_id) const {
  const std::scoped_lock lock(mutex_);
  return stop_times_.contains(gateway_id);
}

bool PeerContacts::have_clocks_reached(WallTime wall_time, Timestamp now) const {
  const std::scoped_lock lock(mutex_);
  bool has_clock = false;
  for (const auto& [id, contact] : contacts_) {
    if (!contact.wall_time) continue;
    if (*contact.wall_time + (now - contact.answer_time) < wall_time) return false;
    has_clock = true;
  }
  return has_clock;
}

void PeerContacts::erase_former_members(const std::set<GatewayId>& member_ids, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(contacts_, [&](const auto& item) {
    return now - item.second.answer_time > 1h && !member_ids.contains(item.first);
  });
}

std::set<GatewayId> PeerContacts::list_peers() const {
  const std::scoped_lock lock(mutex_);
  std::set<GatewayId> ids;
  for (const auto& [id, contact] : contacts_) ids.insert(id);
  return ids;
}

std::optional<Timestamp> PeerContacts::find_answer_time(GatewayId gateway_id) const {
  const std::scoped_lock lock(mutex_);
  const auto item = contacts_.find(gateway_id);
  return item != contacts_.end() ? std::optional(item->second.answer_time) : std::nullopt;
}

std::optional<WallTime> PeerContacts::estimate_max_wall_time(Timestamp now) const {
  const std::scoped_lock lock(mutex_);
  WallTime max_time;
  for (const auto& [id, contact] : contacts_) {
    if (contact.wall_time) max_time = std::max(max_time, *contact.wall_time + (now - contact.answer_time));
  }
  return max_time != WallTime{} ? std::optional(max_time) : std::nullopt;
}

}  // namespace vuora
