#include "lab/relay/relay.h"

#include <fmt/core.h>

#include <cstdlib>

#include "lab/relay/host_connection.h"
#include "lab/relay/relay_shard.h"
#include "lab/relay/shard_steering.h"
#include "lab/relay/stream_acceptor.h"

namespace vuora {
namespace {

constexpr Duration kStopPollInterval = 20ms;

/// Each thread gets one connection to the same thread of each other host. The host with the higher index connects.
void connect_trunks(const RelayConfig& config, const ClusterKey& key, std::deque<RelayShard>& shards) {
  const std::size_t shard_count = shards.size();
  std::size_t index = (config.host_index + 1) * shard_count;
  const std::size_t end_index = config.trunk_addresses.size() * shard_count;
  for (TlsConnection& connection : accept_hosts(config.trunk_addresses[config.host_index], key, index, end_index)) {
    shards[index % shard_count].add_trunk(index / shard_count, std::move(connection));
    ++index;
  }
  // The next lower host connects onward only after this one has reached it.
  for (std::uint32_t host_index = config.host_index; host_index-- > 0;) {
    index = config.host_index * shard_count;
    for (RelayShard& shard : shards) {
      shard.add_trunk(host_index, connect_host(config.trunk_addresses[host_index], key, index++));
    }
  }
}

/// An exception in `body` ends the process with its message, which `vuora run` then shows.
std::jthread start_thread(std::function<void(const std::stop_token&)> body) {
  return std::jthread([body = std::move(body)](const std::stop_token& stop_token) {
    try {
      body(stop_token);
    } catch (const std::exception& error) {
      fmt::print(stderr, "vuora: {}\n", error.what());
      std::_Exit(EXIT_FAILURE);
    }
  });
}

}  // namespace

struct Relay::State {
  const Scenario& scenario;
  RelayConfig config;
  std::deque<RelayShard> shards;
  EventDispatcher dispatcher;
  StreamAcceptor acceptor{config, dispatcher, [this](IncomingStream stream) {
                            const SessionPlan& session = scenario.sessions[stream.header.session_id];
                            shards[get_shard_index(session, shards.size())].post_stream(std::move(stream));
                          }};
  std::vector<std::jthread> threads;
};

Relay::Relay(const Scenario& scenario, RelayConfig config, const ClusterKey& key,
             const std::filesystem::path& run_directory)
    : state_(new State{scenario, std::move(config)}) {
  for (std::size_t index = 0; index < state_->config.thread_count; ++index) {
    state_->shards.emplace_back(scenario, state_->config, index, run_directory);
  }
  if (!state_->config.trunk_addresses.empty()) connect_trunks(state_->config, key, state_->shards);
}

Relay::~Relay() = default;

void Relay::start_threads(Timestamp start_time) {
  const std::shared_ptr<UplinkQueues> uplinks = create_uplink_queues(state_->scenario.cluster);
  for (RelayShard& shard : state_->shards) {
    state_->threads.push_back(start_thread(
        [=, &shard](const std::stop_token& stop_token) { shard.run_loop(stop_token, start_time, uplinks); }));
  }
  state_->threads.push_back(start_thread([&dispatcher = state_->dispatcher](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      dispatcher.wait_for_events(kStopPollInterval);
      dispatcher.dispatch_events();
    }
  }));
}

}  // namespace vuora
