#include "core/session/endpoint/common/reliable_channels.h"

#include <gtest/gtest.h>

#include <random>

#include "core/base/error.h"
#include "core/protocol/codec.h"
#include "core/protocol/frame.h"
#include "core/session/endpoint/common/end_to_end_messages.h"

namespace vuora {
namespace {

/// A client writes to a desktop over a bottleneck with an unlimited queue.
class ReliableChannelsTest : public testing::Test {
 protected:
  ByteVector create_bytes(std::size_t size) {
    ByteVector bytes(size);
    std::ranges::generate(bytes, [this] { return static_cast<std::uint8_t>(generator_()); });
    return bytes;
  }

  std::size_t write_bytes(ChannelNumber channel, std::size_t size) {
    const ByteVector bytes = create_bytes(size);
    const std::size_t written_size = writer_.write_bytes(channel, bytes, now_).value();
    std::copy_n(bytes.begin(), written_size, std::back_inserter(written_[channel]));
    return written_size;
  }

  void run_for(Duration duration) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      while (!in_transit_.empty() && in_transit_.begin()->first <= now_) {
        const ByteVector bytes = std::move(in_transit_.extract(in_transit_.begin()).mapped());
        const SealedContent content = Decoder(bytes).decode_value<SealedContent>().value();
        if (const auto* segment = std::get_if<ChannelSegment>(&content)) {
          reader_.handle_segment(*segment, now_ + kClockOffset);
        } else {
          writer_.handle_acknowledgment(std::get<ChannelAcknowledgment>(content), now_);
        }
      }
      for (const ChannelNumber channel : read_channels_) {
        while (const std::size_t size = reader_.read_bytes(channel, buffer_, now_ + kClockOffset).value()) {
          std::copy_n(buffer_.begin(), size, std::back_inserter(read_[channel]));
        }
      }
      while (const auto segment = writer_.get_sender().poll_segment(now_)) {
        queue_end_time_ = std::max(queue_end_time_, now_) + WireBytes{std::ssize(segment->data) + 180} / capacity_;
        max_queue_delay_ = std::max(max_queue_delay_, queue_end_time_ - now_);
        send_content(*segment, queue_end_time_);
      }
      if (const auto acknowledgment = reader_.get_receiver().poll_acknowledgment(now_ + kClockOffset)) {
        send_content(*acknowledgment, now_);
      }
    }
  }

  void send_content(const SealedContent& content, Timestamp time) {
    ByteVector bytes;
    encode_value(content, bytes);
    if (generator_() % 100 < loss_percent_) return;
    for (int count = generator_() % 100 < loss_percent_ ? 2 : 1; count > 0; --count) {
      const Timestamp arrival_time = time + delay_ + jitter_ * static_cast<int>(generator_() % 100) / 100;
      Timestamp& latest_time = latest_arrival_times_[content.index()];
      latest_time = std::max(latest_time, arrival_time);
      in_transit_.emplace(keeps_order_ ? latest_time : arrival_time, bytes);
    }
  }

