#pragma once

#include "gateway/admin/fleet.h"
#include "gateway/admin/peer_channel.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Sends this gateway's slots to the RecordMirror of a gateway on another host, and changes to another if that one
/// fails. Once no such gateway has answered, it also keeps a mirror on the local host.
class MirrorSender {
 public:
  using SlotReader = std::function<std::vector<LedgerEntry>()>;

  enum class MirrorHost : std::uint8_t { other, local };

  /// `read_slot_entries` must be thread-safe.
  MirrorSender(const Fleet& fleet, const PolicyStore& policy, SlotReader read_slot_entries,
               MirrorHost host = MirrorHost::other);

 private:
  /// Enables `local_sender_`, and returns when to try the candidates again.
  Timestamp handle_missing_mirror(Timestamp now);
  /// Returns when to call it again.
  Timestamp send_update(Timestamp now);

  const Fleet& fleet_;
  const PolicyStore& policy_;
  SlotReader read_slot_entries_;
  MirrorHost host_;
  std::atomic<bool> is_enabled_;
  // It has its own thread, which a silent host cannot delay. It is never disabled, because its mirror would then log
  // open connections as interrupted.
  std::unique_ptr<MirrorSender> local_sender_;
  MirrorSource source_;
  std::vector<FleetMember> candidates_;  // The last one is the mirror.
  PeerConnection connection_;
  PeriodicTask thread_;
};

}  // namespace vuora
