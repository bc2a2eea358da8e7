#include "gateway/peers/mirror_sender.h"

#include <spdlog/spdlog.h>

#include "gateway/peers/peer_hosts.h"
#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// After every candidate has failed.
constexpr Duration kMirrorRetryInterval = 500ms;
/// Half the time after which a mirror logs its entries.
constexpr Duration kMaxMirrorUpdateGap = 1s;

}  // namespace

MirrorSender::MirrorSender(const Fleet& fleet, const PolicyStore& policy, SlotReader read_slot_entries,
                           std::function<void()> handle_interruption, MirrorHost host)
    : fleet_(fleet),
      policy_(policy),
      read_slot_entries_(std::move(read_slot_entries)),
      handle_interruption_(std::move(handle_interruption)),
      host_(host),
      is_enabled_(host == MirrorHost::other),
      local_sender_(host == MirrorHost::other ? std::make_unique<MirrorSender>(fleet, policy, read_slot_entries_,
                                                                               handle_interruption_, MirrorHost::local)
                                              : nullptr),
      source_(generate_random<std::uint64_t>()),
      thread_("ledger-mirror", [this] {
        const Timestamp next_time = send_update(get_monotonic_time());
        return next_time - get_monotonic_time();
      }) {}

void MirrorSender::enable_local_sender() {
  if (local_sender_ && !local_sender_->is_enabled_.exchange(true)) local_sender_->thread_.request_iteration();
}

Timestamp MirrorSender::handle_missing_mirror(Timestamp now) {
  enable_local_sender();
  source_.request_full_update();
  return now + kMirrorRetryInterval;
}

void MirrorSender::report_interruption() {
  if (std::exchange(update_time_, std::nullopt)) handle_interruption_();
}

std::vector<FleetMember> MirrorSender::sample_candidates() const {
  std::vector<FleetMember> candidates = list_peers_by_distance(fleet_);
  std::ranges::reverse(candidates);
  std::erase_if(candidates, [this](const FleetMember& peer) {
    return has_other_host_address(fleet_, peer) != (host_ == MirrorHost::other);
  });
  return candidates;
}

void MirrorSender::replace_removed_mirror() {
  if (candidates_.empty() || fleet_.has_member(candidates_.back().addresses.gateway_id)) return;
  std::vector<FleetMember> candidates = sample_candidates();
  if (candidates.empty()) {
    enable_local_sender();
    return;
  }
  candidates_ = std::move(candidates);
  connection_ = {};
  source_.request_full_update();
  report_interruption();
}

Timestamp MirrorSender::send_update(Timestamp now) {
  if (!is_enabled_) return now + 1h;
  if (update_time_ && now - *update_time_ >= kMaxMirrorUpdateGap) {
    report_interruption();
    source_.request_full_update();
  }
  replace_removed_mirror();
  std::optional<MirrorUpdate> update;
  if (connection_ || fleet_.get_member_count() > 1) update = source_.create_update(read_slot_entries_, now);
  if (update && candidates_.empty()) {
    candidates_ = sample_candidates();
    if (candidates_.empty()) return handle_missing_mirror(now);
  }
  if (!update) {
    connection_ = {};
    update_time_.reset();
    candidates_.clear();
    return now + kMirrorUpdateInterval;
  }
  const bool was_connected = static_cast<bool>(connection_);
  try {
    if (!was_connected) connection_ = open_peer_connection(candidates_.back(), policy_);
    connection_(std::move(*update));
    update_time_ = now;
    return now + kMirrorUpdateInterval;
  } catch (const std::exception& error) {
    spdlog::debug("cannot mirror the ledger to gateway {}: {}", candidates_.back().addresses.gateway_id, error.what());
    connection_ = {};
    source_.request_full_update();
    report_interruption();
    // A healthy peer also closes the connection, after a pause of this gateway or a change of the key file.
    if (was_connected && dynamic_cast<const PeerTimeoutError*>(&error) == nullptr) return now;
  }
  candidates_.pop_back();
  return candidates_.empty() ? handle_missing_mirror(now) : now + kMirrorUpdateInterval;
}

}  // namespace vuora
