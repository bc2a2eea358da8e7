#include "lab/scenario/scenario.h"

#include "platform/text/text_file.h"
#include "support/inline_scenario.h"
#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

class ScenarioTest : public testing::Test {
 protected:
  /// `text` starts at line 7, inside the table of group "a".
  Scenario load_text(const std::string& text) {
    const std::filesystem::path& directory = directory_.get_path();
    write_text_file(directory / "frames.csv", "timestamp_us,size_bytes,keyframe\n0,1000,1\n");
    write_text_file(directory / "link.csv", "time_ms,capacity_kbps\n0,4000\n100,12000\n");
    write_text_file(directory / "s.toml",
                    "duration_s = 10\ncluster = { gateway_count = 2, zone_count = 2 }\n"
                    "[[groups]]\nname = 'a'\nsession_count = 4\ntrace = 'frames.csv'\n" +
                        text);
    return load_scenario(directory / "s.toml");
  }

  TemporaryDirectory directory_;
};

TEST_F(ScenarioTest, LoadsEveryScenarioOfTheProject) {
  int scenario_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator("scenarios")) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_FALSE(load_scenario(entry.path()).sessions.empty()) << entry.path();
    ++scenario_count;
  }
  EXPECT_GE(scenario_count, 6);
}

TEST_F(ScenarioTest, PlansJoinsAndSharedLinks) {
  const Scenario scenario = load_text(
      "start_s = 1\nramp_s = 2\nstop_s = 8\nlink.sessions_per_link = 3\n"
      "[[groups]]\nname = 'b'\nsession_count = 1\ntrace = 'frames.csv'\n");
  const auto match_plan = [](auto... fields) { return testing::FieldsAre(fields..., testing::_, testing::_); };
  EXPECT_THAT(scenario.sessions, testing::ElementsAre(match_plan(0, 0, 0, 1s, 8s), match_plan(1, 0, 0, 1500ms, 8s),
                                                      match_plan(2, 0, 0, 2s, 8s), match_plan(3, 0, 1, 2500ms, 8s),
                                                      match_plan(4, 1, 2, 0s, 10s)));
}

TEST_F(ScenarioTest, AppendsObserversAsGroupWithOverlaidLink) {
  const Scenario scenario = load_text(
      "ramp_s = 2\nlink.delay_ms = 7\nobserver_count = 2\nobserver_link.capacity_mbps = 3\nobserver_start_s = 4\n"
      "[[groups]]\nname = 'b'\nsession_count = 1\ntrace = 'frames.csv'\n");
  ASSERT_EQ(scenario.groups.size(), 3);
  const Group& observers = scenario.groups[2];
  EXPECT_EQ(observers.name, "a.observers");
  EXPECT_EQ(observers.link.capacity.to_mbps(), 3);
  EXPECT_EQ(observers.link.delay, 7ms);
  ASSERT_EQ(scenario.sessions.size(), 4 + 1 + 8);
  EXPECT_EQ(scenario.sessions.back().observed_session_id, 3);
  EXPECT_EQ(scenario.sessions.back().start_time, 5500ms);
  EXPECT_THROW(load_text("observer_count = 5\n"), InputError);
  EXPECT_THROW(load_text("observer_count = 1\nobserver_start_s = 4\nobserver_stop_s = 4\n"), InputError);
  EXPECT_THROW(load_text("observer_count = 1\n[[events]]\nat_s = 1\naction = 'restart_desktops'\nduration_s = 1\n"
                         "group = 'a.observers'\n"),
               InputError);
}

