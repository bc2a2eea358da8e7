#include "gateway/admin/policy_store.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <functional>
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
constexpr std::string_view kFormerPeersFileName = "former_peers.v1";
/// A missing or damaged file matches no archive.
constexpr std::string_view kFingerprintsFileName = "archive_fingerprints.v1";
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

std::uint64_t read_parent_device(const std::filesystem::path& path) {
  const std::string parent = absolute(path).parent_path();
  struct stat status{};
  check_system_call(::stat(parent.c_str(), &status), parent);
  return status.st_dev;
}

void store_max_time(std::atomic<WallTime>& max_time, WallTime new_time) {
  for (WallTime time = max_time; time < new_time;) {
    if (max_time.compare_exchange_weak(time, new_time)) break;
  }
}

}  // namespace

PolicyStore::PolicyStore(const std::filesystem::path& key_file, std::filesystem::path directory)
    : directory_(std::move(directory)),
      start_time_(get_wall_time()),
      clock_(directory_ / "clock.v1", start_time_, get_monotonic_time()),
      issue_times_(directory_ / "issue_times.v1") {
  load_key_file(key_file);
  create_directories_durably(directory_);
  parent_device_ = read_parent_device(directory_);
  for (std::size_t index = 0; index < PolicyTable::kBucketCount; ++index) load_bucket(index);
  if (exists(directory_ / kFormerPeersFileName))
    saved_former_ids_ = previous_former_ids_ = read_peer_ids(directory_ / kFormerPeersFileName);
  if (exists(directory_ / kFingerprintsFileName)) {
    std::istringstream words(read_file(directory_ / kFingerprintsFileName));
    for (std::uint64_t fingerprint = 0; words >> fingerprint;) archive_fingerprints_.insert(fingerprint);
    saved_fingerprints_ = archive_fingerprints_;
  }
  if (!exists(directory_ / kMarkerFileName)) return;
  saved_peer_ids_ = previous_peer_ids_ = read_peer_ids(directory_ / kMarkerFileName);
}

std::optional<ClusterKey> PolicyStore::find_key(std::uint32_t key_id) const {
  // A retired key still completes the handshake, so that the endpoint can be told why it is refused.
  const std::shared_lock lock(mutex_);
  const KeyState* state = find_key_state(key_states_, key_id);
  return state != nullptr ? std::optional(state->key) : std::nullopt;
}

std::vector<ClusterKey> PolicyStore::list_keys() const {
  const std::shared_lock lock(mutex_);
  std::vector<ClusterKey> keys(key_states_.size());
  std::ranges::transform(key_states_, keys.begin(), &KeyState::key);
  return keys;
}

AccessDecision PolicyStore::check_claims(const TokenClaims& claims) const {
  // A desktop closes for good when it learns of an end or a revocation, so a session that resumes has been told of
  // none. Serving it is then as safe as on a gateway that lost contact with the fleet without a restart.
  const bool is_synchronized = is_synchronized_;
  if (!is_synchronized && claims.admission_time < start_time_ - kMaxResumptionAge) {
    return {.refusal = CloseReason::gateway_not_ready};
  }
  // Release 0.2.0 renews a token without a version by deriving one from its first issue time.
  const PolicyVersion version = get_policy_version(claims);
  const WallTime version_time{Duration{std::min(version.end_time_ns, INT64_MAX - 1) + 1}};
  const WallTime issue_time =
      is_derived_from_issue_time(version) ? std::max(claims.issue_time, version_time) : claims.issue_time;
  const WallTime now = get_wall_time();
  std::shared_lock lock(mutex_);
  AccessDecision decision = decide_access(claims, key_states_, table_, now);
  decision.is_policy_current = is_synchronized;
  decision.admits_new_connection = !is_isolated_ || claims.admission_time >= now - kMaxResumptionAge;
  const KeyState* key = find_key_state(key_states_, claims.key_id);
  if (key == nullptr || key->is_retired(now)) return decision;
  // The overlap of a rotation from a fast clock ends by running time, before `retirement_time`.
  if (key->retirement_deadline != kNever && !decision.refusal) {
    const WallTime time = key->estimate_retirement_time(now, get_monotonic_time());
    if (time < claims.expiry_time) decision.remaining_key_lifetime = time - now;
  }
  // A gateway that has lost the rotation would serve the session beyond its key's retirement.
  if (is_synchronized && !decision.refusal && key->retirement_time == WallTime::max()) decision.admission_time = now;
  lock.unlock();
  const std::size_t slot_index = claims.session_id % kIssueTimeSlotCount;
  store_max_time(max_issue_times_[slot_index], issue_time);
  if (is_derived_from_issue_time(version)) store_max_time(max_offline_issue_times_[slot_index], version_time);
  if (issue_time > now + 1s) issue_times_.record_time(claims.session_id, issue_time);
  return decision;
}

void PolicyStore::record_issue_time(SessionId session_id, WallTime issue_time) const {
  issue_times_.record_time(session_id, issue_time);
}

