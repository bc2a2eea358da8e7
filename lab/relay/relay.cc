#include "lab/relay/relay.h"

#include <fmt/core.h>

#include <cstdlib>

#include "lab/relay/relay_shard.h"
#include "lab/relay/shard_steering.h"
#include "lab/relay/stream_acceptor.h"

namespace vuora {
namespace {

constexpr Duration kStopPollInterval = 20ms;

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
                            RelayShard& shard = get_shard(stream.header);
                            shard.post_stream(std::move(stream));
                          }};
  std::vector<std::jthread> threads;

  RelayShard& get_shard(const PacketHeader& header) {
    return shards[get_shard_index(scenario.sessions.at(header.session_id), shards.size())];
  }
};

Relay::Relay(const Scenario& scenario, RelayConfig config, const std::filesystem::path& run_directory)
    : state_(new State{scenario, std::move(config)}) {
  for (std::size_t index = 0; index < state_->config.thread_count; ++index) {
    state_->shards.emplace_back(scenario, state_->config, index, run_directory);
  }
}

Relay::~Relay() = default;

void Relay::start_threads(Timestamp start_time) {
  const std::shared_ptr<UplinkQueues> uplinks = create_uplink_queues(state_->scenario, start_time);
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
