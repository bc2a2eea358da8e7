#include "lab/relay/relay_shard.h"

#include <fmt/core.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "platform/io/clock.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

/// A shorter wait ignores the sockets, so that under load no gateway pays for waking the relay. A late read delays
/// nothing, because the model counts from the kernel's receive timestamp.
constexpr Duration kMinBlockingWait = 500us;
/// Capacity estimators see the relay's lateness as jitter, so it wakes more often than the endpoints of a full host.
constexpr Duration kMaxRelayWakeInterval = 250us;
/// The longest burst of a gateway's pacer.
constexpr Duration kWholeBurstDuration = 4ms;

}  // namespace

RelayShard::RelayShard(const Scenario& scenario, const RelayConfig& config, std::size_t shard_index,
                       const std::filesystem::path& run_directory)
    : scenario_(scenario),
      config_(config),
      shard_index_(shard_index),

      network_config_{run_directory, fmt::format("relay-{}-{}", config.host_index, shard_index)},
      delay_table_(run_directory, network_config_.part_name),
      datagram_proxy_(scenario, config, dispatcher_, *this),
      wake_event_(check_system_call(::eventfd(0, EFD_SEMAPHORE | EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {
  dispatcher_.watch_descriptor(wake_event_.get(), EPOLLIN, [this](std::uint32_t) { add_posted_stream(); });
}

void RelayShard::post_stream(IncomingStream stream) {
  const std::scoped_lock lock(posted_streams_mutex_);
  posted_streams_.push_back(std::move(stream));
  ::eventfd_write(wake_event_.get(), 1);
}

void RelayShard::run_loop(const std::stop_token& stop_token, Timestamp start_time,
                          std::shared_ptr<UplinkQueues> uplinks) {
  set_thread_name(network_config_.part_name.c_str());
  minimize_timer_slack();
  if (config_.has_priority) request_short_time_slice();
  if (config_.delivers_whole_bursts) network_config_.max_chunk_duration = kWholeBurstDuration;
  network_config_.start_time = start_time;
  network_config_.uplinks = std::move(uplinks);
  network_ = create_network(scenario_, network_config_);
  stream_proxy_ = std::make_unique<StreamProxy>(config_, dispatcher_, *network_, static_cast<PacketRouter&>(*this));
  const std::stop_callback wake_on_stop(stop_token, [this] { ::eventfd_write(wake_event_.get(), 1); });
  while (dispatcher_.dispatch_events() > 0 || !stop_token.stop_requested()) {
    deliver_due_packets();
    if (!dispatcher_.has_more_events() && !datagram_proxy_.take_backlog_flag() && !stop_token.stop_requested()) {
      wait_for_work();
    }
  }
  record_overflow();
  fmt::print(stderr, "{}: {} delivery rounds, mean lateness {} us\n", network_config_.part_name, delivery_round_count_,
             total_lateness_ / std::max<std::int64_t>(delivery_round_count_, 1) / 1us);
}

void RelayShard::route_packet(const PacketHeader& header, ByteView bytes, Timestamp send_time) {
  network_->send_packet(header, bytes, send_time);
}

void RelayShard::deliver_packet(const PacketHeader& header, ByteView bytes) {
  if (header.kind == PacketKind::datagrams) {
    const ByteView refused_bytes = datagram_proxy_.deliver_datagrams(header, bytes);
    if (!refused_bytes.empty()) {
      network_->record_drop(header, refused_bytes.size(), RelayDropCause::client_absent, get_monotonic_time());
    }
    return;
  }
  stream_proxy_->deliver_packet(header, bytes);
  stream_proxy_->resume_sender(header);
}

void RelayShard::add_posted_stream() {
  eventfd_t wake_count = 0;
  ::eventfd_read(wake_event_.get(), &wake_count);
  const std::scoped_lock lock(posted_streams_mutex_);
  if (posted_streams_.empty()) return;  // A stop request woke the thread.
  stream_proxy_->add_stream(std::move(posted_streams_.front()), get_monotonic_time());
  posted_streams_.pop_front();
}

void RelayShard::deliver_due_packets() {
  const Timestamp now = get_monotonic_time();
  if (network_->get_next_due_time() <= now) {
    const Duration lateness = now - network_->get_next_due_time();
    ++delivery_round_count_;
    total_lateness_ += lateness;
    record_lateness(lateness, now);
    network_->deliver_packets(now,
                              [this](const PacketHeader& header, ByteView bytes) { deliver_packet(header, bytes); });
  }
  stream_proxy_->flush_writes();
  stream_proxy_->connect_next_stream(now);
}

void RelayShard::record_lateness(Duration lateness, Timestamp now) {
  if (lateness <= kMinRigDelay) return;
  record_delay({.time = now - network_config_.start_time, .lateness = lateness});
}

void RelayShard::record_delay(RigDelayRow row) {
  row.shard_index = static_cast<std::uint16_t>(shard_index_);
  row.shard_count = static_cast<std::uint16_t>(config_.thread_count);
  row.index = config_.host_index;
  delay_table_.append_row(row);
}

void RelayShard::wait_for_work() {
  const Duration timeout =
      std::min(network_->get_next_due_time(), stream_proxy_->get_poll_deadline()) - get_monotonic_time();
  if (timeout >= kMinBlockingWait) {
    dispatcher_.wait_for_events(timeout);
  } else if (timeout > 0ns) {
    std::this_thread::sleep_for(std::max(timeout, std::min(config_.wake_interval, kMaxRelayWakeInterval)));
  }
}

void RelayShard::record_overflow() {
  const std::uint32_t uncounted_count = datagram_proxy_.get_overflow_count(Direction::from_gateway);
  if (uncounted_count > 0) {
    record_delay({.time = scenario_.duration, .overflow_count = uncounted_count});
  }
  fmt::print(stderr, "{}: socket overflows: {} from gateways, {} from clients\n", network_config_.part_name,
             uncounted_count, datagram_proxy_.get_overflow_count(Direction::to_gateway));
}

}  // namespace vuora
