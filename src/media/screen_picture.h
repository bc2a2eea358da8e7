#pragma once

#include "media/libav.h"
#include "media/monitor_layout.h"

namespace vuora {

struct ScreenImage {
  static constexpr int kPixelSize = 4;

  int row_size = 0;
  const std::uint8_t* pixels = nullptr;  // In BGRX order.
};

/// A monitor's content in YUV. Programs redraw more than they change, so it compares each macroblock that it is given.
class ScreenPicture {
 public:
  static constexpr int kBlockSide = 16;

  /// The sizes are even. `format` is YUV420P or YUV444P.
  ScreenPicture(int width, int height, AVPixelFormat format);

  /// Extends `area` to whole macroblocks, within the picture.
  [[nodiscard]] PixelRectangle align_area(const PixelRectangle& area) const;
  /// `image` has the pixels of `area`, which is aligned.
  void update_area(const PixelRectangle& area, const ScreenImage& image);
  void clear_changes() { changed_blocks_.assign(changed_blocks_.size(), false); }

  [[nodiscard]] const AVFrame& get_picture() const { return *picture_; }
  /// Returns, row by row, whether each macroblock has changed since clear_changes.
  [[nodiscard]] const std::vector<bool>& get_changed_blocks() const { return changed_blocks_; }

 private:
  /// Copies a row of macroblocks from `stripe_`.
  void copy_stripe(const PixelRectangle& area);

  AvPointer<AVFrame> picture_;
  AvPointer<AVFrame> stripe_;  // One row of macroblocks, which stays in the cache.
  int column_count_;
  std::vector<bool> changed_blocks_;
};

/// These two throw InputError unless `picture` is 8-bit 4:2:0 or 4:4:4.
/// Returns the rows from the first to the last that differs from `previous`, which may be null. They start at an even
/// one.
[[nodiscard]] PixelRectangle find_changed_rows(const AVFrame& picture, const AVFrame* previous);
/// Writes such rows as BGRX pixels.
void convert_to_pixels(const AVFrame& picture, const PixelRectangle& rows, std::uint8_t* pixels, int row_size);

}  // namespace vuora
