"""Real video and a live desktop, through real gateways."""

import array
import contextlib
import ctypes
import itertools
import math
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from failover_cases import simulate_text
from lab import VUORA_BINARY, read_table, run_vuora, wait_until
from live_session import DesktopConfig, Endpoint, Frame, GrantHandler, load_library

MEDIA_BINARY = VUORA_BINARY.with_name("vuora-media")
FRAME_RATE = 30
# Both streams have B-frames and several slices, and no access unit delimiters. x265's keyframes are open-GOP.
H264_OPTIONS = "-c:v libx264 -preset veryfast -crf 16 -g 30 -slices 4"
HEVC_OPTIONS = "-c:v libx265 -preset ultrafast -x265-params keyint=30:slices=2:log-level=0"


def run_ffmpeg(*arguments):
    return subprocess.run(["ffmpeg", "-v", "error", "-y", *arguments], stdout=subprocess.PIPE, check=True).stdout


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


@pytest.fixture
def start_process():
    with contextlib.ExitStack() as cleanup:

        def spawn_process(*command, **options):
            process = cleanup.enter_context(subprocess.Popen(command, **options))
            cleanup.callback(process.terminate)
            return process

        yield spawn_process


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
        address = self.gateways[0].settings[f"{role}_bind"]
        command = [MEDIA_BINARY, *arguments, "--gateway", address, "--token-file", self.directory / f"{role}.token"]
        if role == "desktop":
            self.sender_start_time = time.monotonic()
        with (self.directory / f"{role}.log").open("w") as log:
            return self.start_process(*command, stderr=log, **options)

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


@pytest.fixture
def session(fleet, start_process, host_stalls):
    return MediaSession(fleet, start_process, host_stalls)


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    ("name", "options"), [("clip.mp4", H264_OPTIONS), ("clip.hevc", HEVC_OPTIONS)], ids=["mp4", "hevc"]
)
def test_every_frame_of_a_file_reaches_a_pipe(session, tmp_path, name, options):
    source_path = encode_clip(tmp_path / name, options, duration_s=2)
    receiver = session.start_end("client", "receive", "--output", "-", stdout=subprocess.PIPE)
    sender = session.start_end("desktop", "send", "--input", source_path)
    (tmp_path / "output").write_bytes(receiver.communicate(timeout=60)[0])
    assert (sender.wait(30), receiver.returncode) == (0, 0)
    session.assert_delivered_frames(tmp_path / "output", source_path, range(2 * FRAME_RATE))


def test_only_a_receiver_with_the_senders_secret_gets_frames(session, tmp_path):
    (tmp_path / "secret").write_text("0123456789abcdef\n")
    option = f"--secret-file={tmp_path / 'secret'}"
    source_path = encode_clip(tmp_path / "clip.h264", H264_OPTIONS, duration_s=5)
    output_path = tmp_path / "output.h264"
    session.start_end("desktop", "send", "--input", source_path, option)
    receiver = session.start_end("client", "receive", "--output", output_path)
    wait_until(lambda: "secret_mismatch" in (tmp_path / "client.log").read_text())
    receiver.kill()
    receiver.wait()
    session.start_end("client", "receive", "--output", output_path, option)
    wait_until(lambda: output_path.exists() and output_path.stat().st_size > 0)


def test_open_gop_hevc_from_a_pipe_resumes_after_a_gateway_kill(session, tmp_path):
    source_path = encode_clip(tmp_path / "clip.hevc", HEVC_OPTIONS, duration_s=4)
    output_path = tmp_path / "output.hevc"
    receiver = session.start_end("client", "receive", "--output", output_path)
    pipe = session.start_process("cat", source_path, stdout=subprocess.PIPE).stdout
    sender = session.start_end("desktop", "send", "--input", "-", stdin=pipe)
    wait_until(lambda: output_path.exists() and output_path.stat().st_size > source_path.stat().st_size / 10)
    session.kill_primary()
    assert (sender.wait(60), receiver.wait(30)) == (0, 0)
    end_time = time.monotonic()
    indexes = find_source_indexes(output_path, source_path)
    with session.host_stalls.require_quiet_host(session.sender_start_time, end_time):
        assert (indexes[0], indexes[-1]) == (0, 4 * FRAME_RATE - 1)


