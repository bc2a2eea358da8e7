#pragma once

#include <emscripten/val.h>

#include "core/base/bytes.h"
#include "platform/io/clock.h"

namespace vuora {

using JsValue = emscripten::val;

/// Returns a Uint8Array on WebAssembly's memory. JavaScript must copy it before it calls the core again.
[[nodiscard]] inline JsValue view_as_js_array(ByteView bytes) {
  return JsValue(emscripten::typed_memory_view(bytes.size(), bytes.data()));
}

/// Emscripten's clock starts near 0, and the core subtracts timeouts from the current time.
[[nodiscard]] inline Timestamp get_browser_time() { return get_monotonic_time() + 24h; }

}  // namespace vuora
