#!/usr/bin/python3
"""Measures the luma PSNR of a 4K screen of text across a gateway's drain, reset and silent death. It needs root.

vuora-media streams the screen over 20 Mbps with a round trip of 20 ms. A counter below the text changes at 30 Hz.
It needs the packages of `scripts/setup vnc`. VUORA_BUILD_DIRECTORY selects the programs.
"""

import argparse
import bisect
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "benchmarks" / "webrtc"))
sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "process"))

from compare_webrtc import format_range
from desktop_run import start_x_program, start_x_server
from loopback_link import CLIENT_PORTS, LOOPBACK_ADDRESS, LoopbackLink

from fleet import Fleet
from kernel_network import ISOLATION_PREFIX, KernelNetwork, LinkSettings, compile_delay_line
from lab import PROJECT_ROOT, VUORA_BINARY, run_program, run_vuora

FAULT_SIGNALS = {"drain": signal.SIGTERM, "reset": signal.SIGKILL, "silent_death": signal.SIGSTOP}
LINK = LinkSettings(capacity_mbps=20, delay_ms=10)
COLUMN_COUNT, ROW_COUNT = 380, 100  # Of 10 by 20 pixels.
TEXT_CROP = f"crop={10 * COLUMN_COUNT}:{20 * ROW_COUNT}:0:0"
WARM_UP_S = 10
WINDOW_S = 6
# Text is hard to read below this.
MIN_READABLE_PSNR_DB = 30


def show_text(directory: Path) -> str:
    """Return the name of a display that shows the manual and the counter."""
    _, display_name = start_x_server("Xvfb", "-screen", "0", "3840x2160x24")
    words = " ".join(path.read_text() for path in sorted(PROJECT_ROOT.glob("docs/*.md"))).split()
    text = " ".join(word for word in words if word.isascii())
    (directory / "page.txt").write_text(text[: COLUMN_COUNT * (ROW_COUNT - 1)])
    for geometry, script in (
        (f"{COLUMN_COUNT}x{ROW_COUNT}+0+0", f"cat {directory}/page.txt; sleep infinity"),
        ("30x1+0+2100", r"while sleep 0.03; do printf '\r%s' $RANDOM; done"),
    ):
        options = ["-fn", "10x20", "-bg", "white", "-fg", "black", "-geometry", geometry]
        start_x_program(display_name, "xterm", *options, "-e", "bash", "-c", script)
    return display_name


def sample_sizes(path: Path, duration_s: float) -> list[tuple[float, int]]:
    samples, end_time = [], time.monotonic() + duration_s
    while (now := time.monotonic()) < end_time:
        samples.append((now, path.stat().st_size))
        time.sleep(0.002)
    return samples


def read_frames(stream_path: Path, reference_path: Path) -> list[tuple[int, float]]:
    """Return each frame's offset in the stream, and the PSNR of its text."""
    packets = run_program("ffprobe", "-v", "error", "-show_entries", "packet=pos", "-of", "csv=p=0", stream_path)
    graph = f"[0]{TEXT_CROP},settb=1,setpts=N[a];[1]format=yuv420p,{TEXT_CROP},settb=1[b];[a][b]psnr=stats_file=-"
    inputs = ["-i", stream_path, "-i", reference_path]
    lines = run_program("ffmpeg", "-v", "error", *inputs, "-filter_complex", graph, "-f", "null", "-").stdout
    psnrs_db = [float(value) for value in re.findall(r"psnr_y:(\S+)", lines)]
    return list(zip(map(int, packets.stdout.split()), psnrs_db, strict=True))


def measure_fault(fault: str, directory: Path) -> dict[str, float]:
    display_name = show_text(directory)
    fleet = Fleet(directory)
    gateways = fleet.start_together(
        [fleet.add_gateway(client_bind=f"{LOOPBACK_ADDRESS}:{port}") for port in CLIENT_PORTS]
    )
    run_vuora("token", "--session", 1, "--key-file", directory / "cluster.key", "--output-directory", directory)
    stream_path, reference_path = directory / "stream.h264", directory / "reference.png"
    commands: dict[str, list[object]] = {
        "desktop": ["send", "--display", display_name],
        "client": ["receive", "--output", stream_path],
    }
    for role, command in commands.items():
        options = ["--gateway", gateways[0].settings[f"{role}_bind"], "--token-file", directory / f"{role}.token"]
        receiver = start_x_program(display_name, VUORA_BINARY.with_name("vuora-media"), *command, *options)
    time.sleep(WARM_UP_S)
    samples = sample_sizes(stream_path, 1)
    primary_id = int(re.findall(r"active on gateway (\d+)", (directory / "programs.log").read_text())[-1])
    gateways[primary_id].process.send_signal(FAULT_SIGNALS[fault])
    fault_time = time.monotonic()
    samples += sample_sizes(stream_path, WINDOW_S)
    receiver.terminate()
    receiver.wait()
    screen = ["-f", "x11grab", "-draw_mouse", 0, "-i", display_name]
    run_program("ffmpeg", "-v", "error", *screen, "-frames", 1, reference_path)
    frames = [
        (samples[bisect.bisect_right(samples, offset, key=lambda sample: sample[1])][0], psnr_db)
        for offset, psnr_db in read_frames(stream_path, reference_path)
        if samples[0][1] <= offset < samples[-1][1]
    ]
    gaps = [(later[0] - earlier[0], earlier[1]) for earlier, later in pairwise(frames) if later[0] > fault_time]
    return {
        "psnr_before_db": statistics.median(psnr_db for time_s, psnr_db in frames if time_s < fault_time),
        "lowest_psnr_db": min(psnr_db for time_s, psnr_db in frames if time_s > fault_time),
        "unreadable_ms": 1000 * sum(gap_s for gap_s, psnr_db in gaps if psnr_db < MIN_READABLE_PSNR_DB),
        "freeze_ms": 1000 * max(gap_s for gap_s, _ in gaps),
    }


def run_in_namespaces(fault: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        os.environ.update(HOME=name, XDG_STATE_HOME=name)
        compile_delay_line(directory)
        link = LoopbackLink(KernelNetwork(directory / "delay_line", directory / "late_packets.csv"), LINK)
        with link.host.enter_namespace():
            print(json.dumps(measure_fault(fault, directory)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--run-count", type=int, default=3, choices=range(1, 11))
    parser.add_argument("--isolated-fault", choices=list(FAULT_SIGNALS), help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("creating network namespaces needs root")
    if arguments.isolated_fault:
        run_in_namespaces(arguments.isolated_fault)
        return
    for fault in FAULT_SIGNALS:
        command = [
            "setpriv",
            "--pdeathsig=KILL",
            *ISOLATION_PREFIX,
            sys.executable,
            __file__,
            "--isolated-fault",
            fault,
        ]
        runs = [json.loads(subprocess.check_output(command)) for _ in range(arguments.run_count)]
        print(fault, *(f"{name} {format_range([run[name] for run in runs])}" for name in runs[0]), flush=True)


if __name__ == "__main__":
    main()
