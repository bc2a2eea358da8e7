#include "media/monitor_arrangement.h"

#include <tuple>

namespace vuora {
namespace {

constexpr int kMinRequestedSide = 64;

PixelRectangle limit_picture_size(const PixelRectangle& area) {
  return {area.x, area.y, std::min(area.width, kMaxPictureWidth) & ~1, std::min(area.height, kMaxPictureHeight) & ~1};
}

}  // namespace

std::vector<PixelRectangle> arrange_monitors(std::vector<PixelRectangle> areas, const PixelRectangle& screen) {
  for (PixelRectangle& area : areas) area = limit_picture_size(area.compute_intersection(screen));
  // A monitor follows any that contains it.
  std::ranges::sort(areas, {}, [](const auto& area) { return std::tuple(area.x, area.y, -area.width, -area.height); });
  std::vector<PixelRectangle> monitors;
  for (const PixelRectangle& area : areas) {
    const auto contains_area = [&](const PixelRectangle& other) { return other.compute_intersection(area) == area; };
    if (area.is_empty() || std::ranges::any_of(monitors, contains_area)) continue;
    if (monitors.size() < MonitorLayout::kMaxMonitorCount) monitors.push_back(area);
  }
  if (monitors.empty()) monitors.push_back(limit_picture_size(screen));
  return monitors;
}

std::vector<PixelRectangle> fit_monitors(const std::vector<MonitorSize>& sizes, const PixelRectangle& max_screen) {
  if (sizes.size() > MonitorLayout::kMaxMonitorCount) return {};
  std::vector<PixelRectangle> areas;
  int total_width = 0;
  for (const auto& [width, height] : sizes) {
    areas.push_back({.width = std::clamp<int>(width, kMinRequestedSide, kMaxPictureWidth),
                     .height = std::min(std::max<int>(height, kMinRequestedSide), max_screen.height)});
    total_width += areas.back().width;
  }
  int x = 0;
  for (PixelRectangle& area : areas) {
    area = limit_picture_size({x, 0, area.width * std::min(total_width, max_screen.width) / total_width, area.height});
    if (area.is_empty()) return {};
    x += area.width;
  }
  return areas;
}

}  // namespace vuora
