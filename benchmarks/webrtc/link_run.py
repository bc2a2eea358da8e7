"""Measures one system on one case. compare_webrtc.py starts it as the init process of new namespaces.

Usage: link_run.py SYSTEM CASE PROGRAM_DIRECTORY OUTPUT_DIRECTORY
"""

import json
import os
import sys
import time
from pathlib import Path

from browser_sessions import BrowserSessions
from link_cases import CASES, WARM_UP_S
from link_figures import compute_figures
from product_sessions import ProductSessions

from kernel_network import Host, KernelNetwork, Link, LinkSettings

# The time for the ends to load and for the browser to generate its pictures.
START_DELAY_S = 1.5


def sleep_until(monotonic_time: float) -> None:
    time.sleep(max(0, monotonic_time - time.monotonic()))


def count_sent_traffic(*links: Link) -> dict[str, int]:
    flows = [flow for link in links for flow in link.read_sent_counts()]
    return {key: sum(flow[key] for flow in flows) for key in ("wire_bytes", "packet_count")}


def measure_run(system: str, case_name: str, program_directory: Path, directory: Path) -> None:
    case = CASES[case_name]
    os.environ.update(HOME=str(directory), XDG_STATE_HOME=str(directory), TMPDIR="/dev/shm")
    lateness_path = directory / "late_packets.csv"
    network = KernelNetwork(program_directory / "delay_line", lateness_path)
    server = network.add_link(Host("server"), LinkSettings())
    client = network.add_link(Host("client"), case.link)
    sessions: ProductSessions | BrowserSessions
    if system == "vuora":
        sessions = ProductSessions(case, server, client, directory, program_directory / "stream_end")
    else:
        sessions = BrowserSessions(case, server, client, directory)

    start_time = time.monotonic() + START_DELAY_S
    first_time, last_time = start_time + WARM_UP_S, start_time + case.duration_s
    sessions.start_streams(start_time)
    sleep_until(first_time)
    initial_counts = count_sent_traffic(server, client)
    if dip := case.dip:
        for time_s, capacity_mbps in (dip.start_s, dip.capacity_mbps), (dip.end_s, case.link.capacity_mbps):
            sleep_until(start_time + time_s)
            client.change_settings(capacity_mbps=capacity_mbps)
    sleep_until(last_time)
    counts = {key: count - initial_counts[key] for key, count in count_sent_traffic(server, client).items()}

    frames = sessions.collect_frames(start_time)
    due_times = [int(line.split(",")[0]) / 1e9 for line in lateness_path.read_text().splitlines()]
    figures = compute_figures(case, frames, counts["wire_bytes"]) | counts
    figures["rig_late_%"] = 100 * sum(first_time <= due < last_time for due in due_times) / counts["packet_count"]
    (directory / "frames.json").write_text(json.dumps(frames))
    (directory / "figures.json").write_text(json.dumps(figures))


if __name__ == "__main__":
    measure_run(sys.argv[1], sys.argv[2], Path(sys.argv[3]), Path(sys.argv[4]))
