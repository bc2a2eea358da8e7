#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <random>

#include "core/protocol/codec.h"
#include "core/session/endpoint/client/input_sender.h"
#include "core/session/endpoint/desktop/input_receiver.h"
#include "core/session/endpoint/recording_observers.h"

namespace vuora {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Connects both ends over a channel that loses, duplicates and reorders.
class InputTest : public testing::Test {
 protected:
  InputTest() {
    sender_.set_stream_id(receiver_.get_stream_id(), now_);
    sender_.restart_transmission(20ms);
  }

  void send_event(const std::string& text) { ASSERT_TRUE(sender_.queue_event(view_as_bytes(text), now_)); }

  void run_for(Duration duration) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      if (now_ >= sender_.get_next_timeout()) sender_.handle_timeout(now_);
      while (const auto batch = sender_.poll_batch(false, now_)) send_batch(*batch);
      while (!deliveries_.empty() && deliveries_.begin()->first <= now_) {
        deliveries_.extract(deliveries_.begin()).mapped()();
      }
      if (now_ < receiver_.get_next_timeout()) continue;
      if (const auto acknowledgment = receiver_.handle_timeout(now_)) {
        schedule_delivery([this, acknowledgment] { sender_.handle_acknowledgment(*acknowledgment, now_); });
      }
    }
  }

  void send_batch(const InputBatch& batch) {
    ++batch_count_;
    ByteVector bytes;
    encode_value(batch, bytes);
    ASSERT_LT(bytes.size(), kMaxMessagePayloadSize);
    schedule_delivery(
        [this, bytes] { receiver_.handle_batch(Decoder(bytes).decode_value<InputBatch>().value(), now_); });
  }

  void schedule_delivery(const std::function<void()>& deliver) {
    if (generator_() % 100 < loss_percent_) return;
    for (int copy_count = generator_() % 10 == 0 ? 2 : 1; copy_count > 0; --copy_count) {
      deliveries_.emplace(now_ + delay_ + Duration{generator_() % 5'000'000}, deliver);
    }
  }

  RecordingDesktop desktop_;
  RecordingClient client_;
  InputReceiver receiver_{7, desktop_};
  InputSender sender_{client_};
  Timestamp now_;
  Duration delay_ = 10ms;
  int batch_count_ = 0;
  unsigned loss_percent_ = 0;
  std::mt19937 generator_{1};
  std::multimap<Timestamp, std::function<void()>> deliveries_;
};

TEST_F(InputTest, DropsEventsThatWaitedThroughDesktopPauseBeforeFirstContact) {
  EXPECT_FALSE(receiver_.handle_timeout(now_));
  receiver_.handle_batch({.stream_id = 7, .events = {view_as_bytes("stale")}}, now_ + 11s);

  EXPECT_THAT(desktop_.inputs, ElementsAre("reset"));
}

TEST_F(InputTest, AppliesEachEventOnceInOrderAtHighLoss) {
  loss_percent_ = 20;
  std::vector<std::string> expected_events;
  for (int index = 0; index < 3'000; ++index) {
    std::string& event = expected_events.emplace_back(std::to_string(index));
    if (index % 50 == 0) event.resize(kMaxApplicationMessageSize, 'x');
    send_event(event);
    run_for(1ms * (index % 7));
  }
  run_for(3s);

  EXPECT_EQ(desktop_.inputs, expected_events);
  EXPECT_THAT(client_.unconfirmed_indexes, IsEmpty());
  EXPECT_EQ(sender_.get_next_timeout(), kNever);
}

TEST_F(InputTest, NeverAppliesEventsDelayedPastTheTimeout) {
  send_event("press");
  run_for(100ms);
  delay_ = 6s;
  send_event("stale");
  run_for(12s);
  delay_ = 10ms;
  sender_.set_stream_id(receiver_.get_stream_id(), now_);
  send_event("fresh");
  run_for(1s);

  EXPECT_THAT(desktop_.inputs, ElementsAre("press", "reset", "fresh"));
  EXPECT_THAT(client_.unconfirmed_indexes, ElementsAre(1));
}

