#include "gateway/gateway_node.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "core/base/overloaded.h"
#include "core/protocol/hex.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// A snapshot takes time on every worker thread, so a flood of requests must not set its rate.
constexpr Duration kMinSnapshotInterval = 10ms;
constexpr Duration kMemberSaveInterval = 200ms;

LedgerServiceConfig create_ledger_config(const GatewayConfig& config, const Fleet& fleet, LedgerPusher& pusher) {
  LedgerServiceConfig ledger{.gateway_id = config.core.gateway_id,
                             .slot_count = config.core.get_max_connections(),
                             .data_directory = config.data_directory,
                             .archive = config.archive,
                             .log_retention = std::chrono::days{config.log_retention_days},
                             .client_address = config.client.get_advertised_address(),
                             .copy_urgent_entries = std::bind_front(&LedgerPusher::queue_entries, &pusher)};
  ledger.list_gateway_ids = [&fleet, directory = config.data_directory, has_etcd = !config.etcd.endpoints.empty()] {
    std::set<GatewayId> ids = has_etcd ? read_ledger_peer_ids(directory) : std::set<GatewayId>{};
    for (const FleetMember& member : fleet.get_members()) ids.insert(member.addresses.gateway_id);
    return ids;
  };
  if (config.archive_retention_days > 0) ledger.archive_retention = std::chrono::days{config.archive_retention_days};
  return ledger;
}

DataPlaneConfig create_data_plane_config(const GatewayConfig& config, const TracerFactory& create_tracer,
                                         ConnectionEventSink& event_sink) {
  GatewayCoreConfig core = config.core;
  core.event_sink = &event_sink;
  core.read_wall_time = get_wall_time;
  if (core.shard_count == 0) core.shard_count = choose_shard_count(core.scheduler.uplink_rate, core.max_sessions);
  if (core.handshake_budget.core_count == 0) core.handshake_budget.core_count = choose_handshake_core_count();
  return {.core = core,
          .desktop_bind_address = resolve_address(config.desktop.bind_address),
          .client_bind_address = resolve_address(config.client.bind_address),
          .dscp = config.dscp,
          .browser_certificate = config.browser_certificate,
          .browser_transport = config.browser_transport,
          .create_tracer = create_tracer};
}

/// The API issues session tokens, so it needs a bearer token even on loopback.
HttpServerConfig prepare_admin_config(const GatewayConfig& config) {
  HttpServerConfig admin = config.admin;
  admin.token_file = config.get_admin_token_file();
  if (config.admin.token_file.empty() && !exists(admin.token_file)) {
    write_file_atomically(admin.token_file, format_hex(generate_random<Secret>()) + "\n");
  }
  return admin;
}

}  // namespace

GatewayNode::GatewayNode(const GatewayConfig& config, const TracerFactory& create_tracer, LogQueue& audit_output)
    : core_config_(config.core),
      audit_log_(config.core.gateway_id, audit_output),
      policy_(config.key_file),
      fleet_(config.get_local_member()),
      ledger_(create_ledger_config(config, fleet_, ledger_pusher_)),
      ledger_routes_({.archive = config.archive,
                      .data_directories = {config.data_directory},
                      .is_cancelled = [this] { return is_stopping_.load(); }},
                     config.get_local_member(), policy_, ledger_,
                     [this] { return ledger_peers_ ? ledger_peers_->list_peers() : fleet_.sample_peers(); }),
      status_service_(*this, fleet_, policy_, ledger_routes_) {
  if (config.etcd.endpoints.empty()) {
    set_members(config.gateways);
    fleet_.set_current(true);
  } else {
    directory_.emplace(config.etcd, config.get_local_member(), config.gateways, config.data_directory / "members.json");
    ledger_peers_.emplace(config, [this] {
      const LedgerHealth health = ledger_.get_health();
      return health.used_slot_count > 0 || health.log_bytes > 0;
    });
    poll_directory();
    directory_->update_cache();
    member_save_task_.emplace("vuora-members", [this] {
      directory_->update_cache();
      return kMemberSaveInterval;
    });
  }
  // A restarted or wiped gateway learns the revocations before it accepts a session.
  policy_service_.emplace(policy_, fleet_,
                          PolicyServiceConfig{config.data_directory, config.archive, directory_.has_value()});
  data_plane_.emplace(create_data_plane_config(config, create_tracer, audit_log_), policy_, ledger_.get_sink());
  {
    const std::scoped_lock lock(publication_mutex_);  // The gossip's thread publishes at once.
    has_fleet_list_ = fleet_.get_member_count() > 1;
    load_gossip_.emplace(
        fleet_, policy_, [this] { return data_plane_->get_core().get_coarse_load(get_monotonic_time()); },
        [this](LoadGossip& gossip) { publish_members(gossip); });
  }
  publish_members(*load_gossip_);
  start_servers(config);
  run_announcer_.emplace(fleet_, policy_, ledger_.get_local_run());
  if (!directory_) return;
  directory_->start_registration();
  peer_monitor_.emplace(fleet_, policy_);
}

