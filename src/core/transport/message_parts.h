#pragma once

// A payload that exceeds the path's datagram size travels in parts, each behind a PayloadPartHeader.

#include <boost/container/static_vector.hpp>
#include <optional>

#include "core/transport/datagram_format.h"

namespace vuora {

struct PayloadPartHeader {
  static constexpr std::size_t kMaxPartCount = 6;

  boost::endian::big_uint16_t payload_id;
  std::uint8_t part_index;
  std::uint8_t part_count;
};

/// Returns the parts of `payload`, each of at most `max_size` bytes with its header.
[[nodiscard]] boost::container::static_vector<ByteVector, PayloadPartHeader::kMaxPartCount> split_payload(
    ByteView payload, std::uint16_t payload_id, std::size_t max_size);

/// Joins the parts of two payloads at a time, an urgent and a bulk one. A third discards the older.
class PartAssembler {
 public:
  /// Returns the payload if `part` completes it. Ignores an invalid part.
  [[nodiscard]] std::optional<ByteVector> add_part(ByteView part);

 private:
  struct PartialPayload {
    std::uint16_t id = 0;
    std::vector<ByteVector> parts;
  };

  std::vector<PartialPayload> payloads_;  // The one that got a part last is at the end.
};

}  // namespace vuora
