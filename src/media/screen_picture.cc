#include "media/screen_picture.h"

#include <libyuv/convert.h>
#include <libyuv/convert_argb.h>
#include <libyuv/convert_from_argb.h>

#include <cstring>
#include <tuple>

#include "core/base/error.h"

namespace vuora {
namespace {

int count_blocks(int pixel_count) { return (pixel_count + ScreenPicture::kBlockSide - 1) / ScreenPicture::kBlockSide; }

std::uint8_t* get_plane_row(const AVFrame& picture, int plane, int row) {
  return picture.data[plane] + (std::ptrdiff_t{row} * picture.linesize[plane]);
}

int get_chroma_shift(const AVFrame& picture) {
  if (picture.format == AV_PIX_FMT_YUV444P || picture.format == AV_PIX_FMT_YUVJ444P) return 0;
  if (picture.format == AV_PIX_FMT_YUV420P || picture.format == AV_PIX_FMT_YUVJ420P) return 1;
  throw InputError("the stream's pixel format must be yuv420p or yuv444p");
}

const libyuv::YuvConstants* select_color_matrix(const AVFrame& picture) {
  const bool is_full_range = picture.color_range == AVCOL_RANGE_JPEG;
  if (picture.colorspace == AVCOL_SPC_BT709)
    return is_full_range ? &libyuv::kYuvF709Constants : &libyuv::kYuvH709Constants;
  return is_full_range ? &libyuv::kYuvJPEGConstants : &libyuv::kYuvI601Constants;
}

}  // namespace

ScreenPicture::ScreenPicture(int width, int height, AVPixelFormat format)
    : picture_(allocate_picture(width, height, format)),
      stripe_(allocate_picture(width, kBlockSide, format)),
      column_count_(count_blocks(width)),
      changed_blocks_(static_cast<std::size_t>(column_count_) * count_blocks(height), true) {
  std::memset(picture_->buf[0]->data, 0, picture_->buf[0]->size);
}

PixelRectangle ScreenPicture::align_area(const PixelRectangle& area) const {
  const int left = area.x / kBlockSide * kBlockSide;
  const int top = area.y / kBlockSide * kBlockSide;
  const PixelRectangle blocks{left, top, (count_blocks(area.x + area.width) * kBlockSide) - left,
                              (count_blocks(area.y + area.height) * kBlockSide) - top};
  return blocks.compute_intersection({0, 0, picture_->width, picture_->height});
}

void ScreenPicture::update_area(const PixelRectangle& area, const ScreenImage& image) {
  const auto convert = picture_->format == AV_PIX_FMT_YUV444P ? libyuv::ARGBToI444 : libyuv::ARGBToI420;
  for (int row = 0; row < area.height; row += kBlockSide) {
    const int height = std::min(kBlockSide, area.height - row);
    convert(image.pixels + (std::ptrdiff_t{row} * image.row_size), image.row_size, stripe_->data[0],
            stripe_->linesize[0], stripe_->data[1], stripe_->linesize[1], stripe_->data[2], stripe_->linesize[2],
            area.width, height);
    copy_stripe({area.x, area.y + row, area.width, height});
  }
}

void ScreenPicture::copy_stripe(const PixelRectangle& area) {
  const auto blocks = changed_blocks_.begin() + (area.y / kBlockSide * column_count_ + (area.x / kBlockSide));
  for (int plane = 0; plane < 3; ++plane) {
    const int shift = plane > 0 ? get_chroma_shift(*picture_) : 0;
    const int width = area.width >> shift;
    const int block_width = kBlockSide >> shift;
    for (int row = 0; row < area.height >> shift; ++row) {
      const std::uint8_t* const source = get_plane_row(*stripe_, plane, row);
      std::uint8_t* const destination = get_plane_row(*picture_, plane, (area.y >> shift) + row) + (area.x >> shift);
      if (std::memcmp(source, destination, width) == 0) continue;
      auto block = blocks;
      for (int x = 0; x < width; x += block_width, ++block) {
        if (!*block) *block = std::memcmp(source + x, destination + x, std::min(block_width, width - x)) != 0;
      }
      std::memcpy(destination, source, width);
    }
  }
}

PixelRectangle find_changed_rows(const AVFrame& picture, const AVFrame* previous) {
  const auto get_format = [](const AVFrame& frame) {
    return std::tuple(frame.width, frame.height, frame.format, frame.colorspace, frame.color_range);
  };
  const int chroma_shift = get_chroma_shift(picture);
  if (previous == nullptr || get_format(*previous) != get_format(picture)) return {0, 0, picture.width, picture.height};
  const auto is_row_equal = [&](int row) {
    return std::ranges::all_of(std::array{0, 1, 2}, [&](int plane) {
      const int shift = plane > 0 ? chroma_shift : 0;
      return std::memcmp(get_plane_row(picture, plane, row >> shift), get_plane_row(*previous, plane, row >> shift),
                         AV_CEIL_RSHIFT(picture.width, shift)) == 0;
    });
  };
  int top = 0;
  int bottom = picture.height;
  while (top < bottom && is_row_equal(top)) ++top;
  if (top == bottom) return {};
  while (is_row_equal(bottom - 1)) --bottom;
  return {0, top & ~1, picture.width, bottom - (top & ~1)};
}

void convert_to_pixels(const AVFrame& picture, const PixelRectangle& rows, std::uint8_t* pixels, int row_size) {
  const int shift = get_chroma_shift(picture);
  const auto convert = shift == 0 ? libyuv::I444ToARGBMatrix : libyuv::I420ToARGBMatrix;
  convert(get_plane_row(picture, 0, rows.y), picture.linesize[0], get_plane_row(picture, 1, rows.y >> shift),
          picture.linesize[1], get_plane_row(picture, 2, rows.y >> shift), picture.linesize[2], pixels, row_size,
          select_color_matrix(picture), rows.width, rows.height);
}

}  // namespace vuora
