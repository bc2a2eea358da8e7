#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>

#include "core/transport/datagram_format.h"
#include "support/sanitizers.h"
#include "support/simulated_run.h"

namespace vuora {
namespace {

/// A frame every 5 s for 45 minutes, then none for 75 minutes, which is longer than 2^32 microseconds.
std::string build_trace() {
  std::string csv = "timestamp_us,size_bytes,keyframe\n0,350000,0\n";
  for (Duration time = 75min; time < 2h; time += 5s) csv += fmt::format("{},350000,0\n", time / 1us);
  return csv;
}

Traffic sum_traffic(const std::vector<LedgerRow>& rows, std::string_view state) {
  Traffic sum;
  for (const LedgerRow& row : rows) sum += row.state.data() == state ? row.traffic : Traffic{};
  return sum;
}

TEST(LongSessionTest, KeepsOneConnectionFor48Hours) {
  if (kIsSanitized) GTEST_SKIP() << "48 simulated hours take minutes under a sanitizer; the release build runs them";
  const TemporaryDirectory directory;
  const std::filesystem::path trace_path = directory.get_path() / "trace.csv";
  write_text_file(trace_path, build_trace());
  // Tokens last an hour and are renewed after 30 minutes, so they tolerate these steps.
  const SimulationOptions options{
      .host_faults = {{.time = 5h, .kind = HostFaultKind::wall_clock_step, .step = 20min},
                      {.time = 20h, .kind = HostFaultKind::wall_clock_step, .step = -25h},
                      {.time = 30h, .kind = HostFaultKind::wall_clock_step, .step = 24h + 40min}},
      .clock_drift_ppm = 100};

  const SimulatedRun run(fmt::format(R"(
    duration_s = 172800
    cluster = {{ uplink_mbps = 1000, max_sessions = 1, thread_count = 1 }}
    [[groups]]
    name = "night_shift"
    session_count = 1
    trace = "{}"
    cursor_hz = 0.1
    input_hz = 0.4
    adaptive = false
    link = {{ capacity_mbps = 500 }})",
                                     trace_path.string()),
                         options);

  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const std::vector<CapturedRow> frames = run.read_rows<CapturedRow>();
  const std::vector<OutcomeRow> outcomes = run.read_rows<OutcomeRow>();
  ASSERT_GT(outcomes.size(), 12'000);
  for (const OutcomeRow& outcome : outcomes) {
    ASSERT_TRUE(outcome.is_shown) << "frame " << outcome.frame_index << ": " << get_enum_name(outcome.reason);
    const CapturedRow& frame = frames.at(outcome.frame_index);
    if (frame.is_keyframe) continue;
    ASSERT_LT(to_milliseconds(outcome.time - frame.capture_time), 30) << "frame " << outcome.frame_index;
  }
  const std::vector<LedgerRow> ledger = run.read_rows<LedgerRow>();
  EXPECT_EQ(std::ranges::max(ledger, {}, &LedgerRow::epoch).epoch, 1);
  const Traffic sent = sum_traffic(ledger, "sent");
  EXPECT_GT(sent.datagram_count, 1 << kDatagramKeyUpdateShift);
  EXPECT_GT(sent.wire_bytes.count, std::int64_t{1} << 32) << "the header's wire offset did not wrap";
  EXPECT_EQ(sum_traffic(ledger, "delivered"), sent);
}

}  // namespace
}  // namespace vuora