std::vector<PolicyEntry> PolicyStore::raise_entries(std::span<const PolicyEntry> entries, WallTime min_time) const {
  std::vector<PolicyEntry> raised_entries;
  for (const PolicyEntry& entry : entries) {
    const WallTime time = std::max(min_time, compute_min_time(entry));
    if (time > entry.get_time()) raised_entries.emplace_back(entry).time_ns = time.time_since_epoch().count();
  }
  return raised_entries;
}

std::vector<PolicyEntry> PolicyStore::raise_applied_entries(std::span<const PolicyEntry> entries) const {
  std::shared_lock lock(mutex_);
  const WallTime horizon = table_.get_expiry_horizon();
  lock.unlock();
  std::vector<PolicyEntry> raised_entries;
  for (const PolicyEntry& entry : entries) {
    if (!entry.is_session_entry()) continue;
    const WallTime time =
        entry.kind == PolicyKind::session_revocation
            ? compute_min_time(entry)
            : std::max(horizon, max_offline_issue_times_[entry.subject_id % kIssueTimeSlotCount].load());
    if (time > entry.get_time()) raised_entries.emplace_back(entry).time_ns = time.time_since_epoch().count();
  }
  return raised_entries;
}

WallTime PolicyStore::compute_min_time(const PolicyEntry& entry) const {
  const WallTime logged_time = issue_times_.get_max_time(entry.subject_id);
  const std::shared_lock lock(mutex_);
  WallTime time;
  if (entry.kind == PolicyKind::key_rotation) {
    for (const KeyState& state : key_states_) {
      if (state.rotation_time && state.key.key_id != entry.subject_id)
        time = std::max(time, *state.rotation_time + 1ns);
    }
  } else if (entry.is_session_entry()) {
    time = std::max(
        {logged_time, max_issue_times_[entry.subject_id % kIssueTimeSlotCount].load(), table_.get_expiry_horizon()});
    for (const PolicyKind kind : {PolicyKind::session_weight, PolicyKind::session_end}) {
      const PolicyEntry* other = table_.find_entry(kind, entry.subject_id);
      if (other != nullptr && *other != entry) time = std::max(time, other->get_time() + 1ns);
    }
  }
  return time;
}

void PolicyStore::load_key_file(const std::filesystem::path& key_file) {
  std::vector<ClusterKey> keys = read_key_file(key_file);
  const std::scoped_lock lock(mutex_);
  for (const ClusterKey& key : file_keys_) removed_secrets_.insert(key.secret);
  for (const ClusterKey& key : keys) removed_secrets_.erase(key.secret);
  file_keys_ = std::move(keys);
  key_states_ = derive_key_states(file_keys_, table_);
}

std::vector<KeyState> PolicyStore::get_key_states() const {
  const std::shared_lock lock(mutex_);
  return key_states_;
}

std::set<Secret> PolicyStore::list_removed_secrets() const {
  const std::shared_lock lock(mutex_);
  return removed_secrets_;
}

bool PolicyStore::merge_entries(std::span<const PolicyEntry> entries) {
  bool has_changed = false;
  for (const PolicyEntry& entry : entries) {
    // Only a gateway whose clock was days ahead sends such a horizon, which would refuse every current token.
    if (entry.kind == PolicyKind::expiry_horizon && is_synchronized_ && entry.get_time() > get_wall_time()) continue;
    has_changed = merge_entry(entry, std::nullopt) || has_changed;
  }
  return has_changed;
}

bool PolicyStore::merge_entry(const PolicyEntry& entry, std::optional<Timestamp> merge_time) {
  const Timestamp now = get_monotonic_time();
  const std::scoped_lock lock(mutex_);  // Per entry, so that a large merge stalls no worker.
  if (!table_.merge_entry(entry, merge_time.value_or(now))) return false;
  if (entry.is_session_entry() && !merge_time) clock_.record_merge(entry.get_time(), now);
  if (entry.kind == PolicyKind::key_rotation && !merge_time) clock_.record_rotation(entry.subject_id, now);
  if (entry.is_session_entry() || entry.kind == PolicyKind::key_rotation) {
    latest_changes_[PolicyTable::get_bucket_index(entry.kind, entry.subject_id)] = entry;
  }
  if (entry.kind == PolicyKind::key_rotation || entry.kind == PolicyKind::overlap_end) {
    key_states_ = derive_key_states(file_keys_, table_);
  }
  return true;
}

