// Each frame has one index and one outcome, on which the desktop, the client and the ledger agree.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>
#include <ranges>
#include <set>

#include "core/session/endpoint/common/end_to_end_messages.h"
#include "core/session/endpoint/common/record_store.h"
#include "core/session/endpoint/desktop/frame_position_store.h"
#include "core/session/gateway/test_fleet.h"
#include "core/transport/datagram_format.h"

namespace vuora {
namespace {

using testing::Contains;
using testing::IsSubsetOf;
using testing::Not;

/// Returns a state file's memory, with the content of `source` unless that is null.
std::shared_ptr<std::uint8_t> create_state_region(const std::shared_ptr<std::uint8_t>& source = nullptr) {
  const auto bytes = std::make_shared<ByteVector>(RecordStore::kRegionSize);
  if (source) std::copy_n(source.get(), bytes->size(), bytes->data());
  return {bytes, bytes->data()};
}

class FrameOutcomesTest : public testing::Test {
 protected:
  FleetDesktop& get_desktop() { return fleet_.desktops.back(); }
  FleetClient& get_client() { return fleet_.clients.back(); }
  GatewayId get_primary() { return get_desktop().last_event.gateway_id; }

  /// The desktop takes over its predecessor's state file.
  FleetDesktop& start_desktop() {
    region_ = create_state_region(region_);
    fleet_.start_desktop(region_).frame_sizes = frame_sizes_;
    return get_desktop();
  }

  void start_session() {
    start_desktop();
    fleet_.start_client();
    fleet_.run_for(2s);
  }

  void run_fault(bool& is_faulty, Duration duration) {
    is_faulty = true;
    fleet_.run_for(duration);
    is_faulty = false;
  }

  /// Starts an outage of the client's link at a time when the desktop knows of every shown frame.
  void cut_client_after_its_confirmation() {
    get_desktop().frame_sizes.clear();
    fleet_.run_for(500ms);
    get_client().is_link_down = true;
    get_desktop().frame_sizes = frame_sizes_;
  }

  /// Closes both ends, and checks their reports and the ledger against each other.
  void finish_session() {
    get_desktop().session->close_session(fleet_.get_time());
    fleet_.run_for(3s);
    get_client().session->close_session(fleet_.get_time());
    while (!get_desktop().session->is_closed() || !get_client().session->is_closed()) fleet_.run_for(100ms);
    for (const FleetClient& client : fleet_.clients) check_client(client);
    for (const FleetDesktop& desktop : fleet_.desktops) check_desktop(desktop);
    check_ledger();
  }

  void check_client(const FleetClient& client) {
    ClientRecord counts;
    for (const auto& [index, reason] : client.loss_reasons) {
      EXPECT_TRUE(outcomes_.emplace(index, reason).second) << "frame " << index << " has two outcomes";
      if (!client.is_killed() && &client != late_client_) reported_indexes_.insert(index);
      if (reason != LossReason::encoder_skipped)
        ++(reason ? counts.lost_frame_counts[*reason] : counts.shown_frame_count);
    }
    EXPECT_EQ(client.session->get_statistics().frame_count, counts.shown_frame_count);
    EXPECT_EQ(client.session->get_statistics().lost_frame_counts.values, counts.lost_frame_counts.values);
    totals_.shown_frame_count += counts.shown_frame_count;
    totals_.lost_frame_counts += counts.lost_frame_counts;
  }

  void check_desktop(const FleetDesktop& desktop) {
    EnumArray<LossReason, std::uint64_t> counts;
    for (const auto& [index, size] : desktop.submitted_sizes) {
      SCOPED_TRACE(testing::Message() << "frame " << index);
      EXPECT_TRUE(submitted_indexes_.insert(index).second) << "the index was used twice";
      EXPECT_LE(desktop.loss_reasons.count(index), 1);
      const auto loss = desktop.loss_reasons.find(index);
      const auto reason = loss != desktop.loss_reasons.end() ? std::optional(loss->second) : std::nullopt;
      if (reason && size > 0) ++counts[*reason];
      check_frame(index, size, reason, desktop.is_killed());
    }
    EXPECT_EQ(desktop.session->get_statistics().lost_frame_counts.values, counts.values);
  }

