#include "gateway/mirror_sender.h"

#include <spdlog/spdlog.h>

#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// After every other gateway has failed.
constexpr Duration kMirrorRetryInterval = 500ms;

}  // namespace

MirrorSender::MirrorSender(const Fleet& fleet, const PolicyStore& policy, SlotReader read_slot_entries)
    : fleet_(fleet),
      policy_(policy),
      read_slot_entries_(std::move(read_slot_entries)),
      source_(generate_random<std::uint64_t>()),
      thread_("ledger-mirror", [this] {
        const Timestamp next_time = send_update(get_monotonic_time());
        return next_time - get_monotonic_time();
      }) {}

Timestamp MirrorSender::send_update(Timestamp now) {
  std::optional<MirrorUpdate> update;
  if (connection_ || fleet_.get_member_count() > 1) update = source_.create_update(read_slot_entries_(), now);
  if (update && candidates_.empty()) candidates_ = fleet_.sample_peers();
  if (!update || candidates_.empty()) {
    connection_ = {};
    candidates_.clear();
    return now + kMirrorUpdateInterval;
  }
  const bool was_connected = static_cast<bool>(connection_);
  try {
    if (!was_connected) connection_ = open_peer_connection(candidates_.back(), policy_);
    connection_(std::move(*update));
    return now + kMirrorUpdateInterval;
  } catch (const std::exception& error) {
    spdlog::debug("cannot mirror the ledger to gateway {}: {}", candidates_.back().addresses.gateway_id, error.what());
    connection_ = {};
    source_.request_full_update();
    // A healthy peer also closes the connection, to have it authenticated again.
    if (was_connected && dynamic_cast<const PeerTimeoutError*>(&error) == nullptr) return now;
  }
  candidates_.pop_back();
  return now + (candidates_.empty() ? kMirrorRetryInterval : kMirrorUpdateInterval);
}

}  // namespace vuora
