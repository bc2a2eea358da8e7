"""A desktop on libvuora that shows one color, and has cursor, audio and channels."""

import ctypes
import functools
import subprocess
import threading
from ctypes import CFUNCTYPE, byref, c_size_t, c_uint64, c_void_p

from lab import wait_until
from live_session import FRAME_INTERVAL_S, DesktopConfig, Endpoint, Frame, GrantHandler, InputHandler, load_library

RED, GREEN, BLUE = (200, 30, 30), (30, 160, 60), (40, 60, 200)
DESKTOP_SIZE = (640, 360)
AudioHandler = CFUNCTYPE(None, c_void_p, c_uint64, c_void_p, c_size_t)


@functools.cache
def encode_keyframe(color):
    source = f"color=0x{bytes(color).hex()}:s={DESKTOP_SIZE[0]}x{DESKTOP_SIZE[1]}"
    options = "-frames:v 1 -c:v libx264 -tune zerolatency -f h264 -"
    color_tags = "-colorspace smpte170m -color_primaries bt709 -color_trc iec61966-2-1"
    return subprocess.check_output(f"ffmpeg -v error -f lavfi -i {source} {color_tags} {options}".split())


class ColorDesktop:
    """Every frame is a keyframe. With `is_static`, it sends one only after a change or a grant."""

    def __init__(self, token, gateways, secret=None, options=None):
        self.frame = encode_keyframe(RED)
        self.is_static = False
        self.inputs = []
        self.audio_packets = []
        self.grant_count = 0
        self.stopping = threading.Event()
        self.audio_handler = AudioHandler(lambda _, __, *data: self.audio_packets.append(ctypes.string_at(*data)))
        config = DesktopConfig(
            ignores_targets=True,
            handle_keyframe_grant=GrantHandler(self.count_grant),
            handle_input=InputHandler(lambda _, *data: self.inputs.append(ctypes.string_at(*data))),
        )
        config.session.handle_audio = ctypes.cast(self.audio_handler, c_void_p)
        self.endpoint = Endpoint("desktop", token, gateways, config, secret, options)
        self.encoder = threading.Thread(target=self.submit_frames)
        self.encoder.start()

    def count_grant(self, *_):
        self.grant_count += 1

    def call_function(self, name, *arguments):
        return load_library()[f"vuora_{name}"](self.endpoint.handle, *arguments)

    def submit_frames(self):
        previous_state = b"", 0
        while not self.stopping.wait(FRAME_INTERVAL_S):
            frame, grant_count = self.frame, self.grant_count
            if self.is_static and (frame, grant_count) == previous_state:
                frame = b""
            previous_state = frame or previous_state[0], grant_count
            self.call_function("submit_frame", byref(Frame(frame, len(frame), 0, bool(frame))), None)

    def show_color(self, color):
        self.frame = encode_keyframe(color)

    def send_bytes(self, kind, data):
        """`kind` is "cursor" or "audio"."""
        assert self.call_function(f"send_{kind}", data, c_size_t(len(data))) == 0

    def write_channel(self, channel, data):
        wait_until(lambda: self.call_function("write_channel", channel, data, c_size_t(len(data)), None) == 0)

    def read_channel(self, channel, size, timeout_s=30):
        """Waits for `size` bytes."""
        data = bytearray()

        def read_bytes():
            buffer, read_size = ctypes.create_string_buffer(size - len(data)), c_size_t()
            assert self.call_function("read_channel", channel, buffer, c_size_t(len(buffer)), byref(read_size)) == 0
            data.extend(buffer.raw[: read_size.value])
            return len(data) == size

        wait_until(read_bytes, timeout_s)
        return bytes(data)

    def close(self):
        self.stopping.set()
        self.encoder.join()
        self.endpoint.close()
