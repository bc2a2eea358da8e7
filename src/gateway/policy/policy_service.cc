#include "gateway/policy/policy_service.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "core/base/error.h"
#include "gateway/archive/gateway_retirement.h"
#include "gateway/archive/session_events.h"
#include "gateway/archive/sql_archive.h"
#include "gateway/policy/legacy_policy.h"
#include "platform/http/http_types.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// A silent gateway occupies a thread for its 1 s timeout.
constexpr std::size_t kMaxPeerCallThreadCount = 128;
constexpr Duration kMaxStartDuration = 3s;
constexpr Duration kMaxFirstStartDuration = 15s;
constexpr Duration kRetirementTimeout = 10s;
constexpr Duration kLeaveTimeout = 2s;
constexpr Duration kObservedEntryTimeout = 1s;
constexpr Duration kMissedChangeTimeout = 2s;
constexpr Duration kBlockedOperationTimeout = 10s;
constexpr Duration kFileCheckInterval = 1s;
/// For more sessions, one check of all connections costs the workers less.
constexpr std::size_t kMaxEnforcedSessionCount = 64;
/// Exists once the log has the table of an earlier release, whose files stay for a rollback.
constexpr std::string_view kImportMarkerPath = "policy/imported";

constexpr std::string_view kSeparateArchiveMessage =
    "another gateway of this fleet has a different SQLite archive, but all gateways must share one database. On "
    "several hosts, set `archive` to one postgresql:// URI on every gateway, start them, and run `vuora archive copy` "
    "on each host";

}  // namespace

PolicyService::PolicyService(PolicyStore& policy, const Fleet& fleet, PolicyServiceConfig config)
    : policy_(policy),
      fleet_(fleet),
      config_(std::move(config)),
      sqlite_file_id_(compute_sqlite_file_id(config_.archive)),
      start_time_(get_monotonic_time()),
      file_(config_.data_directory, fleet.get_local_member().peer_address),
      database_(get_policy_location(config_.archive), [this] { return is_stopping_.load(); }),
      node_({fleet.get_local_id(), fleet.get_local_member().peer_address}, policy.get_table(), *this),
      peer_queue_("policy-peer", kMaxPeerCallThreadCount) {
  HostMark::remove_stale_marks();
  const MarkedState loaded = file_.load_log([this](const LogUpdate& update) { node_.load_update(update); });
  node_.finish_loading(loaded.state, loaded.tick_time);
  policy_.update_key_states(node_.get_replica().get_tick_time());
  if (!file_.is_intact()) node_.request_disk_snapshot();
  import_legacy_files();
  handle_timer();
  timer_task_.emplace("vuora-policy", [this] {
    handle_timer();
    return PolicyNode::kTimerInterval;
  });
  std::unique_lock lock(mutex_);
  // A distant database needs longer for a new log. No peer waits for a gateway that is alone.
  const bool starts_log = fleet_.get_member_count() == 1 && node_.get_replica().get_position().is_empty();
  update_condition_.wait_for(lock, starts_log ? kMaxFirstStartDuration : kMaxStartDuration, [this] {
    return policy_.is_serving() || node_.get_replica().is_idle() ||
           (node_.get_replica().has_database_failed() && fleet_.get_member_count() == 1);
  });
  if (has_separate_archive_) {
    is_stopping_ = true;
    throw InputError(std::string(kSeparateArchiveMessage));
  }
  if (policy_.is_serving()) return;
  spdlog::info("new sessions are refused until the policy log is current; no answer yet from gateways [{}]",
               fmt::join(node_.list_awaited_ids(), ", "));
}

PolicyService::~PolicyService() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
}

std::shared_ptr<void> PolicyService::start_serving(PolicyEnforcer enforce_policy) {
  const auto set_enforcer = [this](PolicyEnforcer enforcer) {
    const std::scoped_lock lock(enforcer_mutex_);
    enforce_policy_ = std::move(enforcer);
  };
  set_enforcer(std::move(enforce_policy));
  update_node([this] { node_.set_joining(true); });
  timer_task_->request_iteration();
  return {nullptr, [set_enforcer](void*) { set_enforcer({}); }};
}

