#pragma once

#include <random>

#include "core/base/bytes.h"
#include "core/protocol/types.h"

namespace vuora {

/// Gives every frame different bytes while writing only 8 of them. A payload is a window of one block of random bytes.
/// It starts with a hash of the frame's identity, and its offset changes with each frame, so a fragment that is
/// reassembled into the wrong frame or position changes the checksum.
class PayloadGenerator {
 public:
  explicit PayloadGenerator(std::uint64_t seed) : random_(seed) {}

  /// The result is valid until the next call.
  [[nodiscard]] ByteView generate_payload(SessionId session_id, FrameIndex index, PayloadBytes size);

 private:
  std::mt19937_64 random_;
  std::vector<std::uint64_t> words_;
};

}  // namespace vuora
