"""Measures one system on one case. compare_webrtc.py starts it as the init process of new namespaces.

Usage: link_run.py SYSTEM CASE PROGRAM_DIRECTORY OUTPUT_DIRECTORY
"""

import json
import os
import sys
import time
from pathlib import Path

from browser_sessions import BrowserSessions
from link_cases import ALL_CASES, WARM_UP_S
from link_figures import compute_figures, compute_share_figures
from loopback_link import CLIENT_PORTS, LoopbackLink
from package_sessions import PackageSessions
from product_sessions import ProductSessions

from kernel_network import Host, KernelNetwork, Link, LinkSettings

# The time for the ends to load and for the browser to generate its pictures.
START_DELAY_S = 1.5
PROCESS_START_S = 0.01


def sleep_until(monotonic_time: float) -> None:
    time.sleep(max(0, monotonic_time - time.monotonic()))


def count_sent_traffic(*links: Link) -> dict[str, int]:
    flows = [flow for link in links for flow in link.read_sent_counts()]
    return {key: sum(flow[key] for flow in flows) for key in ("wire_bytes", "packet_count")}


def block_udp(client: Link) -> None:
    chain = "type filter hook forward priority 1; meta l4proto udp drop;"
    if isinstance(client, LoopbackLink):
        chain = f"type filter hook input priority 1; udp dport {{ {', '.join(map(str, CLIENT_PORTS))} }} drop;"
    client.middle.run_program("nft", f"table ip firewall {{ chain udp_drops {{ {chain} }}; }}")


def measure_run(system: str, case_name: str, program_directory: Path, directory: Path) -> None:
    case = ALL_CASES[case_name]
    os.environ.update(HOME=str(directory), XDG_STATE_HOME=str(directory), TMPDIR="/dev/shm")
    lateness_path = directory / "late_packets.csv"
    network = KernelNetwork(program_directory / "delay_line", lateness_path)
    program = program_directory / "stream_end"
    sessions: ProductSessions | BrowserSessions
    if system in ("vuora", "webrtc"):
        links = [network.add_link(Host("server"), LinkSettings()), network.add_link(Host("client"), case.link)]
        sessions = (
            ProductSessions(case, links[0], links[1], directory, program)
            if system == "vuora"
            else BrowserSessions(case, links[0], links[1], directory)
        )
    else:
        links = [LoopbackLink(network, case.link)]
        browser_indexes = range(0, 0 if system == "native" else case.session_count, 2 if system == "mixed" else 1)
        transport = "websocket" if system == "websocket" else "webtransport"
        sessions = PackageSessions(case, links[0], directory, program, browser_indexes, transport)
    client = links[-1]
    if case.udp_block_s == 0:
        block_udp(client)
    counted_links = [] if case.shared_uplink_mbps else links

    start_time = time.monotonic() + START_DELAY_S + case.session_count * PROCESS_START_S
    first_time, last_time = start_time + WARM_UP_S, start_time + case.duration_s
    sessions.start_streams(start_time)
    sleep_until(first_time)
    initial_counts = count_sent_traffic(*counted_links)
    initial_cpu_s = sessions.read_gateway_cpu_s() if isinstance(sessions, PackageSessions) else 0
    if dip := case.dip:
        for time_s, capacity_mbps in (dip.start_s, dip.capacity_mbps), (dip.end_s, case.link.capacity_mbps):
            sleep_until(start_time + time_s)
            client.change_settings(capacity_mbps=capacity_mbps)
    if case.udp_block_s:
        sleep_until(start_time + case.udp_block_s)
        block_udp(client)
    if case.kill_s and isinstance(sessions, ProductSessions):
        sleep_until(start_time + case.kill_s)
        sessions.kill_primary_gateway()
    sleep_until(last_time)
    cpu_s = sessions.read_gateway_cpu_s() - initial_cpu_s if isinstance(sessions, PackageSessions) else 0
    counts = {key: count - initial_counts[key] for key, count in count_sent_traffic(*counted_links).items()}

    frames = sessions.collect_frames(start_time)
    figures = compute_figures(case, frames, counts["wire_bytes"]) | counts
    if counted_links:
        due_times = [int(line.split(",")[0]) / 1e9 for line in lateness_path.read_text().splitlines()]
        figures["rig_late_%"] = 100 * sum(first_time <= due < last_time for due in due_times) / counts["packet_count"]
    else:
        del figures["wire_ratio"]
        figures["gateway_cpu_ms"] = 1e3 * cpu_s / (last_time - first_time) / case.session_count  # Per session-second.
    if system == "mixed":
        figures |= compute_share_figures(case, frames[::2], frames[1::2])
    if isinstance(client, LoopbackLink) and isinstance(sessions, ProductSessions) and counted_links:
        figures["first_frame_s"] = frames[0][0].complete_s
        if not case.kill_s:
            figures["link_to_ledger"] = client.count_downstream_bytes() / sessions.read_ledger_bytes()
    (directory / "frames.json").write_text(json.dumps(frames))
    (directory / "figures.json").write_text(json.dumps(figures))


if __name__ == "__main__":
    measure_run(sys.argv[1], sys.argv[2], Path(sys.argv[3]), Path(sys.argv[4]))