void PolicyService::leave_members() {
  update_node([this] { node_.set_joining(false); });
  // A gateway that is not a member yet may be about to become one.
  if (!policy_.is_serving() || get_member_ids() == std::set{fleet_.get_local_id()}) return;
  const Timestamp deadline = get_monotonic_time() + kLeaveTimeout;
  submit_change(MemberRetirement{fleet_.get_local_id()}).wait_until(deadline);
  // Until the next block, the others need this gateway for the previous members' majority.
  std::unique_lock lock(mutex_);
  update_condition_.wait_until(lock, deadline, [this] { return !node_.get_replica().get_settings().previous_members; });
}

void PolicyService::check_shared_archive() {
  if (has_separate_archive_) throw InputError(std::string(kSeparateArchiveMessage));
}

void PolicyService::update_node(const std::function<void()>& operation) {
  const std::scoped_lock lock(mutex_);
  if (is_stopping_) return;
  operation();
  policy_.set_serving_deadline(has_separate_archive_ ? Timestamp::min() : node_.get_serving_deadline());
  update_condition_.notify_all();
}

void PolicyService::handle_timer() {
  update_node([this] {
    update_fleet();
    node_.import_entries(policy_.take_observed_entries(), false);
    node_.handle_timer();
    const bool is_serving = get_monotonic_time() < node_.get_serving_deadline();
    if (policy_.is_synchronized() && std::exchange(was_serving_, is_serving) && !is_serving)
      spdlog::warn("new sessions are refused until the archive or a majority of the gateways answers");
    if (get_monotonic_time() < file_check_time_) return;
    file_check_time_ = kNever;
    const bool has_imported = has_legacy_import_ && has_read_legacy_rows_ && is_serving;
    disk_queue_.post_task([this, has_imported] {
      const bool is_intact = file_.is_intact();
      const bool is_marked = has_imported && run_operation(disk_state_, [this] {
                               write_file_atomically(config_.data_directory / kImportMarkerPath, "");
                             });
      update_node([&] {
        if (!is_intact) node_.request_disk_snapshot();
        if (is_marked) has_legacy_import_ = false;
        file_check_time_ = get_monotonic_time() + kFileCheckInterval;
      });
    });
  });
}

void PolicyService::update_fleet() {
  // Only a gateway without a log depends on the earlier fleet.
  std::set<GatewayId> replica_ids;
  if (node_.get_replica().get_position().is_empty()) {
    replica_ids = fleet_.get_policy_replica_ids();
    node_.set_has_earlier_decisions(!replica_ids.empty() || has_unreadable_legacy_rows_);
    replica_ids.insert(legacy_peer_ids_.begin(), legacy_peer_ids_.end());
  }
  const std::tuple version(fleet_.get_change_time(), fleet_.is_complete(), replica_ids);
  if (std::exchange(fleet_version_, version) == version) return;
  std::vector<PolicyMember> members;
  for (const FleetMember& member : fleet_.get_members()) {
    members.push_back({member.addresses.gateway_id, member.peer_address});
    replica_ids.erase(member.addresses.gateway_id);
  }
  for (const GatewayId id : replica_ids) members.push_back({id});
  node_.set_fleet(std::move(members), std::get<bool>(version));
}

Timestamp PolicyService::get_time() const { return get_monotonic_time(); }
WallTime PolicyService::get_wall_time() const { return vuora::get_wall_time(); }
std::uint64_t PolicyService::generate_number() { return generate_random<std::uint64_t>(); }

bool PolicyService::run_operation(OperationState& state, const std::function<void()>& operation) {
  std::unique_lock lock(mutex_);
  state.start_time = get_monotonic_time();
  lock.unlock();
  std::string error_text;
  const bool has_succeeded = state.health.run_operation([&] {
    try {
      operation();
    } catch (const std::exception& error) {
      error_text = error.what();
      if (!is_stopping_) throw;
    }
  });
  lock.lock();
  state.start_time = kNever;
  state.error = std::move(error_text);
  return has_succeeded;
}