GatewayNode::~GatewayNode() {
  is_stopping_ = true;
  // A gateway that has left etcd may never return, whereas a static list still names it.
  if (directory_) policy_service_->leave_members();
}

void GatewayNode::poll_directory() {
  if (policy_service_) policy_service_->check_shared_archive();
  if (!directory_) return;
  const bool is_connected = directory_->is_connected();
  directory_->poll_members(std::bind_front(&GatewayNode::set_members, this));
  if (!policy_.is_synchronized()) {
    fleet_.set_policy_replica_ids(directory_->get_policy_replica_ids());
  } else {
    directory_->set_policy_replica_ids(policy_.get_table().count_entries() > 0 ? policy_service_->get_member_ids()
                                                                               : std::set<GatewayId>{});
  }
  fleet_.set_current(is_connected);
  ledger_peers_->set_directory_connected(is_connected);
}

void GatewayNode::log_degradation_change() {
  const std::optional<DegradationCause> cause =
      data_plane_->get_core().get_health().find_degradation(get_monotonic_time());
  if (std::exchange(is_degradation_logged_, cause.has_value()) == cause.has_value()) return;
  if (cause) {
    spdlog::warn("the gateway is degraded by {}; its sessions move to healthy gateways", get_enum_name(*cause));
  } else {
    spdlog::info("the gateway is no longer degraded");
  }
}

void GatewayNode::reload_config(const GatewayConfig& config) {
  policy_service_->reload_key_file(config.key_file);
  if (directory_) {
    directory_->set_static_members(config.gateways);
  } else {
    // The local gateway's own addresses change only at its next start.
    std::vector<FleetMember> members = config.gateways;
    for (FleetMember& member : members) {
      if (member.addresses.gateway_id == fleet_.get_local_id()) member = fleet_.get_local_member();
    }
    set_members(members);
  }
}

GatewaySnapshot GatewayNode::take_snapshot() {
  // Concurrent requests share a snapshot that starts after all of them.
  const Timestamp request_time = get_monotonic_time();
  std::unique_lock lock(snapshot_mutex_);
  if (const Timestamp previous_time = snapshot_start_time_; previous_time <= request_time) {
    lock.unlock();
    std::this_thread::sleep_until(previous_time + kMinSnapshotInterval);
    lock.lock();
  }
  if (snapshot_start_time_ <= request_time) {
    const Timestamp start_time = get_monotonic_time();
    snapshot_ = create_snapshot();
    snapshot_start_time_ = start_time;
  }
  return snapshot_;
}

