// The dials that logins and fleet-wide faults cost.

#include <gmock/gmock.h>

#include "lab/records/connection_rows.h"
#include "support/simulated_run.h"

namespace vuora {
namespace {

TEST(FleetDialTest, RecordsEachDialAndState) {
  const SimulatedRun run(R"(
    duration_s = 3
    cluster.gateway_count = 2
    groups = [{ name = "a", session_count = 1, trace = "traces/static.csv", gateway = 1 }]
    events = [{ at_s = 0, action = "kill_gateway", gateway = 0 }])");

  for (const Role role : kEnumValues<Role>) {
    std::vector<ConnectionRow> dials = run.read_rows<ConnectionRow>();
    std::erase_if(dials, [role](const ConnectionRow& row) { return row.role != role; });
    ASSERT_FALSE(dials.empty());
    EXPECT_THAT(dials[0], testing::FieldsAre(0, 1, 0s, role, DialPurpose::login, DialOutcome::opened));
    if (role == Role::client) continue;
    EXPECT_THAT(dials.at(1),
                testing::FieldsAre(0, 0, testing::Gt(0s), role, DialPurpose::standby, DialOutcome::failed));
  }
  const std::vector<StateRow> states = run.read_rows<StateRow>();
  EXPECT_TRUE(std::ranges::any_of(states, [](const StateRow& row) {
    return row.state == SessionState::active && row.gateway == 1 && row.get_cause() == "session_start";
  }));
}

}  // namespace
}  // namespace vuora