std::string PolicyService::OperationState::describe_error() const {
  return start_time < get_monotonic_time() - kBlockedOperationTimeout ? "an access to the policy log is blocked"
                                                                      : error;
}

void PolicyService::call_database(DatabaseRequest request, std::function<void(std::optional<DatabaseReply>)> callback) {
  database_queue_.post_task(
      [this, request = std::move(request), callback = std::move(callback), needs_legacy_rows = !has_read_legacy_rows_] {
        std::optional<DatabaseReply> reply;
        const bool has_succeeded = run_operation(database_state_, [&] {
          if (needs_legacy_rows) import_legacy_rows();
          reply = database_.handle_request(request, policy_.list_file_keys());
        });
        if (!has_succeeded) database_.close_connection();
        update_node([&] { callback(std::move(reply)); });
      });
}

void PolicyService::import_legacy_files() {
  const PolicyReplica& replica = node_.get_replica();
  const bool has_joined = !replica.get_position().is_empty() && replica.get_settings().importing_ids.empty();
  LegacyPolicy legacy;
  if (!has_joined || !exists(config_.data_directory / kImportMarkerPath))
    legacy = read_legacy_files(config_.data_directory / "policy", get_wall_time());
  has_legacy_import_ = !legacy.entries.empty();
  has_read_legacy_rows_ = has_joined && !has_legacy_import_;
  // A static list has every gateway, whereas a stopped one leaves etcd.
  if (config_.has_directory) legacy_peer_ids_ = std::move(legacy.peer_ids);
  node_.import_entries(std::move(legacy.entries), true);
}

void PolicyService::import_legacy_rows() {
  LegacyPolicy legacy;
  if (is_postgres_uri(config_.archive)) {
    legacy = read_legacy_rows(database_.get_connection(), policy_.list_file_keys());
  } else if (std::filesystem::exists(config_.archive)) {
    const auto connection =
        open_sql_connection(config_.archive, {.is_cancelled = [this] { return is_stopping_.load(); }});
    legacy = read_legacy_rows(*connection, policy_.list_file_keys());
  }
  if (legacy.is_incomplete)
    spdlog::warn("the archive's policy table of an earlier release is damaged, or needs another key_file");
  update_node([&] {
    has_read_legacy_rows_ = true;
    has_unreadable_legacy_rows_ = legacy.is_incomplete;
    has_legacy_import_ = has_legacy_import_ || !legacy.entries.empty();
    node_.import_entries(std::move(legacy.entries), !legacy.is_incomplete);
    update_fleet();
  });
}

void PolicyService::write_disk(LogUpdate update, DiskState state, std::function<void(bool)> callback) {
  disk_queue_.post_task([this, update = std::move(update),
                         state = MarkedState{state, node_.get_replica().get_tick_time()},
                         callback = std::move(callback)] {
    enforce_changes();
    const bool is_written = run_operation(disk_state_, [&] { file_.write_update(update, state); });
    update_node([&] {
      if (file_.needs_compaction()) node_.request_disk_snapshot();
      callback(is_written);
    });
  });
}

void PolicyService::call_peer(const PolicyMember& peer, PolicyRequest request,
                              std::function<void(std::optional<PolicyReply>)> callback) {
  peer_queue_.post_task([this, peer, request = std::move(request), callback = std::move(callback)]() mutable {
    std::optional<PolicyReply> reply;
    try {
      reply = vuora::call_peer({{peer.gateway_id}, peer.peer_address}, policy_,
                               PolicyCall{std::move(request), sqlite_file_id_, get_monotonic_time() - start_time_})
                  .policy;
    } catch (const std::exception& error) {
      if (error.what() == kSeparateArchiveMessage) has_separate_archive_ = true;
      spdlog::debug("the policy call to gateway {} failed: {}", peer.gateway_id, error.what());
    }
    update_node([&] { callback(std::move(reply)); });
  });
}