  static constexpr Duration kClockOffset = 7h;
  ReliableChannels writer_{Role::client};
  ReliableChannels reader_{Role::desktop};
  std::vector<ChannelNumber> read_channels_{0, 1, kChannelCount - 1};
  std::array<ByteVector, kChannelCount> written_;
  std::array<ByteVector, kChannelCount> read_;
  ByteVector buffer_ = ByteVector(5'000);
  WireRate capacity_ = WireRate::from_mbps(20);
  Duration delay_ = 20ms;
  Duration jitter_{};
  bool keeps_order_ = false;
  std::map<std::size_t, Timestamp> latest_arrival_times_;  // By the index of the content's type.
  unsigned loss_percent_ = 0;
  Timestamp now_;
  Timestamp queue_end_time_;
  Duration max_queue_delay_{};
  std::mt19937 generator_{1};
  std::multimap<Timestamp, ByteVector> in_transit_;
};

TEST_F(ReliableChannelsTest, DeliversEachByteOnceInOrderThroughLossAndOutages) {
  jitter_ = 15ms;
  for (int step = 0; step < 300; ++step) {
    loss_percent_ = step % 50 < 8 ? 100 : 10;
    if (step % 100 == 8) writer_.get_sender().restart_transmission(40ms, now_);
    write_bytes(read_channels_[generator_() % read_channels_.size()], generator_() % 8'000);
    run_for(100ms);
  }
  run_for(20s);

  EXPECT_TRUE(read_ == written_);
  EXPECT_FALSE(writer_.has_unacknowledged_bytes());
  EXPECT_EQ(writer_.get_next_timeout(), kNever);
  EXPECT_EQ(reader_.get_next_timeout(), kNever);
}

TEST_F(ReliableChannelsTest, SendsTwoMegabytesOverTwentyMegabitsInTime) {
  write_bytes(0, 2'000'000);
  run_for(1200ms);

  EXPECT_EQ(read_[0].size(), 2'000'000);
}

TEST_F(ReliableChannelsTest, FillsLinkWithShortQueueAlsoAfterRouteChange) {
  for (int step = 0; step < 150; ++step) {
    if (step == 20) delay_ += 15ms;
    if (step == 130) {
      max_queue_delay_ = {};
      read_[0].clear();
    }
    write_bytes(0, 250'000);
    run_for(100ms);
  }

  EXPECT_GT(read_[0].size(), 4'000'000);
  EXPECT_LT(max_queue_delay_, 15ms);
}

TEST_F(ReliableChannelsTest, StartsEachUploadWithShortQueueOnSlowLink) {
  capacity_ = WireRate::from_mbps(1);
  for (const Duration delay : {1ms, 1ms, 10ms, 20ms}) {
    delay_ = delay;
    max_queue_delay_ = {};
    write_bytes(0, 100'000);
    run_for(3s);
    EXPECT_LT(max_queue_delay_ / 1ms, 60) << delay / 1ms;
  }
  EXPECT_TRUE(read_ == written_);
}

TEST_F(ReliableChannelsTest, JitterDoesNotEndSlowStart) {
  delay_ = 25ms;
  jitter_ = 20ms;
  keeps_order_ = true;
  for (int count = 0; count < 10; ++count) {
    write_bytes(0, 600'000);
    run_for(1500ms);
    EXPECT_EQ(read_[0].size(), written_[0].size());
    run_for(4s);
  }
}

TEST_F(ReliableChannelsTest, RepairsLossSoonAfterVideoHasStarvedTheChannel) {
  writer_.get_sender() = ChannelSender(ChannelPacer::kDownstreamProfile);
  capacity_ = WireRate::from_mbps(0.8);
  queue_end_time_ = now_ + 15s;
  write_bytes(0, 10'000);
  run_for(15s + 200ms);
  ASSERT_FALSE(writer_.has_unacknowledged_bytes());

  loss_percent_ = 100;
  write_bytes(0, 100);
  run_for(100ms);
  loss_percent_ = 0;
  run_for(1500ms);
  EXPECT_EQ(read_[0].size(), written_[0].size());
}

TEST_F(ReliableChannelsTest, UnreadChannelStopsItsWriterAndNoOtherChannel) {
  for (int step = 0; step < 5; ++step) {
    write_bytes(2, kChannelBufferSize);
    run_for(1s);
  }
  EXPECT_EQ(written_[2].size(), 2 * kChannelBufferSize);
  write_bytes(0, 10'000);
  run_for(100ms);
  EXPECT_EQ(read_[0].size(), 10'000);

  // The acknowledgment that reopens the channel is lost.
  read_channels_.push_back(2);
  loss_percent_ = 100;
  run_for(100ms);
  loss_percent_ = 0;
  run_for(4s);
  EXPECT_TRUE(read_ == written_);
}

TEST_F(ReliableChannelsTest, ReportsResetOnceAndAfterTheOldStreamsLastByte) {
  write_bytes(2, 100);
  run_for(100ms);
  writer_.reset_streams(now_);
  reader_.reset_streams(now_);
  EXPECT_EQ(writer_.write_bytes(2, create_bytes(1), now_), std::nullopt);
  EXPECT_EQ(write_bytes(2, 30), 30);
  EXPECT_EQ(write_bytes(3, 1), 1);
  run_for(100ms);

  EXPECT_EQ(reader_.read_bytes(2, buffer_, now_), 100);
  EXPECT_EQ(reader_.read_bytes(2, buffer_, now_), std::nullopt);
  EXPECT_EQ(reader_.read_bytes(2, buffer_, now_), 30);
  EXPECT_EQ(reader_.read_bytes(3, buffer_, now_), 1);
}

TEST_F(ReliableChannelsTest, RejectsChannelNumberOutOfRange) {
  EXPECT_THROW(write_bytes(kChannelCount, 1), InputError);
  EXPECT_THROW(std::ignore = reader_.read_bytes(kChannelCount, buffer_, now_), InputError);
}

TEST_F(ReliableChannelsTest, LargestSegmentFitsOneMessage) {
  const ByteVector data(ChannelSegment::kMaxDataSize);
  const SealedContent segment = ChannelSegment{std::uint64_t{1} << 48, Timestamp::max(), kChannelCount - 1, data};
  const ByteVector sealed(Encoder().encode_message(segment).size() + kSealOverhead);
  EXPECT_LE(Encoder().encode_message(ClientToDesktop{SealedMessage{sealed}}).size(), kMaxMessagePayloadSize);
}

}  // namespace
}  // namespace vuora
