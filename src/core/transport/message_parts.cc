#include "core/transport/message_parts.h"

#include <algorithm>

namespace vuora {

boost::container::static_vector<ByteVector, PayloadPartHeader::kMaxPartCount> split_payload(ByteView payload,
                                                                                            std::uint16_t payload_id,
                                                                                            std::size_t max_size) {
  const std::size_t part_size = max_size - sizeof(PayloadPartHeader);
  PayloadPartHeader header{.payload_id = payload_id,
                           .part_count = static_cast<std::uint8_t>((payload.size() + part_size - 1) / part_size)};
  boost::container::static_vector<ByteVector, PayloadPartHeader::kMaxPartCount> parts;
  for (; !payload.empty(); ++header.part_index) {
    const ByteView bytes = payload.first(std::min(part_size, payload.size()));
    ByteVector& part = parts.emplace_back(sizeof(header) + bytes.size());
    std::memcpy(part.data(), &header, sizeof(header));
    std::ranges::copy(bytes, part.begin() + sizeof(header));
    payload = payload.subspan(bytes.size());
  }
  return parts;
}

std::optional<ByteVector> PartAssembler::add_part(ByteView part) {
  if (part.size() <= sizeof(PayloadPartHeader)) return std::nullopt;
  const auto header = load_header<PayloadPartHeader>(part);
  if (header.part_count > PayloadPartHeader::kMaxPartCount || header.part_index >= header.part_count)
    return std::nullopt;
  const auto match = std::ranges::find(payloads_, header.payload_id.value(), &PartialPayload::id);
  if (match != payloads_.end()) {
    std::iter_swap(match, payloads_.end() - 1);
  } else {
    if (payloads_.size() == 2) payloads_.erase(payloads_.begin());
    payloads_.push_back({.id = header.payload_id});
  }
  std::vector<ByteVector>& parts = payloads_.back().parts;
  parts.resize(header.part_count);
  parts[header.part_index].assign(part.begin() + sizeof(header), part.end());
  if (std::ranges::any_of(parts, &ByteVector::empty)) return std::nullopt;
  ByteVector payload;
  for (const ByteVector& bytes : parts) payload.insert(payload.end(), bytes.begin(), bytes.end());
  payloads_.pop_back();
  return payload;
}

}  // namespace vuora
