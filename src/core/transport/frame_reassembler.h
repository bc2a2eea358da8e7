#pragma once

#include <optional>
#include <vector>

#include "core/repair/reed_solomon.h"
#include "core/transport/datagram_format.h"

namespace vuora {

/// The lowest and highest sequence number among the received fragments of a frame.
struct SequenceRange {
  std::int64_t first = 0;
  std::int64_t last = 0;
};

/// Rebuilds frame bodies from data and parity fragments, in bounded memory.
class FrameReassembler {
 public:
  explicit FrameReassembler(BufferPool& pool) : pool_(pool) {}

  /// Returns the frame's body if this fragment completes it. Ignores an invalid or redundant fragment.
  [[nodiscard]] std::optional<PooledBuffer> add_fragment(const FragmentHeader& header, ByteView payload,
                                                         std::int64_t sequence);
  [[nodiscard]] std::optional<SequenceRange> find_partial_frame(FrameIndex index) const;
  void release_frames_before(FrameIndex index);

 private:
  struct PartialFrame {
    std::uint32_t number = 0;
    SequenceRange sequences;
    FragmentSet received;
    PooledBuffer body;
    std::vector<ParityFragment> parity;
  };

  /// Returns null if the frame is complete or released.
  [[nodiscard]] PartialFrame* find_or_create_frame(const FragmentHeader& header, std::size_t fragment_size,
                                                   std::int64_t sequence);
  void evict_frames(std::size_t required_size);
  [[nodiscard]] PooledBuffer complete_frame(PartialFrame& frame);

  BufferPool& pool_;
  std::optional<std::uint32_t> first_accepted_number_;
  std::vector<PartialFrame> frames_;              // In order of creation.
  std::vector<std::uint32_t> completed_numbers_;  // Of frames that are not released yet, in order of completion.
};

}  // namespace vuora
