#include <fuzzer/FuzzedDataProvider.h>

#include "core/protocol/codec.h"
#include "core/session/endpoint/reliable_channels.h"
#include "targets.h"

namespace vuora {

/// The session targets cannot change sealed content, so this one plays the other end directly.
void fuzz_channels(ByteView input) {
  FuzzedDataProvider script(input.data(), input.size());
  ReliableChannels channels(script.ConsumeBool() ? Role::desktop : Role::client);
  Timestamp now;
  for (int step = 0; step < 200 && script.remaining_bytes() > 0; ++step) {
    now += script.ConsumeIntegral<std::uint16_t>() * 10us;
    const auto channel = script.ConsumeIntegralInRange<ChannelNumber>(0, kChannelCount - 1);
    ByteVector buffer(script.ConsumeIntegral<std::uint16_t>());
    std::ignore =
        script.ConsumeBool() ? channels.write_bytes(channel, buffer, now) : channels.read_bytes(channel, buffer, now);
    const ByteVector message = script.ConsumeBytes<std::uint8_t>(script.ConsumeIntegral<std::uint8_t>());
    const SealedContent content = Decoder(message).decode_value<SealedContent>().value_or(AudioMessage{});
    if (const auto* segment = std::get_if<ChannelSegment>(&content)) channels.handle_segment(*segment, now);
    if (const auto* answer = std::get_if<ChannelAcknowledgment>(&content)) channels.handle_acknowledgment(*answer, now);
    if (std::holds_alternative<KeyConfirmation>(content)) channels.reset_streams(now);
    std::ignore = channels.get_receiver().poll_acknowledgment(now);
    while (channels.get_sender().poll_segment(now)) {
    }
    if (channels.get_next_timeout() <= now) throw std::logic_error("the channels' timer would fire for ever");
  }
}

}  // namespace vuora