PeerReply PolicyService::handle_call(const PolicyCall& call) {
  if (sqlite_file_id_ != 0 && call.sqlite_file_id != 0 && call.sqlite_file_id != sqlite_file_id_) {
    // The newcomer exits, so that its configuration cannot stop a running fleet.
    const bool is_older = get_monotonic_time() - start_time_ >= call.uptime;
    if (!is_older) has_separate_archive_ = true;
    throw std::runtime_error(is_older ? std::string(kSeparateArchiveMessage) : "it is about to exit");
  }
  const auto reply = std::make_shared<std::promise<PolicyReply>>();
  update_node([&] {
    node_.handle_request(call.request, [reply](PolicyReply result) { reply->set_value(std::move(result)); });
  });
  return {.policy = reply->get_future().get()};
}

void PolicyService::handle_table_change(const PolicyChanges* changes) {
  bool has_key_change = changes == nullptr;
  for (const PolicyChange& change : changes != nullptr ? std::span(*changes) : std::span<const PolicyChange>()) {
    // A tick precedes each rotation and import.
    has_key_change = has_key_change || std::holds_alternative<ClockTick>(change);
    const auto* entry = std::get_if<PolicyEntry>(&change);
    if (entry == nullptr || !entry->is_session_entry()) continue;
    const std::optional<std::int64_t> issue_time_ns = policy_.find_offline_issue_time_ns(entry->subject_id);
    if (!issue_time_ns) continue;
    changed_session_ids_.insert(entry->subject_id);
    // A token that was seen here before the end is earlier than it, even if its signer's clock was ahead.
    if (entry->kind == PolicyKind::session_end && *issue_time_ns > entry->time_ns && policy_.is_serving())
      node_.import_entries({{PolicyKind::offline_token_end, entry->subject_id, *issue_time_ns}}, false);
  }
  if (!has_key_change) return;
  has_general_change_ = true;
  policy_.update_key_states(node_.get_replica().get_tick_time());
  policy_.forget_old_sessions();
}

void PolicyService::enforce_changes() {
  std::unique_lock lock(mutex_);
  const std::set<SessionId> session_ids = std::exchange(changed_session_ids_, {});
  const bool affects_all = std::exchange(has_general_change_, false) || session_ids.size() > kMaxEnforcedSessionCount;
  lock.unlock();
  const std::scoped_lock enforcer_lock(enforcer_mutex_);
  if (!enforce_policy_) return;
  if (affects_all) return enforce_policy_(std::nullopt);
  for (const SessionId session_id : session_ids) enforce_policy_(session_id);
}

std::future<ChangeResult> PolicyService::submit_change(PolicyChange change) {
  const auto result = std::make_shared<std::promise<ChangeResult>>();
  update_node(
      [&] { node_.submit_change(std::move(change), [result](ChangeResult value) { result->set_value(value); }); });
  return result->get_future();
}

void PolicyService::commit_change(PolicyChange change) {
  const ChangeResult result = submit_change(std::move(change)).get();
  if (result == ChangeResult::confirmed) return;
  throw HttpError(
      kHttpUnavailable,
      result == ChangeResult::database_unavailable
          ? "the change is not confirmed, because the archive is unavailable: " + get_health().database_error
          : fmt::format("the change is not confirmed, because no majority of gateways [{}] has stored it; "
                        "they must run this release with the same `archive`. Only for a gateway that is lost, run "
                        "`vuora gateway retire ID --force`",
                        fmt::join(get_member_ids(), ", ")));
}

std::set<GatewayId> PolicyService::force_term(std::optional<GatewayId> retired_id) {
  const auto result = std::make_shared<std::promise<std::optional<std::set<GatewayId>>>>();
  update_node([&] { node_.force_term(retired_id, [result](const auto& ids) { result->set_value(ids); }); });
  if (const std::optional<std::set<GatewayId>> omitted_ids = result->get_future().get()) return *omitted_ids;
  throw HttpError(kHttpUnavailable,
                  "the archive has not stored the new set of gateways: " + get_health().database_error);
}