def format_failover_scenario(source_path):
    return f"""
        duration_s = 7
        warmup_s = 0
        cluster = {{ gateway_count = 2, uplink_mbps = 100 }}
        events = [{{ at_s = 2.5, action = "kill_gateway", gateway = 0, silent = true }}]
        [[groups]]
        name = "viewers"
        session_count = 1
        gateway = 0
        video = "{source_path}"
        link = {{ capacity_mbps = 20, loss_percent = 2 }}
    """


def assert_clip_survives_failover(output_directory, indexes):
    shown_rows = [row for row in read_table(output_directory, "outcomes") if row["outcome"] == "shown"]
    assert {row["gateway"] for row in shown_rows} == {0, 1}
    assert any(row["cause"] == "random_loss" for row in read_table(output_directory, "relay_drops"))
    assert 3 * FRAME_RATE <= len(shown_rows) <= len(indexes) < 6 * FRAME_RATE
    # After a lost SYN, the clip starts a second late, and the scenario may end before it does.
    last_frame = read_table(output_directory, "captured")[-1]
    assert last_frame["frame_index"] == 6 * FRAME_RATE - 1 or last_frame["capture_ns"] > (7 - 1 / FRAME_RATE) * 1e9
    assert indexes[-1] >= last_frame["frame_index"]


def test_scenario_clip_is_bit_identical_through_loss_and_a_failover(run_scenario, tmp_path, host_stalls):
    source_path = encode_clip(tmp_path / "clip.h264", H264_OPTIONS, duration_s=6)
    run = run_scenario(format_failover_scenario(source_path))
    indexes = find_source_indexes(run.output_directory / "video/0.h264", source_path)
    assert sum(row["outcome"] == "shown" for row in run.read_table("outcomes")) <= len(indexes)
    start_time, _ = run.get_interval()
    capture_time = start_time + run.read_table("captured")[0]["capture_ns"] / 1e9
    # A lost SYN takes 1 s. A stall in the handshake can add a back-off to its own duration.
    with host_stalls.require_quiet_host(start_time, capture_time):
        assert host_stalls.measure_running_time(start_time, capture_time) < 2
    # Each frame that expires in a stall makes the clip skip to its next keyframe, until it runs out.
    with host_stalls.require_quiet_host(*run.get_interval()):
        assert_clip_survives_failover(run.output_directory, indexes)


def test_simulated_clip_is_bit_identical_through_loss_and_a_failover(tmp_path):
    source_path = encode_clip(tmp_path / "clip.h264", H264_OPTIONS, duration_s=6)
    simulate_text(tmp_path, format_failover_scenario(source_path))
    indexes = find_source_indexes(tmp_path / "output/video/0.h264", source_path)
    assert_clip_survives_failover(tmp_path / "output", indexes)
    assert indexes[-1] == 6 * FRAME_RATE - 1


def cut_open_gop_clip(directory):
    """Returns an MP4 file with no IDR picture, and the clip that it was cut from."""
    whole_path = encode_clip(directory / "whole.mp4", f"{H264_OPTIONS} -x264-params open-gop=1", duration_s=3)
    run_ffmpeg("-ss", "1.2", "-i", whole_path, "-c", "copy", directory / "cut.mp4")
    return directory / "cut.mp4", whole_path


def test_cut_open_gop_mp4_decodes(session, tmp_path):
    cut_path, whole_path = cut_open_gop_clip(tmp_path)
    receiver = session.start_end("client", "receive", "--output", tmp_path / "output.h264")
    assert (session.start_end("desktop", "send", "--input", cut_path).wait(60), receiver.wait(30)) == (0, 0)
    session.assert_delivered_frames(tmp_path / "output.h264", whole_path, range(FRAME_RATE, 3 * FRAME_RATE))


