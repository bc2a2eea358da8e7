#!/usr/bin/python3
"""Counts the instructions and cache misses that one frame costs the gateway, the desktop and the client.

It runs the simulator under callgrind, so the counts repeat on a busy machine. They cover the sans-I/O cores, without
sockets, the streams' records and the lab's code. The modelled last-level cache is so small that a session's state
leaves it between two frames, as it does in a real gateway.
"""

import argparse
import re
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
FRAMES_PER_SECOND = 60
START_S = 3
MEASURED_S = 1
CALLGRIND_OPTIONS = [
    *("--tool=callgrind", "--quiet", "--instr-atstart=no", "--separate-callers=40", "--demangle=no"),
    *("--compress-strings=no", "--compress-pos=no"),
    *("--cache-sim=yes", "--I1=32768,8,64", "--D1=32768,8,64", "--LL=262144,8,64"),
]
# Mangled names of the classes through which a driver calls each core.
ROLE_CLASSES = {"gateway": "12GatewayShard", "desktop": "19DesktopStateMachine", "client": "18ClientStateMachine"}
COLUMN_EVENTS = {"instructions": ("Ir",), "code_misses": ("I1mr",), "data_misses": ("DLmr", "DLmw")}

CallChain = tuple[str, ...]  # The innermost function comes first.


def run_callgrind(program: Path, trace: str, session_count: int, directory: Path) -> Path:
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(
        f'duration_s = {START_S + MEASURED_S}\n[[groups]]\nname = "light"\nsession_count = {session_count}\n'
        f'trace = "{ROOT_DIRECTORY}/data/traces/{trace}.csv"\n'
    )
    command = ["valgrind", *CALLGRIND_OPTIONS, f"--callgrind-out-file={directory}/profile", str(program)]
    subprocess.run([*command, scenario_path, directory / "run", str(START_S)], check=True)
    return directory / "profile.1"


def read_profile(path: Path) -> tuple[dict[CallChain, Counter[str]], set[str]]:
    """Return the exclusive events of each call chain, and the functions that the lab defines."""
    costs: dict[CallChain, Counter[str]] = defaultdict(Counter)
    lab_functions = set()
    events: list[str] = []
    chain: CallChain = ()
    source_file = ""
    lines = iter(path.read_text().splitlines())
    for line in lines:
        key, _, value = line.partition("=")
        if line.startswith("events:"):
            events = line.split()[1:]
        elif key == "fl":
            source_file = value
        elif key == "fn":
            chain = tuple(name for name in value.split("'") if not name.isdigit())
            if "/lab/" in source_file or re.search(r"Simulated|Scripted|TableTracer", chain[0]):
                lab_functions.add(chain[0])
        elif key == "calls":
            next(lines)  # The inclusive events of the call.
        elif line[:1].isdigit():
            costs[chain].update(dict(zip(events, map(int, line.split()[1:]), strict=False)))
    return costs, lab_functions


def select_role(role: str, chain: CallChain, lab_functions: set[str]) -> CallChain:
    """Return the part of `chain` below the lab's innermost function if it runs in `role`, and otherwise nothing."""
    inner_chain = chain[: next((index for index, name in enumerate(chain) if name in lab_functions), len(chain))]
    return inner_chain if any(ROLE_CLASSES[role] in name for name in inner_chain) else ()


def demangle_names(names: list[str]) -> list[str]:
    output = subprocess.run(["c++filt", "--no-params", *names], capture_output=True, text=True, check=True).stdout
    return [name.replace("vuora::", "")[:100] for name in output.splitlines()]


def format_row(cost: Counter[str], frame_count: int, name: str) -> str:
    values = (sum(cost[event] for event in events) / frame_count for events in COLUMN_EVENTS.values())
    return " ".join(f"{value:12.1f}" for value in values) + f"  {name}"


def format_call_tree(costs: dict[CallChain, Counter[str]], frame_count: int, min_instructions: float) -> Iterator[str]:
    totals: dict[CallChain, Counter[str]] = defaultdict(Counter)
    for chain, cost in costs.items():
        for depth in range(1, len(chain) + 1):
            totals[chain[::-1][:depth]].update(cost)
    paths = [path for path, cost in totals.items() if cost["Ir"] >= min_instructions * frame_count]
    paths.sort(key=lambda path: [(-totals[path[: depth + 1]]["Ir"], name) for depth, name in enumerate(path)])
    for path, name in zip(paths, demangle_names([path[-1] for path in paths]), strict=True):
        yield format_row(totals[path], frame_count, "  " * len(path) + name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT_DIRECTORY / "build/benchmarks/frame_cost")
    parser.add_argument("--trace", default="idle", help="a file in data/traces, without .csv")
    parser.add_argument("--session-count", type=int, default=100)
    parser.add_argument("--tree", type=float, metavar="MIN", help="list the calls with at least MIN instructions")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        costs, lab_functions = read_profile(
            run_callgrind(options.program, options.trace, options.session_count, Path(directory))
        )
    frame_count = options.session_count * FRAMES_PER_SECOND * MEASURED_S
    print(" ".join(f"{column:>12}" for column in COLUMN_EVENTS))
    for role in ROLE_CLASSES:
        role_costs: dict[CallChain, Counter[str]] = defaultdict(Counter)
        for chain, cost in costs.items():
            if role_chain := select_role(role, chain, lab_functions):
                role_costs[role_chain].update(cost)
        print(format_row(sum(role_costs.values(), Counter()), frame_count, role))
        if options.tree:
            print(*format_call_tree(role_costs, frame_count, options.tree), sep="\n")


if __name__ == "__main__":
    main()
