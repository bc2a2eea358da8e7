#include "gateway/admin/peer_contacts.h"

namespace vuora {

void PeerContacts::record_answer(GatewayId gateway_id, std::optional<WallTime> wall_time, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  contacts_[gateway_id] = {now, wall_time};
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
