#include "media/x_monitors.h"

#include <X11/extensions/Xrandr.h>
#include <fmt/core.h>

#include <memory>
#include <span>

#include "core/base/error.h"
#include "media/monitor_arrangement.h"

namespace vuora {
namespace {

/// Names this program's modes and monitors.
constexpr std::string_view kRandrNamePrefix = "vuora-";
constexpr int kModeRefreshRate = 60;

struct RandrDeleter {
  void operator()(XRRMonitorInfo* monitors) const { XRRFreeMonitors(monitors); }
  void operator()(XRROutputInfo* output) const { XRRFreeOutputInfo(output); }
  void operator()(XRRScreenResources* resources) const { XRRFreeScreenResources(resources); }
};

template <typename Object>
using RandrPointer = std::unique_ptr<Object, RandrDeleter>;

struct OnlyOutput {
  RandrPointer<XRRScreenResources> resources;
  RROutput output = None;
  RRCrtc controller = None;
};

bool has_randr_monitors(Display* display) {
  int base = 0;
  int major = 0;
  int minor = 0;
  return XRRQueryExtension(display, &base, &base) == True && XRRQueryVersion(display, &major, &minor) != 0 &&
         std::pair(major, minor) >= std::pair(1, 5);
}

/// The monitors' lists of outputs are not valid.
std::vector<XRRMonitorInfo> list_randr_monitors(Display* display) {
  int count = 0;
  const RandrPointer<XRRMonitorInfo> monitors(XRRGetMonitors(display, DefaultRootWindow(display), True, &count));
  return {monitors.get(), monitors.get() + (monitors ? count : 0)};
}

std::optional<OnlyOutput> find_only_output(Display* display) {
  if (!has_randr_monitors(display)) return std::nullopt;
  OnlyOutput result{RandrPointer<XRRScreenResources>(XRRGetScreenResources(display, DefaultRootWindow(display)))};
  if (!result.resources) return std::nullopt;
  for (const RROutput output : std::span(result.resources->outputs, result.resources->noutput)) {
    const RandrPointer<XRROutputInfo> state(XRRGetOutputInfo(display, result.resources.get(), output));
    if (!state || state->connection == RR_Disconnected || state->ncrtc == 0) continue;
    if (std::exchange(result.output, output) != None) return std::nullopt;
    result.controller = state->crtc != None ? state->crtc : state->crtcs[0];
  }
  return result.output != None ? std::optional(std::move(result)) : std::nullopt;
}

/// At 96 pixels per inch.
int convert_to_millimeters(int pixel_count) { return pixel_count * 254 / 960; }

void set_output_size(Display* display, OnlyOutput& only, int width, int height) {
  const Window root = DefaultRootWindow(display);
  XRRSetCrtcConfig(display, only.resources.get(), only.controller, CurrentTime, 0, 0, None, RR_Rotate_0, nullptr, 0);
  for (const XRRModeInfo& mode : std::span(only.resources->modes, only.resources->nmode)) {
    if (!std::string_view(mode.name, mode.nameLength).starts_with(kRandrNamePrefix)) continue;
    XRRDeleteOutputMode(display, only.output, mode.id);
    XRRDestroyMode(display, mode.id);
  }
  std::string name = fmt::format("{}{}x{}", kRandrNamePrefix, width, height);
  XRRModeInfo mode{.name = name.data(), .nameLength = static_cast<unsigned>(name.size())};
  mode.width = mode.hTotal = width;
  mode.height = mode.vTotal = height;
  mode.dotClock = std::uint64_t{mode.width} * mode.height * kModeRefreshRate;
  const RRMode mode_id = XRRCreateMode(display, root, &mode);
  XRRAddOutputMode(display, only.output, mode_id);
  XRRSetScreenSize(display, root, width, height, convert_to_millimeters(width), convert_to_millimeters(height));
  XRRSetCrtcConfig(display, only.resources.get(), only.controller, CurrentTime, 0, 0, mode_id, RR_Rotate_0,
                   &only.output, 1);
}

void divide_output(Display* display, RROutput output, const std::vector<PixelRectangle>& areas) {
  for (const XRRMonitorInfo& monitor : list_randr_monitors(display)) {
    if (monitor.automatic == False) XRRDeleteMonitor(display, DefaultRootWindow(display), monitor.name);
  }
  if (areas.size() == 1) return;
  for (std::size_t index = 0; index < areas.size(); ++index) {
    const auto& [x, y, width, height] = areas[index];
    XRRMonitorInfo monitor{.name = XInternAtom(display, fmt::format("{}{}", kRandrNamePrefix, index).c_str(), False),
                           .primary = index == 0 ? True : False,
                           .noutput = index == 0 ? 1 : 0,  // This hides the monitor that covers the whole output.
                           .x = x,
                           .y = y,
                           .width = width,
                           .height = height,
                           .mwidth = convert_to_millimeters(width),
                           .mheight = convert_to_millimeters(height),
                           .outputs = &output};
    XRRSetMonitor(display, DefaultRootWindow(display), &monitor);
  }
}

}  // namespace

std::vector<PixelRectangle> read_x_monitors(Display* display, const PixelRectangle& screen) {
  std::vector<PixelRectangle> areas;
  if (has_randr_monitors(display)) {
    for (const XRRMonitorInfo& monitor : list_randr_monitors(display)) {
      areas.push_back({monitor.x, monitor.y, monitor.width, monitor.height});
    }
  }
  return arrange_monitors(areas, screen);
}

void check_x_resizable(Display* display) {
  if (find_only_output(display)) return;
  throw InputError(fmt::format("--resizable needs RandR 1.5 and exactly one connected output, which X display {} lacks",
                               DisplayString(display)));
}

void resize_x_monitors(Display* display, const std::vector<MonitorSize>& sizes) {
  std::optional<OnlyOutput> only = find_only_output(display);
  int minimum = 0;
  PixelRectangle maximum;
  XRRGetScreenSizeRange(display, DefaultRootWindow(display), &minimum, &minimum, &maximum.width, &maximum.height);
  const std::vector<PixelRectangle> areas = fit_monitors(sizes, maximum);
  if (!only || areas.empty()) return;
  PixelRectangle screen;
  for (const PixelRectangle& area : areas) screen = screen.compute_union(area);
  XGrabServer(display);  // Window managers must not see the steps between.
  set_output_size(display, *only, screen.width, screen.height);
  divide_output(display, only->output, areas);
  XUngrabServer(display);
  XSync(display, False);
}

}  // namespace vuora
