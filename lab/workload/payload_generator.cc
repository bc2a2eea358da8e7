#include "lab/workload/payload_generator.h"

#include "lab/workload/hashing.h"

namespace vuora {
namespace {

/// A session reuses an offset only after far more frames than can be in flight, and all windows overlap in the cache.
constexpr std::size_t kOffsetCount = 4'096;
/// Keeps sessions with adjacent ids and equal frame indexes at distant offsets.
constexpr std::size_t kSessionStride = 1'583;

}  // namespace

ByteView PayloadGenerator::generate_payload(SessionId session_id, FrameIndex index, PayloadBytes size) {
  const auto byte_count = static_cast<std::size_t>(size.count);
  const std::size_t offset = ((session_id * kSessionStride) + index) % kOffsetCount;
  while (words_.size() <= offset + (byte_count / sizeof(std::uint64_t))) words_.push_back(random_());
  words_[offset] = derive_seed("payload", {session_id, index});
  return {reinterpret_cast<const std::uint8_t*>(&words_[offset]), byte_count};
}

}  // namespace vuora
