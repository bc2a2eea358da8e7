#include "lab/runner/host_group.h"

#include <fmt/core.h>
#include <poll.h>

#include <future>

#include "lab/runner/host_connection.h"
#include "platform/io/clock.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

/// Covers the slowest step that a host waits for: three roles of nodes that do not exit. A runner that is frozen for
/// longer is lost, although its kernel answers.
constexpr Duration kPeerTimeout = 4min;
/// The first host may itself be waiting for lost hosts, and the others must outlast that.
constexpr Duration kFirstHostTimeout = 3 * kPeerTimeout;
/// A host whose kernel answers nothing for this long is lost.
constexpr Duration kHostSilenceTimeout = 60s;
/// The sample with the shortest round trip is used.
constexpr int kClockSampleCount = 32;
/// One host at a time took 24 s for 240 hosts.
constexpr std::size_t kParallelClockCount = 16;
constexpr std::size_t kReadSize = 256'000;

void answer_clock_requests(HostChannel& channel) {
  for (int index = 0; index < kClockSampleCount; ++index) {
    channel.receive_message<int>();
    channel.send_message(get_monotonic_time());
  }
}

}  // namespace

HostChannel::HostChannel(TlsConnection connection, std::size_t peer_host_index)
    : peer_host_index_(peer_host_index),
      stream_(std::move(connection.socket), connection.secrets.stream, kMaxMessageSize, pool_),
      scratch_(kReadSize) {
  enable_tcp_keepalive(stream_.get_socket(), kHostSilenceTimeout);
}

void HostChannel::check_connection() {
  if (!received_messages_.empty()) return;
  stream_.receive_records(scratch_,
                          [this](StreamRecord record) { received_messages_.push_back(std::move(record.body)); });
  if (received_messages_.empty() && stream_.has_failed()) {
    throw std::runtime_error(fmt::format("the run failed on host {}; its output has the cause", peer_host_index_));
  }
}

void HostChannel::send_bytes(ByteView bytes) {
  stream_.queue_message(bytes);
  for (stream_.flush_output(); stream_.get_unsent_size() > 0; stream_.flush_output()) wait_for_peer(POLLOUT);
}

ByteView HostChannel::receive_bytes() {
  for (check_connection(); received_messages_.empty(); check_connection()) wait_for_peer(POLLIN);
  current_message_ = std::move(received_messages_.front());
  received_messages_.pop_front();
  return current_message_.get_bytes();
}

void HostChannel::wait_for_peer(short events) const {
  const Duration timeout = peer_host_index_ == 0 ? kFirstHostTimeout : kPeerTimeout;
  if (wait_for_socket(stream_.get_socket(), events, get_monotonic_time() + timeout)) return;
  throw std::runtime_error(fmt::format("host {} did not answer for {} s", peer_host_index_, to_seconds(timeout)));
}

HostGroup::HostGroup(std::size_t host_index, std::size_t host_count, const SocketAddress& address,
                     const ClusterKey& key)
    : host_index_(host_index), is_lost_(host_count) {
  if (!is_first_host()) {
    channels_.emplace_back(connect_host(address, key, host_index), 0);
  } else if (host_count > 1) {
    for (TlsConnection& connection : accept_hosts(address, key, 1, host_count)) {
      channels_.emplace_back(std::move(connection), channels_.size() + 1);
    }
  }
}

void HostGroup::use_channel(const HostChannel& channel, const std::function<void()>& use) {
  if (is_lost_[channel.get_peer_index()]) return;
  try {
    use();
  } catch (const std::runtime_error& error) {
    if (!is_first_host() || !handle_loss_) throw;
    is_lost_[channel.get_peer_index()] = true;
    handle_loss_(channel.get_peer_index(), error.what());
  }
}

std::vector<std::size_t> HostGroup::list_live_hosts() {
  const std::vector<int> flags = exchange_values(1);
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < flags.size(); ++index) {
    if (flags[index] == 1) indexes.push_back(index);
  }
  return indexes;
}

HostClockOffset HostGroup::measure_clock_offset() {
  if (is_first_host()) {
    for (std::size_t begin = 0; begin < channels_.size(); begin += kParallelClockCount) {
      std::vector<std::future<void>> results;
      for (std::size_t index = begin; index < std::min(begin + kParallelClockCount, channels_.size()); ++index) {
        const bool is_lost = is_lost_[channels_[index].get_peer_index()];
        results.push_back(std::async(is_lost ? std::launch::deferred : std::launch::async, answer_clock_requests,
                                     std::ref(channels_[index])));
      }
      for (std::size_t index = 0; index < results.size(); ++index)
        use_channel(channels_[begin + index], [&] { results[index].get(); });
    }
    return {};
  }
  HostClockOffset best{.max_error = Duration::max()};
  for (int index = 0; index < kClockSampleCount; ++index) {
    const Timestamp send_time = get_monotonic_time();
    channels_.front().send_message(index);
    const auto remote_time = channels_.front().receive_message<Timestamp>();
    const Duration half_round_trip = (get_monotonic_time() - send_time) / 2;
    if (half_round_trip < best.max_error) best = {send_time + half_round_trip - remote_time, half_round_trip};
  }
  return best;
}

}  // namespace vuora