def test_cut_open_gop_mp4_decodes_in_a_scenario(run_scenario, tmp_path, host_stalls):
    cut_path, whole_path = cut_open_gop_clip(tmp_path)
    run = run_scenario(
        f'duration_s = 4\nwarmup_s = 0\ngroups = [{{name = "a", session_count = 1, video = "{cut_path}"}}]'
    )
    indexes = find_source_indexes(run.output_directory / "video/0.h264", whole_path)
    with host_stalls.require_quiet_host(*run.get_interval()):
        assert indexes == list(range(FRAME_RATE, 3 * FRAME_RATE))


def test_clip_that_loses_every_frame_fails_with_the_reasons(fleet, start_process, host_stalls, tmp_path):
    session = MediaSession(fleet, start_process, host_stalls, uplink_mbps=2, max_sessions=1)
    # Each frame of lossless noise needs about a second of this uplink.
    source_path = encode_clip(
        tmp_path / "clip.h264", "-vf noise=alls=100:allf=t -c:v libx264 -qp 0 -preset ultrafast", duration_s=1
    )
    receiver = session.start_end("client", "receive", "--output", tmp_path / "output.h264")
    assert (session.start_end("desktop", "send", "--input", source_path).wait(60), receiver.wait(30)) == (3, 3)
    for role in ("desktop", "client"):
        log = (tmp_path / f"{role}.log").read_text()
        assert re.search(rf" {FRAME_RATE} frames lost: \d+ \w+.*\nvuora-media: every frame was lost", log), log


@pytest.mark.parametrize("role", ["desktop", "client"])
def test_closing_either_end_closes_both(session, tmp_path, role):
    clip_path = encode_clip(tmp_path / "clip.h264", H264_OPTIONS, duration_s=1)
    clip_path.write_bytes(clip_path.read_bytes() * 120)
    output_path = tmp_path / "output.h264"
    ends = {
        "client": session.start_end("client", "receive", "--output", output_path),
        "desktop": session.start_end("desktop", "send", "--input", clip_path),
    }
    wait_until(lambda: output_path.exists() and output_path.stat().st_size > 0)
    ends[role].terminate()
    assert [process.wait(15) for process in ends.values()] == [0, 0]


@pytest.mark.parametrize("role", ["desktop", "client"])
def test_closing_either_end_closes_both_while_the_input_pipe_is_idle(session, tmp_path, role):
    clip = encode_clip(tmp_path / "clip.h264", "-c:v libx264 -preset ultrafast -crf 40", duration_s=0.5).read_bytes()
    output_path = tmp_path / "output.h264"
    ends = {
        "client": session.start_end("client", "receive", "--output", output_path),
        "desktop": session.start_end("desktop", "send", "--input", "-", stdin=subprocess.PIPE, bufsize=0),
    }
    # The first bytes of the repeated clip complete the last frame, so the sender then waits in a read.
    ends["desktop"].stdin.write(clip + clip[:20])
    wait_until(session.list_activations)
    clip_end_time = time.monotonic() + 1
    has_last_frame = False
    with contextlib.suppress(AssertionError):
        has_last_frame = wait_until(lambda: output_path.exists() and output_path.read_bytes().endswith(clip[-20:]))
    ends[role].terminate()
    # The exit code is 3 if every frame expired in a stall.
    assert {process.wait(15) for process in ends.values()} <= ({0} if has_last_frame else {0, 3})
    with session.host_stalls.require_quiet_host(session.sender_start_time, clip_end_time):
        assert has_last_frame