  void check_frame(FrameIndex index, std::size_t size, std::optional<LossReason> desktop_reason,
                   bool is_desktop_killed) {
    const auto outcome = outcomes_.find(index);
    if (outcome == outcomes_.end()) {
      EXPECT_TRUE(desktop_reason || is_desktop_killed) << "no end has an outcome";
      return;
    }
    EXPECT_EQ(outcome->second == LossReason::encoder_skipped, size == 0);
    if (!outcome->second) {
      const bool is_unconfirmed = desktop_reason == LossReason::session_closed && !reported_indexes_.contains(index);
      EXPECT_TRUE(!desktop_reason || is_unconfirmed) << "shown, but " << get_enum_name(*desktop_reason);
    } else if (is_interruption(*outcome->second) && !is_desktop_killed && reported_indexes_.contains(index)) {
      ASSERT_TRUE(desktop_reason) << "only the client has " << get_enum_name(*outcome->second);
      EXPECT_TRUE(desktop_reason == outcome->second || has_overlapping_faults_) << get_enum_name(*desktop_reason);
    }
  }

  void check_ledger() {
    ClientRecord sum;
    bool is_complete = true;
    for (const auto& [connection_id, record] : fleet_.merge_client_records()) {
      sum.shown_frame_count += record.shown_frame_count;
      sum.lost_frame_counts += record.lost_frame_counts;
      is_complete = is_complete && (record.is_closed || record.identity.epoch == 0);
    }
    EXPECT_TRUE(is_complete || late_client_ != nullptr || std::ranges::any_of(fleet_.clients, &FleetClient::is_killed));
    EXPECT_LE(sum.shown_frame_count, totals_.shown_frame_count);
    if (!is_complete) return;
    EXPECT_EQ(sum.shown_frame_count, totals_.shown_frame_count);
    EXPECT_EQ(sum.lost_frame_counts.values, totals_.lost_frame_counts.values);
  }

  /// Returns the names of the loss reasons at every end.
  std::set<std::string_view> list_reasons() {
    std::set<std::string_view> names;
    for (const auto& [index, reason] : outcomes_) {
      if (reason) names.insert(get_enum_name(*reason));
    }
    for (const auto& [index, reason] : get_desktop().loss_reasons) names.insert(get_enum_name(reason));
    return names;
  }

