// The audio counts of a client's ledger records are exact, or marked.

#include <gtest/gtest.h>

#include "core/session/gateway/test_fleet.h"

namespace vuora {
namespace {

class AudioRecordTest : public testing::Test {
 protected:
  AudioRecordTest() {
    fleet_.client_delay = 30ms;
    desktop_ = &fleet_.start_desktop();
    client_ = &fleet_.start_client();
    fleet_.run_for(2s);
    send_audio(75);
  }

  void send_audio(int frame_count) {
    for (int index = 0; index < frame_count; ++index) {
      client_->session->send_audio({}, fleet_.get_time());
      fleet_.run_for(20ms);
    }
  }

  [[nodiscard]] ClientRecord finish_record() {
    fleet_.run_for(10s);
    for (const auto& [id, record] : fleet_.merge_client_records()) {
      if (record.identity.epoch == 1 && record.is_closed) return record;
    }
    ADD_FAILURE() << "epoch 1 has no closed client record";
    return {};
  }

  void expect_exact_record(std::uint64_t lost_count) {
    const ClientRecord record = finish_record();
    EXPECT_GE(record.upstream_audio.value.received_count, 70);
    EXPECT_EQ(record.upstream_audio.value.received_count, desktop_->audio_indexes.size());
    EXPECT_EQ(record.upstream_audio.value.lost_count, lost_count);
    EXPECT_FALSE(record.may_lack_upstream_audio.value);
  }

  TestFleet fleet_{2};
  FleetDesktop* desktop_ = nullptr;
  FleetClient* client_ = nullptr;
};

TEST_F(AudioRecordTest, ClientThatClosesCountsItsLastFrames) {
  client_->session->close_session(fleet_.get_time());
  send_audio(20);
  expect_exact_record(0);
}

TEST_F(AudioRecordTest, ClientThatClosesCountsALostTail) {
  fleet_.run_for(100ms);
  client_->max_sent_datagram_size = 500;
  for (int index = 0; index < 3; ++index) client_->session->send_audio(ByteVector(600), fleet_.get_time());
  client_->session->close_session(fleet_.get_time());
  expect_exact_record(3);
}

TEST_F(AudioRecordTest, DesktopThatClosesReportsItsLastFrames) {
  desktop_->session->close_session(fleet_.get_time());
  send_audio(20);
  expect_exact_record(0);
}

TEST_F(AudioRecordTest, KilledDesktopLeavesAMarkedRecord) {
  desktop_->kill_process();
  client_->session->close_session(fleet_.get_time());
  EXPECT_TRUE(finish_record().may_lack_upstream_audio.value);
}

TEST_F(AudioRecordTest, ReplacedClientLeavesAMarkedRecord) {
  fleet_.start_client();
  send_audio(20);
  EXPECT_TRUE(finish_record().may_lack_upstream_audio.value);
}

}  // namespace
}  // namespace vuora
