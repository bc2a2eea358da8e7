"""Compares each gateway's /metrics and `vuora status`, and the kernel's counters, with the relay's count.

As a program, it runs one scenario in an empty network namespace and records those counters.
"""

import json
import os
import re
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pandas as pd

from records import COUNTS, MILLISECOND, Finding, Run, judge_cases

# A close with a connected client takes under 2 s, so counters are constant from then on.
# They are read in the last second.
IDLE_END_S = 4
# A client reports at least every 100 ms, and a report can be lost.
MAX_REPORT_DELAY_NS = 250 * MILLISECOND
ETHERNET_OVERHEAD_BYTES = 38
# With gso_max_segs 1, the kernel splits each segmented send before nftables counts it.
NAMESPACE_SCRIPT = """
ip link set lo up gso_max_segs 1
nft 'table ip audit { set ports { type inet_service; flags dynamic; }
  chain input { type filter hook input priority 0; add @ports { udp sport counter }; }; }'
exec "$@"
"""


def has_idle_end(scenario_path: Path) -> bool:
    scenario = tomllib.loads(scenario_path.read_text())
    duration_s = scenario["duration_s"]
    return all(group.get("stop_s", duration_s) <= duration_s - IDLE_END_S for group in scenario["groups"])


def uses_only_udp(scenario: dict[str, Any]) -> bool:
    """A gateway also sends in TCP tunnels where UDP is blocked, and while it hears clients that cannot hear it."""
    blocks_udp = any(group.get("link", {}).get("block_udp") for group in scenario["groups"])
    return not blocks_udp and all(event.get("direction") != "out" for event in scenario.get("events", []))


def build_command(program: Path, scenario_path: Path, directory: Path) -> list[str | Path]:
    unshare = ["env", f"PATH={os.environ['PATH']}:/usr/sbin", "unshare", "--net"]
    unshare += ["--map-root-user"] if os.geteuid() else []
    return [*unshare, "sh", "-ec", NAMESPACE_SCRIPT, "-", sys.executable, __file__, program, scenario_path, directory]


def read_gateway_counters(program: Path, config_path: Path) -> Iterator[dict[str, Any]]:
    config = tomllib.loads(config_path.read_text())
    gateway = config["gateway_id"]
    command = [str(program), "status", f"--config={config_path}", f"--gateway={gateway}", "--format=json"]
    status = json.loads(subprocess.check_output(command))
    (sent,) = (row for row in status["ledger"] if row["state"] == "sent")
    yield {"source": "status", "gateway": gateway, "shown_frames": status["shown_frames"]} | sent
    with urllib.request.urlopen(f"http://{config['admin_bind']}/metrics") as response:
        metrics = dict(re.findall(r'^(\w+)(?:\{state="sent".*\})? (\S+)$', response.read().decode(), re.MULTILINE))
    yield {
        "source": "metrics",
        "gateway": gateway,
        "shown_frames": metrics["vuora_shown_frames_total"],
        "datagram_count": metrics["vuora_ledger_datagrams"],
        "wire_bytes": metrics["vuora_ledger_wire_bytes"],
    }


def read_kernel_counter(config_path: Path) -> dict[str, Any]:
    config = tomllib.loads(config_path.read_text())
    listing = json.loads(subprocess.check_output(["nft", "--json", "list set ip audit ports"]))
    counters = {item["elem"]["val"]: item["elem"]["counter"] for item in listing["nftables"][1]["set"]["elem"]}
    counter = counters[int(config["client_bind"].rpartition(":")[2])]
    return {
        "source": "kernel",
        "gateway": config["gateway_id"],
        "datagram_count": counter["packets"],
        "wire_bytes": counter["bytes"] + ETHERNET_OVERHEAD_BYTES * counter["packets"],
    }


def record_counters(program: Path, scenario_path: Path, directory: Path) -> int:
    """Returns the exit code of `vuora run`. Every gateway must be running at the end of the scenario."""
    with subprocess.Popen([program, "run", scenario_path, "--output", directory]) as process:
        start_path, launch_time = directory / "nodes/start_time_ns", time.time()
        while not start_path.exists() or start_path.stat().st_mtime < launch_time:
            if process.poll() is not None:
                return process.returncode
            time.sleep(0.05)
        scenario = tomllib.loads(scenario_path.read_text())
        time.sleep(scenario["duration_s"] - 1)
        config_paths = list(directory.glob("nodes/gateway-*.toml"))
        rows = [row for path in config_paths for row in read_gateway_counters(program, path)]
    if uses_only_udp(scenario):
        rows += map(read_kernel_counter, config_paths)
    pd.DataFrame(rows).to_csv(directory / "counters.csv", index=False)
    return process.returncode


def check_counters(run: Run) -> Iterator[Finding]:
    if not (run.directory / "counters.csv").exists():
        return
    # A gateway's own counters begin when its process starts, and lack the clients' reports that a fault kept from it.
    start_times_ns = {event["gateway"]: event["time_ns"] for event in run.list_events("start_gateway")}
    shown = run.shown.assign(shown_frames=1, is_certain=True)
    for fault in run.list_gateway_faults():
        is_unreported = shown.time_ns.between(fault["time_ns"] - MAX_REPORT_DELAY_NS, fault["end_ns"])
        shown["is_certain"] &= ~(is_unreported & (shown.gateway == fault["gateway"]))
    for source, reported in pd.read_csv(run.directory / "counters.csv", index_col="gateway").groupby("source"):
        rows, columns = run.tables["wire"].assign(is_certain=True), COUNTS
        if source != "kernel":
            rows, columns = pd.concat([rows, shown]), [*COUNTS, "shown_frames"]
            rows = rows[~(rows.time_ns < rows.gateway.map(start_times_ns))]
        minimum, maximum = (part.groupby("gateway")[columns].sum() for part in (rows[rows.is_certain], rows))
        cases = pd.concat({"reported": reported[columns], "minimum": minimum, "maximum": maximum}, axis=1).stack()
        yield judge_cases(f"counters {source}", cases, cases.reported.between(cases.minimum, cases.maximum))


CHECKS = [check_counters]

if __name__ == "__main__":
    sys.exit(record_counters(*map(Path, sys.argv[1:])))