void PolicyStore::expire_entries(std::optional<WallTime> peer_time) {
  const Timestamp now = get_monotonic_time();
  // A forward step must not retire a key early and for good.
  const WallTime wall_time = clock_.limit_wall_time(get_wall_time(), now);
  std::shared_lock lock(mutex_);
  // The host may have booted with a wrong clock, so an end needs a peer's clock too, if there is one.
  std::vector<PolicyEntry> entries = table_.propose_overlap_ends(
      is_synchronized_ ? WallTime{} : start_time_, std::min(wall_time, peer_time.value_or(wall_time)), now);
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

void PolicyStore::save_peer_ids(const std::set<GatewayId>& peer_ids, const std::set<GatewayId>& former_peer_ids) {
  const std::scoped_lock lock(save_mutex_);
  const auto save_ids = [this](std::string_view file_name, const std::set<GatewayId>& ids, auto& saved_ids) {
    if (ids == saved_ids) return;
    write_file_atomically(directory_ / file_name, fmt::format("{}\n", fmt::join(ids, " ")));
    saved_ids = ids;
  };
  save_ids(kFormerPeersFileName, former_peer_ids, saved_former_ids_);
  save_ids(kMarkerFileName, peer_ids, saved_peer_ids_);
}

void PolicyStore::recreate_directory() {
  const std::scoped_lock lock(save_mutex_);
  if (exists(saved_peer_ids_ ? directory_ / kMarkerFileName : directory_)) return;
  if (read_parent_device(directory_) != parent_device_)
    throw std::runtime_error("the file system of " + directory_.string() + " is not mounted");
  create_directories_durably(directory_);
  saved_digests_ = {};
  saved_peer_ids_.reset();
  saved_former_ids_.clear();
  saved_fingerprints_.clear();
}

void PolicyStore::save_times() {
  const std::scoped_lock lock(save_mutex_);
  issue_times_.save_times(clock_.limit_wall_time(get_wall_time(), get_monotonic_time()));
  clock_.save_state(get_monotonic_time());
}

void PolicyStore::set_archive_fingerprints(std::set<std::uint64_t> fingerprints) {
  const std::scoped_lock lock(mutex_);
  archive_fingerprints_ = std::move(fingerprints);
}

bool PolicyStore::has_archive_fingerprints(const std::set<std::uint64_t>& fingerprints) const {
  const std::shared_lock lock(mutex_);
  return std::ranges::includes(archive_fingerprints_, fingerprints);
}

void PolicyStore::save_archive_fingerprints() {
  const std::scoped_lock save_lock(save_mutex_);
  std::shared_lock lock(mutex_);
  std::set<std::uint64_t> fingerprints = archive_fingerprints_;
  lock.unlock();
  if (fingerprints == saved_fingerprints_) return;
  write_file_atomically(directory_ / kFingerprintsFileName, fmt::format("{}\n", fmt::join(fingerprints, " ")));
  saved_fingerprints_ = std::move(fingerprints);
}

PolicyTable::Digests PolicyStore::get_digests() const {
  const std::shared_lock lock(mutex_);
  return table_.get_digests();
}

WallTime PolicyStore::get_entry_time() const {
  const std::shared_lock lock(mutex_);
  return std::max(get_wall_time(), table_.get_expiry_horizon());
}

WallTime PolicyStore::get_unstepped_time() const { return clock_.get_unstepped_time(get_monotonic_time()); }

std::size_t PolicyStore::get_entry_count() const {
  const std::shared_lock lock(mutex_);
  return table_.get_entry_count();
}

std::optional<PolicyEntry> PolicyStore::find_entry(PolicyKind kind, std::uint64_t subject_id) const {
  const std::shared_lock lock(mutex_);
  const PolicyEntry* entry = table_.find_entry(kind, subject_id);
  return entry != nullptr ? std::optional(*entry) : std::nullopt;
}

Duration PolicyStore::get_entry_age(const PolicyEntry& entry) const {
  const std::shared_lock lock(mutex_);
  const std::optional<Timestamp> merge_time = table_.find_merge_time(entry);
  return merge_time ? get_monotonic_time() - *merge_time : Duration{};
}

bool PolicyStore::has_applied_entries(std::span<const PolicyEntry> entries) const {
  const std::shared_lock lock(mutex_);
  return std::ranges::all_of(entries, std::bind_front(&PolicyTable::has_applied_entry, &table_));
}

std::vector<PolicyEntry> PolicyStore::list_latest_changes() const {
  const std::shared_lock lock(mutex_);
  std::vector<PolicyEntry> changes;
  for (const auto& [index, entry] : latest_changes_) changes.emplace_back(entry).secret.reset();
  return changes;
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
  std::optional<BucketFile> file = Decoder(view_as_bytes(read_file(path))).decode_value<BucketFile>();
  if (!file || file->digest != PolicyTable::compute_digest(file->entries)) {
    throw InputError(path.string() + " is corrupt and may hold revocations; delete it to restore it from the fleet");
  }
  std::ranges::sort(file->entries, {}, &PolicyEntry::time_ns);
  for (const PolicyEntry& entry : file->entries) {
    std::optional<Timestamp> merge_time;
    if (entry.is_session_entry()) merge_time = clock_.find_merge_time(entry.get_time());
    // The fallback keeps an old rotation out of the clock's file.
    if (entry.kind == PolicyKind::key_rotation)
      merge_time = clock_.find_rotation_time(entry.subject_id).value_or(get_monotonic_time());
    merge_entry(entry, merge_time);
  }
  saved_digests_[bucket_index] = file->digest;
}

}  // namespace vuora
