#include "platform/websocket/websocket_frames.h"

#include <algorithm>

namespace vuora {
namespace {

constexpr std::uint8_t kFinalFlag = 0x80;
constexpr std::uint8_t kMaskFlag = 0x80;
/// Values of the 7-bit length that announce a length of 16 and of 64 bits.
constexpr std::uint8_t kShortLengthMarker = 126;
constexpr std::uint8_t kLongLengthMarker = 127;
constexpr std::size_t kFixedHeaderSize = 2;

std::size_t get_extended_length_size(std::uint8_t second_byte) {
  const std::uint8_t length = second_byte & ~kMaskFlag;
  return length == kLongLengthMarker ? 8 : length == kShortLengthMarker ? 2 : 0;
}

}  // namespace

void append_frame_header(WebSocketOpcode opcode, std::uint16_t payload_size, ByteVector& output) {
  output.push_back(kFinalFlag | static_cast<std::uint8_t>(opcode));
  if (payload_size >= kShortLengthMarker) {
    output.insert(output.end(), {kShortLengthMarker, static_cast<std::uint8_t>(payload_size >> 8)});
  }
  output.push_back(static_cast<std::uint8_t>(payload_size));
}

void WebSocketDecoder::decode_bytes(ByteView input, ByteVector& output) {
  while (!input.empty() && !has_ended_) {
    if (is_header_complete()) {
      read_payload(input, output);
    } else {
      header_.push_back(input.front());
      input = input.subspan(1);
      has_ended_ = header_.size() == kFixedHeaderSize && (header_[1] & kMaskFlag) == 0;
      if (!is_header_complete()) continue;
      has_ended_ = !start_frame();
    }
    if (payload_offset_ == payload_size_ && !has_ended_) finish_frame();
  }
}

bool WebSocketDecoder::is_header_complete() const {
  return header_.size() >= kFixedHeaderSize &&
         header_.size() == kFixedHeaderSize + get_extended_length_size(header_[1]) + kMaskSize;
}

/// Includes the reserved bits, so that a frame with one of them has an unknown opcode.
WebSocketOpcode WebSocketDecoder::get_opcode() const { return static_cast<WebSocketOpcode>(header_[0] & ~kFinalFlag); }

bool WebSocketDecoder::start_frame() {
  const std::size_t length_size = get_extended_length_size(header_[1]);
  payload_offset_ = 0;
  payload_size_ = length_size == 0 ? header_[1] & ~kMaskFlag : 0;
  for (std::size_t index = 0; index < length_size; ++index) {
    payload_size_ = (payload_size_ << 8) | header_[kFixedHeaderSize + index];
  }
  const bool is_final = (header_[0] & kFinalFlag) != 0;
  switch (get_opcode()) {
    case WebSocketOpcode::continuation:
      return std::exchange(is_message_incomplete_, !is_final);
    case WebSocketOpcode::binary:
      return !std::exchange(is_message_incomplete_, !is_final);
    case WebSocketOpcode::ping:
    case WebSocketOpcode::pong:
      return is_final && payload_size_ <= ControlPayload::static_capacity;
    default:
      return false;
  }
}

void WebSocketDecoder::read_payload(ByteView& input, ByteVector& output) {
  const std::size_t size = std::min<std::uint64_t>(input.size(), payload_size_ - payload_offset_);
  const std::uint8_t* mask = &header_[header_.size() - kMaskSize];
  const auto unmask_into = [&](auto& destination) {
    for (const std::uint8_t byte : input.first(size)) destination.push_back(byte ^ mask[payload_offset_++ % kMaskSize]);
  };
  if (get_opcode() < WebSocketOpcode::close) {
    unmask_into(output);
  } else {
    unmask_into(control_payload_);
  }
  input = input.subspan(size);
}

void WebSocketDecoder::finish_frame() {
  if (get_opcode() == WebSocketOpcode::ping) ping_ = control_payload_;
  control_payload_.clear();
  header_.clear();
}

}  // namespace vuora
