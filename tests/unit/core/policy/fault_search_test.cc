// Each seed draws a fleet, its faults and its changes. $VUORA_POLICY_SEEDS sets the number of seeds.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "core/policy/simulated_policy_fleet.h"

namespace vuora {
namespace {

constexpr Duration kPromisedDelay = 5s;
constexpr SessionId kOrderedSessionCount = 3;

class FaultSearch {
 public:
  FaultSearch(std::uint64_t seed, PlantedBug bug)
      : fleet_(std::array{1, 2, 3, 3, 4, 5, 5, 11}[seed % 8], seed, bug),
        restores_database_(host_count_ > 1 && fleet_.draw_number(4) > 0),
        has_wrong_clocks_(fleet_.draw_number(2) == 0) {
    fleet_.check_host = [this](GatewayId id) { check_host(id); };
  }

  /// Returns the first violation, or an empty string.
  std::string run_seed() {
    for (GatewayId id = 0; id < host_count_; ++id) fleet_.start_process(id);
    fleet_.run_for(3s);
    fleet_.delayed_message_period = std::array{0, 30, 300}[fleet_.draw_number(3)];
    for (SessionId session_id = 0; session_id < kOrderedSessionCount; ++session_id) change_session(session_id);
    const Duration max_step = std::array{200ms, 1'000ms, 3'000ms}[fleet_.draw_number(3)];
    for (int step = 0; step < 60 && violation_.empty(); ++step) {
      revoke_session(draw_host());
      fleet_.run_for(fleet_.draw_duration(fleet_.draw_number(2) == 0 ? 10ms : max_step));
      inject_fault();
      fleet_.run_for(fleet_.draw_duration(max_step));
    }
    check_recovery();
    check_database_outage();
    return violation_;
  }

  [[nodiscard]] std::size_t count_confirmed_changes() const { return promises_.size(); }

 private:
  /// What every serving gateway's table must show from `time` on.
  struct Promise {
    Timestamp time;
    PolicyKind kind;
    SessionId session_id;
    std::int64_t min_value;  // Of the weight, or of the end's time.
  };

  GatewayId draw_host() { return fleet_.draw_number(host_count_); }
  [[nodiscard]] bool is_responsive(GatewayId id) const {
    return fleet_.hosts[id].is_running() && fleet_.get_time() >= fleet_.hosts[id].pause_end_time;
  }

  void report_violation(const std::string& text) {
    if (violation_.empty()) violation_ = fmt::format("{:.3f} s: {}", to_seconds(fleet_.get_time() - start_time_), text);
  }

  void check_host(GatewayId id) {
    const SimulatedHost& host = fleet_.hosts[id];
    if (host.disk.state.trust == DiskTrust::complete && host.mark == host.disk.state) restored_ids_.erase(id);
    if (!fleet_.is_serving(id)) return;
    // The promises only need another look when the log has changed.
    auto& [checked_position, checked_count] = checked_states_[id];
    const LogPosition& position = host.get_node().get_replica().get_position();
    if (std::exchange(checked_position, position) != position) checked_count = 0;
    for (; checked_count < promises_.size() && promises_[checked_count].time <= fleet_.get_time(); ++checked_count) {
      const auto& [time, kind, session_id, min_value] = promises_[checked_count];
      const std::optional<PolicyEntry> entry = host.get_table().find_entry(kind, session_id);
      if (!entry || (kind == PolicyKind::session_weight ? entry->weight : entry->time_ns) < min_value)
        report_violation(fmt::format("gateway {} serves without the {} of {}", id, get_enum_name(kind), session_id));
    }
  }

  void submit_entry(GatewayId id, PolicyEntry entry, std::int64_t min_value, const std::function<void()>& on_result) {
    entry.time_ns = fleet_.get_wall_time(id).time_since_epoch().count();
    fleet_.hosts[id].get_node().submit_change(entry, [=, this](ChangeResult result) {
      if (result == ChangeResult::confirmed)
        promises_.push_back({fleet_.get_time() + kPromisedDelay, entry.kind, entry.subject_id, min_value});
      on_result();
    });
  }

  void revoke_session(GatewayId id) {
    if (is_responsive(id)) submit_entry(id, {PolicyKind::session_revocation, next_session_id_++}, 0, [] {});
  }

