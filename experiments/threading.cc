// Compares two threading designs on the product's scheduler, in real time; see journal/threading-designs.md.
// Usage: threading SCENARIO sharded|central
// `sharded`: each thread schedules and sends its own flows, and the threads share virtual time and the uplink pacer.
// `central`: one more thread schedules every flow, and feeds the sending threads.

#include <condition_variable>
#include <deque>
#include <thread>

#include "core/scheduler/flow_scheduler.h"
#include "cpu_time.h"
#include "experiment.h"
#include "lab/check/distribution.h"
#include "platform/io/clock.h"
#include "share_meter.h"
#include "traffic.h"

namespace vuora {

VUORA_ENUM(ThreadingDesign, sharded, central);

namespace {

constexpr std::size_t kSenderCount = 4;
constexpr Duration kTrafficDuration = 5s;
/// Lets the backlogs build up.
constexpr Duration kWarmup = 1s;
/// The wake moderation of the product's workers under load.
constexpr Duration kMinWakeInterval = 250us;
/// A frame that arrives behind one of this age is shed.
constexpr Duration kMaxQueueAge = 250ms;
/// About 5 ms of one sender's bursts. A full queue blocks the scheduler.
constexpr std::size_t kMaxQueuedBurstCount = 128;

using BatchHandler = std::function<void(std::span<const TrafficBurst>)>;

class Sender {
 public:
  explicit Sender(std::size_t session_count) : sealer_(session_count) {}

  void send_bursts(std::span<const TrafficBurst> bursts) {
    udp_sender_.send_batch(sealer_.get_socket(), sealer_.seal_bursts(bursts));
    const Timestamp now = get_monotonic_time();
    for (const TrafficBurst& burst : bursts) log_.emplace_back(now, burst);
  }

  /// Passes `bursts` to the thread in send_queued_bursts.
  void queue_bursts(std::span<const TrafficBurst> bursts) {
    std::unique_lock lock(mutex_);
    queue_changed_.wait(lock, [&] { return queue_.size() < kMaxQueuedBurstCount; });
    queue_.insert(queue_.end(), bursts.begin(), bursts.end());
    lock.unlock();
    queue_changed_.notify_one();
  }

  void send_queued_bursts(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    for (std::vector<TrafficBurst> bursts; queue_changed_.wait(lock, stop_token, [&] { return !queue_.empty(); });) {
      bursts.swap(queue_);
      lock.unlock();
      queue_changed_.notify_one();
      send_bursts(bursts);
      bursts.clear();
      lock.lock();
    }
  }

  [[nodiscard]] const auto& get_log() const { return log_; }

 private:
  BurstSealer sealer_;
  UdpSender udp_sender_;
  std::deque<std::pair<Timestamp, TrafficBurst>> log_;
  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  std::vector<TrafficBurst> queue_;
};

/// The frame queues and the FlowScheduler of one scheduling thread.
class SchedulerLoop {
 public:
  SchedulerLoop(const Scenario& scenario, SharedUplink& uplink, std::size_t shard_index)
      : scenario_(scenario), scheduler_(uplink, shard_index), queues_(scenario.sessions.size()) {}

  void schedule_frames(std::span<const OfferedFrame> frames, Timestamp start_time, const BatchHandler& handle_batch) {
    for (Timestamp wake_time = start_time; !frames.empty();) {
      std::this_thread::sleep_until(wake_time);
      const Timestamp now = get_monotonic_time();
      scheduler_.synchronize_uplink(wake_time, now);
      for (; !frames.empty() && start_time + frames[0].time <= now; frames = frames.subspan(1)) queue_frame(frames[0]);
      take_batch();
      if (!batch_.empty()) handle_batch(batch_);
      const Timestamp end_time = get_monotonic_time();
      scheduler_.synchronize_uplink(wake_time, end_time);
      wake_time = scheduler_.get_next_turn_time(end_time);
      if (wake_time > end_time && !frames.empty()) {
        wake_time = std::max(std::min(wake_time, start_time + frames[0].time), now + kMinWakeInterval);
      }
    }
  }

 private:
  void queue_frame(const OfferedFrame& frame) {
    std::deque<OfferedFrame>& queue = queues_[frame.session_id];
    if (!queue.empty() && frame.time - queue.front().time > kMaxQueueAge) return;
    queue.push_back(frame);
    if (queue.size() == 1) update_flow(frame.session_id);
  }

  void take_batch() {
    batch_.clear();
    while (const std::optional<Turn> turn = scheduler_.take_turn()) {
      std::deque<OfferedFrame>& queue = queues_[turn->flow_id];
      batch_.push_back(take_burst(scenario_, queue.front()));
      if (queue.front().size == 0) queue.pop_front();
      scheduler_.charge_turn(*turn, compute_sealed_wire_size(batch_.back().payload_size), !queue.empty());
    }
    for (const TrafficBurst& burst : batch_) update_flow(burst.session_id);
  }