GatewaySnapshot GatewayNode::create_snapshot() {
  auto health = ledger_.get_health();
  const PolicyHealth policy_health = policy_service_->get_health();
  if (health.disk.current_error.empty()) health.disk.current_error = policy_health.disk_error;
  if (health.archive.current_error.empty()) health.archive.current_error = policy_health.database_error;
  return {.config = core_config_,
          .status = data_plane_->get_status(),
          .ledger = ledger_.get_totals(),
          .ledger_health = std::move(health),
          .member_count = fleet_.get_member_count(),
          .is_directory_connected = !directory_ || directory_->is_connected(),
          .is_policy_synchronized = policy_.is_serving(),
          .awaited_gateway_ids = policy_health.awaited_ids,
          .policy_member_ids = policy_service_->get_member_ids(),
          .policy_revision = policy_health.revision,
          .policy_entry_count = policy_.get_table().count_entries(),
          .policy_reconciliation_age = policy_health.lease_age,
          .dials = data_plane_->get_dial_counters()};
}

void GatewayNode::start_drain() {
  if (!is_draining_.exchange(true)) spdlog::info("draining {} active sessions", get_active_session_count());
  data_plane_->get_core().start_drain();
}

void GatewayNode::set_members(const std::vector<FleetMember>& members) {
  const bool had_peers = fleet_.get_member_count() > 1;
  fleet_.set_members(members, directory_.has_value());
  if (ledger_peers_) ledger_peers_->add_members(fleet_.get_members());
  if (member_save_task_) member_save_task_->request_iteration();
  if (!had_peers && members.empty()) return;
  spdlog::info("the fleet has {} gateways", fleet_.get_member_count());
  if (!load_gossip_) return;
  has_fleet_list_ = true;
  publish_members(*load_gossip_);
}

void GatewayNode::publish_members(LoadGossip& gossip) {
  const std::scoped_lock lock(publication_mutex_);
  if (has_fleet_list_) data_plane_->get_core().set_membership(gossip.list_entries());
}

void GatewayNode::start_servers(const GatewayConfig& config) {
  const Overloaded peer_handlers{
      [this](const PolicyCall& call) { return policy_service_->handle_call(call); },
      [this](const UploadRequest& request) {
        return PeerReply{.upload = ledger_routes_.handle_upload_request(request)};
      },
      [this](const LedgerPush& push) {
        if (push.run) {
          ledger_.add_peer_run(*push.run);
          return PeerReply{};
        }
        return PeerReply{.error = ledger_.store_peer_entries(push.entries) ? "" : "its ledger's backlog is full"};
      },
      [this](const MirrorUpdate& update) {
        ledger_.store_mirror_update(update);
        return PeerReply{};
      },
      [this](const LoadExchange& exchange) {
        return PeerReply{.load_changes = load_gossip_->handle_exchange(exchange)};
      },
      [this](const GatewayRequest& request) { return status_service_.handle_request(request); }};
  peer_server_.emplace(config.peer.bind_address, config.core.gateway_id, policy_,
                       [peer_handlers](const PeerRequest& request) { return std::visit(peer_handlers, request); });

  enforcer_guard_ =
      policy_service_->start_serving([this](std::optional<SessionId> id) { data_plane_->check_access(id); });

  HttpRoutes routes = status_service_.create_monitoring_routes(is_loopback_address(config.admin.bind_address));
  routes.merge(status_service_.create_status_routes());
  routes.merge(ledger_routes_.create_routes());
  const auto has_session = [this](SessionId session_id) {
    return std::ranges::any_of(take_snapshot().status.sessions, [&](const SessionStatus& session) {
      return session.session_id == session_id && (session.is_desktop_attached || session.is_client_attached);
    });
  };
  routes.merge(session_control_.emplace(policy_, *policy_service_, audit_log_, has_session).create_routes());
  admin_server_.emplace(prepare_admin_config(config), std::move(routes));
  if (!config.metrics_bind_address.empty()) {
    metrics_server_.emplace(HttpServerConfig{config.metrics_bind_address},
                            status_service_.create_monitoring_routes(true));
  }
}

}  // namespace vuora