  /// One broker changes a session again and again, each time after the previous request's result or a timeout. The
  /// weights rise, and an end must apply to the tokens that any gateway could have issued before its request.
  void change_session(SessionId session_id) {
    if (!is_broker_running_) return;
    const auto is_pending = std::make_shared<bool>(true);
    const auto continue_later = [=, this] {
      if (std::exchange(*is_pending, false))
        fleet_.schedule_event(fleet_.draw_duration(2s), [=, this] { change_session(session_id); });
    };
    const GatewayId id = draw_host();
    if (!is_responsive(id)) return continue_later();
    fleet_.schedule_event(20s, continue_later);
    if (fleet_.draw_number(2) == 0) {
      const std::uint32_t weight = next_weight_++;
      return submit_entry(id, {PolicyKind::session_weight, session_id, 0, weight}, weight, continue_later);
    }
    std::int64_t token_version = 0;
    for (GatewayId issuer = 0; issuer < host_count_; ++issuer) {
      if (!fleet_.is_serving(issuer)) continue;
      const auto end = fleet_.hosts[issuer].get_table().find_entry(PolicyKind::session_end, session_id);
      token_version = std::max(token_version, end ? end->time_ns : 0);
    }
    submit_entry(id, {PolicyKind::session_end, session_id}, token_version + 1, continue_later);
  }

  /// The log survives the loss of fewer disks than a majority. It survives any number of evident losses while the
  /// database is intact.
  void restore_disk(GatewayId id) {
    SimulatedHost& host = fleet_.hosts[id];
    const bool is_minority = restored_ids_.size() + 1 <= (has_retired_ ? 1 : host_count_ / 2);
    if (!is_minority && restores_database_) return;
    fleet_.kill_process(id);
    restored_ids_.insert(id);
    host.disk = fleet_.draw_number(3) == 0 ? SimulatedDisk{} : disk_backups_[id];
    if (restores_database_ && fleet_.draw_number(2) == 0) host.mark.reset();
    if (!restores_database_ && !host.mark) host.disk = {};
    fleet_.start_process(id);
  }

  void retire_host(GatewayId id) {
    const GatewayId origin = draw_host();
    if (host_count_ < 3 || id + 2 >= host_count_ || !is_responsive(origin) || restored_ids_.size() > 1) return;
    has_retired_ = true;
    fleet_.hosts[origin].get_node().submit_change(MemberRetirement{id}, [](ChangeResult) {});
    if (fleet_.draw_number(2) == 0) fleet_.kill_process(id);
  }

  void partition_network() {
    const std::uint64_t sides = fleet_.draw_number(1U << host_count_);
    const bool is_one_way = fleet_.draw_number(4) == 0;
    const std::uint64_t database_sides = fleet_.draw_number(4);
    for (GatewayId id = 0; id < host_count_; ++id) {
      const std::uint64_t side = (sides >> id) & 1U;
      fleet_.hosts[id].reaches_database = ((database_sides >> side) & 1U) != 0;
      fleet_.hosts[id].unreachable_ids.clear();
      for (GatewayId other = 0; other < host_count_; ++other) {
        if (side != ((sides >> other) & 1U) && (side == 0 || !is_one_way))
          fleet_.hosts[id].unreachable_ids.insert(other);
      }
    }
  }

  void heal_network() {
    for (SimulatedHost& host : fleet_.hosts) {
      host.unreachable_ids.clear();
      host.reaches_database = true;
    }
    fleet_.is_database_running = true;
  }

  void start_stopped_hosts() {
    for (GatewayId id = 0; id < host_count_; ++id) {
      if (!fleet_.hosts[id].is_running()) fleet_.start_process(id);
    }
  }

  void inject_fault() {
    const GatewayId id = draw_host();
    SimulatedHost& host = fleet_.hosts[id];
    const std::vector<std::function<void()>> faults{
        [&] { fleet_.kill_process(id); },
        [&] { fleet_.start_process(id); },
        [&] { start_stopped_hosts(); },
        [&] {
          if (!restored_ids_.contains(id) || restores_database_) host.mark.reset();  // A reboot.
          fleet_.start_process(id);
        },
        [&] { host.pause_end_time = fleet_.get_time() + fleet_.draw_duration(8s); },
        [&] { host.disk_delay = fleet_.draw_number(2) == 0 ? 2ms : 3s; },
        [&] { host.wall_offset = has_wrong_clocks_ ? fleet_.draw_duration(200h) - 100h : 0s; },
        [&] { partition_network(); },
        [&] { heal_network(); },
        [&] { heal_network(); },
        [&] { fleet_.is_database_running = fleet_.database.is_original = false; },
        [&] {
          database_backup_ = fleet_.database;
          for (GatewayId other = 0; other < host_count_; ++other) disk_backups_[other] = fleet_.hosts[other].disk;
        },
        [&] { restore_disk(id); },
        [&] {
          if (restores_database_) fleet_.restore_database(database_backup_);
        },
        [&] { retire_host(id); }};
    faults[fleet_.draw_number(faults.size())]();
  }

