#include "core/transport/test_path.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

constexpr WireBytes kTurnSize{62'500};
constexpr Duration kClientClockOffset = -777s;
constexpr ChannelSecrets kGatewaySecrets{.send = {1}, .receive = {2}};
constexpr std::array<std::uint8_t, 30> kHeartbeat{};

}  // namespace

const ChannelSecrets TestPath::kClientSecrets{.send = kGatewaySecrets.receive, .receive = kGatewaySecrets.send};

TestPath::TestPath(PathConditions initial_conditions, const TransportConfig& config, std::uint64_t seed)
    : conditions(std::move(initial_conditions)),
      sender(config, kSessionId, kGatewaySecrets, counters, pool, *this, seed, now),
      receiver(kSessionId, kClientSecrets, pool, *this, now + kClientClockOffset),
      random_(seed) {}

void TestPath::connect_path() {
  for (int attempt = 0; attempt < 300 && !sender.get_status().is_validated; ++attempt) advance_time(10ms);
  ASSERT_TRUE(sender.get_status().is_validated);
  activate_path();
  advance_time(500ms);
}

FrameIndex TestPath::send_frame(std::size_t size) {
  const FrameIndex index = next_frame_index_++;
  ByteVector body(size + sizeof(index));
  for (std::size_t offset = 0; offset < size; offset += sizeof(index)) {
    boost::endian::store_big_u64(&body[offset], offset == 0 ? index : random_());
  }
  body.resize(size);
  Frame frame{.descriptor = {.index = index, .capture_time = now},
              .storage = pool.copy_bytes(body),
              .enqueue_time = now,
              .send_deadline = now + kFrameDeadline - conditions.delay};
  frame.body = frame.storage.get_bytes();
  queued_frames_.push_back(std::move(frame));
  undelivered_frames_[index] = {now, std::move(body)};
  return index;
}

void TestPath::send_client_message(ByteView message) { receiver.send_feedback(message, now + kClientClockOffset); }

void TestPath::stream_frames(std::size_t size, Duration duration) {
  for (const Timestamp end_time = now + duration; now < end_time;) {
    send_frame(size);
    advance_time(Duration{1s} / 60);
  }
}

