#include <fuzzer/FuzzedDataProvider.h>

#include "core/transport/ingest_channel.h"
#include "core/transport/message_parts.h"
#include "target_support.h"
#include "targets.h"

namespace vuora {
namespace {

struct CheckedIngestOutput final : IngestChannel::Output {
  void write_record(ByteView /*message*/, ByteView /*payload*/) override {}
  void write_datagram(ByteView datagram) override {
    check_property(datagram.size() <= kMaxIngestDatagramSize, "a datagram exceeds kMaxIngestDatagramSize");
  }
};

}  // namespace

/// Plays a peer that has the channel's keys.
void fuzz_ingest_channel(ByteView input) {
  FuzzedDataProvider script(input.data(), input.size());
  CheckedIngestOutput output;
  IngestChannel channel(1, {}, kMaxIngestDatagramSize, output);
  DatagramSealer sealer(1, {});
  Timestamp now{1h};
  for (int step = 0; step < 300 && script.remaining_bytes() > 0; ++step) {
    channel.set_time(now += script.ConsumeIntegral<std::uint8_t>() * 1ms);
    const auto action = script.ConsumeIntegral<std::uint8_t>();
    const ByteVector bytes = script.ConsumeBytes<std::uint8_t>(script.ConsumeIntegral<std::uint8_t>() % 32);
    ByteVector datagram(kClientOverhead + bytes.size());
    if (action < 160) sealer.seal_datagram(DatagramType::ingest, bytes, datagram);
    if (action < 140) {
      std::ignore = channel.handle_datagram(datagram, action < 10 ? now : Timestamp::min());
    } else if (action >= 160 && action < 190) {
      std::ignore = channel.handle_record(bytes);
    } else if (action >= 190 && action < 255) {
      const std::size_t size_index = action - 190U;
      channel.send_message(ByteVector(1), ByteVector(size_index * size_index * size_index), bytes.size() * 3ms);
    } else if (action == 255) {
      channel.close_datagram_path();
    }
    while (const std::optional<ByteVector> message = channel.take_message()) {
      check_property(!message->empty() && message->size() <= kMaxIngestMessageSize, "a message has an invalid size");
    }
    channel.handle_timeout();
    check_property(channel.get_next_timeout() > now, "the channel's timer would fire for ever");
  }
}

void fuzz_message_parts(ByteView input) {
  FuzzedDataProvider provider(input.data(), input.size());
  PartAssembler assembler;
  while (provider.remaining_bytes() > 0) {
    const ByteVector part = provider.ConsumeBytes<std::uint8_t>(provider.ConsumeIntegral<std::uint8_t>());
    const std::size_t size = assembler.add_part(part).value_or(ByteVector{}).size();
    check_property(size <= PayloadPartHeader::kMaxPartCount * UINT8_MAX, "a payload exceeds the sum of its parts");
  }
}

}  // namespace vuora
