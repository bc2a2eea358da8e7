#include "core/policy/simulated_policy_fleet.h"

#include <algorithm>

namespace vuora {
namespace {

/// Small, so that snapshots are frequent.
constexpr std::size_t kMaxRowCount = 12;
constexpr Duration kSimulatedPeerTimeout = 1s;
constexpr Duration kSimulatedDatabaseTimeout = 3s;

/// Returns a function that passes only its first result to `callback`.
template <typename Result>
std::function<void(Result)> call_once(std::function<void(Result)> callback) {
  return [pending = std::make_shared<decltype(callback)>(std::move(callback))](Result result) {
    if (*pending) std::exchange(*pending, nullptr)(std::move(result));
  };
}

}  // namespace

DatabaseReply SimulatedDatabase::handle_request(const DatabaseRequest& request, std::uint64_t next_id) {
  if (request.expected_state == state && is_original && !request.update.is_empty()) {
    if (request.update.snapshot) rows.clear();
    state.head = rows.emplace_back(request.update).get_end_position();
    return {.state = state, .is_written = true, .needs_snapshot = rows.size() > kMaxRowCount};
  }
  const bool is_stale =
      request.update.is_empty() && request.expected_state && request.expected_state->database_id == state.database_id;
  if (!std::exchange(is_original, true) || is_stale) state.database_id = next_id;
  DatabaseReply reply{state};
  if (request.position.has_reached(state.head)) return reply;
  const auto known_row = std::ranges::find(rows, request.position, &LogUpdate::get_end_position);
  for (const LogUpdate& row : std::span(known_row == rows.end() ? rows.begin() : known_row + 1, rows.end())) {
    if (row.snapshot) reply.update.snapshot = row.snapshot;
    std::ranges::copy(row.blocks, std::back_inserter(reply.update.blocks));
  }
  return reply;
}

class SimulatedHost::Process final : public PolicyIo, public std::enable_shared_from_this<Process> {
 public:
  Process(SimulatedPolicyFleet& fleet, GatewayId gateway_id)
      : fleet_(fleet), host_(fleet.hosts[gateway_id]), gateway_id_(gateway_id) {}

  /// Returns a function that runs `action` after a delay, and after any pause, unless the process has ended.
  auto create_scheduler() {
    return [&fleet = fleet_, process = weak_from_this()](Duration delay, std::function<void()> action) {
      fleet.schedule_event(delay, [process, action = std::move(action)] {
        if (const auto running = process.lock()) running->run_action(action);
      });
    };
  }

  void run_timer() {
    node.handle_timer();
    create_scheduler()(PolicyNode::kTimerInterval, [this] { run_timer(); });
  }

  [[nodiscard]] Timestamp get_time() const override { return fleet_.get_time() + clock_offset_; }
  [[nodiscard]] WallTime get_wall_time() const override { return fleet_.get_wall_time(gateway_id_); }
  [[nodiscard]] std::uint64_t generate_number() override { return fleet_.generator_(); }
  void handle_table_change(const PolicyChanges* /*changes*/) override {}

  void call_database(DatabaseRequest request, std::function<void(std::optional<DatabaseReply>)> callback) override {
    ++host_.database_call_count;
    host_.keeps_connection = request.keeps_connection;
    const auto finish = call_once(std::move(callback));
    const auto schedule = create_scheduler();
    schedule(kSimulatedDatabaseTimeout, [finish] { finish(std::nullopt); });
    if (!host_.reaches_database) return;
    fleet_.schedule_event(fleet_.draw_network_delay(), [&fleet = fleet_, &host = host_, schedule, finish, request] {
      std::optional<DatabaseReply> reply;
      if (fleet.is_database_running) reply = fleet.database.handle_request(request, fleet.generator_() | 1U);
      if (host.reaches_database) schedule(fleet.draw_network_delay(), [finish, reply] { finish(reply); });
    });
  }

  void write_disk(LogUpdate update, DiskState state, std::function<void(bool)> callback) override {
    create_scheduler()(fleet_.draw_duration(host_.disk_delay), [=, this] {
      if (fleet_.bug_ != PlantedBug::disk_is_not_synced || host_.disk.state.trust != DiskTrust::complete) {
        if (update.snapshot) host_.disk.records.clear();
        host_.disk.records.push_back(update);
        host_.mark = host_.disk.state = state;
      }
      if (host_.disk.records.size() > kMaxRowCount) node.request_disk_snapshot();
      callback(true);
    });
  }