@pytest.mark.parametrize(("cause", "exit_code"), [("broker", 3), ("signal", 0)])
def test_slow_reader_gets_every_counted_byte_after_a_close(session, tmp_path, cause, exit_code):
    clip_path = encode_clip(tmp_path / "clip.h264", H264_OPTIONS, duration_s=1)
    clip_path.write_bytes(clip_path.read_bytes() * 120)
    receiver = session.start_end("client", "receive", "--output", "-", stdout=subprocess.PIPE, pipesize=4096)
    sender = session.start_end("desktop", "send", "--input", clip_path)
    size = len(os.read(receiver.stdout.fileno(), 1))
    wait_until(lambda: read_input_offset(sender, clip_path) > 200_000)
    if cause == "broker":
        session.gateways[0].run_command("session", "end", "1")
    else:
        receiver.terminate()
    assert sender.wait(15) == exit_code
    size += len(receiver.stdout.read())
    assert receiver.wait(15) == exit_code
    assert f" frames, {size} bytes" in (tmp_path / "client.log").read_text()


def test_signal_ends_a_receiver_whose_fifo_has_no_reader(session, tmp_path):
    os.mkfifo(tmp_path / "fifo")
    receiver = session.start_end("client", "receive", "--output", tmp_path / "fifo")
    wait_until(lambda: "connection_opened" in session.gateways[0].log_file.read_text())
    receiver.terminate()
    assert receiver.wait(15) == 3
    assert "no reader has opened it" in (tmp_path / "client.log").read_text()


def read_input_offset(process, path):
    descriptor = next(link for link in Path(f"/proc/{process.pid}/fd").iterdir() if link.resolve() == path)
    return int(Path(f"/proc/{process.pid}/fdinfo/{descriptor.name}").read_text().split()[1])


def test_parameter_sets_that_change_in_the_container_take_effect(session, tmp_path):
    parts = [
        encode_clip(
            tmp_path / "part.flv", f"-c:v libx264 -bf 0 -flvflags no_sequence_end+no_metadata {options}", 0.5
        ).read_bytes()
        for options in ("-s 320x240", "-s 160x120 -output_ts_offset 0.5")
    ]
    flv_header_size = 13
    (source_path := tmp_path / "clip.flv").write_bytes(parts[0] + parts[1][flv_header_size:])
    receiver = session.start_end("client", "receive", "--output", tmp_path / "output.h264")
    assert (session.start_end("desktop", "send", "--input", source_path).wait(60), receiver.wait(30)) == (0, 0)
    session.assert_delivered_frames(tmp_path / "output.h264", source_path, range(FRAME_RATE))


def test_receiver_does_not_count_ticks_of_an_unchanged_screen(session, tmp_path):
    receiver = session.start_end("client", "receive", "--output", tmp_path / "output")
    grants = []
    config = DesktopConfig(ignores_targets=True, handle_keyframe_grant=GrantHandler(lambda *_: grants.append(True)))
    token = (tmp_path / "desktop.token").read_text().strip()
    with contextlib.closing(Endpoint("desktop", token, session.gateways, config)) as desktop:
        wait_until(lambda: grants)
        for data in (b"first", b"", b"", b"last"):
            assert (
                load_library().vuora_submit_frame(
                    desktop.handle, ctypes.byref(Frame(data, len(data), 0, bool(data))), None
                )
                == 0
            )
    receiver.wait(15)
    log = (tmp_path / "client.log").read_text()
    assert "encoder_skipped" not in log
    assert all(int(count) <= 2 for count in re.findall(r"vuora-media: (\d+) frames,", log)), log
    with session.host_stalls.require_quiet_host():
        assert "vuora-media: 2 frames," in log


def test_scenario_refuses_another_codec(tmp_path):
    encode_clip(tmp_path / "clip.avi", "-c:v mpeg4", duration_s=0.2)
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text('duration_s = 5\ngroups = [{ name = "a", session_count = 1, video = "clip.avi" }]')
    result = run_vuora("simulate", scenario_path, "--output", tmp_path / "output", check=False)
    assert result.returncode == 2
    assert "the codec must be h264 or hevc, got mpeg4" in result.stderr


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
        subprocess.run(["xdotool", *arguments], env=self.environment, check=True, timeout=30)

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

    def capture_pixels(self, screenshot_path):
        """Saves a screenshot, and returns the luminance of its pixels."""
        source = ["-f", "x11grab", "-draw_mouse", "0", "-i", self.name]
        return run_ffmpeg(
            *source, "-frames", "1", screenshot_path, "-frames", "1", "-pix_fmt", "gray", "-f", "rawvideo", "-"
        )


