#pragma once

#include <boost/container/small_vector.hpp>

#include "core/repair/fragment_layout.h"

namespace vuora {

/// A set of one frame's data and parity fragments, which knows whether they suffice to decode each block.
class FragmentSet {
 public:
  explicit FragmentSet(const FragmentLayout& layout)
      : layout_(layout),
        incomplete_block_count_(layout.get_block_count()),
        words_(((layout.get_data_count() + layout.get_max_parity_count()) / kWordBits) + 1) {
    for (std::size_t block_index = 0; block_index < layout.get_block_count(); ++block_index) {
      deficits_.push_back(static_cast<std::int16_t>(layout.get_block_data_count(block_index)));
    }
  }

  [[nodiscard]] const FragmentLayout& get_layout() const { return layout_; }
  [[nodiscard]] bool can_decode_frame() const { return incomplete_block_count_ == 0; }

  [[nodiscard]] bool has_fragment(std::size_t index) const {
    return (words_[index / kWordBits] & get_mask(index)) != 0;
  }

  /// Returns whether the set holds fragment `index`, or enough of its block to compute it.
  [[nodiscard]] bool can_decode_fragment(std::size_t index) const {
    return has_fragment(index) || deficits_[layout_.get_block_index(index)] <= 0;
  }

  void insert_fragment(std::size_t index) {
    if (has_fragment(index)) return;
    words_[index / kWordBits] |= get_mask(index);
    if (--deficits_[layout_.get_block_index(index)] == 0) --incomplete_block_count_;
  }

  void erase_fragment(std::size_t index) {
    if (!has_fragment(index)) return;
    words_[index / kWordBits] &= ~get_mask(index);
    if (deficits_[layout_.get_block_index(index)]++ == 0) ++incomplete_block_count_;
  }

 private:
  static constexpr std::size_t kWordBits = 64;

  static std::uint64_t get_mask(std::size_t index) { return std::uint64_t{1} << (index % kWordBits); }

  FragmentLayout layout_;
  std::size_t incomplete_block_count_;
  boost::container::small_vector<std::uint64_t, 2> words_;
  boost::container::small_vector<std::int16_t, 4> deficits_;  // The further fragments that each block needs.
};

}  // namespace vuora
