#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace vuora {

/// How a frame body divides into data fragments of equal size, and these into Reed-Solomon blocks.
/// The last data fragment overlaps its predecessor instead of being padded, so that one segmented send can carry data
/// and parity. Parity fragments are numbered after the data. Blocks are interleaved, which spreads a burst of losses.
class FragmentLayout {
 public:
  /// Coding cost per byte grows with the parity per block, and that grows with the block.
  static constexpr std::size_t kMaxBlockDataCount = 64;
  static constexpr std::size_t kMaxBlockParityCount = 16;
  /// A frame is never divided into smaller fragments, which bounds their number.
  static constexpr std::size_t kMinDividedFragmentSize = 200;

  /// Both sizes must be positive. Passing the resulting fragment size as `max_fragment_size` gives the same layout.
  FragmentLayout(std::size_t body_size, std::size_t max_fragment_size)
      : body_size_(static_cast<std::uint32_t>(body_size)),
        data_count_(divide_rounding_up(body_size, max_fragment_size)),
        fragment_size_(divide_rounding_up(body_size, data_count_)),
        block_count_(divide_rounding_up(data_count_, kMaxBlockDataCount)) {}

  bool operator==(const FragmentLayout&) const = default;

  [[nodiscard]] std::size_t get_body_size() const { return body_size_; }
  [[nodiscard]] std::size_t get_fragment_size() const { return fragment_size_; }
  [[nodiscard]] std::size_t get_data_count() const { return data_count_; }
  [[nodiscard]] std::size_t get_block_count() const { return block_count_; }
  [[nodiscard]] std::size_t get_max_parity_count() const { return block_count_ * kMaxBlockParityCount; }

  [[nodiscard]] std::size_t get_data_offset(std::size_t fragment_index) const {
    return std::min<std::size_t>(fragment_index * fragment_size_, body_size_ - fragment_size_);
  }

  [[nodiscard]] std::size_t get_block_index(std::size_t fragment_index) const {
    if (block_count_ == 1) return 0;
    return (fragment_index < data_count_ ? fragment_index : fragment_index - data_count_) % block_count_;
  }

  [[nodiscard]] std::size_t get_block_data_count(std::size_t block_index) const {
    return divide_rounding_up(data_count_ - block_index, block_count_);
  }

 private:
  static std::uint32_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
    return static_cast<std::uint32_t>((dividend + divisor - 1) / divisor);
  }

  std::uint32_t body_size_;
  std::uint32_t data_count_;
  std::uint32_t fragment_size_;
  std::uint32_t block_count_;
};

}  // namespace vuora
