#pragma once

#include <array>
#include <vector>

#include "core/repair/fragment_layout.h"

namespace vuora {

/// A set of one frame's data and parity fragments, which knows whether they suffice to decode each block.
class FragmentSet {
 public:
  explicit FragmentSet(const FragmentLayout& layout)
      : layout_(layout),
        incomplete_block_count_(layout.get_block_count()),
        first_block_{.deficit = static_cast<std::int16_t>(layout.get_block_data_count(0))} {
    other_blocks_.reserve(layout.get_block_count() - 1);
    for (std::size_t block_index = 1; block_index < layout.get_block_count(); ++block_index) {
      other_blocks_.push_back({.deficit = static_cast<std::int16_t>(layout.get_block_data_count(block_index))});
    }
  }

  [[nodiscard]] const FragmentLayout& get_layout() const { return layout_; }
  [[nodiscard]] bool can_decode_frame() const { return incomplete_block_count_ == 0; }

  [[nodiscard]] bool has_fragment(std::size_t index) const {
    return (get_block(*this, index).masks[is_parity(index) ? 1 : 0] & get_mask(index)) != 0;
  }

  /// Returns whether the set holds fragment `index`, or enough of its block to compute it.
  [[nodiscard]] bool can_decode_fragment(std::size_t index) const {
    return has_fragment(index) || get_block(*this, index).deficit <= 0;
  }

  void insert_fragment(std::size_t index) {
    if (has_fragment(index)) return;
    if (--toggle_fragment(index).deficit == 0) --incomplete_block_count_;
  }

  void erase_fragment(std::size_t index) {
    if (!has_fragment(index)) return;
    if (toggle_fragment(index).deficit++ == 0) ++incomplete_block_count_;
  }

 private:
  static_assert(FragmentLayout::kMaxBlockDataCount <= 64 && FragmentLayout::kMaxBlockParityCount <= 64);

  struct Block {
    std::array<std::uint64_t, 2> masks{};  // Of its data and its parity fragments.
    std::int16_t deficit = 0;              // The further fragments that it needs.
  };

  template <typename Set>
  static auto get_block(Set& set, std::size_t index) -> decltype((set.first_block_)) {
    const std::size_t block_index = set.layout_.get_block_index(index);
    return block_index == 0 ? set.first_block_ : set.other_blocks_[block_index - 1];
  }

  [[nodiscard]] bool is_parity(std::size_t index) const { return index >= layout_.get_data_count(); }
  [[nodiscard]] std::uint64_t get_mask(std::size_t index) const {
    const std::size_t offset = is_parity(index) ? index - layout_.get_data_count() : index;
    return std::uint64_t{1} << (other_blocks_.empty() ? offset : offset / layout_.get_block_count());
  }

  Block& toggle_fragment(std::size_t index) {
    Block& block = get_block(*this, index);
    block.masks[is_parity(index) ? 1 : 0] ^= get_mask(index);
    return block;
  }

  FragmentLayout layout_;
  std::size_t incomplete_block_count_;
  Block first_block_;  // Nearly all frames have no other, and then allocate nothing.
  std::vector<Block> other_blocks_;
};

}  // namespace vuora
