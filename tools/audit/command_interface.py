"""The documented defaults, refusals and exit codes of the lab commands."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import pandas as pd

from records import TABLE_COLUMNS, Finding, export_table, judge_cases

TRACE_PATH = Path(__file__).resolve().parents[2] / "data/traces/window_drag.csv"
REQUIRED_KEYS = {
    "": "duration_s = 4",
    "[cluster]": "",
    "[[groups]]": f'name = "users"; session_count = 2; trace = "{TRACE_PATH}"',
    "[groups.link]": "",
    "[[events]]": 'at_s = 1; action = "pause_gateway"; gateway = 0; duration_s = 0.3',
}
DEFAULT_KEYS = {
    "": "seed = 1; warmup_s = 3",
    "[cluster]": 'gateway_count = 1; uplink_mbps = 10000; uplink_queue_ms = 20; max_sessions = 1000; scheduler = "fair"'
    '; services = "embedded"',
    "[[groups]]": "size_scale = 1.0; weight = 1; max_mbps = 25; adaptive = true; feedback_lag_frames = 3"
    "; keyframe_bytes = 300000; aligned = false; start_s = 0; ramp_s = 0; cursor_hz = 0; input_hz = 0"
    "; receive_buffer_kb = 2000; clock_offset_s = 0",
    "[groups.link]": "capacity_mbps = 100; upstream_mbps = 20; cross_traffic_flows = 0; sessions_per_link = 1"
    "; delay_ms = 10; jitter_ms = 0; queue_ms = 100; loss_percent = 0; loss_burst_length = 1; reorder_percent = 0"
    "; duplicate_percent = 0; hold_ms = 0; hold_interval_ms = 0; mtu = 1500; block_udp = false",
}
INVALID_KEYS = {
    "": "sede = 1; duration_s = 0; duration_s = nan; warmup_s = -1",
    "[cluster]": 'gateway_count = 0; gateway_count = 1.5; uplink_mbps = "fast"; scheduler = "lifo"',
    "[[groups]]": 'weight = 0; weight = 101; gateway = 1; size_scale = 0; adaptive = 1; trace = "absent.csv"'
    '; video = "absent.h264"; session_count = -1; start_s = 9',
    "[groups.link]": "loss_percent = 101; capacity_mbps = 0; mtu = 20; loss_burst_length = 0.5; latency_ms = 1",
    "[[events]]": 'action = "reboot"; at_s = 9; gateway = 1; silent = true; repeat_count = 0',
}


def simulate_keys(program: Path, directory: Path, keys: dict[str, str]) -> subprocess.CompletedProcess[str]:
    """Simulates REQUIRED_KEYS, overridden by `keys`, from the scenario file `directory`.toml."""
    lines = []
    for section, required in REQUIRED_KEYS.items():
        assignments = f"{required}; {keys.get(section, '')}".split("; ")
        lines += [section, *{assignment.split(" = ")[0]: assignment for assignment in assignments}.values()]
    scenario_path = directory.with_suffix(".toml")
    scenario_path.write_text("\n".join(lines))
    return subprocess.run([program, "simulate", scenario_path, "--output", directory], capture_output=True, text=True)


def check_interface(program: Path, directory: Path) -> Iterator[Finding]:
    simulate_keys(program, directory / "implicit", {}).check_returncode()
    simulate_keys(program, directory / "explicit", DEFAULT_KEYS).check_returncode()
    for table in TABLE_COLUMNS:
        implicit, explicit = (export_table(program, directory / name, table) for name in ("implicit", "explicit"))
        yield Finding("interface defaults", 1, int(not implicit.equals(explicit)), f"{table} differs\n")

    for section, assignments in INVALID_KEYS.items():
        for assignment in assignments.split("; "):
            result = simulate_keys(program, directory / "invalid", {section: assignment})
            line_number = (directory / "invalid.toml").read_text().splitlines().index(assignment) + 1
            names_cause = f"invalid.toml:{line_number}" in result.stderr and assignment.split()[0] in result.stderr
            is_refused = result.returncode == 2 and names_cause
            yield Finding("interface refusals", 1, int(not is_refused), f"{assignment}: {result.stderr}\n")

    commands = [["check", str(directory)], ["export", str(directory / "implicit"), "frames"], ["run"]]
    exit_codes = [subprocess.run([program, *command], capture_output=True).returncode for command in commands]
    cases = pd.DataFrame({"command": commands, "exit_code": exit_codes})
    yield judge_cases("interface bad_input", cases, cases.exit_code == 2)