TEST_F(ScenarioTest, AccumulatesLinkChangesInTimeOrderAndKeepsQueueSize) {
  const Scenario scenario = load_text(
      "link = { capacity_trace = 'link.csv', queue_ms = 50 }\n"
      "[[events]]\nat_s = 5\naction = 'set_link'\ngroup = 'a'\ncapacity_mbps = 40\n"
      "[[events]]\nat_s = 2\naction = 'set_link'\ngroup = 'a'\nloss_percent = 3\n");
  ASSERT_EQ(scenario.events.size(), 2);
  EXPECT_NE(scenario.events[0].link.capacity_trace, nullptr);
  const LinkSettings& link = scenario.events[1].link;
  EXPECT_EQ(link.capacity_trace, nullptr);
  EXPECT_EQ(link.capacity.to_mbps(), 40);
  EXPECT_EQ(link.loss_percent, 3);
  EXPECT_EQ(link.queue_size.count, 50'000);  // 50 ms at the trace's mean of 8 Mbps.
}

TEST_F(ScenarioTest, ExpandsRepeatsUpToTheEnd) {
  const Scenario scenario = load_text(
      "[[events]]\nat_s = 5\naction = 'partition'\ngateway = 1\nside = 'clients'\ndirection = 'in'\nduration_s = 0.5\n"
      "repeat_every_s = 2\nrepeat_count = 9\n");
  ASSERT_EQ(scenario.events.size(), 3);
  const Event& event = scenario.events.back();
  EXPECT_EQ(std::tuple(event.time, event.duration, event.gateway, event.side, event.direction),
            std::tuple(9s, 500ms, 1U, PartitionSide::clients, PartitionDirection::in));
}

TEST_F(ScenarioTest, ExpandsZoneIntoItsGateways) {
  const Scenario scenario = parse_scenario(
      "duration_s = 9\ncluster = { gateway_count = 8, zone_count = 3 }\n"
      "groups = [{ name = 'a', session_count = 1, trace = 'traces/static.csv' }]\n"
      "[[events]]\nat_s = 5\naction = 'pause_gateway'\nzone = 2\nduration_s = 1\nrepeat_every_s = 2\nrepeat_count = "
      "2\n");
  std::vector<std::pair<Duration, GatewayId>> pauses;
  pauses.reserve(scenario.events.size());
  for (const Event& event : scenario.events) pauses.emplace_back(event.time, event.gateway.value());
  using testing::Pair;
  EXPECT_THAT(pauses, testing::ElementsAre(Pair(5s, 2), Pair(5s, 5), Pair(7s, 2), Pair(7s, 5)));
  EXPECT_EQ(scenario.cluster.get_zone_name(5), "zone-2");
}

TEST_F(ScenarioTest, NamesLineKeyAndRangeOfImpossibleValue) {
  const std::string event = "[[events]]\nat_s = 1\n";
  for (const std::pair<std::string, std::string>& example : std::vector<std::pair<std::string, std::string>>{
           {"weight = 0", "s.toml:7: groups.weight must be an integer from 1 to 100, got 0"},
           {"[[accounts]]\nname = 'b'", R"(:8: accounts.name must be the account or the name of a group, got "b")"},
           {"[[accounts]]\nname = 'a'\n[[accounts]]\nname = 'a'", ":10: accounts.name must be unique"},
           {"[[accounts]]\nname = 'a'\nmax_mbps = 0", ":9: accounts.max_mbps must be a number from 0.5 to"},
           {"account = '" + std::string(65, 'a') + "'", ":7: groups.account must have at most 64 bytes, got 65"},
           {"gateway = 2", ":7: groups.gateway must be an integer from 0 to 1"},
           {"wieght = 2", ":7: groups.wieght is an unknown key"},
           {"[groups.link]\nloss = 1", ":8: groups.link.loss is an unknown key"},
           {"link.loss_percent = 101", "groups.link.loss_percent must be a number from 0 to 100"},
           {"link.hold_ms = 50", "hold_ms must be 0, or less than hold_interval_ms"},
           {"link.capacity_trace = 'absent.csv'", ":7: groups.link.capacity_trace is invalid: cannot read"},
           {"video = 'frames.csv'", "groups.video replaces trace"},
           {"start_s = 5\nstop_s = 5", "start_s must be less than stop_s (5)"},
           {"[[groups]]\nname = 'a'\nsession_count = 1", ":8: groups.name must be unique"},
           {"[[groups]]\nname = 'b'\nsession_count = 1", ":7: groups.trace is required"},
           {"[[events]]\nat_s = 11\naction = 'rebind'", ":8: events.at_s must be a number from 0 to 10"},
           {event + "action = 'reboot'", ":9: events.action must be one of \"set_trace\""},
           {event + "action = 'rebind'\ngroup = 'b'", R"(:10: events.group must be one of "a", got "b")"},
           {event + "action = 'rebind'\ngroup = 'a'\nsilent = true", ":11: events.silent is an unknown key"},
           {event + "action = 'pause_gateway'\ngateway = 0", "events.duration_s is required"},
           {event + "action = 'start_gateway'\ngateway = 0", "must be a killed or drained gateway"},
           {event + "action = 'kill_gateway'\nzone = 2", "events.zone must be an integer from 0 to 1"},
           {event + "action = 'kill_gateway'\nzone = 0\ngateway = 0", "events.zone replaces gateway"},
           {event + "action = 'start_gateway'\nzone = 1", "events.zone names gateways that each must be a killed"},
           {event + "action = 'rebind'\ngroup = 'a'\nzone = 0", "events.zone is an unknown key"},
           {event + "action = 'stop_service'", "requires cluster.services"},
           {event + "action = 'set_link'\ngroup = 'a'\nsessions_per_link = 2", "sessions_per_link must stay 1"},
       }) {
    EXPECT_THAT([&] { return load_text(example.first); }, throws_input_error(example.second));
  }
}

}  // namespace
}  // namespace vuora