def count_different_pixels(first_image, second_image):
    """Ignores compression noise. A missing character differs by up to 255 in each of its pixels."""
    return sum(abs(first - second) > 128 for first, second in zip(first_image, second_image, strict=True))


def test_typed_keys_reach_a_remote_terminal_before_and_after_a_gateway_kill(session, start_process, tmp_path):
    desktop, client = VirtualDisplay(start_process), VirtualDisplay(start_process)
    typed_path = tmp_path / "typed.txt"
    start_process("xterm", "-geometry", "40x10+20+20", "-e", "tee", typed_path, env=desktop.environment)
    wait_until(typed_path.exists)
    sender = session.start_end("desktop", "send", "--display", desktop.name, "--fps", "20")
    viewer = session.start_end("client", "view", env=client.environment)
    wait_until(session.list_activations)
    # The desktop has no window manager, so the terminal gets keys only if the pointer has moved over it.
    client.run_xdotool("search", "--sync", "--name", "Vuora Desk", "windowfocus", "--sync", "mousemove", "60", "60")

    def type_line(line, screenshot_name):
        previous_pixels = client.capture_pixels(tmp_path / screenshot_name)
        client.run_xdotool("type", line)
        client.run_xdotool("key", "Return")
        wait_until(lambda: typed_path.read_text().endswith(line + "\n"))

        def is_line_visible():
            pixels = client.capture_pixels(tmp_path / screenshot_name)
            is_current = count_different_pixels(pixels, desktop.capture_pixels(tmp_path / "desktop.png")) == 0
            return is_current and count_different_pixels(pixels, previous_pixels) > len(line)

        wait_until(is_line_visible)

    type_line("Before the kill!", "before.png")
    session.kill_primary()
    type_line("After the kill: 1 + 1", "after.png")
    assert typed_path.read_text() == "Before the kill!\nAfter the kill: 1 + 1\n"
    viewer.terminate()
    assert (sender.wait(15), viewer.wait(15)) == (0, 0)


class LiveDesktop:
    """A sender and a viewer that has the focus, each on its own display with the keyboard `layout`."""

    def __init__(self, session, layout="us", held_keycode=None):
        self.session = session
        self.desktop, self.client = VirtualDisplay(session.start_process), VirtualDisplay(session.start_process)
        for display in (self.desktop, self.client):
            display.run_xdotool("key", "Shift_L")  # setxkbmap applies to the keyboard that was used last.
            subprocess.run(["setxkbmap", *layout.split()], env=display.environment, check=True)
        if held_keycode:
            self.client.set_key(held_keycode, True)
        self.sender = self.start_sender()
        self.viewer = session.start_end("client", "view", env=self.client.environment)
        wait_until(session.list_activations)
        self.client.run_xdotool("search", "--sync", "--name", "Vuora Desk", "windowfocus", "--sync")

    def start_sender(self):
        return self.session.start_end("desktop", "send", "--display", self.desktop.name, "--fps", "10")

    def set_key(self, keycode, is_pressed):
        """Returns once the desktop holds the same key as the client."""
        self.client.set_key(keycode, is_pressed)
        wait_until(lambda: self.desktop.list_held_keys() == [keycode] * is_pressed, timeout_s=10)


@pytest.mark.parametrize("layout", ["de", "ru", "us,ru -option grp:caps_toggle,altwin:swap_alt_win"])
def test_every_key_of_a_keyboard_reaches_the_same_key_of_the_desktop(session, layout):
    pair = LiveDesktop(session, layout)
    for keycode in [*range(9, 92), 94, 95, 96, *range(104, 109), *range(110, 120), 121, 123, 127, 133, 134, 135]:
        print("keycode", keycode)
        pair.set_key(keycode, True)
        pair.set_key(keycode, False)


