"""Recorded clips, through real gateways."""

import contextlib
import ctypes
import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from failover_cases import simulate_text
from lab import read_table, run_vuora, wait_until
from live_session import DesktopConfig, Endpoint, Frame, GrantHandler, load_library
from media_session import (
    FRAME_RATE,
    H264_OPTIONS,
    HEVC_OPTIONS,
    MediaSession,
    encode_clip,
    find_source_indexes,
    run_ffmpeg,
)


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
