#include "lab/simulator/simulated_gateway.h"

#include <algorithm>
#include <utility>

#include "core/session/gateway/gateway_limits.h"
#include "lab/workload/hashing.h"

namespace vuora {
namespace {

/// Independent of the machine, so that a seed repeats everywhere. Two shards exercise the state that shards share.
constexpr std::size_t kDefaultShardCount = 2;
constexpr std::size_t kDefaultCoreCount = 8;
constexpr double kHandshakeCoreFraction = 0.25;
constexpr std::size_t kUdpBufferSize = 4'000'000;
/// The limit that GatewayShard::close_sessions promises.
constexpr Duration kCloseTimeout = 1s;
constexpr Duration kShutdownPollInterval = 20ms;

GatewayCoreConfig create_core_config(const ClusterSettings& cluster, GatewayId gateway_id) {
  return {
      .gateway_id = gateway_id,
      .max_sessions = cluster.max_sessions,
      .shard_count = cluster.thread_count.value_or(
          std::min(cluster.gateway_core_count.value_or(kDefaultShardCount), kMaxShardCount)),
      .scheduler = cluster.scheduler,
      .transport = cluster.transport,
      .zone = cluster.get_zone_name(gateway_id),
      .handshake_budget = {.core_count = kHandshakeCoreFraction *
                                         static_cast<double>(cluster.gateway_core_count.value_or(kDefaultCoreCount))}};
}

}  // namespace

SimulatedGateway::SimulatedGateway(SimulationContext& context, GatewayId gateway_id, ArchiveConnector connect_archive)
    : SimulatedProcess(context, "gateway", gateway_id),
      config_(create_core_config(context.scenario.cluster, gateway_id)),
      connect_archive_(std::move(connect_archive)),
      host_(context, config_.get_max_connections()),
      ledger_timer_(context.clock, [this] { run_ledger_tasks(); }),
      shutdown_timer_(context.clock, [this] { poll_shutdown(); }) {}

void SimulatedGateway::start_process(bool wipe) {
  if (wipe) host_.wipe_host();
  const std::uint64_t seed =
      derive_seed("gateway_start", {get_context().scenario.seed, config_.gateway_id, start_count_++});
  const auto wake_urgent_task = [this] {
    constexpr Duration kUploadDuration = 20ms;  // A connection to PostgreSQL and a commit.
    ledger_timer_.set_expiry(get_context().clock.get_time() + kUploadDuration);
  };
  ledger_ = std::make_unique<Ledger>(
      LedgerConfig{.gateway_id = config_.gateway_id, .seed = seed, .wake_urgent_task = wake_urgent_task},
      host_.get_slot_region(), host_.get_storage(), connect_archive_, get_ledger_time());
  core_ = std::make_unique<GatewayCore>(config_, host_, ledger_->get_sink(), get_local_time());
  if (fleet_) {
    std::vector<FleetEntry> cached_members = *fleet_;
    for (FleetEntry& entry : cached_members) entry.load.reset();
    set_fleet(std::make_shared<std::vector<FleetEntry>>(std::move(cached_members)));
  }
  for (std::size_t index = 0; index < config_.shard_count; ++index) {
    workers_.push_back(std::make_unique<SimulatedWorker>(*this, *core_, config_.gateway_id, index,
                                                         derive_seed("shard", {seed, index})));
  }
  resume_process();
}

void SimulatedGateway::set_fleet(const std::shared_ptr<const std::vector<FleetEntry>>& fleet) {
  if (std::exchange(fleet_, fleet) != fleet) core_->set_membership(*fleet);
}

void SimulatedGateway::kill_process() {
  host_.handle_process_killed();
  // An exit handler may start the process again: that start was requested before this kill.
  while (is_running()) end_process();
}

void SimulatedGateway::drain_process() {
  if (!is_running() || phase_ != Phase::serving) return;
  core_->start_drain();
  enter_phase(Phase::draining, kDefaultDrainTimeout);
}

void SimulatedGateway::stop_process() {
  if (!is_running() || phase_ == Phase::closing) return;
  for (const auto& worker : workers_) worker->close_sessions();
  enter_phase(Phase::closing, kCloseTimeout);
}

void SimulatedGateway::wait_for_exit(std::function<void()> handle_exit) {
  if (is_running()) {
    exit_handlers_.push_back(std::move(handle_exit));
  } else {
    handle_exit();
  }
}

SimulatedProcess::UdpSocketInfo SimulatedGateway::find_udp_socket(const PacketHeader& header) const {
  const std::size_t shard_index = is_running() ? core_->get_shard_index(header.session_id) : 0;
  return {.socket_id = (2 * shard_index) + (header.peer_role == Role::desktop ? 1 : 0), .buffer_size = kUdpBufferSize};
}

void SimulatedGateway::handle_arrival(const PacketHeader& header) {
  if (header.kind != PacketKind::stream_open || !is_running()) return;
  PacketHeader answer = header;
  answer.direction = Direction::from_gateway;
  get_context().network.open_stream(answer);
}

void SimulatedGateway::handle_packet(const ReceivedPacket& packet) {
  if (is_running()) {
    workers_[core_->get_shard_index(packet.header.session_id)]->handle_packet(packet);
  } else if (packet.header.kind == PacketKind::stream_open) {
    PacketHeader reset = packet.header;
    reset.direction = Direction::from_gateway;
    get_context().network.close_stream(reset);
  }
}

void SimulatedGateway::restart_timers() {
  for (const auto& worker : workers_) worker->request_cycle();
  ledger_timer_.set_expiry(is_running() ? get_context().clock.get_time() : kNever);
}

LedgerTime SimulatedGateway::get_ledger_time() const {
  return {.monotonic = get_local_time(), .wall = host_.get_wall_time()};
}

void SimulatedGateway::run_ledger_tasks() {
  if (is_paused()) return;
  ledger_timer_.set_expiry(to_virtual_time(std::max(ledger_->run_tasks(get_ledger_time()), get_local_time() + 1ms)));
}

void SimulatedGateway::enter_phase(Phase phase, Duration timeout) {
  const Timestamp now = get_context().clock.get_time();
  phase_ = phase;
  phase_deadline_ = now + timeout;
  shutdown_timer_.set_expiry(now + kShutdownPollInterval);
}

void SimulatedGateway::poll_shutdown() {
  const Timestamp now = get_context().clock.get_time();
  shutdown_timer_.set_expiry(now + kShutdownPollInterval);
  if (is_paused()) return;
  if (phase_ == Phase::draining) {
    if (now >= phase_deadline_ || core_->get_active_session_count() == 0) stop_process();
  } else if (now > phase_deadline_ || std::ranges::all_of(workers_, &SimulatedWorker::is_empty)) {
    for (const auto& worker : std::exchange(workers_, {})) worker->reset_streams();
    ledger_->flush_tasks(get_ledger_time());
    end_process();
  }
}

void SimulatedGateway::end_process() {
  for (const auto& worker : std::exchange(workers_, {})) worker->reset_streams();
  core_.reset();
  ledger_.reset();
  phase_ = Phase::serving;
  shutdown_timer_.set_expiry(kNever);
  resume_process();
  for (auto& handle_exit : std::exchange(exit_handlers_, {})) wait_for_exit(std::move(handle_exit));
}

}  // namespace vuora
