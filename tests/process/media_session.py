"""Starts vuora-media, and the X displays that it needs."""

import contextlib
import ctypes
import os
import re
import signal
import subprocess
import time

from lab import VUORA_BINARY, run_vuora, wait_until

MEDIA_BINARY = VUORA_BINARY.with_name("vuora-media")
FRAME_RATE = 30
# Both streams have B-frames and several slices, and no access unit delimiters. x265's keyframes are open-GOP.
H264_OPTIONS = "-c:v libx264 -preset veryfast -crf 16 -g 30 -slices 4"
HEVC_OPTIONS = "-c:v libx265 -preset ultrafast -x265-params keyint=30:slices=2:log-level=0"


def run_ffmpeg(*arguments):
    return subprocess.run(
        ["ffmpeg", "-v", "error", "-y", *arguments], stdout=subprocess.PIPE, check=True, timeout=120
    ).stdout


def encode_clip(path, options, duration_s):
    run_ffmpeg("-f", "lavfi", "-i", f"testsrc2=s=480x272:r={FRAME_RATE}:d={duration_s}", *options.split(), path)
    return path


def hash_frames(path):
    lines = run_ffmpeg("-i", path, "-fps_mode", "passthrough", "-f", "framemd5", "-").splitlines()
    return [line.split()[-1] for line in lines if not line.startswith(b"#")]


def find_source_indexes(output_path, source_path):
    """Returns the source's index of each decoded frame. Requires that each is bit-identical, and in order."""
    source_hashes = hash_frames(source_path)
    indexes = [source_hashes.index(frame_hash) for frame_hash in hash_frames(output_path)]
    assert indexes == sorted(set(indexes))
    return indexes


class MediaSession:
    """Starts the two ends of one session on two gateways."""

    def __init__(self, fleet, start_process, host_stalls, **settings):
        self.directory = fleet.directory
        self.host_stalls = host_stalls
        self.sender_start_time = None
        self.gateways = fleet.start_gateways(2, **settings)
        self.start_process = start_process
        key_file = self.directory / "cluster.key"
        run_vuora("token", "--key-file", key_file, "--session", 1, "--output-directory", self.directory)

    def start_end(self, role, *arguments, **options):
        address = self.gateways[0].settings["desktop_bind" if role == "desktop" else "client_bind"]
        command = [MEDIA_BINARY, *arguments, "--gateway", address, "--token-file", self.directory / f"{role}.token"]
        if role == "desktop":
            self.sender_start_time = time.monotonic()
        with (self.directory / f"{role}.log").open("w") as log:
            return self.start_process(*command, stderr=log, **options)

    def issue_observer_token(self, *arguments):
        """start_end then accepts the role "observer"."""
        (claims,) = self.gateways[0].run_command("token", "--session", 1, "--role", "observer", *arguments)
        (self.directory / "observer.token").write_text(claims["token"])

    def assert_delivered_frames(self, output_path, source_path, expected_indexes):
        """A stall of the host makes frames expire. Those that arrive must be intact in any case."""
        end_time = time.monotonic()
        indexes = find_source_indexes(output_path, source_path)
        with self.host_stalls.require_quiet_host(self.sender_start_time, end_time):
            assert indexes == list(expected_indexes)

    def list_activations(self):
        return [
            int(text) for text in re.findall(r"active on gateway (\d+)", (self.directory / "client.log").read_text())
        ]

    def kill_primary(self):
        primary_id = wait_until(self.list_activations)[-1]
        self.gateways[primary_id].stop_process(signal.SIGKILL)
        wait_until(lambda: self.list_activations()[-1] != primary_id)


class VirtualDisplay:
    def __init__(self, start_process):
        options = ["-displayfd", "1", "-screen", "0", "640x360x24", "-nolisten", "tcp", "-noreset", "-r"]
        self.server = start_process("Xvfb", *options, stdout=subprocess.PIPE)
        self.name = f":{int(self.server.stdout.readline())}"
        self.environment = {
            **os.environ,
            "DISPLAY": self.name,
            "SDL_AUDIODRIVER": "dummy",
            "SDL_RENDER_DRIVER": "software",
            "SDL_FRAMEBUFFER_ACCELERATION": "0",
        }

    def run_xdotool(self, *arguments):
        return subprocess.check_output(["xdotool", *arguments], env=self.environment, text=True, timeout=30)

    def list_monitors(self):
        listing = subprocess.check_output(["xrandr", "--listmonitors"], env=self.environment, text=True, timeout=30)
        return sorted(
            re.findall(r"\d+x\d+\+\d+\+\d+", re.sub(r"/\d+", "", listing)), key=lambda area: int(area.split("+")[1])
        )

    def run_xset(self, *arguments):
        return subprocess.check_output(["xset", *arguments], env=self.environment, text=True, timeout=30)

    @contextlib.contextmanager
    def open_connection(self):
        xlib = ctypes.CDLL("libX11.so.6")
        xlib.XOpenDisplay.restype = ctypes.c_void_p
        connection = ctypes.c_void_p(xlib.XOpenDisplay(self.name.encode()))
        yield xlib, connection
        xlib.XCloseDisplay(connection)

    def set_key(self, keycode, is_pressed):
        with self.open_connection() as (_, connection):
            ctypes.CDLL("libXtst.so.6").XTestFakeKeyEvent(connection, keycode, is_pressed, ctypes.c_ulong(0))

    def list_held_keys(self):
        with self.open_connection() as (xlib, connection):
            xlib.XQueryKeymap(connection, keymap := ctypes.create_string_buffer(32))
        return [keycode for keycode in range(256) if int.from_bytes(keymap.raw, "little") >> keycode & 1]

    def copy_text(self, start_process, text):
        owner = start_process("xclip", "-quiet", "-selection", "clipboard", env=self.environment, stdin=subprocess.PIPE)
        owner.stdin.write(text.encode())
        owner.stdin.close()

    def paste_text(self):
        command = ["xclip", "-out", "-selection", "clipboard"]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True, timeout=30).stdout

    def read_cursor_geometry(self):
        """Returns the cursor's width, height and hotspot."""
        with self.open_connection() as (_, connection):
            get_image = ctypes.CDLL("libXfixes.so.3").XFixesGetCursorImage
            get_image.restype = ctypes.POINTER(ctypes.c_uint16)
            return get_image(connection)[2:6]

    def is_cursor_visible(self):
        class CursorImage(ctypes.Structure):
            _fields_ = (
                ("geometry", ctypes.c_uint16 * 6),
                ("serial", ctypes.c_ulong),
                ("pixels", ctypes.POINTER(ctypes.c_ulong)),
            )

        with self.open_connection() as (_, connection):
            get_image = ctypes.CDLL("libXfixes.so.3").XFixesGetCursorImage
            get_image.restype = ctypes.POINTER(CursorImage)
            image = get_image(connection).contents
            return any(image.pixels[: image.geometry[2] * image.geometry[3]])

    def capture_pixels(self, screenshot_path):
        """Saves a screenshot, and returns the luminance of its pixels."""
        source = ["-f", "x11grab", "-draw_mouse", "0", "-i", self.name]
        return run_ffmpeg(
            *source, "-frames", "1", screenshot_path, "-frames", "1", "-pix_fmt", "gray", "-f", "rawvideo", "-"
        )
