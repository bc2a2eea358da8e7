#include <gtest/gtest.h>

#include "core/protocol/codec.h"
#include "core/transport/test_path.h"

namespace vuora {
namespace {

/// Gives the sender authentic feedback with any content.
class InvalidInputTest : public testing::Test {
 protected:
  InvalidInputTest() {
    path.connect_path();
    path.send_frame(50'000);
    path.advance_time(5ms);
  }

  bool submit_datagram(ByteVector datagram) {
    return path.sender.handle_datagram({datagram, {path.conditions.client_address}, path.now}, path.now).has_value();
  }

  bool submit_feedback(const Feedback& feedback) {
    const ClientHeader header{DatagramType::feedback, TestPath::kSessionId, ++nonce};
    ByteVector datagram(sizeof(header));
    std::memcpy(datagram.data(), &header, sizeof(header));
    Encoder encoder;
    const ByteView payload = encoder.encode_message(feedback);
    datagram.resize(kClientOverhead + payload.size());
    cipher.seal_message(nonce, ByteView(datagram).first(sizeof(header)), payload, &datagram[sizeof(header)]);
    return submit_datagram(datagram);
  }

  TestPath path;
  AeadCipher cipher{TestPath::kClientSecrets.send, kDatagramKeyUpdateShift};
  std::uint32_t nonce = 1'000;
};

TEST_F(InvalidInputTest, RefusesReplayedTruncatedAndAlteredDatagrams) {
  const auto expect_single_acceptance = [](const ByteVector& datagram, const auto& submit) {
    for (std::size_t offset = 0; offset < datagram.size(); ++offset) {
      ByteVector altered = datagram;
      altered[offset] ^= 1;
      EXPECT_FALSE(submit(altered));
      altered.resize(offset);
      EXPECT_FALSE(submit(altered));
    }
    EXPECT_TRUE(submit(datagram));
    EXPECT_FALSE(submit(datagram));
  };
  const auto is_first_fragment = [](const WireDatagram& datagram) { return datagram.is_fragment(0); };
  expect_single_acceptance(
      std::ranges::find_if(path.sent_datagrams, is_first_fragment)->bytes, [&](ByteVector datagram) {
        return path.receiver.handle_datagram({.bytes = datagram, .arrival_time = path.now}, path.now);
      });
  path.receiver.send_feedback({}, path.now);
  expect_single_acceptance(path.last_client_datagram,
                           [&](const ByteVector& datagram) { return submit_datagram(datagram); });
}

TEST_F(InvalidInputTest, RefusesImpossibleFeedback) {
  const TransportCounters counters_before = path.counters;
  const Traffic sent = path.counters.sent;
  const Traffic beyond_sent = sent + Traffic{1, WireBytes{100}};
  EXPECT_FALSE(submit_feedback({.counters = {beyond_sent, beyond_sent}}));
  EXPECT_FALSE(submit_feedback({.counters = {sent, beyond_sent}}));
  EXPECT_FALSE(submit_feedback({.counters = {sent, sent, sent}}));
  EXPECT_FALSE(submit_feedback({.counters = {}}));
  const Traffic wrong_size = sent - Traffic{0, WireBytes{1}};
  EXPECT_FALSE(submit_feedback({.counters = {wrong_size, wrong_size}}));
  EXPECT_FALSE(submit_feedback({.counters = {sent, sent}, .described_count = 1'000'000}));
  EXPECT_FALSE(submit_feedback({.counters = {sent, sent}, .described_count = 5, .gaps = {{3, 3}}}));
  EXPECT_EQ(path.counters, counters_before);
  EXPECT_TRUE(submit_feedback({.counters = {sent, sent}, .described_count = 5}));
}

TEST_F(InvalidInputTest, KeepsStatusInRangeUnderRandomFeedback) {
  std::mt19937_64 random(1);
  const auto draw_below = [&](std::uint64_t limit) { return static_cast<std::uint32_t>(random() % limit); };
  ByteVector output(kMaxBurstSize);
  for (FrameIndex index = 0; index < 5'000; ++index) {
    path.now += 5ms;
    path.sender.handle_timeout(path.now);
    if (path.sender.can_start_frame()) {
      path.sender.start_frame(
          {.descriptor = {index}, .body = path.sent_datagrams.back().bytes, .send_deadline = path.now + kFrameDeadline},
          kMaxCapacity, path.now);
    }
    const Burst burst = path.sender.write_burst(TrafficClass::bulk, WireBytes{30'000}, output, path.now);
    if (!burst.bytes.empty()) path.sender.commit_burst(burst.traffic.datagram_count, false, path.now);
    if (draw_below(4) != 0) continue;

    Feedback feedback{.counters = {path.counters.sent, path.counters.sent},
                      .report_time = Timestamp{Duration{static_cast<std::int64_t>(random()) >> (2 + draw_below(50))}},
                      .described_count = 12};
    for (int entry_index = 0; entry_index < 3; ++entry_index) {
      feedback.gaps.push_back({draw_below(3), draw_below(3), kEnumValues<GapState>[draw_below(3)]});
      feedback.arrivals.push_back({draw_below(6), draw_below(1ULL << draw_below(33))});
    }
    ASSERT_TRUE(submit_feedback(feedback));
    const PathStatus& status = path.sender.get_status();
    ASSERT_GE(status.pacing_rate, kMinCapacity);
    ASSERT_LE(status.drain_rate, kMaxCapacity);
    ASSERT_GT(status.retransmission_timeout, kMaxFeedbackDelay);
    ASSERT_LT(status.retransmission_timeout, 60s);
  }
}

TEST_F(InvalidInputTest, BoundsMessageQueue) {
  EXPECT_FALSE(path.sender.queue_message(ByteVector(kBaseDatagramSize)));
  const ByteVector message(kMaxMessagePayloadSize + 60, 7);
  int accepted_count = 0;
  while (accepted_count < 100 && path.sender.queue_message(message)) ++accepted_count;
  path.advance_time(50ms);
  EXPECT_EQ(accepted_count, 16);
  EXPECT_EQ(std::ranges::count(path.received_messages, message), accepted_count);
}

TEST(FrameReassemblerTest, IgnoresInconsistentFragments) {
  BufferPool pool;
  FrameReassembler reassembler(pool);
  const ByteVector payload(1'000);
  EXPECT_FALSE(reassembler.add_fragment({1, 0, 0}, {}, 0));
  EXPECT_FALSE(reassembler.add_fragment({1, kMaxFrameBodySize + 1, 0}, payload, 0));
  EXPECT_FALSE(reassembler.add_fragment({1, 2'000, 0}, ByteVector(1), 0));
  EXPECT_FALSE(reassembler.find_partial_frame(1));

  EXPECT_FALSE(reassembler.add_fragment({1, 2'000, 0}, payload, 0));
  EXPECT_FALSE(reassembler.add_fragment({1, 2'000, 0}, payload, 1));
  EXPECT_FALSE(reassembler.add_fragment({1, 3'000, 1}, payload, 2));
  EXPECT_FALSE(reassembler.add_fragment({1, 2'000, 1}, ByteVector(1'001), 3));
  EXPECT_FALSE(reassembler.add_fragment({1, 2'000, 18}, payload, 4));
  EXPECT_TRUE(reassembler.add_fragment({1, 2'000, 1}, payload, 5));
}

TEST(FrameReassemblerTest, EvictsOldestPartialFrames) {
  for (const std::uint32_t body_size : {2'000, 4'000'000}) {
    BufferPool pool;
    FrameReassembler reassembler(pool);
    for (std::uint32_t number = 0; number < 200; ++number) {
      EXPECT_FALSE(reassembler.add_fragment({number, body_size, 0}, ByteVector(1'000), number));
    }
    EXPECT_FALSE(reassembler.find_partial_frame(body_size == 2'000 ? 71 : 195));
    EXPECT_TRUE(reassembler.find_partial_frame(196));
  }
}

TEST(PartAssemblerTest, JoinsReorderedPartsAndIgnoresInvalidOnes) {
  const ByteVector payload{1, 2, 3, 4, 5};
  const auto parts = split_payload(payload, 7, sizeof(PayloadPartHeader) + 2);
  PartAssembler assembler;
  EXPECT_FALSE(assembler.add_part(split_payload(ByteVector(5), 6, sizeof(PayloadPartHeader) + 2)[1]));
  EXPECT_FALSE(assembler.add_part(parts[2]));
  EXPECT_FALSE(assembler.add_part(parts[0]));
  for (const ByteVector& part : {ByteVector{0, 7, 1, 3}, ByteVector{0, 7, 3, 3, 9}, ByteVector{0, 7, 1, 200, 9}}) {
    EXPECT_FALSE(assembler.add_part(part));
  }
  EXPECT_EQ(assembler.add_part(parts[1]), payload);
}

TEST(DatagramFormatTest, ExpandsCountersAcrossWrapAround) {
  using Field = boost::endian::big_uint24_t;
  EXPECT_EQ(expand_counter(Field{2}, 0xff'fffe), 0x100'0002);
  EXPECT_EQ(expand_counter(Field{0xff'fffe}, 0x300'0002), 0x2ff'fffe);
  EXPECT_EQ(expand_counter(Field{0xff'fffe}, 0), 0xff'fffe);
  EXPECT_EQ(expand_counter(boost::endian::big_uint32_t{100}, 0x5'ffff'ff00), 0x6'0000'0064);
}

}  // namespace
}  // namespace vuora
