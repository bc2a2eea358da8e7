"""Real video and a live desktop, through real gateways."""

import contextlib
import os
import re
import signal
import subprocess

import pytest

from lab import VUORA_BINARY, run_vuora, wait_until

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

    def __init__(self, fleet, start_process, **settings):
        self.directory = fleet.directory
        self.gateways = fleet.start_gateways(2, **settings)
        self.start_process = start_process
        key_file = self.directory / "cluster.key"
        run_vuora("token", "--key-file", key_file, "--session", 1, "--output-directory", self.directory)

    def start_end(self, role, *arguments, **options):
        address = self.gateways[0].settings[f"{role}_bind"]
        command = [MEDIA_BINARY, *arguments, "--gateway", address, "--token-file", self.directory / f"{role}.token"]
        with (self.directory / f"{role}.log").open("w") as log:
            return self.start_process(*command, stderr=log, **options)

    def list_activations(self):
        return [
            int(text) for text in re.findall(r"active on gateway (\d+)", (self.directory / "client.log").read_text())
        ]

    def kill_primary(self):
        primary_id = wait_until(self.list_activations)[-1]
        self.gateways[primary_id].stop_process(signal.SIGKILL)
        wait_until(lambda: self.list_activations()[-1] != primary_id)


@pytest.fixture
def session(fleet, start_process):
    return MediaSession(fleet, start_process)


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
    assert find_source_indexes(tmp_path / "output", source_path) == list(range(2 * FRAME_RATE))


def test_open_gop_hevc_from_a_pipe_resumes_after_a_gateway_kill(session, tmp_path):
    source_path = encode_clip(tmp_path / "clip.hevc", HEVC_OPTIONS, duration_s=4)
    output_path = tmp_path / "output.hevc"
    receiver = session.start_end("client", "receive", "--output", output_path)
    pipe = session.start_process("cat", source_path, stdout=subprocess.PIPE).stdout
    sender = session.start_end("desktop", "send", "--input", "-", stdin=pipe)
    wait_until(lambda: output_path.exists() and output_path.stat().st_size > source_path.stat().st_size / 10)
    session.kill_primary()
    assert (sender.wait(60), receiver.wait(30)) == (0, 0)
    indexes = find_source_indexes(output_path, source_path)
    assert (indexes[0], indexes[-1]) == (0, 4 * FRAME_RATE - 1)


def test_scenario_clip_is_bit_identical_through_loss_and_a_failover(run_scenario, tmp_path):
    source_path = encode_clip(tmp_path / "clip.h264", H264_OPTIONS, duration_s=6)
    run = run_scenario(f"""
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
    """)
    indexes = find_source_indexes(run.output_directory / "video/0.h264", source_path)
    shown_rows = [row for row in run.read_table("outcomes") if row["outcome"] == "shown"]
    assert {row["gateway"] for row in shown_rows} == {0, 1}
    assert any(row["cause"] == "random_loss" for row in run.read_table("relay_drops"))
    assert 3 * FRAME_RATE <= len(shown_rows) <= len(indexes) < 6 * FRAME_RATE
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
    assert find_source_indexes(tmp_path / "output.h264", whole_path) == list(range(FRAME_RATE, 3 * FRAME_RATE))


def test_cut_open_gop_mp4_decodes_in_a_scenario(run_scenario, tmp_path):
    cut_path, whole_path = cut_open_gop_clip(tmp_path)
    run = run_scenario(
        f'duration_s = 4\nwarmup_s = 0\ngroups = [{{name = "a", session_count = 1, video = "{cut_path}"}}]'
    )
    indexes = find_source_indexes(run.output_directory / "video/0.h264", whole_path)
    assert indexes == list(range(FRAME_RATE, 3 * FRAME_RATE))


def test_clip_that_loses_every_frame_fails_with_the_reasons(fleet, start_process, tmp_path):
    session = MediaSession(fleet, start_process, uplink_mbps=2, max_sessions=1)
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
        server = start_process("Xvfb", *options, stdout=subprocess.PIPE)
        self.name = f":{int(server.stdout.readline())}"
        self.environment = {
            **os.environ,
            "DISPLAY": self.name,
            "SDL_RENDER_DRIVER": "software",
            "SDL_FRAMEBUFFER_ACCELERATION": "0",
        }

    def run_xdotool(self, *arguments):
        subprocess.run(["xdotool", *arguments], env=self.environment, check=True, timeout=30)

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
