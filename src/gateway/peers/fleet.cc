#include "gateway/peers/fleet.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "platform/io/clock.h"
#include "platform/io/random.h"
#include "platform/io/thread_group.h"

namespace vuora {
namespace {

/// Covers 1,000 gateways in five batches.
constexpr std::size_t kBatchGrowthFactor = 8;

GatewayId get_member_id(const FleetMember& member) { return member.addresses.gateway_id; }

}  // namespace

std::size_t call_members(std::span<const FleetMember> members, const MemberCall& call, std::size_t max_thread_count) {
  std::atomic<std::size_t> next_index = 0;
  std::atomic<std::size_t> success_count = 0;
  const auto run_calls = [&] {
    for (std::size_t index = next_index++; index < members.size(); index = next_index++) {
      try {
        call(members[index]);
        ++success_count;
      } catch (const std::exception& error) {
        spdlog::debug("the call to gateway {} failed: {}", get_member_id(members[index]), error.what());
      }
    }
  };
  ThreadGroup threads(max_thread_count);
  for (std::size_t thread_count = 1; thread_count < std::min(members.size(), max_thread_count); ++thread_count) {
    if (!threads.try_start_task(run_calls)) break;
  }
  run_calls();
  threads.wait_for_tasks();
  return success_count;
}

Fleet::Fleet(FleetMember local_member) : local_member_(std::move(local_member)) { set_members({}); }

void Fleet::set_members(std::vector<FleetMember> members, bool is_from_directory) {
  if (std::ranges::count(members, get_local_id(), get_member_id) == 0) members.push_back(local_member_);
  std::ranges::sort(members, {}, get_member_id);
  const std::scoped_lock lock(mutex_);
  if (is_from_directory) {
    for (const FleetMember& member : members_) {
      const GatewayId id = get_member_id(member);
      if (std::ranges::binary_search(members, id, {}, get_member_id)) continue;
      unregistered_peers_[id] = member;
    }
  }
  for (const FleetMember& member : members) unregistered_peers_.erase(get_member_id(member));
  members_ = std::move(members);
  change_time_ = get_wall_time();
}

void Fleet::add_unregistered_peer(const FleetMember& peer) {
  const std::scoped_lock lock(mutex_);
  if (!std::ranges::binary_search(members_, get_member_id(peer), {}, get_member_id))
    unregistered_peers_[get_member_id(peer)] = peer;
}

void Fleet::remove_unregistered_peer(GatewayId gateway_id) {
  const std::scoped_lock lock(mutex_);
  unregistered_peers_.erase(gateway_id);
}

std::vector<FleetMember> Fleet::get_unregistered_peers() const {
  const std::scoped_lock lock(mutex_);
  std::vector<FleetMember> peers;
  peers.reserve(unregistered_peers_.size());
  for (const auto& [gateway_id, peer] : unregistered_peers_) peers.push_back(peer);
  return peers;
}

std::vector<FleetMember> Fleet::get_serving_members() const {
  const std::scoped_lock lock(mutex_);
  std::vector<FleetMember> members = members_;
  for (const auto& [gateway_id, peer] : unregistered_peers_) members.push_back(peer);
  std::ranges::sort(members, {}, get_member_id);
  return members;
}

void Fleet::set_current(bool is_current) {
  is_current_ = is_current;
  if (is_current) is_complete_ = true;
}

void Fleet::set_policy_replica_ids(std::set<GatewayId> ids) {
  const std::scoped_lock lock(mutex_);
  policy_replica_ids_ = std::move(ids);
}

std::set<GatewayId> Fleet::get_policy_replica_ids() const {
  const std::scoped_lock lock(mutex_);
  return policy_replica_ids_;
}

std::vector<FleetMember> Fleet::get_members() const {
  const std::scoped_lock lock(mutex_);
  return members_;
}

std::size_t Fleet::get_member_count() const {
  const std::scoped_lock lock(mutex_);
  return members_.size();
}

bool Fleet::has_member(GatewayId gateway_id) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::binary_search(members_, gateway_id, {}, get_member_id);
}

std::optional<FleetMember> Fleet::find_member(GatewayId gateway_id) const {
  const std::scoped_lock lock(mutex_);
  const auto members = std::ranges::equal_range(members_, gateway_id, {}, get_member_id);
  return members.empty() ? std::nullopt : std::optional(members.front());
}

WallTime Fleet::get_change_time() const {
  const std::scoped_lock lock(mutex_);
  return change_time_;
}

std::vector<FleetMember> Fleet::sample_peers(std::size_t max_count) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::uint32_t> indexes(members_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::shuffle(indexes, std::minstd_rand(generate_random<std::uint32_t>()));
  std::vector<FleetMember> sample;
  for (const std::uint32_t index : indexes) {
    if (sample.size() == max_count) break;
    if (get_member_id(members_[index]) != get_local_id()) sample.push_back(members_[index]);
  }
  return sample;
}

bool call_any_member(std::vector<FleetMember> members, const MemberCall& call) {
  std::ranges::shuffle(members, std::minstd_rand(generate_random<std::uint32_t>()));
  std::span remaining(members);
  for (std::size_t batch_size = 1; !remaining.empty(); batch_size *= kBatchGrowthFactor) {
    const std::span batch = remaining.first(std::min(batch_size, remaining.size()));
    if (call_members(batch, call) > 0) return true;
    remaining = remaining.subspan(batch.size());
  }
  return false;
}

}  // namespace vuora
