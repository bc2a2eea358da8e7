#include "core/transport/ingest_channel.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace vuora {
namespace {

constexpr Duration kIngestTestDelay = 200us;
constexpr Duration kTestAcknowledgmentDelay = 85ms;

/// One end of a channel, and the packets that travel towards its peer.
class IngestTestEnd final : public IngestChannel::Output {
 public:
  IngestTestEnd(const ChannelSecrets& secrets, const Timestamp& now)
      : channel(7, secrets, kMaxIngestDatagramSize, *this), now_(now) {}

  void write_record(ByteView message, ByteView payload) override {
    ByteVector record(message.begin(), message.end());
    record.insert(record.end(), payload.begin(), payload.end());
    records.emplace(now_ + stream_delay, std::move(record));
    ++record_count;
  }

  void write_datagram(ByteView datagram) override {
    ++datagram_count;
    for (const Duration delay : draw_delays(datagram.size()))
      datagrams.emplace(now_ + delay, ByteVector(datagram.begin(), datagram.end()));
  }

  void send_message(std::size_t size) {
    ByteVector& message = sent_messages.emplace_back(size);
    for (std::size_t index = 0; index < size; ++index) message[index] = (sent_messages.size() + index) % 127;
    const std::size_t head_size = std::min<std::size_t>(size, 40);
    channel.send_message(ByteView(message).first(head_size), ByteView(message).subspan(head_size),
                         kTestAcknowledgmentDelay);
  }

  void receive_packets(IngestTestEnd& peer) {
    const auto is_due = [this](const auto& packets) { return !packets.empty() && packets.begin()->first <= now_; };
    for (; is_due(peer.datagrams); peer.datagrams.erase(peer.datagrams.begin())) {
      add_messages(channel.handle_datagram(peer.datagrams.begin()->second, overflow_time).value_or(ByteView{}));
    }
    for (; !peer.is_stream_stalled && is_due(peer.records); peer.records.erase(peer.records.begin())) {
      add_messages(channel.handle_record(peer.records.begin()->second));
    }
  }

  IngestChannel channel;
  /// Returns the delay of each copy of a datagram that arrives.
  std::function<std::vector<Duration>(std::size_t size)> draw_delays = [](std::size_t) {
    return std::vector{kIngestTestDelay};
  };
  Duration stream_delay = kIngestTestDelay;
  bool is_stream_stalled = false;
  Timestamp overflow_time = Timestamp::min();
  std::multimap<Timestamp, ByteVector> records;
  std::multimap<Timestamp, ByteVector> datagrams;
  int record_count = 0;
  int datagram_count = 0;
  std::vector<ByteVector> sent_messages;
  std::vector<ByteVector> received_messages;

 private:
  void add_messages(ByteView message) {
    if (!message.empty()) received_messages.emplace_back(message.begin(), message.end());
    while (auto held_message = channel.take_message()) received_messages.push_back(std::move(*held_message));
  }

  const Timestamp& now_;
};

std::vector<Duration> drop_datagram(std::size_t /*size*/) { return {}; }
std::vector<Duration> pass_datagram(std::size_t /*size*/) { return {kIngestTestDelay}; }

class IngestChannelTest : public testing::Test {
 protected:
  void open_channel() {
    run_for(1ms);
    desktop_.send_message(20);
    gateway_.send_message(20);
    desktop_.channel.start_probing();
    run_for(1s);
    for (IngestTestEnd* end : {&desktop_, &gateway_}) end->record_count = end->datagram_count = 0;
  }

  void run_for(Duration duration) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time;) {
      now_ += 200us;
      for (IngestTestEnd* end : {&desktop_, &gateway_}) {
        end->channel.set_time(now_);
        end->receive_packets(end == &desktop_ ? gateway_ : desktop_);
        if (now_ >= end->channel.get_next_timeout()) end->channel.handle_timeout();
        ASSERT_GT(end->channel.get_next_timeout(), now_);
        ASSERT_FALSE(end->channel.has_failed());
      }
    }
  }

  /// Sends a frame every 16 ms, and an update after each fourth.
  void stream_frames(int frame_count, std::size_t size) {
    for (int index = 1; index <= frame_count; ++index) {
      desktop_.send_message(size);
      run_for(16ms);
      if (index % 4 == 0) gateway_.send_message(300);
    }
  }

  void expect_delivery() const {
    EXPECT_TRUE(gateway_.received_messages == desktop_.sent_messages)
        << gateway_.received_messages.size() << " of " << desktop_.sent_messages.size();
    EXPECT_TRUE(desktop_.received_messages == gateway_.sent_messages)
        << desktop_.received_messages.size() << " of " << gateway_.sent_messages.size();
  }

  Timestamp now_{1h};
  IngestTestEnd desktop_{{.send = {1}, .receive = {2}}, now_};
  IngestTestEnd gateway_{{.send = {2}, .receive = {1}}, now_};
};