TEST_F(InputTest, AppliesEventsOlderThanTheTimeoutWhileAcknowledgmentsProgress) {
  delay_ = 3s;
  send_event("press");
  run_for(1ms);
  loss_percent_ = 100;
  send_event("release");
  run_for(3100ms);
  sender_.handle_acknowledgment({.stream_id = receiver_.get_stream_id(), .next_index = 1}, now_);
  run_for(4s);
  ASSERT_THAT(desktop_.inputs, ElementsAre("press"));
  delay_ = 10ms;
  loss_percent_ = 0;
  run_for(500ms);

  EXPECT_THAT(desktop_.inputs, ElementsAre("press", "release"));
  EXPECT_THAT(client_.unconfirmed_indexes, IsEmpty());
}

TEST_F(InputTest, ReleasesKeysWhenOnlyTheClientAbandonsEvents) {
  send_event("press");
  run_for(100ms);
  loss_percent_ = 100;
  send_event("release");
  run_for(3s);
  receiver_.record_contact(now_, now_);
  run_for(3s);
  loss_percent_ = 0;
  run_for(500ms);

  EXPECT_THAT(desktop_.inputs, ElementsAre("press", "reset"));
  EXPECT_EQ(sender_.get_next_timeout(), kNever);
}

TEST_F(InputTest, ReportsEventsInTransitToRestartedDesktop) {
  send_event("in transit");
  run_for(1ms);
  receiver_.reset_stream(now_);
  run_for(500ms);
  sender_.set_stream_id(receiver_.get_stream_id(), now_);
  send_event("fresh");
  run_for(500ms);

  EXPECT_THAT(desktop_.inputs, ElementsAre("reset", "fresh"));
  EXPECT_THAT(client_.unconfirmed_indexes, ElementsAre(0));
}

TEST_F(InputTest, SendsFewerBatchesBehindGrowingQueue) {
  for (int index = 0; index < 1'000; ++index) {
    if (index == 500) batch_count_ = 0;
    delay_ += 200us;
    send_event("motion");
    run_for(2ms);
  }

  EXPECT_LT(batch_count_, 50);
  run_for(300ms);
  EXPECT_EQ(desktop_.inputs.size(), 1'000);
}

TEST_F(InputTest, DeliversEveryAcceptedEventOfLargePasteAndTheNextKeystroke) {
  delay_ = 400ms;
  sender_.restart_transmission(2 * delay_);
  std::vector<std::string> expected_events;
  for (int index = 0; index < 2'048; ++index) {
    std::string event = std::to_string(index);
    event.resize(kMaxApplicationMessageSize, 'x');
    if (sender_.queue_event(view_as_bytes(event), now_)) expected_events.push_back(event);
  }
  send_event(expected_events.emplace_back("key"));
  run_for(4s);

  EXPECT_LT(expected_events.size(), 100);
  EXPECT_EQ(desktop_.inputs, expected_events);
  EXPECT_THAT(client_.unconfirmed_indexes, IsEmpty());

  run_for(4s);
  expected_events.emplace_back("reset");
  EXPECT_EQ(desktop_.inputs, expected_events);
  EXPECT_THAT(client_.unconfirmed_indexes, IsEmpty());
}

TEST_F(InputTest, BatchesEventsOfFastMouse) {
  for (int index = 0; index < 1'000; ++index) {
    send_event("move");
    run_for(1ms);
  }
  run_for(25ms);

  EXPECT_EQ(desktop_.inputs.size(), 1'000);
  EXPECT_LE(batch_count_, 132);
}

TEST_F(InputTest, RefusesEventsBeyondTheQueueLimit) {
  for (std::size_t index = 0; index < InputSender::kMaxEventCount; ++index) send_event("key");

  EXPECT_FALSE(sender_.queue_event(view_as_bytes("key"), now_));
}

}  // namespace
}  // namespace vuora