  void expect_service(const std::string& phase) {
    for (GatewayId id = 0; id < host_count_; ++id) {
      if (fleet_.hosts[id].is_running() && !fleet_.is_serving(id))
        report_violation(fmt::format("gateway {} does not serve {}", id, phase));
    }
  }

  void check_recovery() {
    is_broker_running_ = false;
    fleet_.delayed_message_period = 0;
    heal_network();
    for (SimulatedHost& host : fleet_.hosts) host.disk_delay = 2ms;
    start_stopped_hosts();
    fleet_.run_for(25s);
    expect_service("after the faults");
    const std::size_t promise_count = promises_.size();
    revoke_session(draw_host());
    fleet_.run_for(1s);
    if (promises_.size() != promise_count + 1) report_violation("a change is not confirmed after the faults");
  }

  void check_database_outage() {
    fleet_.is_database_running = false;
    const bool is_silent = fleet_.draw_number(2) == 0;
    for (SimulatedHost& host : fleet_.hosts) host.reaches_database = !is_silent;
    for (std::size_t count = 0; count < host_count_ / 2; ++count) {
      const GatewayId id = count == 0 ? 0 : draw_host();
      fleet_.kill_process(id);
      for (GatewayId other = 0; is_silent && other < host_count_; ++other)
        fleet_.hosts[id].unreachable_ids.insert(other);
    }
    const std::size_t promise_count = promises_.size();
    revoke_session(draw_host());
    for (int step = 0; step < 60; ++step) {
      fleet_.run_for(200ms);
      expect_service("without the database");
    }
    if (promises_.size() != promise_count) report_violation("a change is confirmed without the database");
  }

  SimulatedPolicyFleet fleet_;
  std::size_t host_count_ = fleet_.hosts.size();
  Timestamp start_time_ = fleet_.get_time();
  bool restores_database_;
  bool has_wrong_clocks_;
  bool has_retired_ = false;
  bool is_broker_running_ = true;
  SimulatedDatabase database_backup_;
  std::map<GatewayId, SimulatedDisk> disk_backups_;
  std::set<GatewayId> restored_ids_;  // Until they have caught up.
  SessionId next_session_id_ = kOrderedSessionCount;
  std::uint32_t next_weight_ = 1;
  std::vector<Promise> promises_;
  std::map<GatewayId, std::pair<LogPosition, std::size_t>> checked_states_;
  std::string violation_;
};

TEST(PolicyFaultSearchTest, KeepsEveryConfirmedChangeAndRecovers) {
  const char* count_text = std::getenv("VUORA_POLICY_SEEDS");
  const std::uint64_t seed_count = count_text != nullptr ? std::stoull(count_text) : 200;
  std::size_t change_count = 0;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    FaultSearch search(seed, PlantedBug::none);
    EXPECT_EQ(search.run_seed(), "") << "seed " << seed;
    change_count += search.count_confirmed_changes();
  }
  EXPECT_GT(change_count, seed_count * 20);
  RecordProperty("confirmed_changes", std::to_string(change_count));
}

using PlantedPolicyBugTest = testing::TestWithParam<PlantedBug>;

TEST_P(PlantedPolicyBugTest, IsFound) {
  for (std::uint64_t seed = 0; seed < 2'000; ++seed) {
    if (FaultSearch(seed, GetParam()).run_seed().find("serves without") != std::string::npos) return;
  }
  ADD_FAILURE() << "no seed has lost a confirmed change";
}

INSTANTIATE_TEST_SUITE_P(Bugs, PlantedPolicyBugTest,
                         testing::Values(PlantedBug::disk_is_not_synced, PlantedBug::restored_disk_is_trusted,
                                         PlantedBug::restore_keeps_database_id));

}  // namespace
}  // namespace vuora