  TestFleet fleet_{3};
  std::vector<std::size_t> frame_sizes_{1'000};
  std::shared_ptr<std::uint8_t> region_;
  std::map<FrameIndex, std::optional<LossReason>> outcomes_;  // At any client.
  std::set<FrameIndex> reported_indexes_;                     // Those of a client that was not killed.
  std::set<FrameIndex> submitted_indexes_;
  ClientRecord totals_;
  const FleetClient* late_client_ = nullptr;  // It returned after its replacement, and could report nothing.
  bool has_overlapping_faults_ = false;       // A second fault may keep the client's reason from the desktop.
};

TEST_F(FrameOutcomesTest, BothEndsLoseTheSameFramesAndNoIdleTickInSilentFailover) {
  frame_sizes_ = {30'000, 0, 0};
  start_session();
  fleet_.set_gateway_cut(get_primary(), true);
  fleet_.run_for(3s);
  finish_session();

  EXPECT_THAT(list_reasons(), Contains("gateway_failed"));
  EXPECT_EQ(get_desktop().session->get_statistics().lost_frame_counts.values, totals_.lost_frame_counts.values);
}

TEST_F(FrameOutcomesTest, EveryFrameHasOutcomeAtOneClientInTakeover) {
  fleet_.desktop_delay = 15ms;
  fleet_.client_delay = 20ms;
  start_session();
  for (int count = 0; count < 3; ++count) {
    fleet_.start_client();
    fleet_.run_for(2005ms);
  }
  finish_session();

  EXPECT_EQ(outcomes_.size(), submitted_indexes_.size());
  EXPECT_THAT(list_reasons(), IsSubsetOf({"client_restarted", "no_gateway", "reference_lost"}));
}

// A silent predecessor may have shown the frames that were sent to it, so its successor begins after them.
TEST_F(FrameOutcomesTest, KnownBugSuccessorOfOfflineClientLacksItsFirstOutcomes) {
  fleet_.client_delay = 60ms;
  start_session();
  get_client().is_link_down = true;
  fleet_.run_for(1s);
  fleet_.start_client();
  fleet_.run_for(100ms);
  const FrameIndex index = get_desktop().session->get_next_frame_index();
  fleet_.run_for(2s);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_client().loss_reasons.contains(index)), "contains");
}

TEST_F(FrameOutcomesTest, CountsFramesThatAreLostAroundClientPause) {
  start_session();
  run_fault(get_client().is_paused, 3s);
  fleet_.run_for(2s);
  finish_session();

  EXPECT_THAT(list_reasons(), Not(testing::IsEmpty()));
}

TEST_F(FrameOutcomesTest, LedgerOfOnlyGatewayHasFramesThatAreLostAtClose) {
  fleet_.set_gateway_cut(1, true);
  fleet_.set_gateway_cut(2, true);
  start_session();
  fleet_.run_for(4s);
  fleet_.get_gateway(0).filter_packet = [](const TestPacket& packet) {
    return packet.is_to_gateway || !packet.is_datagram;
  };
  fleet_.run_for(100ms);
  get_client().session->close_session(fleet_.get_time());
  fleet_.run_for(2s);
  finish_session();

  EXPECT_GT(totals_.lost_frame_counts[LossReason::session_closed], 0);
}

TEST_F(FrameOutcomesTest, RestartedDesktopContinuesItsIndexesWhileConnecting) {
  frame_sizes_ = {1'000, 0, 0, 0};
  fleet_.client_delay = 40ms;
  start_session();
  get_desktop().kill_process();
  const FrameIndex index = start_desktop().submit_frame(1'000, fleet_.get_time());
  fleet_.run_for(2s);
  finish_session();

  EXPECT_EQ(outcomes_.at(index), LossReason::no_gateway);
  EXPECT_EQ(outcomes_.size(), submitted_indexes_.size());
}

TEST_F(FrameOutcomesTest, DesktopThatSubmitsBesideRunningPredecessorRepeatsNoIndex) {
  fleet_.desktop_delay = 15ms;
  start_session();
  const FleetDesktop& predecessor = get_desktop();
  const FrameIndex index = start_desktop().submit_frame(1'000, fleet_.get_time());
  fleet_.run_for(2s);

  EXPECT_GT(index, predecessor.submitted_sizes.rbegin()->first);
  EXPECT_EQ(get_client().loss_reasons.size(), get_client().loss_reasons.rbegin()->first + 1);
  EXPECT_THAT(get_client().loss_reasons, Contains(testing::Pair(index, LossReason::no_gateway)));
  EXPECT_LT(get_client().session->get_statistics().lost_frame_counts[LossReason::desktop_restarted], 5);
  EXPECT_EQ(get_client().loss_reasons.rbegin()->second, std::nullopt);
}

TEST_F(FrameOutcomesTest, DesktopThatAwaitsItsGrantBesideRunningPredecessorSkipsNoIndex) {
  start_session();
  start_desktop();
  fleet_.run_for(2s);

  EXPECT_THAT(get_client().loss_reasons, Not(Contains(testing::Pair(testing::_, LossReason::encoder_skipped))));
  EXPECT_FALSE(get_desktop().submitted_sizes.empty());
}

TEST_F(FrameOutcomesTest, SuccessorContinuesAfterItsRunningPredecessorIfItsFirstClientIsNew) {
  frame_sizes_ = {1'000, 0};
  start_session();
  FleetDesktop& predecessor = get_desktop();
  run_fault(start_desktop().is_paused, 500ms);
  predecessor.frame_sizes.clear();
  get_client().session->close_session(fleet_.get_time());
  fleet_.run_for(2s);
  fleet_.start_client();
  fleet_.run_for(2s);
  finish_session();

  EXPECT_EQ(get_desktop().submitted_sizes.begin()->first, predecessor.session->get_next_frame_index());
}

TEST_F(FrameOutcomesTest, SuccessorReportsTheFramesAndIdleTicksOfItsOfflinePredecessor) {
  frame_sizes_ = {1'000, 0};
  start_session();
  FleetDesktop& predecessor = get_desktop();
  predecessor.is_link_down = true;
  run_fault(start_desktop().is_paused, 500ms);
  predecessor.kill_process();
  fleet_.run_for(3s);
  finish_session();

  EXPECT_EQ(outcomes_.size(), submitted_indexes_.size());
}

TEST_F(FrameOutcomesTest, LastFrameOfRunningPredecessorIsNoIdleTick) {
  fleet_.desktop_delay = 30ms;
  start_session();
  const FleetDesktop& predecessor = get_desktop();
  start_desktop().submit_frame(1'000, fleet_.get_time());
  fleet_.run_for(2s);
  const auto idle_tick = testing::Pair(predecessor.submitted_sizes.rbegin()->first, LossReason::encoder_skipped);

  EXPECT_THAT(get_client().loss_reasons, Not(Contains(idle_tick)));
}

// Without a ReplacementMarker, as on Windows, a predecessor takes further indexes after its successor's activation.
TEST_F(FrameOutcomesTest, KnownBugLastFramesOfRunningPredecessorCountAsIdleTicks) {
  start_session();
  FleetDesktop& predecessor = get_desktop();
  predecessor.is_link_down = true;
  start_desktop().submit_frame(1'000, fleet_.get_time());
  fleet_.run_for(2s);
  const auto idle_tick = testing::Pair(predecessor.submitted_sizes.rbegin()->first, LossReason::encoder_skipped);

  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(get_client().loss_reasons, Not(Contains(idle_tick))), "loss_reasons");
}

TEST_F(FrameOutcomesTest, FramesOfOfflinePredecessorCountAsLost) {
  start_session();
  FleetDesktop& predecessor = get_desktop();
  predecessor.is_link_down = true;
  start_desktop().submit_frame(1'000, fleet_.get_time());
  const FrameIndex idle_index = predecessor.submit_frame(0, fleet_.get_time());
  run_fault(get_desktop().is_link_down, 4s);
  const FrameIndex end_index = predecessor.session->get_next_frame_index();
  run_fault(predecessor.is_link_down, 2s);
  fleet_.run_for(3s);

  EXPECT_THAT(get_client().loss_reasons, Contains(testing::Pair(idle_index, LossReason::encoder_skipped)));
  for (FrameIndex index = idle_index + 1; index < end_index; ++index) {
    ASSERT_THAT(get_client().loss_reasons, Contains(testing::Pair(index, LossReason::desktop_restarted)));
  }
  const FrameIndex unused_index = predecessor.session->get_next_frame_index();
  EXPECT_THAT(get_client().loss_reasons, Contains(testing::Pair(unused_index, LossReason::encoder_skipped)));
}

// The index is returned before any contact, so nothing can tell this desktop from a session's first one.
TEST_F(FrameOutcomesTest, KnownBugDesktopWithoutStateFileRepeatsIndexesBeforeItsFirstGrant) {
  start_session();
  get_desktop().kill_process();
  const FrameIndex index = fleet_.start_desktop().submit_frame(1'000, fleet_.get_time());

  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_client().loss_reasons.contains(index)), "contains");
}

TEST_F(FrameOutcomesTest, DesktopWithoutStateFileStartsAtTheClientsFinalIndex) {
  fleet_.client_delay = 80ms;
  start_session();
  fleet_.reset_streams(get_primary());  // The best-ranked gateway becomes the standby.
  for (int count = 0; count < 4; ++count) {
    fleet_.run_for(3370ms);
    get_desktop().kill_process();
    const FleetDesktop& desktop = fleet_.start_desktop();
    while (desktop.grants.empty()) fleet_.run_for(1ms);

    EXPECT_EQ(desktop.session->get_next_frame_index() - desktop.submitted_sizes.size(),
              get_client().loss_reasons.size());
    fleet_.run_for(2s);
    fleet_.reset_streams(get_primary());
  }
}

TEST_F(FrameOutcomesTest, DesktopIgnoresStoredIndexOfAnotherClient) {
  start_session();
  fleet_.run_for(3s);
  get_desktop().kill_process();
  get_client().kill_process();
  fleet_.start_desktop();
  fleet_.start_client();
  fleet_.run_for(1s);
  get_desktop().kill_process();
  start_desktop();
  fleet_.run_for(2s);

  EXPECT_LT(get_client().session->get_statistics().lost_frame_counts[LossReason::desktop_restarted], 5);
  EXPECT_EQ(get_client().loss_reasons.rbegin()->second, std::nullopt);
}

TEST_F(FrameOutcomesTest, ResumesAtOnceAfterOutageWithManyLossRanges) {
  frame_sizes_ = {1'000, 0};
  fleet_.client_delay = 120ms;
  start_session();
  run_fault(get_client().is_link_down, 14s);
  while (get_desktop().last_event.state != SessionState::active) fleet_.run_for(1ms);
  const std::uint64_t shown_count = get_client().session->get_statistics().frame_count;
  int datagram_count = 0;
  TestGateway& gateway = fleet_.get_gateway(get_primary());
  gateway.filter_packet = [&](const TestPacket& packet) {
    const bool is_notice_datagram = packet.is_datagram && !packet.is_to_gateway && packet.bytes.size() > 400 &&
                                    !is_fragment_type(load_header<GatewayHeader>(packet.bytes).get_type());
    return !is_notice_datagram || ++datagram_count > 6 || datagram_count % 2 == 1;
  };
  fleet_.run_for(1500ms);

  EXPECT_GT(get_client().session->get_statistics().frame_count, shown_count);
  finish_session();
  EXPECT_THAT(list_reasons(), Not(Contains("network_loss")));
}

TEST_F(FrameOutcomesTest, GatewayKeepsNoticeOfEveryIndexBeyondItsRangeLimit) {
  start_session();
  get_desktop().frame_sizes.clear();
  get_client().is_link_down = true;
  for (int count = 0; count < 1'500; ++count) {
    get_desktop().session->submit_frame({.capture_time = fleet_.get_time(), .is_dropped = count % 2 == 1},
                                        fleet_.get_time());
    fleet_.run_for(1ms);
  }
  get_client().is_link_down = false;
  fleet_.run_for(1s);

  EXPECT_EQ(get_client().loss_reasons.size(), get_desktop().session->get_next_frame_index());
}

TEST_F(FrameOutcomesTest, CountsSlowResumeOfFlowThatCloses) {
  frame_sizes_.clear();
  start_desktop();
  fleet_.start_client();
  while (get_desktop().last_event.state != SessionState::active) fleet_.run_for(1ms);
  const TestGateway& gateway = fleet_.get_gateway(get_primary());
  fleet_.run_for(1400ms);
  get_client().kill_process();
  fleet_.run_for(10ms);

  EXPECT_EQ(gateway.get_status().counters.slow_resume_count, 1);
}

TEST_F(FrameOutcomesTest, BlamesNoGatewayForOutageOfTheDesktopsLink) {
  start_session();
  const GatewayId primary = get_primary();
  run_fault(get_desktop().is_link_down, 4s);
  fleet_.set_gateway_cut(primary, true);  // Its stream is still in TCP's back-off.
  fleet_.run_for(2s);
  finish_session();

  EXPECT_THAT(list_reasons(), testing::AllOf(Contains("connection_lost"), Not(Contains("gateway_failed"))));
}

TEST_F(FrameOutcomesTest, BlamesNoGatewayForResetAfterLongPauseOfTheDesktop) {
  fleet_.desktop_delay = 30ms;
  start_session();
  const GatewayId primary = get_primary();
  run_fault(get_desktop().is_paused, 12s);
  get_desktop().submit_frame(1'000, fleet_.get_time());
  get_desktop().reset_streams(primary);  // It overtakes the gateway's Close.
  fleet_.run_for(3s);
  finish_session();

  EXPECT_THAT(list_reasons(), Not(Contains("gateway_failed")));
}

TEST_F(FrameOutcomesTest, StoppingGatewayCausesDrain) {
  start_session();
  for (int count = 0; count < 4; ++count) {
    fleet_.get_gateway(get_primary()).get_shard().close_sessions(fleet_.get_time());
    fleet_.run_for(3s);

    EXPECT_EQ(get_desktop().last_event.cause, "drain");
  }
  finish_session();
  EXPECT_THAT(list_reasons(), IsSubsetOf({"session_moved"}));
}

TEST_F(FrameOutcomesTest, ClientThatReturnsDuringTheDesktopsCloseGetsEveryOutcome) {
  start_session();
  get_client().is_link_down = true;
  fleet_.run_for(500ms);
  get_desktop().session->close_session(fleet_.get_time());
  run_fault(get_client().is_link_down, 6s);
  EXPECT_FALSE(get_desktop().session->is_closed());
  finish_session();

  EXPECT_EQ(outcomes_.size(), submitted_indexes_.size());
}

TEST_F(FrameOutcomesTest, ClientThatReturnsAfterTheDesktopsCloseGetsEveryOutcome) {
  frame_sizes_ = {1'000, 0};
  start_session();
  get_client().is_link_down = true;
  fleet_.run_for(12s);
  get_desktop().session->close_session(fleet_.get_time());
  run_fault(get_client().is_link_down, 5s);
  fleet_.run_for(5s);

  EXPECT_EQ(get_client().loss_reasons.size(), get_desktop().submitted_sizes.size());
  EXPECT_TRUE(get_client().session->is_closed());
  EXPECT_EQ(get_client().last_event.cause, "session_closed");
  finish_session();
}

TEST_F(FrameOutcomesTest, DesktopThatReopensDuringOutageOfItsClientRepeatsNoIndex) {
  start_session();
  get_client().is_link_down = true;
  fleet_.run_for(3s);
  get_desktop().frame_sizes.clear();
  get_desktop().session->close_session(fleet_.get_time());
  while (!get_desktop().session->is_closed()) fleet_.run_for(100ms);
  EXPECT_TRUE(FramePositionStore(1, region_).has_unconfirmed_end());
  get_desktop().kill_process();
  start_desktop();
  run_fault(get_client().is_link_down, 5s);
  fleet_.run_for(4s);
  EXPECT_EQ(get_client().last_event.state, SessionState::active);
  get_desktop().frame_sizes.clear();
  get_desktop().session->close_session(fleet_.get_time());
  fleet_.run_for(3s);

  EXPECT_EQ(get_client().loss_reasons.size(),
            fleet_.desktops.front().submitted_sizes.size() + get_desktop().submitted_sizes.size());
  EXPECT_FALSE(FramePositionStore(1, region_).has_unconfirmed_end());
}

TEST_F(FrameOutcomesTest, ClientGetsTheCloseOfDesktopThatItNeverMet) {
  start_session();
  get_desktop().kill_process();
  const FrameIndex index = start_desktop().submit_frame(1'000, fleet_.get_time());
  get_desktop().session->close_session(fleet_.get_time());
  fleet_.run_for(3s);

  EXPECT_TRUE(get_client().session->is_closed());
  EXPECT_THAT(get_client().loss_reasons, Contains(testing::Pair(index, LossReason::no_gateway)));
  finish_session();
  EXPECT_EQ(outcomes_.size(), submitted_indexes_.size());
}

// The desktop cannot tell that its session already has a client.
TEST_F(FrameOutcomesTest, KnownBugClientMissesTheCloseOfDesktopWithoutStateFileThatItNeverMet) {
  start_session();
  get_desktop().kill_process();
  fleet_.start_desktop().session->close_session(fleet_.get_time());
  fleet_.run_for(10s);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_client().session->is_closed()), "is_closed");
}

TEST_F(FrameOutcomesTest, OfflineClientGetsTheCloseOfDesktopThatItNeverMet) {
  frame_sizes_ = {1'000, 0};
  start_session();
  get_client().is_link_down = true;
  fleet_.run_for(12s);
  get_desktop().kill_process();
  start_desktop().submit_frame(1'000, fleet_.get_time());
  get_desktop().session->close_session(fleet_.get_time());
  run_fault(get_client().is_link_down, 6s);
  fleet_.run_for(6s);

  EXPECT_TRUE(get_client().session->is_closed());
  finish_session();
  EXPECT_EQ(outcomes_.size(), submitted_indexes_.size());
  EXPECT_THAT(list_reasons(), testing::ElementsAre("desktop_restarted", "encoder_skipped", "no_gateway"));
}

TEST_F(FrameOutcomesTest, CloseOfDesktopThatTheClientNeverMetDoesNotOutlastItsSuccessor) {
  start_session();
  get_client().is_link_down = true;
  get_desktop().kill_process();
  fleet_.run_for(12s);
  start_desktop().session->close_session(fleet_.get_time());
  fleet_.run_for(5s);
  get_desktop().kill_process();
  start_desktop().frame_sizes.clear();
  run_fault(get_client().is_link_down, 1s);
  fleet_.run_for(4s);
  get_desktop().kill_process();
  fleet_.run_for(6s);

  EXPECT_FALSE(get_client().session->is_closed());
}

TEST_F(FrameOutcomesTest, DesktopThatClosesBeforeAnyContactLeavesItsRunningPredecessorActive) {
  start_session();
  start_desktop().session->close_session(fleet_.get_time());
  fleet_.run_for(4s);

  EXPECT_EQ(fleet_.desktops.front().last_event.state, SessionState::active);
  EXPECT_EQ(get_client().last_event.state, SessionState::active);
}

TEST_F(FrameOutcomesTest, ClientThatReturnsJustAfterItsDesktopHasReopenedStaysOpen) {
  start_session();
  get_client().is_link_down = true;
  fleet_.run_for(12s);
  get_desktop().session->close_session(fleet_.get_time());
  run_fault(get_client().is_link_down, 5s);
  get_desktop().kill_process();
  run_fault(start_desktop().is_link_down, 1s);
  fleet_.run_for(5s);

  EXPECT_EQ(get_client().last_event.state, SessionState::active);
}

TEST_F(FrameOutcomesTest, ClientThatClosesWhileItAwaitsAReopenedDesktopGetsEveryOutcome) {
  start_session();
  cut_client_after_its_confirmation();
  fleet_.run_for(12s);
  get_desktop().session->close_session(fleet_.get_time());
  run_fault(get_client().is_link_down, 5s);
  fleet_.run_for(1s);
  get_client().session->close_session(fleet_.get_time());
  finish_session();

  EXPECT_EQ(outcomes_.size(), submitted_indexes_.size());
}

// The desktop sees the same whether the outage lost a frame or only its confirmation.
TEST_F(FrameOutcomesTest, KnownBugDesktopThatClosesDuringOutageOfItsClientReportsShownFramesAsLost) {
  start_session();
  get_client().is_link_down = true;
  const FrameIndex last_shown_index = get_client().loss_reasons.rbegin()->first;
  ASSERT_EQ(get_client().loss_reasons.rbegin()->second, std::nullopt);
  get_desktop().session->close_session(fleet_.get_time());
  fleet_.run_for(10s);

  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_desktop().loss_reasons.contains(last_shown_index)), "last_shown_index");
}

/// The parameter is the number of seconds from the desktop's close to the client's return.
class ClientReturnTest : public FrameOutcomesTest, public testing::WithParamInterface<int> {};

TEST_P(ClientReturnTest, ClientGetsEveryOutcomeAndTheClose) {
  start_session();
  cut_client_after_its_confirmation();
  fleet_.run_for(1s);
  get_desktop().session->close_session(fleet_.get_time());
  run_fault(get_client().is_link_down, GetParam() * 1s);
  fleet_.run_for(6s);

  EXPECT_TRUE(get_client().session->is_closed());
  finish_session();
  EXPECT_EQ(outcomes_.size(), submitted_indexes_.size());
}

INSTANTIATE_TEST_SUITE_P(Seconds, ClientReturnTest, testing::Values(3, 5, 7, 8, 9, 12));

TEST_F(FrameOutcomesTest, ClientThatMissedTheCloseStaysWithTheNextDesktop) {
  start_session();
  get_client().is_link_down = true;
  get_desktop().session->close_session(fleet_.get_time());
  fleet_.run_for(14s);
  get_desktop().kill_process();
  start_desktop();
  run_fault(get_client().is_link_down, 5s);
  fleet_.run_for(3s);
  get_desktop().kill_process();
  fleet_.run_for(3s);
  start_desktop();
  fleet_.run_for(2s);

  EXPECT_EQ(get_client().last_event.state, SessionState::active);
}

// No one else knows what a client has shown since its last record.
TEST_F(FrameOutcomesTest, KnownBugLedgerLacksLastFramesOfKilledClient) {
  start_session();
  fleet_.run_for(500ms);
  get_client().kill_process();
  fleet_.run_for(1s);
  std::uint64_t shown_count = 0;
  for (const auto& [connection_id, record] : fleet_.merge_client_records()) shown_count += record.shown_frame_count;

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shown_count, get_client().session->get_statistics().frame_count), "shown_count");
}

TEST_F(FrameOutcomesTest, LedgerHasLastFramesOfClientThatReturnsAfterItsReplacement) {
  start_session();
  FleetClient& old_client = get_client();
  old_client.is_link_down = true;
  fleet_.run_for(13s);
  fleet_.start_client();
  run_fault(old_client.is_link_down, 2s);
  fleet_.run_for(4s);
  std::uint64_t lost_count = 0;
  for (const auto& [connection_id, record] : fleet_.merge_client_records()) {
    lost_count += record.lost_frame_counts[LossReason::session_closed];
  }

  EXPECT_GT(lost_count, 0);
  EXPECT_EQ(lost_count, old_client.session->get_statistics().lost_frame_counts[LossReason::session_closed]);
}

// Its counts remain in its state file, which only a later client on that host hands over.
TEST_F(FrameOutcomesTest, KnownBugLedgerLacksLastFramesOfReplacedClientThatIsCutOffDuringItsClose) {
  fleet_.client_delay = 20ms;
  start_session();
  FleetClient& old_client = get_client();
  fleet_.start_client();
  for (int step = 0; step < 1'000 && !old_client.session->is_closing(); ++step) fleet_.run_for(1ms);
  run_fault(old_client.is_link_down, 4s);
  ASSERT_EQ(old_client.last_event.cause, "replaced");
  std::uint64_t shown_count = 0;
  for (const auto& [connection_id, record] : fleet_.merge_client_records()) {
    if (record.identity.epoch <= 1) shown_count += record.shown_frame_count;
  }

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shown_count, old_client.session->get_statistics().frame_count), "shown_count");
}

/// The parameter is the client's one-way delay in milliseconds.
class ReplacedClientTest : public FrameOutcomesTest, public testing::WithParamInterface<int> {};

// The gateway has closed the stream that carries the Close.
TEST_P(ReplacedClientTest, LedgerHasLastFramesOfClientThatIsReplacedDuringAShortPause) {
  fleet_.client_delay = GetParam() * 1ms;
  fleet_.set_gateway_cut(1, true);
  fleet_.set_gateway_cut(2, true);
  start_session();
  fleet_.run_for(4s);
  FleetClient& old_client = get_client();
  old_client.is_paused = true;
  fleet_.run_for(1s);
  fleet_.start_client();
  while (get_client().last_event.state != SessionState::active) fleet_.run_for(10ms);
  run_fault(old_client.is_paused, 2s);
  fleet_.run_for(5s);
  ASSERT_EQ(old_client.last_event.cause, "replaced");
  EnumArray<LossReason, std::uint64_t> lost_counts;
  for (const auto& [connection_id, record] : fleet_.merge_client_records()) {
    if (record.identity.epoch <= 1) lost_counts += record.lost_frame_counts;
  }
  const SessionStatistics statistics = old_client.session->get_statistics();

  EXPECT_EQ(lost_counts.values, statistics.lost_frame_counts.values);
}

INSTANTIATE_TEST_SUITE_P(Near, ReplacedClientTest, testing::Values(0));
// A dial of TestFleet takes fewer round trips than a real one.
INSTANTIATE_TEST_SUITE_P(Distant, ReplacedClientTest, testing::Values(300));

/// The parameters are whether the old client is paused or offline, and the milliseconds of that before and after the
/// new client's start.
class ClientTakeoverTest : public FrameOutcomesTest, public testing::WithParamInterface<std::tuple<bool, int, int>> {};

TEST_P(ClientTakeoverTest, EveryFrameHasOutcomeAtOneClientIfTheOldOneReturns) {
  const auto [is_paused, before_ms, after_ms] = GetParam();
  frame_sizes_ = {1'000, 1'000, 0};
  fleet_.client_delay = 40ms;
  start_session();
  FleetClient& old_client = get_client();
  bool& is_faulty = is_paused ? old_client.is_paused : old_client.is_link_down;
  is_faulty = true;
  fleet_.run_for(before_ms * 1ms);
  fleet_.start_client();
  run_fault(is_faulty, after_ms * 1ms);
  // A kernel answers with a reset once the gateway has closed the socket.
  for (GatewayId gateway_id = 0; gateway_id < 3 && after_ms > 1'000; ++gateway_id) old_client.reset_streams(gateway_id);
  fleet_.run_for(4s);
  EXPECT_EQ(old_client.last_event.cause, "replaced");
  late_client_ = &old_client;
  finish_session();

  EXPECT_EQ(outcomes_.size(), submitted_indexes_.size());
  EXPECT_THAT(list_reasons(), Not(Contains("gateway_failed")));
}

INSTANTIATE_TEST_SUITE_P(Faults, ClientTakeoverTest,
                         testing::Combine(testing::Bool(), testing::Values(100, 1'000, 13'000),
                                          testing::Values(400, 900, 2'000)));

class FrameOutcomesPropertyTest : public FrameOutcomesTest, public testing::WithParamInterface<int> {
 protected:
  Duration draw_duration(Duration max_duration) { return random_() % (max_duration / 1ms) * 1ms; }

  void apply_random_fault() {
    const GatewayId primary = get_primary();
    switch (random_() % 10) {
      case 0:
        fleet_.set_gateway_cut(primary, true);
        fleet_.run_for(draw_duration(3s));
        fleet_.set_gateway_cut(primary, false);
        break;
      case 1:
        fleet_.reset_streams(primary);
        break;
      case 2:
        fleet_.get_gateway(primary).get_shard().close_sessions(fleet_.get_time());
        break;
      case 3:
        run_fault(get_client().is_link_down, draw_duration(4s));
        break;
      case 4:
        run_fault(get_desktop().is_link_down, draw_duration(4s));
        break;
      case 5:
        run_fault(random_() % 2 == 0 ? get_client().is_paused : get_desktop().is_paused, draw_duration(4s));
        break;
      case 6:
        get_desktop().kill_process();
        start_desktop().submit_frame(1'000, fleet_.get_time());
        break;
      case 7:
        get_client().kill_process();
        fleet_.run_for(draw_duration(1s));
        fleet_.start_client();
        break;
      case 8:
        get_client().session->close_session(fleet_.get_time());
        fleet_.run_for(draw_duration(1s));
        fleet_.start_client();
        break;
      default:
        fleet_.start_client();
    }
  }

  std::mt19937 random_{static_cast<unsigned>(GetParam())};
};

TEST_P(FrameOutcomesPropertyTest, EndsAndLedgerAgreeThroughRandomFaults) {
  fleet_.desktop_delay = draw_duration(10ms);
  fleet_.client_delay = draw_duration(50ms);
  has_overlapping_faults_ = GetParam() % 2 == 1;
  frame_sizes_.resize(1 + (random_() % 3));
  start_session();
  for (int count = 0; count < 6; ++count) {
    apply_random_fault();
    fleet_.run_for(has_overlapping_faults_ ? draw_duration(500ms) : 1500ms + draw_duration(1s));
  }
  fleet_.run_for(2s);
  const std::uint64_t shown_count = get_client().session->get_statistics().frame_count;
  fleet_.run_for(1s);
  EXPECT_GT(get_client().session->get_statistics().frame_count, shown_count);
  if (random_() % 2 == 0) fleet_.set_gateway_cut(get_primary(), true);
  fleet_.run_for(draw_duration(1s));
  finish_session();
}

INSTANTIATE_TEST_SUITE_P(Seeds, FrameOutcomesPropertyTest, testing::Range(0, 32));

}  // namespace
}  // namespace vuora
