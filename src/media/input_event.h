#pragma once

// The messages that `view` and `receive` send to `send` as input, encoded by protocol/codec.h.

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

namespace vuora {

/// The viewer repeats the press of a held key. The desktop does not, because a delayed release would prolong it.
struct KeyEvent {
  std::uint32_t keysym = 0;  // The X keysym of the key without modifiers.
  bool is_pressed = false;
  std::string key_name;  // The XKB name of its position, which overrides `keysym`.
};

struct ButtonEvent {
  std::uint8_t button = 0;  // Numbered as in X, where 4 to 7 are the wheels.
  bool is_pressed = false;
};

/// In the desktop's pixels.
struct PointerEvent {
  std::int32_t x = 0;
  std::int32_t y = 0;
};

/// Precedes each press of a key that is not a modifier, because a lock can change while another window has the focus.
struct LockEvent {
  bool is_caps_lock_on = false;
  bool is_num_lock_on = false;
};

using InputEvent = std::variant<KeyEvent, ButtonEvent, PointerEvent, LockEvent>;

/// Asks `send` to close the session. A client's own close leaves the desktop waiting for the next client.
struct CloseRequest {};

struct MonitorSize {
  std::uint16_t width = 0;
  std::uint16_t height = 0;

  bool operator==(const MonitorSize&) const = default;
};

/// Asks a resizable desktop for these monitors, from left to right.
struct LayoutRequest {
  std::vector<MonitorSize> sizes;
};

using ViewerMessage = std::variant<InputEvent, CloseRequest, LayoutRequest>;

/// Applies input on the desktop. Its methods run on the session's thread.
class InputSink {
 public:
  virtual ~InputSink() = default;

  virtual void apply_event(const InputEvent& event) = 0;
  virtual void release_held_input() = 0;
};

}  // namespace vuora
