#include "core/session/endpoint/common/media_channel.h"

#include <boost/endian/conversion.hpp>

namespace vuora {
namespace {

constexpr std::size_t kRecordPrefixSize = 4;
constexpr std::size_t kMediaReadSize = 4'096;

}  // namespace

bool MediaChannel::write_record(const MediaRecord& record, Timestamp now) {
  ByteVector bytes(kRecordPrefixSize);
  encode_value(record, bytes);
  boost::endian::store_big_u32(bytes.data(), static_cast<std::uint32_t>(bytes.size() - kRecordPrefixSize));
  ChannelSender& sender = channels_.get_sender();
  if (sender.get_unacknowledged_size(kMediaChannel) + bytes.size() > kChannelBufferSize) return false;
  if (std::holds_alternative<CameraFrameRecord>(record)) sender.set_camera_channel(kMediaChannel);
  written_size_ += sender.write_bytes(kMediaChannel, bytes, now);
  return true;
}

std::optional<MediaRecord> MediaChannel::read_record(Timestamp now) {
  if (std::exchange(is_input_complete_, false)) input_.clear();
  // A reset empties `input_`, and the new stream's first record may follow at once.
  while (fill_input(kRecordPrefixSize, now)) {
    const std::size_t size = std::min<std::size_t>(boost::endian::load_big_u32(input_.data()), kMaxRecordSize);
    if (fill_input(kRecordPrefixSize + size, now)) {
      is_input_complete_ = true;
      return Decoder(ByteView(input_).subspan(kRecordPrefixSize))
          .decode_value<MediaRecord>()
          .value_or(UnknownMessage{});
    }
    if (!input_.empty()) break;
  }
  return std::nullopt;
}

bool MediaChannel::fill_input(std::size_t size, Timestamp now) {
  while (input_.size() < size) {
    const std::size_t offset = input_.size();
    input_.resize(std::min(size, offset + kMediaReadSize));
    const std::optional<std::size_t> read_size =
        channels_.get_receiver().read_bytes(kMediaChannel, MutableByteView(input_).subspan(offset), now);
    input_.resize(read_size ? offset + *read_size : 0);
    if (read_size == 0U || (!read_size && size > kRecordPrefixSize)) return false;
  }
  return true;
}

}  // namespace vuora
