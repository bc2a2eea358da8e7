"""Types on the viewer's X display and watches its pixels, as the user would."""

import random
import select
import statistics
import time
from collections.abc import Iterator

from Xlib import XK, X
from Xlib.display import Display
from Xlib.ext import damage, xtest

# The terminal is at the origin, with cells of 10 by 20 pixels. Its block cursor enters the second cell at an echo.
SECOND_CELL = (17, 12)
KEY_TIMEOUT_S = 5
START_TIMEOUT_S = 20
KEY_PAUSE_RANGE_S = (0.08, 0.16)
# The gray level of the video's corner changes by more than this in each frame.
MIN_FRAME_STEP = 8


class ScreenProbe:
    def __init__(self, display_name: str) -> None:
        self.display = Display(display_name)
        self.root = self.window = self.display.screen().root
        self.display.damage_query_version()
        self.root.damage_create(damage.DamageReportRawRectangles)

    def read_gray_level(self, point: tuple[int, int]) -> int:
        data = self.window.get_image(*point, 1, 1, X.ZPixmap, 0xFFFFFFFF).data
        return (data.encode() if isinstance(data, str) else data)[1]  # python-xlib decodes what is valid UTF-8.

    def watch_gray_level(self, point: tuple[int, int], duration_s: float) -> Iterator[int]:
        """Yield the level at once, and again after each change of the screen."""
        deadline = time.monotonic() + duration_s
        while (remaining_s := deadline - time.monotonic()) > 0:
            while self.display.pending_events():
                self.display.next_event()
            yield self.read_gray_level(point)
            if not self.display.pending_events():
                select.select([self.display], [], [], remaining_s)

    def wait_for_cell(self, has_cursor: bool, timeout_s: float) -> None:
        if not any((level < 128) == has_cursor for level in self.watch_gray_level(SECOND_CELL, timeout_s)):
            raise TimeoutError(f"the terminal's second cell did not change within {timeout_s} s")

    def focus_viewer(self, size: tuple[int, int]) -> None:
        """Wait for a window of `size` that shows the white terminal. Later points are in that window."""
        deadline = time.monotonic() + START_TIMEOUT_S
        while self.window == self.root:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no window of the size {size} opened within {START_TIMEOUT_S} s")
            time.sleep(1)
            for window in self.root.query_tree().children:
                if (window.get_geometry().width, window.get_geometry().height) == size:
                    self.window = window
        self.wait_for_cell(has_cursor=False, timeout_s=START_TIMEOUT_S)
        self.window.set_input_focus(X.RevertToParent, X.CurrentTime)
        for position in (200, 201):
            self.window.warp_pointer(position, position)
            self.display.sync()
            time.sleep(0.1)
        for event_type in (X.ButtonPress, X.ButtonRelease):
            xtest.fake_input(self.display, event_type, 1)
        self.display.sync()

    def measure_keystrokes(self, key_count: int) -> dict[str, float]:
        """Type a space and erase it in turn. Each time runs from the press until the viewer's screen shows it."""
        generator = random.Random(1)
        times_ms = []
        for index in range(key_count):
            time.sleep(generator.uniform(*KEY_PAUSE_RANGE_S))
            keycode = self.display.keysym_to_keycode(XK.XK_BackSpace if index % 2 else XK.XK_space)
            while self.display.pending_events():
                self.display.next_event()
            start_time = time.monotonic()
            for event_type in (X.KeyPress, X.KeyRelease):
                xtest.fake_input(self.display, event_type, keycode)
            self.wait_for_cell(has_cursor=index % 2 == 0, timeout_s=KEY_TIMEOUT_S)
            times_ms.append(1e3 * (time.monotonic() - start_time))
        p95_ms = statistics.quantiles(times_ms, n=20)[-1]
        return {"median_ms": statistics.median(times_ms), "p95_ms": p95_ms, "max_ms": max(times_ms)}

    def measure_frame_rate(self, point: tuple[int, int], duration_s: float) -> float:
        frame_count, previous_level = 0, self.read_gray_level(point)
        for level in self.watch_gray_level(point, duration_s):
            if abs(level - previous_level) > MIN_FRAME_STEP:
                frame_count, previous_level = frame_count + 1, level
        return frame_count / duration_s
