#include "support/quic_link.h"
#include "target_support.h"
#include "targets.h"

namespace vuora {

void fuzz_quic_packet(ByteView input) {
  static QuicLink link;
  ByteVector packet(input.begin(), input.end());
  for (const std::size_t size : {input.size(), std::max<std::size_t>(input.size(), 1'200)}) {
    packet.resize(size);
    link.control_traffic = {};
    link.last_control_packet.clear();
    link.listener.handle_packet({packet, link.client_address}, link.now += 1s);
    check_property(link.pending_keys.empty(), "a packet without a token has opened a connection");
    check_property(link.last_control_packet.size() <= size / 4, "the answer amplifies the packet");
  }
}

/// The first byte selects how many packets stay intact, and the client's connection id. Each further step is a byte
/// with an action, a byte with a size, and frames of that size that replace those of a packet.
void fuzz_quic_frames(ByteView input) {
  const auto take_bytes = [&input](std::size_t size) {
    const ByteView bytes = input.first(std::min(size, input.size()));
    input = input.subspan(bytes.size());
    return bytes;
  };
  const auto take_byte = [&] { return input.empty() ? std::uint8_t{} : take_bytes(1).front(); };
  const std::uint8_t mode = take_byte();
  QuicLink link(mode % 2 * 3);
  link.delay = 2ms;
  std::uint8_t action = 0;
  link.client.change_frames = [&, intact_count = mode / 2 % 16](MutableByteView frames) mutable {
    if (intact_count-- > 0 || input.empty()) return;
    action = take_byte();
    const ByteView replacement = take_bytes(std::min<std::size_t>(take_byte(), frames.size()));
    const auto end = std::ranges::copy(replacement, frames.begin()).out;
    if ((action & 1) != 0) std::fill(end, frames.end(), 0);
  };
  QuicControlCounters counters;
  for (int step = 0; step < 100 && (step < 20 || !input.empty()); ++step) {
    link.loss_rate = (action & 2) != 0 ? 0.5 : 0;
    link.now += (std::exchange(action, 0) & 4) != 0 ? 700ms : 0ms;
    link.client.unsent_datagrams = {ByteVector(300)};
    link.advance_time(3ms);
    if (!link.connection) continue;
    link.send_datagram(ByteVector(step % 2 == 0 ? 35 : 1'400));
    const QuicControlCounters added = link.connection->take_control_counters();
    counters = {counters.sent + added.sent, counters.delivered + added.delivered};
    check_property(counters.delivered.wire_bytes <= counters.sent.wire_bytes, "more is delivered than sent");
    check_property(counters.sent.wire_bytes <= link.control_traffic.sent.wire_bytes, "more is counted than sent");
  }
}

}  // namespace vuora
