#include "gateway/admin/policy_store.h"

#include <fmt/format.h>

#include <sstream>

#include "core/base/error.h"
#include "core/base/parse_number.h"
#include "core/protocol/codec.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/key_file.h"

namespace vuora {
namespace {

/// Exists once the directory has held a synchronized table, which may be empty. It lists the peers' ids.
constexpr std::string_view kMarkerFileName = "synchronized";
/// How long before this gateway's start a resumption token may have been issued. It covers the reboot of a host.
constexpr Duration kMaxResumptionAge = 5min;
/// Each step of the expiry horizon rewrites every bucket in the fleet.
constexpr Duration kPolicyExpiryInterval = 1h;

struct BucketFile {
  std::uint64_t digest = 0;  // Serves as the checksum.
  std::vector<PolicyEntry> entries;
};

/// With a partial list, a gateway would not wait for the omitted peers, which may have the only copy of a revocation.
std::set<GatewayId> read_peer_ids(const std::filesystem::path& path) {
  const std::string message = path.string() + " is not a line of gateway ids; delete it to catch up as a new gateway";
  std::istringstream words(read_file(path));
  if (!words.view().ends_with('\n')) throw InputError(message);
  std::set<GatewayId> ids;
  for (std::string word; words >> word;) {
    const std::optional<GatewayId> id = parse_number<GatewayId>(word);
    if (!id) throw InputError(message);
    ids.insert(*id);
  }
  return ids;
}

}  // namespace

PolicyStore::PolicyStore(const std::filesystem::path& key_file, std::filesystem::path directory)
    : directory_(std::move(directory)),
      start_time_(get_wall_time()),
      monotonic_start_time_(get_monotonic_time()),
      next_expiry_time_(monotonic_start_time_ + PolicyTable::kSessionRetention) {
  load_key_file(key_file);
  create_directories_durably(directory_);
  for (std::size_t index = 0; index < PolicyTable::kBucketCount; ++index) load_bucket(index);
  if (!exists(directory_ / kMarkerFileName)) return;
  saved_peer_ids_ = previous_peer_ids_ = read_peer_ids(directory_ / kMarkerFileName);
}

std::optional<ClusterKey> PolicyStore::find_key(std::uint32_t key_id) const {
  // A retired key still completes the handshake, so that the endpoint can be told why it is refused.
  const std::shared_lock lock(mutex_);
  const KeyState* state = find_key_state(key_states_, key_id);
  return state != nullptr ? std::optional(state->key) : std::nullopt;
}

AccessDecision PolicyStore::check_claims(const TokenClaims& claims) const {
  // A desktop closes for good when it learns of an end or a revocation, so a session that resumes has been told of
  // none. Serving it is then as safe as on a gateway that lost contact with the fleet without a restart.
  const bool is_synchronized = is_synchronized_;
  if (!is_synchronized && claims.admission_time < start_time_ - kMaxResumptionAge) {
    return {.refusal = CloseReason::gateway_not_ready};
  }
  record_issue_time(claims.session_id, claims.issue_time);
  const WallTime now = get_wall_time();
  const std::shared_lock lock(mutex_);
  AccessDecision decision = decide_access(claims, key_states_, table_, now);
  decision.is_policy_current = is_synchronized;
  if (!is_synchronized || decision.refusal) return decision;
  // A gateway that has lost the rotation would serve the session beyond its key's retirement.
  if (find_key_state(key_states_, claims.key_id)->retirement_time == WallTime::max()) decision.admission_time = now;
  return decision;
}

void PolicyStore::record_issue_time(SessionId session_id, WallTime issue_time) const {
  std::atomic<WallTime>& max_time = max_issue_times_[session_id % kIssueTimeSlotCount];
  for (WallTime time = max_time; time < issue_time;) {
    if (max_time.compare_exchange_weak(time, issue_time)) break;
  }
}

WallTime PolicyStore::get_max_issue_time(SessionId session_id) const {
  return max_issue_times_[session_id % kIssueTimeSlotCount];
}

void PolicyStore::load_key_file(const std::filesystem::path& key_file) {
  std::vector<ClusterKey> keys = read_key_file(key_file);
  const std::scoped_lock lock(mutex_);
  file_keys_ = std::move(keys);
  key_states_ = derive_key_states(file_keys_, table_);
}

std::vector<KeyState> PolicyStore::get_key_states() const {
  const std::shared_lock lock(mutex_);
  return key_states_;
}

bool PolicyStore::merge_entries(std::span<const PolicyEntry> entries) {
  bool has_changed = false;
  for (const PolicyEntry& entry : entries) {
    // Only a gateway whose clock was days ahead sends such a horizon, which would refuse every current token.
    if (entry.kind == PolicyKind::expiry_horizon && is_synchronized_ && entry.get_time() > get_wall_time()) continue;
    const std::scoped_lock lock(mutex_);  // Per entry, so that a large merge stalls no worker.
    if (!table_.merge_entry(entry, get_monotonic_time())) continue;
    has_changed = true;
    if (entry.kind == PolicyKind::key_rotation || entry.kind == PolicyKind::overlap_end) {
      key_states_ = derive_key_states(file_keys_, table_);
    }
  }
  return has_changed;
}

void PolicyStore::expire_entries() {
  const Timestamp now = get_monotonic_time();
  // It ignores a forward step since the start, which would retire a key early and for good.
  const WallTime wall_time = std::min(get_wall_time(), start_time_ + (now - monotonic_start_time_));
  std::shared_lock lock(mutex_);
  std::vector<PolicyEntry> entries = table_.propose_overlap_ends(start_time_, wall_time, now);
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kPolicyExpiryInterval;
    const WallTime hour = std::chrono::floor<std::chrono::hours>(get_wall_time());
    if (const auto horizon = table_.propose_expiry_horizon(hour, now)) entries.push_back(*horizon);
  }
  lock.unlock();
  merge_entries(entries);
}