void TestPath::advance_time(Duration duration) {
  const Timestamp end_time = now + duration;
  for (int spin_count = 0; now < end_time;) {
    const Timestamp next_time = run_due_work();
    spin_count = next_time <= now ? spin_count + 1 : 0;
    if (spin_count > 10'000) throw std::logic_error("work stayed due without progress");
    now = std::clamp(next_time, now, end_time);
  }
}

void TestPath::drain_path() {
  advance_time(kFrameDeadline);
  for (int attempt = 0; attempt < 100 && receiver.get_counters().covered != counters.sent; ++attempt) advance_time(7ms);
}

Timestamp TestPath::run_due_work() {
  while (!deliveries_.empty() && deliveries_.begin()->first <= now) deliveries_.extract(deliveries_.begin()).mapped()();
  const bool is_heartbeat_due = now >= heartbeat_time_;
  if (is_heartbeat_due) {
    sender.queue_message(kHeartbeat);
    heartbeat_time_ = now + 100ms;
  }
  if (is_heartbeat_due || now + kClientClockOffset >= receiver.get_feedback_time()) {
    receiver.send_feedback(kHeartbeat, now + kClientClockOffset);
  }
  if (now >= sender.get_next_timeout()) sender.handle_timeout(now);
  if (now >= sender.get_demand(kTurnSize).urgent_time) send_burst(TrafficClass::urgent);
  if (now >= sender.get_demand(kTurnSize).bulk_time) send_burst(TrafficClass::bulk);
  if (!queued_frames_.empty() && sender.can_start_frame()) {
    sender.start_frame(std::move(queued_frames_.front()), kMaxCapacity, now);
    queued_frames_.pop_front();
  }
  const PathDemand demand = sender.get_demand(kTurnSize);
  const Timestamp client_time = std::min(receiver.get_feedback_time(), heartbeat_time_ + kClientClockOffset);
  return std::min({demand.urgent_time, demand.bulk_time, sender.get_next_timeout(), client_time - kClientClockOffset,
                   deliveries_.empty() ? kNever : deliveries_.begin()->first});
}

FrameIndex TestPath::send_frame_with_message(std::size_t size, ByteView message) {
  const FrameIndex index = send_frame(size);
  sender.start_frame(std::move(queued_frames_.front()), kMaxCapacity, now);
  queued_frames_.pop_front();
  sender.queue_message(message);
  send_burst(TrafficClass::combined);
  return index;
}

void TestPath::send_burst(TrafficClass traffic_class) {
  const Burst burst = sender.write_burst(traffic_class, kTurnSize, output_, now);
  std::size_t count = burst.traffic.datagram_count;
  if (count == 0) return;
  permits_segmentation = burst.permits_segmentation;
  if (conditions.get_accepted_count) count = conditions.get_accepted_count(count);
  const bool is_oversized = burst.segment_size > conditions.max_accepted_size;
  if (is_oversized) count = 0;
  sender.commit_burst(count, is_oversized, now);
  for (std::size_t index = 0; index < count; ++index) {
    const ByteView bytes = burst.bytes.subspan(index * burst.segment_size, burst.segment_size);
    sent_datagrams.push_back({now, {bytes.begin(), bytes.end()}, burst.route});
    if (conditions.drops_segmented_sends && count > 1 && burst.permits_segmentation) continue;
    if (conditions.intercept_datagram) {
      conditions.intercept_datagram(sent_datagrams.back());
    } else {
      forward_datagram(sent_datagrams.back());
    }
  }
}

void TestPath::forward_datagram(WireDatagram& datagram) {
  const bool is_unreachable =
      !datagram.route.is_tunnelled && (conditions.blocks_udp || datagram.bytes.size() > conditions.max_datagram_size ||
                                       datagram.route.address != conditions.client_address);
  const bool is_queued = !is_unreachable && link_idle_time_ - now < conditions.queue_limit;
  if (is_queued) link_idle_time_ = std::max(link_idle_time_, now) + datagram.get_wire_size() / conditions.capacity;
  if (!is_queued || draw_loss() || (conditions.should_drop && conditions.should_drop(datagram))) {
    dropped += {1, datagram.get_wire_size()};
    return;
  }
  const Duration jitter{random_() % (conditions.jitter.count() + 1)};
  last_arrival_time_ = std::max(last_arrival_time_, link_idle_time_ + conditions.delay + jitter);
  datagram.due_time = last_arrival_time_;
  const Duration extra_delay = conditions.get_extra_delay ? conditions.get_extra_delay(datagram) : 0ms;
  deliveries_.emplace(last_arrival_time_ + extra_delay, [this, copy = datagram]() mutable {
    const Timestamp client_time = now + kClientClockOffset;
    EXPECT_TRUE(
        receiver.handle_datagram({copy.bytes, copy.route, client_time, conditions.socket_drop_count}, client_time));
  });
}

void TestPath::send_datagram(ByteView datagram, bool is_tunnelled) {
  EXPECT_LE(datagram.size(), kBaseDatagramSize);
  ++client_datagram_count;
  last_client_datagram.assign(datagram.begin(), datagram.end());
  if (!is_tunnelled && (conditions.blocks_udp || datagram.size() > conditions.max_datagram_size || draw_loss())) return;
  const Route route{conditions.client_address, is_tunnelled, is_tunnelled ? QuicId{} : conditions.quic_id};
  const Duration delay = conditions.delay + (is_tunnelled ? conditions.tunnel_lag : 0ns);
  deliveries_.emplace(now + delay, [this, route, bytes = last_client_datagram]() mutable {
    const std::optional<ByteView> messages = sender.handle_datagram({bytes, route, now}, now);
    ASSERT_TRUE(messages);
    if (messages->size() > kHeartbeat.size()) client_messages.emplace_back(messages->begin(), messages->end());
  });
}

void TestPath::handle_frame_body(PooledBuffer body, Timestamp /*client_time*/) {
  const auto frame = undelivered_frames_.extract(boost::endian::load_big_u64(body.get_bytes().data()));
  ASSERT_FALSE(frame.empty()) << "a frame arrived twice or with a wrong index";
  ASSERT_TRUE(std::ranges::equal(frame.mapped().body, body.get_bytes()));
  frame_delays[frame.key()] = now - frame.mapped().capture_time - conditions.delay;
}

void TestPath::handle_messages(ByteView messages, Timestamp /*arrival_time*/, Timestamp /*client_time*/) {
  received_messages.emplace_back(messages.begin(), messages.end());
}

}  // namespace vuora
