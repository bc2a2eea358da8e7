#include "media/screen_picture.h"

#include <libyuv/convert.h>
#include <libyuv/convert_argb.h>
#include <libyuv/convert_from_argb.h>

#include <cstring>

#include "core/base/error.h"

namespace vuora {
namespace {

int count_blocks(int pixel_count) { return (pixel_count + ScreenPicture::kBlockSide - 1) / ScreenPicture::kBlockSide; }

std::uint8_t* get_plane_row(const AVFrame& picture, int plane, int row) {
  return picture.data[plane] + (std::ptrdiff_t{row} * picture.linesize[plane]);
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
    const int shift = plane > 0 && picture_->format == AV_PIX_FMT_YUV420P ? 1 : 0;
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

void convert_to_pixels(const AVFrame& picture, std::uint8_t* pixels, int row_size) {
  const bool is_444 = picture.format == AV_PIX_FMT_YUV444P || picture.format == AV_PIX_FMT_YUVJ444P;
  if (!is_444 && picture.format != AV_PIX_FMT_YUV420P && picture.format != AV_PIX_FMT_YUVJ420P) {
    throw InputError("the stream's pixel format must be yuv420p or yuv444p");
  }
  const auto convert = is_444 ? libyuv::I444ToARGBMatrix : libyuv::I420ToARGBMatrix;
  convert(picture.data[0], picture.linesize[0], picture.data[1], picture.linesize[1], picture.data[2],
          picture.linesize[2], pixels, row_size, select_color_matrix(picture), picture.width, picture.height);
}

}  // namespace vuora
