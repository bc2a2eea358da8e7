#include "core/session/endpoint/desktop/stream_tester.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

/// Returns when a stream passes, within 3 s, on which every fifth echo takes `delay`.
Timestamp find_pass_time(Duration delay) {
  StreamTester tester;
  Timestamp now;
  for (int index = 0; now < Timestamp{3s}; ++index) {
    const Timestamp probe_time = now;
    tester.record_probe(now);
    now += index % 5 == 0 ? delay : 5ms;
    tester.record_echo(probe_time, 8ms, now);
    if (tester.has_passed(now)) return now;
  }
  return kNever;
}

TEST(StreamTesterTest, JitterDelaysThePassAndStallsPreventIt) {
  EXPECT_LT(find_pass_time(5ms), Timestamp{450ms});
  EXPECT_GT(find_pass_time(12ms), Timestamp{700ms});
  EXPECT_LT(find_pass_time(12ms), Timestamp{1s});
  EXPECT_EQ(find_pass_time(210ms), kNever);
}

}  // namespace
}  // namespace vuora