void PolicyService::retire_gateway(GatewayId gateway_id, bool is_forced) {
  std::vector<FleetMember> peers = fleet_.get_serving_members();
  std::ranges::move(list_members(), std::back_inserter(peers));
  std::erase_if(peers, [&](const FleetMember& peer) { return peer.addresses.gateway_id != gateway_id; });
  const auto request_status = [this](const FleetMember& peer) { vuora::call_peer(peer, policy_, GatewayRequest{}); };
  if (gateway_id == fleet_.get_local_id() || call_members(peers, request_status) > 0)
    throw InputError(fmt::format("gateway {} is running, and would join again; stop it first", gateway_id));

  if (get_member_ids().contains(gateway_id)) {
    if (is_forced) {
      force_term(gateway_id);
    } else {
      commit_change(MemberRetirement{gateway_id});
    }
  }
  try {
    SqlArchive archive(config_.archive, {.is_writer = true, .timeout = kRetirementTimeout});
    const ProgressByGateway progress = archive.read_progress();
    if (peers.empty() && !progress.contains(gateway_id))
      throw HttpError(kHttpNotFound, fmt::format("gateway {} is not in the fleet, nor in the archive", gateway_id));
    // A run's number is its start time, unless a clock was wrong.
    const auto time_ns = static_cast<std::uint64_t>(get_wall_time().time_since_epoch().count());
    write_retirement(archive.get_connection(), gateway_id,
                     progress.contains(gateway_id) ? std::max(time_ns, progress.at(gateway_id).run_number) : time_ns);
    end_abandoned_epochs(archive.get_connection(), gateway_id);
  } catch (const ArchiveError& error) {
    throw HttpError(kHttpUnavailable, error.what());
  }
}

std::set<GatewayId> PolicyService::accept_log() {
  std::set<GatewayId> omitted_ids = force_term(std::nullopt);
  std::unique_lock lock(mutex_);
  update_condition_.wait_for(lock, PolicyProposer::kChangeTimeout, [this] { return policy_.is_serving(); });
  return omitted_ids;
}

void PolicyService::wait_for_missed_changes() {
  std::unique_lock lock(mutex_);
  if (!policy_.is_synchronized()) return;
  if (update_condition_.wait_for(lock, kMissedChangeTimeout, [this] { return !node_.may_have_missed_push(); })) return;
  if (!policy_.is_serving()) return;
  throw HttpError(kHttpUnavailable, "this gateway was paused, and may lack policy changes; use another gateway");
}

void PolicyService::store_observed_entries() {
  update_node([this] { node_.import_entries(policy_.take_observed_entries(), false); });
  std::unique_lock lock(mutex_);
  update_condition_.wait_for(lock, kObservedEntryTimeout, [this] {
    return node_.get_replica().pending_import.entries.empty() || node_.get_replica().has_database_failed();
  });
}

void PolicyService::reload_key_file(const std::filesystem::path& key_file) {
  policy_.load_key_file(key_file);
  update_node([this] { policy_.update_key_states(node_.get_replica().get_tick_time()); });
}

PolicyHealth PolicyService::get_health() {
  const std::scoped_lock lock(mutex_);
  const PolicyReplica& replica = node_.get_replica();
  return {.disk_error = disk_state_.describe_error(),
          .database_error = database_state_.describe_error(),
          .awaited_ids = node_.list_awaited_ids(),
          .revision = replica.get_position().revision,
          .lease_age = get_monotonic_time() - std::max(replica.get_lease_time(), start_time_)};
}

std::vector<FleetMember> PolicyService::list_members() {
  const std::scoped_lock lock(mutex_);
  std::vector<FleetMember> members;
  for (const PolicyMember& member : node_.get_replica().get_settings().members)
    members.push_back({{member.gateway_id}, member.peer_address});
  return members;
}

std::set<GatewayId> PolicyService::get_member_ids() {
  const std::scoped_lock lock(mutex_);
  std::set<GatewayId> ids;
  for (const PolicyMember& member : node_.get_replica().get_settings().members) ids.insert(member.gateway_id);
  return ids;
}

}  // namespace vuora
