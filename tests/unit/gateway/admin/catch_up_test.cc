#include "gateway/admin/catch_up.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

using GatewayIds = std::set<GatewayId>;

/// Gateway 0 of a fleet of five.
CatchUpProgress create_progress(bool has_saved_table) {
  CatchUpProgress progress{.peer_ids = {1, 2, 3, 4}, .is_membership_known = true};
  if (has_saved_table) progress.previous_peer_ids = progress.peer_ids;
  return progress;
}

TEST(CatchUpTest, OldDiskWithoutPeersNeedsProofThatItHasTheirChanges) {
  CatchUpProgress progress = create_progress(true);
  EXPECT_FALSE(progress.is_sufficient());
  progress.archive_writer_ids = GatewayIds{0};
  EXPECT_FALSE(progress.is_sufficient());
  progress.archive_writer_ids = GatewayIds{0, 1, 2, 3, 4};
  EXPECT_FALSE(progress.is_sufficient());
  progress.covered_peer_ids = {0, 3};
  EXPECT_FALSE(progress.is_sufficient());
  progress.covered_peer_ids = {0, 1, 2, 3, 4};
  EXPECT_TRUE(progress.is_sufficient());
}

TEST(CatchUpTest, SharedArchiveWithATableSufficesWithoutTheDirectory) {
  CatchUpProgress progress{.is_archive_shared = true};
  EXPECT_FALSE(progress.is_sufficient());
  progress.archive_writer_ids = GatewayIds{};
  EXPECT_FALSE(progress.is_sufficient());
  progress.archive_writer_ids = GatewayIds{0};
  EXPECT_TRUE(progress.is_sufficient());
}

TEST(CatchUpTest, OldDiskWithoutArchiveNeedsEveryPeerAndAtMostOneEmptyDisk) {
  CatchUpProgress progress = create_progress(true);
  progress.is_peer_empty = {{1, false}, {2, false}, {3, true}};
  EXPECT_FALSE(progress.is_sufficient());
  progress.is_peer_empty[4] = true;
  EXPECT_FALSE(progress.is_sufficient());
  progress.is_peer_empty[4] = false;
  EXPECT_TRUE(progress.is_sufficient());
}

TEST(CatchUpTest, AwaitsPreviousPeersWhoseLeasesHaveExpired) {
  CatchUpProgress progress = create_progress(true);
  progress.peer_ids.clear();
  EXPECT_FALSE(progress.is_sufficient());
  progress.previous_peer_ids = GatewayIds{};
  EXPECT_TRUE(progress.is_sufficient());
}

TEST(CatchUpTest, StaticFleetAwaitsAMissingHostUntilItLeavesTheList) {
  CatchUpProgress progress = create_progress(true);
  progress.is_peer_empty = {{1, false}, {2, false}, {3, false}};
  EXPECT_FALSE(progress.is_sufficient());
  progress.is_membership_static = true;
  EXPECT_FALSE(progress.is_sufficient());
  progress.is_peer_empty.erase(3);
  EXPECT_FALSE(progress.is_sufficient());
  progress.peer_ids = {1, 2};
  EXPECT_TRUE(progress.is_sufficient());
}

TEST(CatchUpTest, EmptyDiskNeedsTheArchiveAndAMajorityOfEmptyDisks) {
  CatchUpProgress progress = create_progress(false);
  progress.is_peer_empty = {{1, true}, {2, true}};
  EXPECT_FALSE(progress.is_sufficient());
  progress.archive_writer_ids = GatewayIds{};
  EXPECT_TRUE(progress.is_sufficient());
  progress.is_peer_empty = {{1, true}};
  EXPECT_FALSE(progress.is_sufficient());
  progress.is_peer_empty = {{1, true}, {2, true}, {3, false}};
  EXPECT_FALSE(progress.is_sufficient());
}

}  // namespace
}  // namespace vuora
