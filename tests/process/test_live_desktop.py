"""A live X desktop, through real gateways."""

import array
import ctypes
import itertools
import math
import os
import re
import signal
import subprocess
import time

import pytest

from lab import wait_until
from media_session import (
    MediaSession,
    VirtualDisplay,
    run_ffmpeg,
)


@pytest.fixture
def session(fleet, start_process, host_stalls):
    return MediaSession(fleet, start_process, host_stalls)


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

    def __init__(self, session, layout="us", held_keycode=None, sender_options=()):
        self.session, self.sender_options = session, sender_options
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
        return self.session.start_end(
            "desktop", "send", "--display", self.desktop.name, "--fps", "10", *self.sender_options
        )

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


def test_viewer_hides_the_cursor_that_a_terminal_hides_during_typing(session, tmp_path):
    pair = LiveDesktop(session)
    start_terminal(pair, typed_path := tmp_path / "typed.txt")
    pair.client.run_xdotool("mousemove", "100", "100")
    wait_until(lambda: pair.desktop.run_xdotool("getmouselocation").startswith("x:100 y:100 "))
    assert pair.client.is_cursor_visible()
    read_typed_line(pair, typed_path)
    wait_until(lambda: not pair.client.is_cursor_visible())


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


def start_call(session, tmp_path, *sender_options):
    """The desktop plays 400 Hz and the user's microphone 1,000 Hz. Returns the desktop's display and the sender."""
    desktop, client = VirtualDisplay(session.start_process), VirtualDisplay(session.start_process)
    processes = []
    for role, display, frequency, arguments in [
        ("desktop", desktop, 400, ["send", "--audio", "--display", desktop.name, *sender_options]),
        ("client", client, 1000, ["view", "--microphone"]),
    ]:
        tone = array.array("h", (int(8000 * math.sin(2 * math.pi * frequency * (i // 2) / 48_000)) for i in range(960)))
        (tmp_path / f"{role}.in").write_bytes(tone.tobytes() * 6000)
        files = {"SDL_DISKAUDIOFILEIN": tmp_path / f"{role}.in", "SDL_DISKAUDIOFILE": tmp_path / f"{role}.out"}
        processes.append(
            session.start_end(role, *arguments, env=display.environment | files | {"SDL_AUDIODRIVER": "disk"})
        )
    return desktop, processes[0]


def test_sound_and_microphone_reach_the_other_end(session, tmp_path):
    start_call(session, tmp_path)
    for role, expected_frequency in [("client", 400), ("desktop", 1000)]:
        frequency = wait_until(lambda role=role: find_tone_frequency(tmp_path / f"{role}.out"))
        assert frequency == pytest.approx(expected_frequency, abs=20)


def test_viewer_adds_and_resizes_monitors_and_points_on_the_second(session, tmp_path):
    desktop, client = VirtualDisplay(session.start_process), VirtualDisplay(session.start_process)
    session.start_process("xterm", "-bg", "white", "-geometry", "200x60+320+0", env=desktop.environment)
    session.start_end("desktop", "send", "--display", desktop.name, "--fps", "10", "--resizable", "--chroma", "444")
    session.start_end("client", "view", "--monitor-count", "2", env=client.environment)
    wait_until(lambda: desktop.list_monitors() == ["320x360+0+0", "320x360+320+0"])
    for name in ("monitor 1", "monitor 2"):  # A window takes its monitor's size at its first picture.
        wait_until(
            lambda name=name: "320x360" in client.run_xdotool("search", "--sync", "--name", name, "getwindowgeometry")
        )
    wait_until(
        lambda: client.capture_pixels(tmp_path / "client.png")[100 * 640 + 300 : 100 * 640 + 341 : 40] == b"\x00\xff"
    )
    client.run_xdotool("search", "--name", "monitor 2", "windowsize", "201", "100")
    wait_until(lambda: desktop.list_monitors() == ["320x360+0+0", "200x100+320+0"])
    client.run_xdotool("search", "--name", "monitor 1", "windowsize", "100", "200")
    wait_until(lambda: desktop.list_monitors() == ["100x200+0+0", "200x100+100+0"])

    def is_pointer_on_second_monitor():
        for y in ("41", "40"):
            client.run_xdotool("search", "--name", "monitor 2", "mousemove", "--window", "%1", "30", y)
        return desktop.run_xdotool("getmouselocation").startswith("x:130 y:40 ")

    wait_until(is_pointer_on_second_monitor)


def test_title_shows_an_outage(session):
    pair = LiveDesktop(session)
    command = ["search", "--name", "Vuora Desk", "getwindowname"]
    wait_until(lambda: pair.client.run_xdotool(*command) == "Vuora Desk\n")
    pair.sender.kill()
    wait_until(lambda: pair.client.run_xdotool(*command).startswith("Vuora Desk: connecting"))


def test_each_reader_of_the_camera_fifo_decodes_the_viewers_camera(session, tmp_path):
    desktop, client = VirtualDisplay(session.start_process), VirtualDisplay(session.start_process)
    os.mkfifo(fifo_path := tmp_path / "camera")
    source = "ffmpeg -v quiet -f lavfi -i color=0xc81e1e:s=161x120:r=15 -pix_fmt yuv444p -f yuv4mpegpipe -"
    camera = session.start_process(*source.split(), stdout=subprocess.PIPE)
    sender = session.start_end("desktop", "send", "--display", desktop.name, "--camera-output", fifo_path)
    viewer = session.start_end("client", "view", "--camera", "-", env=client.environment, stdin=camera.stdout)

    def check_first_picture():
        reader = ["-probesize", "32", "-f", "h264", "-i", fifo_path, "-frames", "1", "-max_error_rate", "1"]
        pixels = run_ffmpeg(*reader, "-f", "rawvideo", "-pix_fmt", "rgb24", "-")
        assert len(pixels) == 160 * 120 * 3
        assert list(pixels[:3]) == pytest.approx([200, 30, 30], abs=8)

    check_first_picture()
    with fifo_path.open("rb"):  # It hides the next change of the reader from the writer.
        check_first_picture()
        check_first_picture()
    camera.send_signal(signal.SIGSTOP)  # The viewer must not wait for the pipe.
    viewer.terminate()
    exit_codes = (sender.wait(15), viewer.wait(15))
    camera.kill()
    assert exit_codes == (0, 0)


def test_observer_watches_and_types_only_after_taking_the_input(session, tmp_path):
    pair = LiveDesktop(session, sender_options=["--allow-observers"])
    start_terminal(pair, tmp_path / "typed.txt")
    session.issue_observer_token("--name", "Ada", "--permissions", "watch,input")
    display = VirtualDisplay(session.start_process)

    def wait_for_title(display, expected_title):
        command = ["search", "--sync", "--name", "Vuora Desk", "getwindowname"]
        wait_until(lambda: display.run_xdotool(*command) == expected_title + "\n")

    for options, expected_title in [([], "Vuora Desk: observing"), (["--take-input"], "Vuora Desk")]:
        observer = session.start_end("observer", "view", *options, env=display.environment)
        wait_until(lambda: display.capture_pixels(tmp_path / "observer.png")[100 * 640 + 100] > 200)
        wait_for_title(display, expected_title)
        display.run_xdotool("search", "--name", "Vuora Desk", "windowfocus", "--sync")
        display.set_key(56, True)
        if options:
            wait_for_title(pair.client, "Vuora Desk: an observer has the input")
            wait_until(lambda: pair.desktop.list_held_keys() == [56])
        else:
            pair.set_key(38, True)
            pair.set_key(38, False)
        display.set_key(56, False)
        observer.terminate()
        assert observer.wait(15) == 0
    wait_for_title(pair.client, "Vuora Desk")
    pair.set_key(38, True)
    assert '"Ada" has the input' in (tmp_path / "desktop.log").read_text()


def probe_recording(path):
    """Returns whether the file has a picture, and each of the call's two tones."""

    def decode_file(*options):
        return subprocess.run(["ffmpeg", "-v", "quiet", "-i", path, *options, "-"], capture_output=True).stdout

    tone_filters = (",".join([f"bandpass={frequency}:t=q:w=10"] * 2) for frequency in (400, 1000))
    tones = (array.array("h", decode_file("-af", tone_filter, "-f", "s16le")) for tone_filter in tone_filters)
    picture = decode_file("-frames:v", "1", "-pix_fmt", "gray", "-f", "rawvideo")
    return len(picture) == 640 * 360, *(max(samples, default=0) > 3000 for samples in tones)


def test_recording_of_a_call_survives_a_kill_of_the_recorder(session, tmp_path):
    _, sender = start_call(session, tmp_path, "--allow-observers")
    wait_until(session.list_activations)
    session.issue_observer_token("--permissions", "watch,listen")
    for name, is_killed in [("call.mkv", True), ("call-2.mkv", False)]:
        recorder = session.start_end("observer", "record", "--output", tmp_path / "call.mkv")
        wait_until(lambda name=name: all(probe_recording(tmp_path / name)))
        (recorder.kill if is_killed else sender.terminate)()
        assert recorder.wait(30) == (-signal.SIGKILL if is_killed else 0)
    assert all(probe_recording(tmp_path / "call.mkv") + probe_recording(tmp_path / "call-2.mkv"))


def test_recorder_refuses_the_users_token(session, tmp_path):
    assert session.start_end("client", "record", "--output", tmp_path / "call.mkv").wait(30) == 2
    assert "must hold an observer's token" in (tmp_path / "client.log").read_text()
