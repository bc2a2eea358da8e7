#include "peer_gateway.h"

#include <thread>

namespace vuora {
namespace {

/// A session's desktop has an even stream index, and its client the next one.
constexpr std::array kStreamOrder{Role::desktop, Role::client};

[[noreturn]] void forward_streams(PeerTransport& transport) {
  ByteVector buffer(kPeerBufferSize);
  while (true) {
    for (const std::size_t stream_index : transport.wait_for_streams(kNever)) {
      const std::size_t client_index = stream_index | 1U;
      while (transport.flush_output(client_index)) {
        const ByteView bytes = transport.read_bytes(client_index - 1, buffer);
        if (!bytes.empty()) transport.write_bytes(client_index, bytes);
        if (bytes.size() <= buffer.size() / 2) break;
      }
    }
  }
}

}  // namespace

void run_peer_gateway(const PeerOptions& options, std::optional<WireRate> max_session_rate) {
  std::vector<std::jthread> threads;
  for (std::size_t shard_index = 0; shard_index < options.shard_count; ++shard_index) {
    threads.emplace_back([&, shard_index] {
      const auto transport = create_transport(options.protocol.value(), {options.key.secret, max_session_rate});
      for (const Role role : kStreamOrder) {
        transport->open_listener(role, get_shard_address(options.addresses[role], shard_index));
      }
      for (std::size_t count = options.list_sessions(shard_index).size(); count > 0; --count) {
        for (const Role role : kStreamOrder) transport->accept_stream(role);
      }
      forward_streams(*transport);
    });
  }
}

}  // namespace vuora