void PolicyStore::save_table() {
  const std::scoped_lock lock(save_mutex_);
  const PolicyTable::Digests digests = get_digests();
  for (std::size_t index = 0; index < PolicyTable::kBucketCount; ++index) {
    if (digests[index] == saved_digests_[index]) continue;
    BucketFile file{.entries = copy_bucket(index)};
    file.digest = PolicyTable::compute_digest(file.entries);
    write_file_atomically(get_bucket_path(index), view_as_text(Encoder().encode_message(file)));
    saved_digests_[index] = file.digest;
  }
}

void PolicyStore::save_peer_ids(const std::set<GatewayId>& peer_ids) {
  const std::scoped_lock lock(save_mutex_);
  if (peer_ids == saved_peer_ids_) return;
  write_file_atomically(directory_ / kMarkerFileName, fmt::format("{}\n", fmt::join(peer_ids, " ")));
  saved_peer_ids_ = peer_ids;
}

PolicyTable::Digests PolicyStore::get_digests() const {
  const std::shared_lock lock(mutex_);
  return table_.get_digests();
}

WallTime PolicyStore::get_entry_time() const {
  const std::shared_lock lock(mutex_);
  return std::max(get_wall_time(), table_.get_expiry_horizon());
}

std::size_t PolicyStore::get_entry_count() const {
  const std::shared_lock lock(mutex_);
  return table_.get_entry_count();
}

std::optional<PolicyEntry> PolicyStore::find_entry(PolicyKind kind, std::uint64_t subject_id) const {
  const std::shared_lock lock(mutex_);
  const PolicyEntry* entry = table_.find_entry(kind, subject_id);
  return entry != nullptr ? std::optional(*entry) : std::nullopt;
}

bool PolicyStore::has_applied_entry(const PolicyEntry& entry) const {
  const std::shared_lock lock(mutex_);
  return table_.has_applied_entry(entry);
}

std::vector<PolicyEntry> PolicyStore::copy_bucket(std::size_t bucket_index) const {
  const std::shared_lock lock(mutex_);
  return table_.copy_bucket(bucket_index);
}

std::filesystem::path PolicyStore::get_bucket_path(std::size_t bucket_index) const {
  return directory_ / fmt::format("bucket-{:02}.v1", bucket_index);
}

void PolicyStore::load_bucket(std::size_t bucket_index) {
  const std::filesystem::path path = get_bucket_path(bucket_index);
  if (!exists(path)) return;
  const std::optional<BucketFile> file = Decoder(view_as_bytes(read_file(path))).decode_value<BucketFile>();
  if (!file || file->digest != PolicyTable::compute_digest(file->entries)) {
    throw InputError(path.string() + " is corrupt and may hold revocations; delete it to restore it from the fleet");
  }
  merge_entries(file->entries);
  saved_digests_[bucket_index] = file->digest;
}

}  // namespace vuora
