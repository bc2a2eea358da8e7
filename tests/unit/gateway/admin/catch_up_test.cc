#include "gateway/admin/catch_up.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

/// Gateway 0 of a fleet of five.
CatchUpProgress create_progress(bool has_saved_table) {
  return {.member_ids = {1, 2, 3, 4}, .is_membership_known = true, .is_disk_empty = {{0, !has_saved_table}}};
}

TEST(CatchUpTest, OldDiskWithoutPeersNeedsProofThatItHasTheirChanges) {
  CatchUpProgress progress = create_progress(true);
  EXPECT_FALSE(progress.is_sufficient());
  progress.has_archive_answered = true;
  EXPECT_FALSE(progress.is_sufficient());
  progress.covered_ids = {0, 3};
  EXPECT_FALSE(progress.is_sufficient());
  progress.covered_ids = {0, 1, 2, 3, 4};
  EXPECT_TRUE(progress.is_sufficient());
}

TEST(CatchUpTest, OnlyACurrentArchiveSufficesWithoutTheDirectory) {
  CatchUpProgress progress{.is_disk_empty = {{0, true}}};
  EXPECT_FALSE(progress.is_sufficient());
  progress.has_archive_answered = true;
  EXPECT_FALSE(progress.is_sufficient());
  progress.is_archive_current = true;
  EXPECT_TRUE(progress.is_sufficient());
}

TEST(CatchUpTest, OldDiskWithoutArchiveNeedsEveryPeerAndAtMostOneEmptyDisk) {
  CatchUpProgress progress = create_progress(true);
  progress.is_disk_empty.insert({{1, false}, {2, false}, {3, true}});
  EXPECT_FALSE(progress.is_sufficient());
  progress.is_disk_empty[4] = true;
  EXPECT_FALSE(progress.is_sufficient());
  progress.is_disk_empty[4] = false;
  EXPECT_TRUE(progress.is_sufficient());
}

TEST(CatchUpTest, AwaitsPreviousPeersWhoseLeasesHaveExpired) {
  CatchUpProgress progress{.previous_member_ids = {0, 1}, .is_disk_empty = {{0, false}}, .has_archive_answered = true};
  EXPECT_EQ(progress.list_missing_peers(), std::set<GatewayId>{1});
  EXPECT_FALSE(progress.is_sufficient());
  progress.previous_member_ids = {0};
  EXPECT_TRUE(progress.is_sufficient());
}

TEST(CatchUpTest, OnlyGatewayNeedsTheArchiveOrProofThatItsDiskIsCurrent) {
  CatchUpProgress progress{.is_membership_known = true, .is_disk_empty = {{0, false}}};
  EXPECT_FALSE(progress.is_sufficient());
  progress.covered_ids = {0};
  EXPECT_TRUE(progress.is_sufficient());
}

TEST(CatchUpTest, StaticFleetAwaitsAMissingHostUntilItLeavesTheList) {
  CatchUpProgress progress = create_progress(true);
  progress.is_disk_empty.insert({{1, false}, {2, false}, {3, false}});
  EXPECT_FALSE(progress.is_sufficient());
  progress.member_ids = {1, 2, 3};
  EXPECT_TRUE(progress.is_sufficient());
}

TEST(CatchUpTest, EmptyDiskNeedsTheArchiveAndEveryMember) {
  CatchUpProgress progress = create_progress(false);
  progress.has_archive_answered = true;
  progress.is_disk_empty.insert({{1, true}, {2, true}, {3, true}});
  EXPECT_FALSE(progress.is_sufficient());
  progress.is_disk_empty[4] = true;
  EXPECT_TRUE(progress.is_sufficient());
  progress.has_archive_answered = false;
  EXPECT_FALSE(progress.is_sufficient());
}

}  // namespace
}  // namespace vuora
