#include "core/transport/frame_reassembler.h"

#include "core/protocol/frame.h"

namespace vuora {
namespace {

/// Each limit is several times what one frame deadline holds. Beyond it, the oldest entry is evicted.
constexpr std::size_t kMaxPartialFrameCount = 128;
constexpr std::size_t kMaxPartialBodyBytes = 4 * kMaxFrameBodySize;
constexpr std::size_t kMaxCompletedFrameCount = 1'024;
// Equal division never makes fragments smaller than half of what the smallest datagram holds.
static_assert(FragmentLayout::kMinDividedFragmentSize <= (kMinDatagramSize - kFragmentOverhead) / 2);

/// Compares frame numbers, which wrap around.
bool is_before(std::uint32_t number, std::uint32_t other_number) {
  return static_cast<std::int32_t>(number - other_number) < 0;
}

bool is_valid_division(std::size_t body_size, std::size_t fragment_size) {
  return body_size > 0 && body_size <= kMaxFrameBodySize &&
         fragment_size >= std::min(body_size, FragmentLayout::kMinDividedFragmentSize);
}

}  // namespace

std::optional<PooledBuffer> FrameReassembler::add_fragment(const FragmentHeader& header, ByteView payload,
                                                           std::int64_t sequence) {
  if (!is_valid_division(header.body_size, payload.size())) return std::nullopt;
  PartialFrame* frame = find_or_create_frame(header, payload.size(), sequence);
  if (frame == nullptr) return std::nullopt;

  const FragmentLayout& layout = frame->received.get_layout();
  const std::size_t index = header.fragment_index;
  const bool matches_layout = header.body_size == layout.get_body_size() &&
                              payload.size() == layout.get_fragment_size() &&
                              index < layout.get_data_count() + layout.get_max_parity_count();
  if (!matches_layout || frame->received.can_decode_fragment(index)) return std::nullopt;

  if (index < layout.get_data_count()) {
    std::memcpy(&frame->body.get_bytes()[layout.get_data_offset(index)], payload.data(), payload.size());
  } else {
    frame->parity.push_back({index, pool_.copy_bytes(payload)});
  }
  frame->received.insert_fragment(index);
  frame->sequences = {std::min(frame->sequences.first, sequence), std::max(frame->sequences.last, sequence)};
  if (!frame->received.can_decode_frame()) return std::nullopt;
  return complete_frame(*frame);
}

FrameReassembler::PartialFrame* FrameReassembler::find_or_create_frame(const FragmentHeader& header,
                                                                       std::size_t fragment_size,
                                                                       std::int64_t sequence) {
  const std::uint32_t number = header.frame_number;
  const auto frame = std::ranges::find(frames_, number, &PartialFrame::number);
  if (frame != frames_.end()) return &*frame;
  if (first_accepted_number_ && is_before(number, *first_accepted_number_)) return nullptr;
  if (std::ranges::find(completed_numbers_, number) != completed_numbers_.end()) return nullptr;

  evict_frames(header.body_size);
  frames_.push_back({.number = number,
                     .sequences = {sequence, sequence},
                     .received = FragmentSet({header.body_size, fragment_size}),
                     .body = pool_.acquire_buffer(header.body_size)});
  return &frames_.back();
}

void FrameReassembler::evict_frames(std::size_t required_size) {
  std::size_t total_size = required_size;
  for (const PartialFrame& frame : frames_) total_size += frame.body.get_bytes().size();
  while (total_size > kMaxPartialBodyBytes || frames_.size() >= kMaxPartialFrameCount) {
    total_size -= frames_.front().body.get_bytes().size();
    frames_.erase(frames_.begin());
  }
}

PooledBuffer FrameReassembler::complete_frame(PartialFrame& frame) {
  if (!frame.parity.empty()) restore_data(frame.received, frame.parity, frame.body.get_bytes());
  PooledBuffer body = std::move(frame.body);
  completed_numbers_.push_back(frame.number);
  frames_.erase(frames_.begin() + (&frame - frames_.data()));
  if (completed_numbers_.size() > kMaxCompletedFrameCount) {
    release_frames_before(FrameIndex{completed_numbers_.front()} + 1);
  }
  return body;
}

std::optional<SequenceRange> FrameReassembler::find_partial_frame(FrameIndex index) const {
  const auto frame = std::ranges::find(frames_, static_cast<std::uint32_t>(index), &PartialFrame::number);
  if (frame == frames_.end()) return std::nullopt;
  return frame->sequences;
}

void FrameReassembler::release_frames_before(FrameIndex index) {
  const auto first_number = static_cast<std::uint32_t>(index);
  first_accepted_number_ = first_number;
  std::erase_if(frames_, [&](const PartialFrame& frame) { return is_before(frame.number, first_number); });
  std::erase_if(completed_numbers_, [&](std::uint32_t number) { return is_before(number, first_number); });
}

}  // namespace vuora
