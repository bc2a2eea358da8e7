#include "lab/simulator/fault_case.h"

#include <gmock/gmock.h>

#include "lab/simulator/drawn_link.h"
#include "platform/text/text_file.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

TEST(FaultCaseTest, BottleneckSeedsDrawValidScenariosOfEveryKind) {
  const TemporaryDirectory directory;
  std::string texts;
  for (std::uint64_t seed = kFirstBottleneckSeed; seed < kFirstBottleneckSeed + 300; ++seed) {
    const FaultCase fault_case = draw_fault_case(seed);
    for (const auto& [name, text] : fault_case.files) write_text_file(directory.get_path() / name, text);
    ASSERT_NO_THROW(std::ignore = load_scenario(directory.get_path() / kFaultCaseScenarioName)) << seed;
    texts += fault_case.files.at(std::string(kFaultCaseScenarioName));
  }
  for (const AccessLinkKind kind : kEnumValues<AccessLinkKind>) {
    EXPECT_NE(texts.find(fmt::format("# Link: {}", get_enum_name(kind))), std::string::npos) << get_enum_name(kind);
  }
  for (const char* name :
       {"set_uplink", "set_ingest", "slew_clock", "drain_gateway", "gateway_core_count", "channel_mbps"}) {
    EXPECT_NE(texts.find(name), std::string::npos) << name;
  }
}

}  // namespace
}  // namespace vuora
