"""Measures one system on one case, and prints JSON. compare_vnc.py starts it as the init process of new namespaces.

Usage: desktop_run.py SYSTEM CASE PROGRAM_DIRECTORY OUTPUT_DIRECTORY
"""

import dataclasses
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from loopback_link import CLIENT_PORTS, LOOPBACK_ADDRESS, LoopbackLink
from screen_probe import ScreenProbe

from fleet import Fleet
from kernel_network import KernelNetwork, LinkSettings
from lab import VUORA_BINARY, run_program, run_vuora

TIGERVNC = "tigervnc"
VNC_PORT = CLIENT_PORTS[0] + 1  # The link carries the whole range of CLIENT_PORTS.
KEY_COUNT = 100
WARM_UP_S = 5
IDLE_DURATION_S = 5
FRAME_RATE_DURATION_S = 3
LOG_NAME = "programs.log"
VIDEO_ORIGIN = (560, 300)

Process = subprocess.Popen[bytes]


@dataclasses.dataclass(frozen=True)
class DesktopCase:
    link: LinkSettings = dataclasses.field(default_factory=LinkSettings)
    size: tuple[int, int] = (1280, 720)
    plays_video: bool = False


CASES = {
    "no_delay": DesktopCase(),
    "no_delay_1080p": DesktopCase(size=(1920, 1080)),
    "50_mbps": DesktopCase(LinkSettings(capacity_mbps=50, delay_ms=20)),
    "50_mbps_loss": DesktopCase(LinkSettings(capacity_mbps=50, delay_ms=20, loss_percent=2)),
    "video": DesktopCase(LinkSettings(capacity_mbps=10, delay_ms=20), plays_video=True),
    "video_loss": DesktopCase(LinkSettings(capacity_mbps=10, delay_ms=20, loss_percent=2), plays_video=True),
}


def create_video(directory: Path) -> None:
    """The noise makes both systems need more than 10 Mbps. The corner's gray level numbers the frames."""
    graph = (
        "testsrc2=s=640x360:r=30:d=4,noise=alls=20:allf=t[picture];"
        "color=s=32x32:r=30:d=4,format=yuv420p,geq=lum=32+mod(N*24\\,192):cb=128:cr=128[corner];[picture][corner]overlay,format=yuv420p"
    )
    run_program("ffmpeg", "-v", "error", "-filter_complex", graph, directory / "video.y4m")


