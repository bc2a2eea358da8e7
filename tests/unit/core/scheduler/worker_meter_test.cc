#include "core/scheduler/worker_meter.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

constexpr Timestamp kMeterStartTime{10s};

TEST(WorkerMeterTest, StallCountsForOneWindow) {
  WorkerMeter meter;
  meter.record_cycle(kMeterStartTime, kMeterStartTime + 300ms);
  meter.record_cycle(kMeterStartTime + 1s, kMeterStartTime + 1004ms);
  EXPECT_DOUBLE_EQ(meter.take_load(50ms, kMeterStartTime + 2s).stall_fraction, 0.15);
  EXPECT_DOUBLE_EQ(meter.take_load(50ms, kMeterStartTime + 2200ms).stall_fraction, 0.05);
  EXPECT_DOUBLE_EQ(meter.take_load(50ms, kMeterStartTime + 2300ms).stall_fraction, 0);
}

TEST(WorkerMeterTest, StallIsNoSaturation) {
  WorkerMeter meter;
  meter.record_iteration(0ms, true, kMeterStartTime);
  meter.record_iteration(0ms, true, kMeterStartTime + 5ms);
  meter.record_cycle(kMeterStartTime + 5ms, kMeterStartTime + 45ms);
  meter.record_iteration(0ms, false, kMeterStartTime + 46ms);
  EXPECT_DOUBLE_EQ(meter.take_load(50ms, kMeterStartTime + 50ms).saturated_fraction, 0.1);
}

}  // namespace
}  // namespace vuora