def test_keys_arrive_without_the_keyboard_extension(session, monkeypatch):
    desktop, client = VirtualDisplay(session.start_process), VirtualDisplay(session.start_process)
    monkeypatch.setenv("XKB_DISABLE", "1")
    session.start_end("desktop", "send", "--display", desktop.name, "--fps", "10")
    session.start_end("client", "view", env=client.environment | {"XKB_DISABLE": "1"})
    wait_until(session.list_activations)
    client.run_xdotool("search", "--sync", "--name", "Vuora Desk", "windowfocus", "--sync")
    client.set_key(38, True)
    wait_until(lambda: desktop.list_held_keys() == [38])


def test_remapped_modifier_that_is_held_before_the_focus_keeps_its_function(session):
    pair = LiveDesktop(session, "us -option ctrl:swapcaps", held_keycode=66)
    assert wait_until(pair.desktop.list_held_keys) == [66]


def start_terminal(pair, typed_path):
    pair.session.start_process("xterm", "-geometry", "80x24+0+0", "-e", "tee", typed_path, env=pair.desktop.environment)
    wait_until(typed_path.exists)
    pair.desktop.run_xdotool("search", "--sync", "--onlyvisible", "--class", "xterm", "windowfocus", "--sync")


def read_typed_line(pair, typed_path):
    line_count = typed_path.read_text().count("\n")
    pair.client.run_xdotool("key", "Return")
    wait_until(lambda: typed_path.read_text().count("\n") > line_count)
    return typed_path.read_text().splitlines()[-1]


def test_only_the_viewer_repeats_a_held_key(session, tmp_path):
    pair = LiveDesktop(session)
    start_terminal(pair, typed_path := tmp_path / "typed.txt")
    pair.desktop.run_xset("r", "on", "r", "rate", "20", "100")
    pair.set_key(38, True)
    time.sleep(0.5)  # The desktop sees the same when an outage delays the release.
    pair.set_key(38, False)
    assert read_typed_line(pair, typed_path) == "a"
    assert "auto repeat:  on" in pair.desktop.run_xset("q")

    pair.client.run_xset("r", "on", "r", "rate", "20", "100")
    pair.client.set_key(56, True)
    time.sleep(0.5)
    pair.client.set_key(56, False)
    pair.client.run_xset("r", "off")
    assert read_typed_line(pair, typed_path).startswith("bb")


def test_caps_lock_that_changes_without_the_focus_reaches_the_desktop(session, tmp_path):
    pair = LiveDesktop(session)
    start_terminal(pair, typed_path := tmp_path / "typed.txt")
    session.start_process("xterm", env=pair.client.environment)
    for expected_line in ("A", "a"):
        pair.client.run_xdotool("search", "--sync", "--onlyvisible", "--class", "xterm", "windowfocus", "--sync")
        pair.client.set_key(66, True)
        pair.client.set_key(66, False)
        pair.client.run_xdotool("search", "--name", "Vuora Desk", "windowfocus", "--sync")
        pair.set_key(38, True)
        pair.set_key(38, False)
        assert read_typed_line(pair, typed_path) == expected_line


def test_restarted_sender_releases_the_key_that_the_killed_one_held(session):
    pair = LiveDesktop(session)
    pair.set_key(38, True)
    pair.sender.kill()
    pair.sender.wait()
    pair.viewer.kill()
    assert pair.desktop.list_held_keys() == [38]
    pair.start_sender()
    wait_until(lambda: pair.desktop.list_held_keys() == [], timeout_s=10)