def start_x_server(*command: str) -> tuple[Process, str]:
    options = ["-displayfd", "1", "-nolisten", "tcp", "-nolisten", "unix", "-noreset"]
    server = subprocess.Popen([*command, *options], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert server.stdout is not None
    return server, f":{int(server.stdout.readline())}"


def start_x_program(display_name: str, *command: object) -> Process:
    environment = os.environ | {"DISPLAY": display_name}
    with (Path.home() / LOG_NAME).open("a") as log:
        return subprocess.Popen([*map(str, command)], env=environment, stdout=log, stderr=log)


def start_vuora(directory: Path, desktop_display: str, client_display: str) -> tuple[Process, Process]:
    """Return the sender and the viewer."""
    program = VUORA_BINARY.with_name("vuora-media")
    (gateway,) = Fleet(directory).start_gateways(1, client_bind=f"{LOOPBACK_ADDRESS}:{CLIENT_PORTS[0]}")
    run_vuora("token", "--session", 1, "--key-file", directory / "cluster.key", "--output-directory", directory)
    options = {
        role: ["--gateway", gateway.settings[f"{role}_bind"], "--token-file", directory / f"{role}.token"]
        for role in ("desktop", "client")
    }
    sender = start_x_program(desktop_display, program, "send", "--display", desktop_display, *options["desktop"])
    return sender, start_x_program(client_display, program, "view", *options["client"])


def read_cpu_time_s(processes: list[Process]) -> float:
    tasks = (task for process in processes for task in Path(f"/proc/{process.pid}/task").glob("*"))
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def measure_cpu_percent(groups: dict[str, list[Process]], duration_s: float) -> dict[str, float]:
    initial_times_s = {name: read_cpu_time_s(processes) for name, processes in groups.items()}
    time.sleep(duration_s)
    return {name: 100 * (read_cpu_time_s(groups[name]) - initial_times_s[name]) / duration_s for name in groups}


def measure_run(system: str, case: DesktopCase, link: LoopbackLink, video_path: Path, directory: Path) -> None:
    vnc_options = ["-rfbport", str(VNC_PORT), "-localhost", "-depth", "24", "-SecurityTypes", "None"]
    width, height = case.size
    desktop_server, desktop_display = start_x_server("Xtigervnc", "-geometry", f"{width}x{height}", *vnc_options)
    # TigerVNC's viewer shrinks a window that would fill the screen.
    _, client_display = start_x_server("Xvfb", "-screen", "0", f"{width + 100}x{height + 100}x24")
    terminal_options = ["-fn", "10x20", "-geometry", "50x24+0+0", "-xrm", "*alwaysHighlight: true"]
    start_x_program(desktop_display, "xterm", *terminal_options, "-bg", "white", "-fg", "black", "-e", "cat")
    if case.plays_video:
        position = ["-left", VIDEO_ORIGIN[0], "-top", VIDEO_ORIGIN[1]]
        start_x_program(desktop_display, "ffplay", "-v", "error", "-loop", 0, "-noborder", *position, video_path)
    desktop_processes = [desktop_server]
    if system == TIGERVNC:
        address = f"{LOOPBACK_ADDRESS}::{VNC_PORT}"
        viewer = start_x_program(client_display, "xtigervncviewer", "-RemoteResize=0", address)
    else:
        sender, viewer = start_vuora(directory, desktop_display, client_display)
        desktop_processes.append(sender)
    probe = ScreenProbe(client_display)
    probe.focus_viewer(case.size)
    time.sleep(WARM_UP_S)
    # The video's window has taken the keyboard.
    start_x_program(desktop_display, "xdotool", "search", "--class", "xterm", "windowfocus", "--sync").wait()
    groups = {"desktop_cpu_%": desktop_processes, "viewer_cpu_%": [viewer]}
    phases = {
        "watching_mbps": lambda: measure_cpu_percent(groups, IDLE_DURATION_S),
        "typing_mbps": lambda: probe.measure_keystrokes(KEY_COUNT),
    }
    figures: dict[str, float] = {}
    for rate_name, measure_phase in phases.items():
        start_time, initial_byte_count = time.monotonic(), link.count_downstream_bytes() if case.plays_video else 0
        figures |= measure_phase()
        if case.plays_video:
            figures[rate_name] = (
                (link.count_downstream_bytes() - initial_byte_count) * 8e-6 / (time.monotonic() - start_time)
            )
    if case.plays_video:
        corner = (VIDEO_ORIGIN[0] + 16, VIDEO_ORIGIN[1] + 16)
        figures["video_fps"] = probe.measure_frame_rate(corner, FRAME_RATE_DURATION_S)
    print(json.dumps(figures))


def main(system: str, case_name: str, program_directory: Path, directory: Path) -> None:
    os.environ.update(HOME=str(directory), XDG_STATE_HOME=str(directory), SDL_AUDIODRIVER="dummy")
    # Without a GPU, SDL would otherwise draw through an emulated OpenGL.
    os.environ.update(SDL_RENDER_DRIVER="software", SDL_FRAMEBUFFER_ACCELERATION="0")
    network = KernelNetwork(program_directory / "delay_line", directory / "late_packets.csv")
    link = LoopbackLink(network, CASES[case_name].link)
    with link.host.enter_namespace():
        try:
            measure_run(system, CASES[case_name], link, program_directory / "video.y4m", directory)
        except TimeoutError as error:
            sys.exit(f"{system}, {case_name}: {error}\n{(directory / LOG_NAME).read_text()}")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], Path(sys.argv[3]), Path(sys.argv[4]))
