#include "media/viewer_window.h"

#include <SDL_syswm.h>

#include <utility>

#include "media/screen_picture.h"

namespace vuora {
namespace {

/// The window's size until the first picture.
constexpr SDL_Point kInitialSize{640, 360};

}  // namespace

void check_sdl_call(bool has_succeeded, const std::string& operation) {
  if (!has_succeeded) throw std::runtime_error("cannot " + operation + ": " + SDL_GetError());
}

ViewerWindow::ViewerWindow() {
  check_sdl_call(
      SDL_CreateWindowAndRenderer(kInitialSize.x, kInitialSize.y, SDL_WINDOW_RESIZABLE, &window_, &renderer_) == 0,
      "open a window");
}

ViewerWindow::~ViewerWindow() {
  SDL_DestroyRenderer(renderer_);
  SDL_DestroyWindow(window_);
}

MonitorSize ViewerWindow::get_size() const {
  SDL_Point size{};
  SDL_GetWindowSize(window_, &size.x, &size.y);
  return {static_cast<std::uint16_t>(size.x), static_cast<std::uint16_t>(size.y)};
}

std::optional<std::string> ViewerWindow::find_x_display() const {
  SDL_SysWMinfo system{};
  SDL_VERSION(&system.version);
  if (SDL_GetWindowWMInfo(window_, &system) == SDL_FALSE || system.subsystem != SDL_SYSWM_X11) return std::nullopt;
  return DisplayString(system.info.x11.display);
}

bool ViewerWindow::set_picture(AvPointer<AVFrame> new_picture) {
  const AVFrame& picture = *new_picture;
  const bool has_new_size = picture.width != texture_size_.x || picture.height != texture_size_.y;
  if (has_new_size) {
    SDL_DestroyTexture(texture_);
    texture_ = SDL_CreateTexture(renderer_, SDL_PIXELFORMAT_XRGB8888, SDL_TEXTUREACCESS_STREAMING, picture.width,
                                 picture.height);
    check_sdl_call(texture_ != nullptr, "create a texture");
    texture_size_ = {picture.width, picture.height};
    SDL_RenderSetLogicalSize(renderer_, picture.width, picture.height);  // Also scales pointer events.
  }
  const PixelRectangle rows = find_changed_rows(picture, picture_.get());
  changed_area_ = {rows.x, rows.y, rows.width, rows.height};
  if (!rows.is_empty()) {
    void* pixels = nullptr;
    int row_size = 0;
    check_sdl_call(SDL_LockTexture(texture_, &changed_area_, &pixels, &row_size) == 0, "update the texture");
    convert_to_pixels(picture, rows, static_cast<std::uint8_t*>(pixels), row_size);
    SDL_UnlockTexture(texture_);
  }
  picture_ = std::move(new_picture);
  return has_new_size;
}

void ViewerWindow::fit_to_picture(SDL_Point position) {
  SDL_SetWindowSize(window_, texture_size_.x, texture_size_.y);
  SDL_SetWindowPosition(window_, position.x, position.y);
}

void ViewerWindow::set_remote_cursor(const CursorImage& shape, const CursorPosition& position) {
  SDL_DestroyTexture(std::exchange(cursor_texture_, nullptr));
  if (shape.pixels.empty()) return;
  cursor_texture_ =
      SDL_CreateTexture(renderer_, SDL_PIXELFORMAT_RGBA32, SDL_TEXTUREACCESS_STATIC, shape.width, shape.height);
  SDL_UpdateTexture(cursor_texture_, nullptr, shape.pixels.data(), shape.width * 4);
  SDL_SetTextureBlendMode(cursor_texture_, SDL_BLENDMODE_BLEND);
  cursor_area_ = {position.x - shape.hotspot_x, position.y - shape.hotspot_y, shape.width, shape.height};
}

bool ViewerWindow::is_scaled() const {
  const MonitorSize size = get_size();
  return size.width != texture_size_.x || size.height != texture_size_.y;
}

void ViewerWindow::draw_changes() {
  if (SDL_RectEmpty(&changed_area_) == SDL_TRUE) return;
  SDL_RendererInfo renderer{};
  SDL_GetRendererInfo(renderer_, &renderer);
  const bool has_unchanged_rows = changed_area_.h < texture_size_.y;
  if ((renderer.flags & SDL_RENDERER_SOFTWARE) == 0 || !has_unchanged_rows || is_scaled() ||
      cursor_texture_ != nullptr) {
    draw_picture();
    return;
  }
  // Without a GPU, each copy of the whole window takes milliseconds.
  SDL_RenderCopy(renderer_, texture_, &changed_area_, &changed_area_);
  SDL_RenderFlush(renderer_);
  SDL_UpdateWindowSurfaceRects(window_, &changed_area_, 1);
}

void ViewerWindow::draw_picture() {
  if (is_scaled()) SDL_RenderClear(renderer_);
  if (texture_ != nullptr) SDL_RenderCopy(renderer_, texture_, nullptr, nullptr);
  if (cursor_texture_ != nullptr) SDL_RenderCopy(renderer_, cursor_texture_, nullptr, &cursor_area_);
  SDL_RenderPresent(renderer_);
}

}  // namespace vuora
