#pragma once

#include "gateway/peers/fleet.h"
#include "gateway/peers/peer_channel.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Sends this gateway's slots to the RecordMirror of a gateway on another host, in another zone if it can, and changes
/// to another if that one fails. Once no such gateway has answered, it also keeps a mirror on the local host.
class MirrorSender {
 public:
  enum class MirrorHost : std::uint8_t { other, local };

  /// Calls `handle_interruption` when a mirror may take this gateway for lost. Both callbacks must be thread-safe.
  MirrorSender(const Fleet& fleet, const PolicyStore& policy, SlotReader read_slot_entries,
               std::function<void()> handle_interruption, MirrorHost host = MirrorHost::other);

 private:
  void enable_local_sender();
  /// Enables `local_sender_`, and returns when to try the candidates again.
  Timestamp handle_missing_mirror(Timestamp now);
  [[nodiscard]] std::vector<FleetMember> sample_candidates() const;
  /// No query reads a gateway that has left the fleet, so it stays the mirror only until there is another candidate.
  void replace_removed_mirror();
  /// Does nothing unless a mirror has received an update since the last call.
  void report_interruption();
  /// Returns when to call it again.
  Timestamp send_update(Timestamp now);

  const Fleet& fleet_;
  const PolicyStore& policy_;
  SlotReader read_slot_entries_;
  std::function<void()> handle_interruption_;
  MirrorHost host_;
  std::atomic<bool> is_enabled_;
  // It has its own thread, which a silent host cannot delay. It is never disabled, because its mirror would then log
  // open connections as interrupted.
  std::unique_ptr<MirrorSender> local_sender_;
  MirrorSource source_;
  std::vector<FleetMember> candidates_;  // The last one is the mirror.
  PeerConnection connection_;
  std::optional<Timestamp> update_time_;  // Of the last update that `connection_` took.
  PeriodicTask thread_;
};

}  // namespace vuora
