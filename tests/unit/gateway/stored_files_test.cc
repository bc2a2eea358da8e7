// tests/fixtures/data-directory-0.2.0 has the files that release 0.2.0 writes only with etcd, or after ten minutes.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "core/ledger/retention_clock.h"
#include "gateway/archive/value_file.h"
#include "gateway/directory/fleet_member.h"

namespace vuora {
namespace {

std::filesystem::path get_stored_file_path(std::string_view name) {
  return std::filesystem::path("tests/fixtures/data-directory-0.2.0") / name;
}

TEST(StoredFilesTest, MemberListsOpenWhole) {
  const std::vector<FleetMember> expected{{{0, "127.0.0.1:63880", "127.0.0.1:24311"}, "127.0.0.1:21406"},
                                          {{1, "127.0.0.1:26957", "127.0.0.1:62062"}, "127.0.0.1:64068"}};
  for (const char* name : {"members.json", "ledger_peers.json"}) {
    std::vector<FleetMember> members;
    for (const auto& description : nlohmann::ordered_json::parse(read_file(get_stored_file_path(name)))) {
      members.push_back(parse_member(description));
    }
    EXPECT_EQ(members, expected) << name;
  }
}

TEST(StoredFilesTest, RetentionClockOpensWhole) {
  const RetentionClock clock = read_value_file<RetentionClock>(get_stored_file_path("retention_clock.v1")).value();
  EXPECT_EQ(clock.running_duration / 1min, 10);
  EXPECT_EQ(std::chrono::floor<std::chrono::minutes>(WallTime{Duration{clock.time_ns}}),
            std::chrono::sys_days{std::chrono::year{2027} / 1 / 9} + 13h + 24min);
}

}  // namespace
}  // namespace vuora