  void call_peer(const PolicyMember& peer, PolicyRequest request,
                 std::function<void(std::optional<PolicyReply>)> callback) override {
    ++host_.peer_call_count;
    const auto finish = call_once(std::move(callback));
    const auto schedule = create_scheduler();
    schedule(kSimulatedPeerTimeout + (request.forwarded.changes.empty() ? 0s : kMaxForwardWait),
             [finish] { finish(std::nullopt); });
    if (host_.unreachable_ids.contains(peer.gateway_id)) return;
    SimulatedHost& callee = fleet_.hosts[peer.gateway_id];
    const auto send_reply = [=, &fleet = fleet_, &callee, id = gateway_id_](std::optional<PolicyReply> reply) {
      if (!callee.unreachable_ids.contains(id))
        schedule(fleet.draw_network_delay(), [finish, reply] { finish(reply); });
    };
    fleet_.schedule_event(fleet_.draw_network_delay(), [&callee, send_reply, request = std::move(request)] {
      ++callee.peer_call_count;
      if (!callee.is_running()) return send_reply(std::nullopt);
      callee.process->run_action(
          [&callee, send_reply, request] { callee.get_node().handle_request(request, send_reply); });
    });
  }

  [[nodiscard]] bool is_serving() const { return get_time() < node.get_serving_deadline(); }

 private:
  void run_action(const std::function<void()>& action) {
    if (fleet_.get_time() < host_.pause_end_time) {
      // The threads of a process resume in any order.
      create_scheduler()(host_.pause_end_time - fleet_.get_time() + fleet_.draw_duration(1ms), action);
      return;
    }
    action();
    fleet_.check_host(gateway_id_);
  }

  SimulatedPolicyFleet& fleet_;
  SimulatedHost& host_;
  GatewayId gateway_id_;
  Duration clock_offset_ = fleet_.draw_duration(1'000h);

 public:
  PolicyTable table;
  PolicyNode node{{gateway_id_, "address"}, table, *this};
};

PolicyNode& SimulatedHost::get_node() const { return process->node; }
const PolicyTable& SimulatedHost::get_table() const { return process->table; }

SimulatedPolicyFleet::SimulatedPolicyFleet(std::size_t host_count, std::uint64_t seed, PlantedBug bug)
    : hosts(host_count), bug_(bug), generator_(seed) {}

void SimulatedPolicyFleet::start_process(GatewayId gateway_id) {
  SimulatedHost& host = hosts[gateway_id];
  host.process = std::make_shared<SimulatedHost::Process>(*this, gateway_id);
  PolicyNode& node = host.get_node();
  for (const LogUpdate& update : host.disk.records) node.load_update(update);
  DiskState state = host.disk.state;
  if (bug_ != PlantedBug::restored_disk_is_trusted) state.trust = judge_disk_trust(state, host.mark);
  node.finish_loading(state, host.process->get_time());
  std::vector<PolicyMember> members;
  for (GatewayId id = 0; id < hosts.size(); ++id) members.push_back({id, "address"});
  node.set_fleet(std::move(members), true);
  node.set_joining(true);
  host.process->create_scheduler()(draw_duration(PolicyNode::kTimerInterval), [&host] { host.process->run_timer(); });
}

void SimulatedPolicyFleet::restore_database(const SimulatedDatabase& backup) {
  database = backup;
  database.is_original = bug_ == PlantedBug::restore_keeps_database_id;
}

void SimulatedPolicyFleet::schedule_event(Duration delay, std::function<void()> action) {
  events_.emplace(now_ + delay, std::move(action));
}

void SimulatedPolicyFleet::run_for(Duration duration) {
  const Timestamp end_time = now_ + duration;
  while (!events_.empty() && events_.begin()->first <= end_time) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end_time;
}

bool SimulatedPolicyFleet::is_serving(GatewayId gateway_id) const {
  return hosts[gateway_id].is_running() && hosts[gateway_id].process->is_serving();
}

WallTime SimulatedPolicyFleet::get_wall_time(GatewayId gateway_id) const {
  return WallTime{500'000h + now_.time_since_epoch() + hosts[gateway_id].wall_offset};
}

Duration SimulatedPolicyFleet::draw_network_delay() {
  return draw_duration(delayed_message_period > 0 && draw_number(delayed_message_period) == 0 ? 10s : 3ms);
}

}  // namespace vuora
