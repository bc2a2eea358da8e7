#pragma once

#include <map>
#include <stop_token>

#include "lab/relay/event_dispatcher.h"
#include "lab/relay/relay_config.h"
#include "lab/relay/trunk.h"

namespace vuora {

/// One trunk to each other host, which all relay threads share. A tunnelled network between virtual machines costs CPU
/// time for each packet and wake-up, so all hosts flush all trunks together; see journal/many-machines.md.
class TrunkHub {
 public:
  using PacketHandler = std::function<void(const TrunkPacket&)>;

  /// Connects to the other hosts' relays. `handle_packet` is called on the thread of run_loop.
  void connect_trunks(const RelayConfig& config, const ClusterKey& key, PacketHandler handle_packet);
  /// Thread-safe.
  void queue_packet(std::uint32_t host_index, const TrunkPacket& packet) {
    trunks_.at(host_index).queue_packet(packet);
  }
  [[nodiscard]] Duration get_flush_interval() const;
  /// `start_time` is the scenario's time 0.
  void run_loop(const std::stop_token& stop_token, Timestamp start_time);

 private:
  void add_trunk(std::uint32_t host_index, TlsConnection connection);

  BufferPool pool_;
  ByteVector scratch_;
  EventDispatcher dispatcher_;
  PacketHandler handle_packet_;
  std::map<std::uint32_t, Trunk> trunks_;  // By host.
};

}  // namespace vuora
