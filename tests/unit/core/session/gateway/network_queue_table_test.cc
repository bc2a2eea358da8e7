#include "core/session/gateway/network_queue_table.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

TEST(NetworkQueueTableTest, PassesLowestRecentReportWithinItsNetwork) {
  const QueueReport early_report{.base_round_trip = {10}, .queue_delay = {200}};
  const QueueReport late_report{.base_round_trip = {150}, .queue_delay = {60}};
  NetworkQueueTable table;
  EXPECT_FALSE(table.exchange_report(1, "acme", late_report, Timestamp{}));
  EXPECT_FALSE(table.exchange_report(1, "acme", early_report, Timestamp{}));

  EXPECT_EQ(table.exchange_report(1, "acme", late_report, Timestamp{400ms}).value().base_round_trip.milliseconds, 10);
  EXPECT_EQ(table.exchange_report(1, "acme", std::nullopt, Timestamp{400ms}).value().queue_delay.milliseconds, 200);
  EXPECT_FALSE(table.exchange_report(2, "acme", std::nullopt, Timestamp{400ms}));
  EXPECT_FALSE(table.exchange_report(1, "acme", std::nullopt, Timestamp{500ms}));
}

TEST(NetworkQueueTableTest, ReportNeitherReachesNorDisplacesThoseOfAnotherAccount) {
  NetworkQueueTable table;
  EXPECT_FALSE(
      table.exchange_report(1, "acme", QueueReport{.base_round_trip = {10}, .queue_delay = {200}}, Timestamp{}));
  EXPECT_FALSE(
      table.exchange_report(1, "other", QueueReport{.base_round_trip = {1}, .queue_delay = {900}}, Timestamp{}));
  EXPECT_EQ(table.exchange_report(1, "acme", std::nullopt, Timestamp{}).value().queue_delay.milliseconds, 200);
}

}  // namespace
}  // namespace vuora
