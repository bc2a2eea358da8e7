#include "core/session/gateway/deferred_message_store.h"

#include <algorithm>

namespace vuora {

void DeferredMessageStore::store_message(const TokenClaims& claims, const DeferredMessage& message) {
  if (std::ranges::count(entries_, claims.session_id, &Entry::session_id) == kMaxSessionMessageCount) {
    entries_.erase(std::ranges::find(entries_, claims.session_id, &Entry::session_id));
  }
  if (entries_.size() == kMaxMessageCount) entries_.pop_front();
  entries_.push_back({claims.session_id, message.client_instance_id, claims.account,
                      ByteVector(message.payload.begin(), message.payload.end())});
}

std::optional<ByteView> DeferredMessageStore::find_payload(const TokenClaims& claims, std::uint64_t instance_id) const {
  const auto match = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
    return entry.session_id == claims.session_id && entry.client_instance_id == instance_id &&
           (entry.account == claims.account || entry.account.empty() || claims.account.empty());
  });
  return match != entries_.rend() ? std::optional<ByteView>(match->payload) : std::nullopt;
}

}  // namespace vuora
