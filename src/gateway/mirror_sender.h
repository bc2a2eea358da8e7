#pragma once

#include "gateway/admin/fleet.h"
#include "gateway/admin/peer_channel.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Sends this gateway's slots to the RecordMirror of one other gateway, and changes to another if that one fails.
class MirrorSender {
 public:
  using SlotReader = std::function<std::vector<LedgerEntry>()>;

  MirrorSender(const Fleet& fleet, const PolicyStore& policy, SlotReader read_slot_entries);

 private:
  /// Returns when to call it again.
  Timestamp send_update(Timestamp now);

  const Fleet& fleet_;
  const PolicyStore& policy_;
  SlotReader read_slot_entries_;
  MirrorSource source_;
  std::vector<FleetMember> candidates_;  // The last one is the mirror.
  PeerConnection connection_;
  PeriodicTask thread_;
};

}  // namespace vuora
