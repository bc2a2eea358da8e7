#include "lab/simulator/fault_search.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <iterator>
#include <set>
#include <sstream>

#include "lab/simulator/fault_case.h"
#include "lab/workload/hashing.h"
#include "platform/text/text_file.h"
#include "support/sanitizers.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

constexpr std::uint64_t kFixedSeedCount = 40;
constexpr std::uint64_t kWideSeedCount = 10;
constexpr std::uint64_t kBottleneckSeedCount = 60;
constexpr std::uint64_t kFleetSeedCount = 20;
constexpr std::uint64_t kReplayedAccountSeedCount = 20;
/// It takes about 50 s in the release build, and TSan makes a simulation 25 times as slow.
constexpr std::uint64_t kSlowestSeed = kFirstBottleneckSeed + 19;

/// Returns the words of each line of a file in tests/fixtures/fault-seeds, without comments and empty lines.
std::vector<std::vector<std::string>> read_seed_file(std::string_view name) {
  std::istringstream text(read_text_file(std::filesystem::path("tests/fixtures/fault-seeds") / name));
  std::vector<std::vector<std::string>> lines;
  for (std::string line; std::getline(text, line);) {
    std::istringstream content(line.substr(0, line.find('#')));
    std::vector<std::string> words(std::istream_iterator<std::string>(content), {});
    if (!words.empty()) lines.push_back(std::move(words));
  }
  return lines;
}

std::set<std::uint64_t> read_regression_seeds() {
  std::set<std::uint64_t> seeds;
  for (const std::vector<std::string>& words : read_seed_file("regressions.txt")) {
    for (const std::string& word : words) seeds.insert(std::stoull(word));
  }
  return seeds;
}

std::vector<std::string> read_known_clauses(std::uint64_t seed) {
  for (const std::vector<std::string>& words : read_seed_file("known_failures.txt")) {
    if (std::stoull(words.front()) == seed) return {words.begin() + 1, words.end()};
  }
  return {};
}

class FaultSeedTest : public testing::TestWithParam<std::uint64_t> {};

/// A seed in known_failures.txt is expected to fail. It must break its listed clauses and no other, so a fix must
/// remove its line.
TEST_P(FaultSeedTest, KeepsEveryPromise) {
  if (kIsSanitized && GetParam() == kSlowestSeed) GTEST_SKIP() << "only the release build runs this seed";
  const TemporaryDirectory directory;
  const std::vector<std::string> failures = run_fault_case(GetParam(), directory.get_path());
  std::vector<testing::Matcher<std::string>> expected_failures;
  for (const std::string& clause : read_known_clauses(GetParam()))
    expected_failures.push_back(testing::HasSubstr(clause + ": broken"));
  ASSERT_THAT(failures, testing::ElementsAreArray(expected_failures)) << "as listed in known_failures.txt";
  if (!failures.empty()) {
    RecordProperty("expected_failure", testing::PrintToString(failures));
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(failures, testing::IsEmpty()), ": broken");
  }
}

INSTANTIATE_TEST_SUITE_P(Fixed, FaultSeedTest, testing::Range<std::uint64_t>(1, kFixedSeedCount + 1),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Wide, FaultSeedTest, testing::Range(kFirstWideSeed, kFirstWideSeed + kWideSeedCount),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Bottleneck, FaultSeedTest,
                         testing::Range(kFirstBottleneckSeed, kFirstBottleneckSeed + kBottleneckSeedCount),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Fleet, FaultSeedTest, testing::Range(kFirstFleetSeed, kFirstFleetSeed + kFleetSeedCount),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Account, FaultSeedTest,
                         testing::Range(kFirstAccountSeed, kFirstAccountSeed + kReplayedAccountSeedCount),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Monitors, FaultSeedTest, testing::Range(kFirstMonitorSeed, kFirstMonitorSeed + 20),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Observers, FaultSeedTest, testing::Range(kFirstObserverSeed, kFirstObserverSeed + 40),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Regression, FaultSeedTest, testing::ValuesIn(read_regression_seeds()),
                         testing::PrintToStringParamName());

std::string join_scenarios(std::uint64_t first_seed, std::uint64_t seed_count) {
  std::string text;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    text += draw_fault_case(seed).files.at(std::string(kFaultCaseScenarioName));
  }
  return text;
}

TEST(FaultCaseTest, FixedSeedsCoverEveryActionAndHostFault) {
  const std::string text =
      join_scenarios(1, kFixedSeedCount) + join_scenarios(kFirstBottleneckSeed, kBottleneckSeedCount);
  for (const std::string_view name : kEnumNames<Action>) EXPECT_NE(text.find(name), std::string::npos) << name;
  for (const std::string_view name : kEnumNames<HostFaultKind>) EXPECT_NE(text.find(name), std::string::npos) << name;
}

TEST(FaultCaseTest, EveryKnownFailureIsReplayed) {
  for (const std::vector<std::string>& words : read_seed_file("known_failures.txt")) {
    const std::uint64_t seed = std::stoull(words.front());
    const bool is_in_range = seed <= kFixedSeedCount || seed - kFirstWideSeed < kWideSeedCount ||
                             seed - kFirstBottleneckSeed < kBottleneckSeedCount ||
                             seed - kFirstFleetSeed < kFleetSeedCount ||
                             seed - kFirstAccountSeed < kReplayedAccountSeedCount;
    EXPECT_TRUE(is_in_range || read_regression_seeds().contains(seed)) << "add " << seed << " to regressions.txt";
  }
}

TEST(FaultCaseTest, SeedsKeepTheirScenarios) {
  EXPECT_EQ(compute_checksum(view_as_bytes(join_scenarios(1, kFixedSeedCount))), 15171488433687971842U)
      << "the generator's draws changed, so the seeds in tests/fixtures no longer select the scenarios that failed";
}

}  // namespace
}  // namespace vuora
