"""WebRTC's side of a run: one Chromium on each host. Signaling uses each host's loopback, not the measured link."""

import collections
import http.server
import itertools
import json
import queue
import socketserver
import threading
import time
from pathlib import Path
from typing import Any

from link_cases import FRAME_RATE, TAIL_S, Case, ShownFrame

from kernel_network import Host, Link
from lab import PROJECT_ROOT

CHROMIUM_OPTIONS = [
    "--headless",
    "--no-sandbox",  # The namespaces need root, and Chromium's sandbox refuses to run as root.
    "--no-first-run",
    "--no-proxy-server",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--disable-extensions",
    "--disable-component-update",
    "--disable-background-networking",
    "--disable-background-timer-throttling",
    "--disable-renderer-backgrounding",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    # These two expose the link's address as an ICE candidate.
    "--use-fake-ui-for-media-stream",
    "--disable-features=WebRtcHideLocalIpsWithMdns,MediaRouter",
    "--force-fieldtrials=WebRTC-ForceSendPlayoutDelay/min_ms:0,max_ms:0/",
]
MESSAGE_TIMEOUT_S = 60
# Chromium's start-up load would disturb the first bandwidth probes.
STARTUP_DELAY_S = 2
MESSAGE_QUEUES: dict[str, queue.SimpleQueue[bytes]] = collections.defaultdict(queue.SimpleQueue)


class SignalingHandler(http.server.SimpleHTTPRequestHandler):
    """GET serves the page. PUT appends a message to the queue that the path names, and DELETE waits for one."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments, directory=str(Path(__file__).with_name("page")))

    def translate_path(self, path: str) -> str:
        if path.startswith("/client/"):
            self.directory = str(PROJECT_ROOT / "build/web")
        return super().translate_path(path)

    def do_PUT(self) -> None:
        MESSAGE_QUEUES[self.path].put(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_body(b"")

    def do_DELETE(self) -> None:
        self.send_body(MESSAGE_QUEUES[self.path].get())

    def send_body(self, body: bytes) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: Any) -> None:
        pass


def open_page(host: Host, page: str, role: str, log_directory: Path, *extra_options: str) -> None:
    with host.enter_namespace():
        signaling_server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), SignalingHandler)
    signaling_server.daemon_threads = True
    threading.Thread(target=signaling_server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{signaling_server.server_address[1]}/{page}?role={role}"
    with (log_directory / f"{role}.log").open("w") as log:
        options = [*CHROMIUM_OPTIONS, *extra_options, f"--user-data-dir=/dev/shm/{role}"]
        host.start_process("chromium", *options, url, stdout=log, stderr=log)


def receive_report(role: str) -> Any:
    report = json.loads(MESSAGE_QUEUES[f"/{role}/report"].get(timeout=MESSAGE_TIMEOUT_S))
    if "error" in report:
        raise RuntimeError(f"the {role}'s page failed: {report['error']}")
    return report


def assign_tick_indexes(encoded_times_ms: list[float]) -> list[int]:
    """An encoded frame does not name its picture, so each gets the last tick before it that no later frame has."""
    latest_indexes = (int(time_ms * FRAME_RATE / 1e3) for time_ms in reversed(encoded_times_ms))
    return list(itertools.accumulate(latest_indexes, lambda next_index, index: min(index, next_index - 1)))[::-1]


def join_frames(sender: Any, receiver: Any) -> list[ShownFrame]:
    """Return the frames that the receiver decoded. Each depends on all the decoded frames before it."""
    arrival_times = {frame["rtpTimestamp"]: frame["timeMs"] for frame in reversed(receiver["frames"])}
    decoded_timestamps = set(receiver["decodedTimestamps"])
    frames, complete_ms = [], 0.0
    tick_indexes = assign_tick_indexes([frame["timeMs"] for frame in sender["frames"]])
    for frame, tick_index in zip(sender["frames"], tick_indexes, strict=True):
        if frame["rtpTimestamp"] in decoded_timestamps:
            complete_ms = max(complete_ms, arrival_times[frame["rtpTimestamp"]])
            frames.append(ShownFrame(tick_index, frame["size"], frame["timeMs"] / 1e3, complete_ms / 1e3))
    return frames


class BrowserSessions:
    def __init__(self, case: Case, server: Link, client: Link, directory: Path) -> None:
        self.case, self.directory = case, directory
        self.hosts = {"sender": server.host, "receiver": client.host}
        for role, host in self.hosts.items():
            open_page(host, "index.html", role, directory)
        for role in self.hosts:
            receive_report(role)
        time.sleep(STARTUP_DELAY_S)

    def start_streams(self, start_time: float) -> None:
        settings = {
            "startUnixMs": (start_time + time.time() - time.monotonic()) * 1e3,
            "staticMs": self.case.get_static_start_s() * 1e3,
            "endMs": (self.case.duration_s + TAIL_S) * 1e3,
            "tickOffsetsMs": [self.case.get_tick_offset_s(index) * 1e3 for index in range(self.case.session_count)],
            "frameRate": FRAME_RATE,
            "maxBitrate": self.case.max_mbps * 1e6,
            "noise": self.case.select_noise()._asdict(),
        }
        for role in self.hosts:
            MESSAGE_QUEUES[f"/{role}/settings"].put(json.dumps(settings).encode())

    def collect_frames(self, _start_time: float) -> list[list[ShownFrame]]:
        reports = {role: receive_report(role)["sessions"] for role in self.hosts}
        (self.directory / "reports.json").write_text(json.dumps(reports))
        return list(map(join_frames, reports["sender"], reports["receiver"]))