TEST_F(IngestChannelTest, SendsOnePacketForEachSmallMessageAndNoAcknowledgment) {
  open_channel();
  stream_frames(200, 1'300);
  run_for(1ms);

  expect_delivery();
  EXPECT_EQ(desktop_.datagram_count, 200);
  EXPECT_EQ(gateway_.datagram_count, 50);
  EXPECT_EQ(desktop_.record_count + gateway_.record_count, 0);
}

TEST_F(IngestChannelTest, HoldsSmallMessageBehindLargeOneOnStream) {
  open_channel();
  desktop_.is_stream_stalled = true;
  desktop_.send_message(50'000);
  desktop_.send_message(100);
  run_for(1s);
  EXPECT_EQ(gateway_.received_messages.size(), 1U);

  desktop_.is_stream_stalled = false;
  run_for(1ms);
  expect_delivery();
  EXPECT_EQ(desktop_.record_count, 1);
  EXPECT_EQ(desktop_.datagram_count, 1);
}

TEST_F(IngestChannelTest, RepairsLossInOneRoundTripAfterNextMessage) {
  open_channel();
  desktop_.draw_delays = drop_datagram;
  desktop_.send_message(500);
  desktop_.draw_delays = pass_datagram;
  desktop_.send_message(60'000);
  desktop_.send_message(500);
  run_for(3 * kIngestTestDelay);

  expect_delivery();
  stream_frames(12, 500);
  EXPECT_EQ(gateway_.channel.get_incoming_counts().count_losses(), 1);
  EXPECT_EQ(desktop_.channel.get_outgoing_counts().count_losses(), 1);
}

TEST_F(IngestChannelTest, RepairsLostLastMessageWithinFrameDeadline) {
  open_channel();
  desktop_.draw_delays = drop_datagram;
  desktop_.send_message(500);
  desktop_.draw_delays = pass_datagram;
  run_for(kTestAcknowledgmentDelay + 55ms);

  expect_delivery();
  EXPECT_EQ(desktop_.record_count, 0);
}

TEST_F(IngestChannelTest, SendsAboutOnePacketForEachMessageWhateverTheDelay) {
  open_channel();
  for (const Duration delay : {50ms, 250ms, 1000ms}) {
    for (IngestTestEnd* end : {&desktop_, &gateway_}) {
      end->stream_delay = delay;
      end->draw_delays = [delay](std::size_t /*size*/) { return std::vector{delay}; };
      end->record_count = end->datagram_count = 0;
    }
    stream_frames(600, 500);

    EXPECT_LE(desktop_.record_count + desktop_.datagram_count, 600 + 15) << delay.count();
    EXPECT_LE(gateway_.record_count + gateway_.datagram_count, 150 + 30) << delay.count();
  }
  run_for(3s);
  expect_delivery();
}

TEST_F(IngestChannelTest, RepeatedStallsCauseFewProbesAndNoCopies) {
  open_channel();
  std::mt19937 random(1);
  Timestamp stall_end_time;
  for (IngestTestEnd* end : {&desktop_, &gateway_}) {
    end->draw_delays = [&](std::size_t /*size*/) {
      return std::vector{std::max(stall_end_time - now_, kIngestTestDelay)};
    };
  }
  for (int stall_index = 0; stall_index < 40; ++stall_index) {
    stall_end_time = now_ + 20ms + (random() % 130 * 1ms);
    stream_frames(20, 500);
  }

  EXPECT_LE(desktop_.record_count + desktop_.datagram_count, 800 + 15);
  EXPECT_LE(gateway_.record_count + gateway_.datagram_count, 200 + 15);
}

TEST_F(IngestChannelTest, EndsWithoutPathDoNotAnswerEachProbeWithAProbe) {
  open_channel();
  desktop_.draw_delays = gateway_.draw_delays = drop_datagram;
  stream_frames(40, 500);
  ASSERT_FALSE(desktop_.channel.has_datagram_path() || gateway_.channel.has_datagram_path());
  desktop_.draw_delays = gateway_.draw_delays = [](std::size_t /*size*/) { return std::vector<Duration>{2s}; };
  desktop_.datagram_count = 0;
  run_for(10s);

  EXPECT_TRUE(desktop_.channel.has_datagram_path() && gateway_.channel.has_datagram_path());
  EXPECT_LT(desktop_.datagram_count, 30);
}

TEST_F(IngestChannelTest, ReorderingIsNoLoss) {
  open_channel();
  int count = 0;
  desktop_.draw_delays = [&](std::size_t /*size*/) { return std::vector<Duration>{++count % 7 == 0 ? 2ms : 0ms}; };
  stream_frames(100, 2'000);

  EXPECT_GT(gateway_.channel.get_incoming_counts().sent_count, 190U);
  EXPECT_EQ(gateway_.channel.get_incoming_counts().count_losses(), 0);
  EXPECT_EQ(desktop_.channel.get_outgoing_counts().count_losses(), 0);
}

TEST_F(IngestChannelTest, KeepsLargeMessagesOnWorkingStreamDespiteLostDatagrams) {
  open_channel();
  int count = 0;
  desktop_.draw_delays = [&](std::size_t size) {
    return ++count % 10 == 0 ? drop_datagram(size) : pass_datagram(size);
  };
  for (int index = 0; index < 50; ++index) {
    desktop_.send_message(100);
    stream_frames(4, 30'000);
  }

  EXPECT_GT(desktop_.channel.get_outgoing_counts().count_losses(), 0);
  EXPECT_EQ(desktop_.record_count, 200);
}

TEST_F(IngestChannelTest, LeavesStreamUnchangedIfUdpIsBlockedAndProbesRarely) {
  desktop_.draw_delays = drop_datagram;
  open_channel();
  desktop_.send_message(100);
  EXPECT_EQ(desktop_.records.begin()->second, desktop_.sent_messages.back());
  run_for(60s);

  expect_delivery();
  EXPECT_LE(desktop_.datagram_count, 12);
  EXPECT_EQ(gateway_.datagram_count, 0);
}

TEST_F(IngestChannelTest, FallsBackToStreamAndReturnsIfEitherDirectionFails) {
  open_channel();
  for (IngestTestEnd* end : {&desktop_, &gateway_}) {
    end->draw_delays = drop_datagram;
    stream_frames(24, 500);
    run_for(1ms);
    expect_delivery();
    EXPECT_FALSE(end->channel.has_datagram_path());

    end->draw_delays = pass_datagram;
    stream_frames(40, 500);
    EXPECT_TRUE(desktop_.channel.has_datagram_path() && gateway_.channel.has_datagram_path());
  }
}

TEST_F(IngestChannelTest, UsesSmallerDatagramsAfterMtuFalls) {
  open_channel();
  desktop_.draw_delays = [](std::size_t size) { return size > 1'280 ? drop_datagram(size) : pass_datagram(size); };
  stream_frames(26, 1'390);
  desktop_.record_count = 0;
  stream_frames(20, 1'390);
  run_for(1ms);

  expect_delivery();
  EXPECT_EQ(desktop_.record_count, 0);
}

TEST_F(IngestChannelTest, BypassesStalledStreamUnderLossUntilLossEnds) {
  open_channel();
  desktop_.is_stream_stalled = true;
  desktop_.send_message(200'000);
  int count = 0;
  desktop_.draw_delays = [&](std::size_t size) {
    return count++ % 10 == 0 ? drop_datagram(size) : pass_datagram(size);
  };
  desktop_.send_message(100);
  stream_frames(24, 30'000);
  desktop_.record_count = 0;
  stream_frames(30, 30'000);
  run_for(120ms);
  expect_delivery();
  EXPECT_EQ(desktop_.record_count, 0);

  desktop_.draw_delays = pass_datagram;
  desktop_.is_stream_stalled = false;
  run_for(3s);
  stream_frames(3, 30'000);
  expect_delivery();
  EXPECT_EQ(desktop_.record_count, 3);
}

TEST_F(IngestChannelTest, TakesStreamAndCountsNoLossAfterOverflowOfPeerSocket) {
  open_channel();
  desktop_.draw_delays = drop_datagram;
  desktop_.send_message(500);
  desktop_.draw_delays = pass_datagram;
  gateway_.overflow_time = now_;
  stream_frames(10, 500);

  expect_delivery();
  EXPECT_EQ(desktop_.datagram_count, 2);
  EXPECT_EQ(gateway_.channel.get_incoming_counts().count_losses(), 0);
  EXPECT_EQ(desktop_.channel.get_outgoing_counts().count_losses(), 0);
}

TEST_F(IngestChannelTest, ClosingPathPutsUnacknowledgedMessagesOnStream) {
  open_channel();
  desktop_.draw_delays = drop_datagram;
  desktop_.send_message(500);
  desktop_.channel.close_datagram_path();
  desktop_.send_message(10);
  run_for(kIngestTestDelay);

  expect_delivery();
}

TEST_F(IngestChannelTest, KeepsIdleStreamInUse) {
  open_channel();
  for (int second = 0; second < 70; ++second) {
    desktop_.send_message(20);
    run_for(1s);
  }
  EXPECT_EQ(desktop_.record_count, 2);
}

TEST_F(IngestChannelTest, StaysWithinPeerLimitWhileStreamIsStalledForLong) {
  open_channel();
  desktop_.is_stream_stalled = true;
  desktop_.send_message(kMaxIngestMessageSize / 4);
  for (int index = 0; index < 2'500; ++index) {
    desktop_.send_message(5'000);
    run_for(1ms);
  }
  desktop_.is_stream_stalled = false;
  run_for(1ms);
  expect_delivery();
}

TEST_F(IngestChannelTest, DeliversEveryMessageOnceAndInOrderOnRandomPaths) {
  open_channel();
  std::mt19937 random(1);
  for (int phase = 0; phase < 60; ++phase) {
    for (IngestTestEnd* end : {&desktop_, &gateway_}) {
      const unsigned loss_percent = std::array{0U, 0U, 2U, 10U, 50U, 100U}[random() % 6];
      const unsigned jitter_us = random() % 2 == 0 ? 1 : 5'000;
      end->is_stream_stalled = random() % 4 == 0;
      end->draw_delays = [&random, loss_percent, jitter_us](std::size_t /*size*/) {
        std::vector<Duration> delays(random() % 100 < loss_percent ? 0 : 1 + (random() % 20 / 19));
        for (Duration& delay : delays) delay = kIngestTestDelay + (random() % jitter_us * 1us);
        return delays;
      };
      if (random() % 10 == 0) end->overflow_time = now_;
    }
    for (int step = 0; step < 40; ++step) {
      (random() % 3 == 0 ? gateway_ : desktop_).send_message(1 + (random() % (random() % 8 == 0 ? 100'000 : 3'000)));
      run_for(random() % 30 * 1ms);
    }
  }
  desktop_.is_stream_stalled = gateway_.is_stream_stalled = false;
  run_for(2s);
  expect_delivery();
}

TEST_F(IngestChannelTest, RefusesForgedAndReplayedDatagrams) {
  open_channel();
  desktop_.send_message(100);
  const ByteVector original = desktop_.datagrams.begin()->second;
  const auto is_accepted = [&](ByteVector datagram) {
    return gateway_.channel.handle_datagram(datagram, Timestamp::min()).has_value();
  };
  for (std::size_t index = 0; index < original.size(); ++index) {
    ByteVector changed = original;
    changed[index] ^= 1U;
    EXPECT_FALSE(is_accepted(changed)) << index;
  }
  EXPECT_TRUE(is_accepted(original));
  EXPECT_FALSE(is_accepted(original));
}

TEST(IngestReorderBufferTest, FailsOnInvalidIndexOrUnboundedBacklog) {
  const ByteVector bytes(1'000);
  IngestReorderBuffer invalid;
  EXPECT_FALSE(invalid.add_fragment({.sequence = 0, .count = 2, .index = 2}, bytes));
  EXPECT_TRUE(invalid.has_failed());

  IngestReorderBuffer flooded;
  std::int64_t sequence = 1;
  while (!flooded.add_fragment({.sequence = sequence, .count = 1}, bytes) && !flooded.has_failed()) ++sequence;
  EXPECT_TRUE(flooded.has_failed());
  EXPECT_LT(sequence, 8'000);
}

}  // namespace
}  // namespace vuora