def test_viewer_follows_a_smaller_display_and_closes_when_the_display_ends(session, tmp_path):
    pair = LiveDesktop(session)
    subprocess.run(
        ["xrandr", "--output", "screen", "--off", "--fb", "320x200"], env=pair.desktop.environment, check=True
    )
    command = ["xdotool", "search", "--name", "Vuora Desk", "getwindowgeometry"]
    wait_until(lambda: b"320x200" in subprocess.check_output(command, env=pair.client.environment), timeout_s=10)
    pair.set_key(38, True)  # Its release fails on the session's thread.
    pair.desktop.server.terminate()
    assert (pair.sender.wait(15), pair.viewer.wait(15)) == (3, 0)
    assert "the connection to the X display was lost" in (tmp_path / "desktop.log").read_text()


def test_copied_text_reaches_the_other_clipboard(session):
    pair = LiveDesktop(session)
    for source, destination, text in [
        (pair.desktop, pair.client, "<b>Größe</b> 😀\n" * 50_000),
        (pair.client, pair.desktop, "from the viewer"),
    ]:
        source.copy_text(session.start_process, text)
        wait_until(lambda destination=destination, text=text: destination.paste_text() == text)


def test_viewer_has_the_cursor_shape_of_the_desktop(session):
    pair = LiveDesktop(session)
    pair.client.run_xdotool("mousemove", "300", "200")
    previous_geometry = pair.desktop.read_cursor_geometry()
    # The X server refuses the image of a cursor whose owner has disconnected.
    with pair.desktop.open_connection() as (xlib, connection):
        cursor = ctypes.c_ulong(xlib.XCreateFontCursor(connection, 152))  # XC_xterm
        xlib.XDefineCursor(connection, ctypes.c_ulong(xlib.XDefaultRootWindow(connection)), cursor)
        xlib.XSync(connection, False)
        assert pair.desktop.read_cursor_geometry() != previous_geometry
        wait_until(lambda: pair.client.read_cursor_geometry() == pair.desktop.read_cursor_geometry())


def test_unchanged_display_sends_no_frames(session):
    pair = LiveDesktop(session)
    time.sleep(4)
    pair.viewer.terminate()
    assert (pair.sender.wait(15), pair.viewer.wait(15)) == (0, 0)
    # A keyframe is followed by half a second of frames that refine it, and continuous capture would give over 40.
    assert 1 <= int(re.search(r"(\d+) frames,", (session.directory / "desktop.log").read_text())[1]) < 25


def find_tone_frequency(path):
    """Returns the frequency of the last 100 ms of 48 kHz stereo samples, or None unless they are loud throughout."""
    samples = array.array("h", path.read_bytes()[-4 * 4800 :] if path.exists() else b"")[::2]
    if len(samples) < 4800 or any(max(samples[start : start + 240]) < 4000 for start in range(0, 4800, 240)):
        return None
    return 10 * sum(first < 0 <= second for first, second in itertools.pairwise(samples))


def test_sound_and_microphone_reach_the_other_end(session, tmp_path):
    ends = {"desktop": (["send", "--audio", "--display"], 400), "client": (["view", "--microphone"], 1000)}
    for role, (arguments, frequency) in ends.items():
        tone = array.array("h", (int(8000 * math.sin(2 * math.pi * frequency * (i // 2) / 48_000)) for i in range(960)))
        (tmp_path / f"{role}.in").write_bytes(tone.tobytes() * 6000)
        display = VirtualDisplay(session.start_process)
        files = {"SDL_DISKAUDIOFILEIN": tmp_path / f"{role}.in", "SDL_DISKAUDIOFILE": tmp_path / f"{role}.out"}
        environment = display.environment | files | {"SDL_AUDIODRIVER": "disk"}
        session.start_end(role, *arguments, *[display.name] * (role == "desktop"), env=environment)
    for role, expected_frequency in [("client", 400), ("desktop", 1000)]:
        frequency = wait_until(lambda role=role: find_tone_frequency(tmp_path / f"{role}.out"))
        assert frequency == pytest.approx(expected_frequency, abs=20)
