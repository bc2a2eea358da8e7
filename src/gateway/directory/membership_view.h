#pragma once

#include <map>
#include <set>

#include "gateway/directory/fleet_backoff.h"
#include "gateway/directory/fleet_member.h"

namespace vuora {

/// The directory's new entry for each gateway. An unset value is a deletion.
using MemberChanges = std::map<GatewayId, std::optional<FleetMember>>;

/// Derives the fleet list from the directory's content, so that an emptied directory does not empty the list.
/// A directory that lacks the local gateway has lost data, so its deletions are deferred. Sans-I/O.
class MembershipView {
 public:
  /// How long the directory must hold the local gateway before the absence of another one counts. A running gateway
  /// notices the loss of its lease within about two seconds, and then backs off.
  static constexpr Duration kRegistrationGracePeriod = 2s + FleetBackoff::kMaxDelay;

  /// One of `static_members` need not register, so that a fleet can change to etcd one gateway at a time.
  MembershipView(FleetMember local_member, const std::vector<FleetMember>& cached_members,
                 const std::vector<FleetMember>& static_members = {});

  /// Replaces the static list. An entry has no effect if its gateway has registered, unless it is new or changed and
  /// the gateway has left.
  void set_static_members(const std::vector<FleetMember>& members);
  /// Applies a complete listing.
  void apply_listing(const MemberChanges& listing, Timestamp now);
  /// `changes` may merge many revisions, so a new local entry may hide the loss of the previous one.
  void apply_changes(const MemberChanges& changes, Timestamp now);

  /// Returns the list, in id order and with the local gateway, if it changed since the last call.
  [[nodiscard]] std::optional<std::vector<FleetMember>> poll_members(Timestamp now);
  [[nodiscard]] std::vector<FleetMember> list_members() const;
  [[nodiscard]] std::set<GatewayId> list_lowest_ids(std::size_t max_count) const;
  [[nodiscard]] std::size_t get_member_count() const { return entries_.size(); }
  [[nodiscard]] bool is_local_member_registered() const { return grace_end_time_ != kNever; }

 private:
  struct Entry {
    FleetMember member;
    bool is_registered = false;
    bool is_static = false;  // In the static list, and never seen in the directory.
  };

  FleetMember local_member_;
  std::map<GatewayId, FleetMember> static_members_;
  std::map<GatewayId, Entry> entries_;
  Timestamp grace_end_time_ = kNever;
  bool has_deferred_removals_ = false;  // Spares each poll a scan of the fleet.
  bool has_changed_ = false;
};

}  // namespace vuora
