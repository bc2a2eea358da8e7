#include <fuzzer/FuzzedDataProvider.h>

#include "core/protocol/codec.h"
#include "core/session/endpoint/common/audio_receiver.h"
#include "core/session/endpoint/common/audio_sender.h"
#include "core/session/endpoint/common/cursor_shapes.h"
#include "targets.h"

namespace vuora {

/// The session targets cannot change sealed content, so this one plays the other end directly.
void fuzz_channels(ByteView input) {
  FuzzedDataProvider script(input.data(), input.size());
  ReliableChannels channels(script.ConsumeBool() ? Role::desktop : Role::client);
  MediaChannel media(channels);
  CursorShapeReceiver shapes;
  AudioReceiver audio_receiver;
  AudioSender audio_sender;
  Timestamp now;
  for (int step = 0; step < 200 && script.remaining_bytes() > 0; ++step) {
    now += script.ConsumeIntegral<std::uint16_t>() * 10us;
    const auto channel = script.ConsumeIntegralInRange<ChannelNumber>(0, kChannelCount - 1);
    ByteVector buffer(script.ConsumeIntegral<std::uint16_t>());
    std::ignore =
        script.ConsumeBool() ? channels.write_bytes(channel, buffer, now) : channels.read_bytes(channel, buffer, now);
    const ByteVector message = script.ConsumeBytes<std::uint8_t>(script.ConsumeIntegral<std::uint8_t>());
    const SealedContent content = Decoder(message).decode_value<SealedContent>().value_or(UnknownMessage{});
    if (const auto* segment = std::get_if<ChannelSegment>(&content)) channels.handle_segment(*segment, now);
    if (const auto* answer = std::get_if<ChannelAcknowledgment>(&content)) channels.handle_acknowledgment(*answer, now);
    if (std::holds_alternative<KeyConfirmation>(content)) channels.reset_streams(now);
    if (const auto* packet = std::get_if<AudioPacket>(&content)) {
      if (audio_receiver.accept_packet(*packet, {}, now) > packet->frames.size())
        throw std::logic_error("the audio receiver skipped more frames than the packet has");
    }
    if (const auto* report = std::get_if<AudioReport>(&content)) {
      if (report->limits) audio_sender.get_policy().set_limits(*report->limits);
      audio_sender.handle_report(*report, now);
      std::ignore = audio_sender.create_packet(message, now, now);
    }
    std::ignore = audio_sender.poll_repair_packet(now);
    while (const std::optional<MediaRecord> record = media.read_record(now)) {
      if (const auto* shape = std::get_if<CursorShapeRecord>(&*record)) std::ignore = shapes.accept_record(*shape);
    }
    std::ignore = channels.get_receiver().poll_acknowledgment(now);
    while (channels.get_sender().poll_segment(now)) {
    }
    if (channels.get_next_timeout() <= now) throw std::logic_error("the channels' timer would fire for ever");
  }
}

}  // namespace vuora