  void update_flow(SessionId session_id) {
    const std::deque<OfferedFrame>& queue = queues_[session_id];
    scheduler_.update_flow(session_id, {.activity = queue.empty() ? FlowActivity::idle : FlowActivity::ready,
                                        .weight = get_session_group(scenario_, session_id).weight,
                                        .backlog = compute_sealed_wire_size(queue.empty() ? 0 : queue.front().size)});
  }

  const Scenario& scenario_;
  FlowScheduler scheduler_;
  std::vector<std::deque<OfferedFrame>> queues_;
  std::vector<TrafficBurst> batch_;
};

/// Returns the frames or bursts of each sender's sessions.
template <typename Item>
std::array<std::vector<Item>, kSenderCount> split_by_sender(std::span<const Item> items) {
  std::array<std::vector<Item>, kSenderCount> parts;
  for (const Item& item : items) parts[item.session_id % kSenderCount].push_back(item);
  return parts;
}

void run_sharded(const Scenario& scenario, std::span<const OfferedFrame> frames, std::deque<Sender>& senders,
                 Timestamp start_time) {
  SharedUplink uplink(scenario.cluster.scheduler, kSenderCount, start_time);
  const auto parts = split_by_sender(frames);
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < kSenderCount; ++index) {
    threads.emplace_back([&, index] {
      const auto send_batch = [&](std::span<const TrafficBurst> batch) { senders[index].send_bursts(batch); };
      SchedulerLoop(scenario, uplink, index).schedule_frames(parts[index], start_time, send_batch);
    });
  }
}

void run_central(const Scenario& scenario, std::span<const OfferedFrame> frames, std::deque<Sender>& senders,
                 Timestamp start_time) {
  SharedUplink uplink(scenario.cluster.scheduler, 1, start_time);
  std::vector<std::jthread> threads;
  for (Sender& sender : senders) threads.emplace_back(std::bind_front(&Sender::send_queued_bursts, &sender));
  SchedulerLoop(scenario, uplink, 0).schedule_frames(frames, start_time, [&](std::span<const TrafficBurst> batch) {
    const auto parts = split_by_sender(batch);
    for (std::size_t index = 0; index < kSenderCount; ++index) {
      if (!parts[index].empty()) senders[index].queue_bursts(parts[index]);
    }
  });
}

/// Delays are those of the groups whose name starts with `light`, and shares those of the last group.
void print_figures(const Scenario& scenario, const std::deque<Sender>& senders, Timestamp start_time) {
  Distribution light_delays;
  ShareMeter shares(start_time + kWarmup, start_time + kTrafficDuration);
  WireBytes total_size;
  for (const Sender& sender : senders) {
    for (const auto& [time, burst] : sender.get_log()) {
      if (time < start_time + kWarmup) continue;
      const Group& group = get_session_group(scenario, burst.session_id);
      const WireBytes size = compute_sealed_wire_size(burst.payload_size);
      total_size += size;
      if (&group == &scenario.groups.back()) shares.record_bytes(burst.session_id, size.count, time);
      if (burst.frame_time && group.name.starts_with("light")) {
        light_delays.add_delay(*burst.frame_time, time - start_time);
      }
    }
  }
  fmt::print("wire_mbps {}\n", (total_size / (kTrafficDuration - kWarmup)).to_mbps());
  fmt::print("light_p50_ms {}\n", light_delays.compute_quantile(0.5).value_or(NAN));
  fmt::print("light_p99_ms {}\n", light_delays.compute_quantile(0.99).value_or(NAN));
  fmt::print("share_error_percent {}\n", shares.compute_max_error_percent(scenario.groups.back().session_count));
}

}  // namespace

void run_experiment(const Scenario& scenario, std::string_view variant) {
  const auto run_design =
      parse_variant<ThreadingDesign>(variant) == ThreadingDesign::sharded ? run_sharded : run_central;
  const std::vector<OfferedFrame> frames = list_offered_frames(scenario, kTrafficDuration);
  std::deque<Sender> senders;
  while (senders.size() < kSenderCount) senders.emplace_back(scenario.sessions.size());
  const Duration initial_cpu_time = read_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
  const Timestamp start_time = get_monotonic_time();
  run_design(scenario, frames, senders, start_time);
  const Duration cpu_time = read_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - initial_cpu_time;
  fmt::print("cores {}\n", to_seconds(cpu_time) / to_seconds(kTrafficDuration));
  print_figures(scenario, senders, start_time);
}

}  // namespace vuora
