"""Print the hardware, then each section's figures: the worst run, followed by every run in parentheses."""

import argparse
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from fault_table import FAULT_CASES
from peer_runs import measure_gateway
from run_results import VUORA
from scenario_runs import Figures, SampledRun, load_scenario, measure_scenario, parse_figures

Cases = dict[str, Callable[[], Figures]]

HIGHER_IS_BETTER = {"gbps_per_core", "payload_mbps", "wire_mbps", "shown_percent", "moved", "min_load_percent"}
SHARES = "max_share_error_percent max_share_spread_percent"
STORM = f"light_p99_ms light_p999_ms {SHARES} gateways.wire_mbps gateways.shown_percent"
COST = "steady_cores middle_rss_mb final_rss_mb gateways.rss_mb"
FULL_GATEWAY = f"{STORM} gbps_per_core {COST}"
CORE_LIMIT = f"{STORM} gbps_per_core steady_cores"
INGEST_STAGES = ("ingest", "udp_ingest", "udp_ingest_acknowledged")
STALL = "gateways.expired gateways.shed_percent max_gateway_burst_ms stalls.repayment_ms"
RESUME = "faults.median_resume_ms faults.worst_resume_ms faults.moved"


def define_run(name: str, figure_names: str, command: str = "run", **cluster_settings: Any) -> Callable[[], Figures]:
    return partial(measure_scenario, load_scenario(name, **cluster_settings), figure_names, command)


def define_storm_kill(gateway_count: int) -> Callable[[], Figures]:
    """All of full_gateway.toml's sessions start on gateway 0, which is killed silently in the storm."""
    scenario = load_scenario("full_gateway")
    scenario["cluster"]["gateway_count"] = gateway_count
    scenario["groups"] = [group | {"gateway": 0} for group in scenario["groups"]]
    scenario["events"].append({"at_s": 10, "action": "kill_gateway", "gateway": 0, "silent": True})
    return partial(measure_scenario, scenario, RESUME)


def define_long_storm(duration_s: int) -> Callable[[], Figures]:
    """The storm of full_gateway.toml lasts until `duration_s`."""
    scenario = load_scenario("full_gateway")
    scenario["duration_s"] = duration_s
    for event in scenario["events"]:
        event["repeat_count"] = int((duration_s - event["at_s"]) / event["repeat_every_s"])
    return partial(measure_scenario, scenario, FULL_GATEWAY)


def define_gateways(scenario: dict[str, Any], *variants: str) -> Cases:
    return {variant: partial(measure_gateway, scenario, *variant.split()) for variant in variants}


def define_sizing_cases() -> Cases:
    """Return the product and the TLS proxy, with light and with heavy sessions, on links without offloads."""
    cases: Cases = {}
    for trace, session_count in (("call_center", 1000), ("designer", 100), ("designer", 400)):
        scenario = load_scenario("peers_cost", session_count=session_count)
        group = scenario["groups"][0]
        group["trace"] = str(Path(group["trace"]).with_stem(trace))
        for protocol in ("vuora", "tls"):
            cases[f"{protocol}, {session_count} {trace}"] = partial(measure_gateway, scenario, protocol, offload=False)
    return cases


def load_full_peer_scenario() -> dict[str, Any]:
    """Return peers_cost.toml with 1,000 sessions, whose frames have half the size so that they fit 10 Gbps."""
    scenario = load_scenario("peers_cost", session_count=1000)
    scenario["groups"][0]["size_scale"] = 0.5
    return scenario


def define_experiments(program: str, *variants: str, scenario_name: str = "full_gateway") -> Cases:
    def measure_variant(variant: str) -> Figures:
        command = [str(VUORA.parent / "experiments" / program), f"scenarios/{scenario_name}.toml", variant]
        return parse_figures(subprocess.check_output(command, text=True))

    return {variant: partial(measure_variant, variant) for variant in variants}


# The cases of a section run alternately.
TIMED_SECTIONS: dict[str, Cases] = {
    "storm": {"fair": define_run("storm", STORM)},
    "storm_baselines": {kind: define_run("storm", STORM, scheduler=kind) for kind in ("fifo", "drr")},
    "weighted": {"fair": define_run("weighted", SHARES)},
    "stall": {"repay": define_run("stall", STALL)},
    "restart": {"two kills": define_run("restart", RESUME)},
    "faults": FAULT_CASES,
    "full_gateway": {"relay with GRO": define_run("full_gateway", FULL_GATEWAY)},
    "full_gateway_no_gro": {"relay without GRO": define_run("full_gateway", FULL_GATEWAY, "run --no-relay-gro")},
    "full_gateway_long": {"two minutes": define_long_storm(duration_s=120)},
    "core_limits": {
        f"{count} cores": define_run("full_gateway", CORE_LIMIT, gateway_core_count=count) for count in (4, 3, 2)
    },
    "prefault": {
        "with prefaulted memory": define_run("full_gateway", FULL_GATEWAY),
        "without": define_run("full_gateway", FULL_GATEWAY, "run --no-prefault"),
    },
    "idle": {"1,000 sessions": define_run("idle", COST), "no sessions": define_run("no_sessions", COST)},
    "static_screens": {"1,000 sessions": define_run("static_screens", COST)},
    "shift_start": {"1,000 sessions": define_run("shift_start", "admission_ms")},
    "storm_kill_spare": {"1 spare": define_storm_kill(gateway_count=2)},
    "storm_kill_fleet": {"7 spares": define_storm_kill(gateway_count=8)},
    "thousand_gateways": {
        f"{count} gateways": define_run("thousand_gateways", RESUME, gateway_count=count) for count in (40, 1000)
    },
    # The caps leave room for the light sessions. SRT fills the link at 22 Mbps.
    "peers_storm": define_gateways(
        load_scenario("peers_storm"), "vuora", "tls", "tls --max-session-mbps=22", "srt", "srt --max-session-mbps=20"
    ),
    "peers_cost": define_gateways(load_scenario("peers_cost"), "vuora", "vuora --thread-count=1", "tls", "srt"),
    "peers_cost_500": define_gateways(load_scenario("peers_cost", session_count=500), "vuora", "tls"),
    "peers_cost_1000": define_gateways(load_full_peer_scenario(), "vuora", "tls"),
    "sizing": define_sizing_cases(),
    "roofline": define_experiments(
        "stage_cost", *INGEST_STAGES, "seal", "sendmmsg", "sendmmsg_zerocopy", "io_uring", "io_uring_zerocopy"
    ),
    "roofline_idle": define_experiments("stage_cost", *INGEST_STAGES, "sendmmsg", scenario_name="idle"),
    "threading": define_experiments("threading", "sharded", "central"),
}

# The simulator is deterministic, so each case runs once.
SIMULATED_SECTIONS: dict[str, Cases] = {
    "stall_simulated": {
        policy: define_run("stall", STALL, "simulate", debt_policy=policy) for policy in ("repay", "forget", "dump")
    },
}

# Shell commands that print their own tables. $RUN_COUNT is set, and $DIRECTORY is an empty temporary directory.
COMMAND_SECTIONS = {
    "estimators": "benchmarks/compare_transport.py estimator data/traces/synthetic_wifi.csv",
    "repair": "benchmarks/compare_transport.py repair",
    "webrtc": "scripts/setup --no-build webrtc && benchmarks/webrtc/compare_webrtc.py --run-count $RUN_COUNT",
    "browser": "scripts/setup --no-build webrtc && scripts/build-web && benchmarks/webrtc/compare_webrtc.py --browser"
    " --run-count $RUN_COUNT",
    "desktop": "scripts/setup vnc && benchmarks/desktop/compare_vnc.py --run-count $RUN_COUNT",
    "membership": "scripts/setup --no-build test && benchmarks/membership.py --repeat-count $RUN_COUNT",
    "fleet_faults": "scripts/setup --no-build test && benchmarks/fleet_faults/fleet_faults.py",
    "rerouting": "benchmarks/rerouting.py --command run --run-count $RUN_COUNT",
    "fleet_simulated": "benchmarks/fleet_simulations.py",
    "floor_simulated": "benchmarks/floor.py --command 'simulate --threads 8'",
    # With 1,000 agents, the rig is late on 32 cores.
    "floor": "benchmarks/floor.py --command run --agent-count 400 --run-count $RUN_COUNT",
    "commands": "scripts/setup --no-build test && benchmarks/command_times.py --run-count $RUN_COUNT",
    "gateway_cost": "for run in $(seq $RUN_COUNT); do benchmarks/gateway_cost.py; done",
    "cpu_shortage": "for run in $(seq $RUN_COUNT); do benchmarks/cpu_shortage.py; done",
    "frame_cost": "benchmarks/frame_cost.py && benchmarks/frame_cost.py --trace call_center",
    "security_cost": "for run in $(seq $RUN_COUNT); do build/benchmarks/security_cost; done",
    "ledger_cost": 'for run in $(seq $RUN_COUNT); do build/benchmarks/ledger_cost "$DIRECTORY/$run" 1000 10; done',
}


def read_cpu_ticks() -> list[int]:
    """Return the machine's time in each state. The last is steal time."""
    return [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]


def measure_with_steal_time(measure_case: Callable[[], Figures]) -> Figures:
    initial_ticks = read_cpu_ticks()
    figures = measure_case()
    ticks = [final - initial for initial, final in zip(initial_ticks, read_cpu_ticks(), strict=True)]
    return figures | {"steal_percent": 100 * ticks[-1] / sum(ticks)}


def format_value(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{round(value, 3):.3g}"


def print_case(title: str, runs: list[Figures]) -> None:
    print(title)
    for name in dict.fromkeys(name for run in runs for name in run):
        values = [run.get(name, 0) for run in runs]
        worst = math.nan if any(map(math.isnan, values)) else (min if name in HIGHER_IS_BETTER else max)(values)
        print(f" {name} {format_value(worst)} ({' '.join(map(format_value, values))})")


def print_hardware() -> None:
    model = re.findall(r"Model name: *(.*)", subprocess.check_output(["lscpu"], text=True, env={"LC_ALL": "C"}))[0]
    memory_gb = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 1e9
    print(f"{model}, {os.cpu_count()} cores, {memory_gb:.0f} GB, Linux {os.uname().release}")


def run_access_links(run_count: int, directory: Path) -> None:
    """Simulate access_links.toml with `run_count` seeds and with the baseline estimator, and print its targets."""
    scenarios = [load_scenario("access_links", estimator="delay_gradient")]
    scenarios += [load_scenario("access_links") | {"seed": index + 1} for index in range(run_count)]
    directories = [Path(tempfile.mkdtemp(dir=directory)) for _ in scenarios]
    with ThreadPoolExecutor() as executor:
        list(executor.map(SampledRun, scenarios, ["simulate"] * len(scenarios), directories))
    subprocess.run([sys.executable, "benchmarks/access_links.py", "--peer-run", *directories], check=False)


def define_baseline_cases(cases: Cases, programs: list[Path]) -> Cases:
    """Return a copy for each of `programs` of each case that is one scenario run."""
    return {
        f"{name}, {program}": partial(case, program=program)
        for program in programs
        for name, case in cases.items()
        if isinstance(case, partial) and case.func is measure_scenario
    }


def run_section(section: str, run_count: int, directory: Path, baselines: list[Path]) -> None:
    if cases := TIMED_SECTIONS.get(section):
        cases = cases | define_baseline_cases(cases, baselines)
        rounds = [{name: measure_with_steal_time(case) for name, case in cases.items()} for _ in range(run_count)]
        for name in cases:
            print_case(f"{section}: {name}", [results[name] for results in rounds])
    elif cases := SIMULATED_SECTIONS.get(section):
        with ThreadPoolExecutor() as executor:
            for name, future in {name: executor.submit(case) for name, case in cases.items()}.items():
                print_case(f"{section}: {name}", [future.result()])
    elif section == "access_links":
        run_access_links(run_count, directory)
    else:
        environment = os.environ | {"RUN_COUNT": str(run_count), "DIRECTORY": str(directory)}
        subprocess.run(["bash", "-ec", COMMAND_SECTIONS[section]], env=environment, check=True)


def main() -> None:
    sections = [*TIMED_SECTIONS, *SIMULATED_SECTIONS, "access_links", *COMMAND_SECTIONS]
    parser = argparse.ArgumentParser(prog="scripts/benchmark", description=__doc__)
    parser.add_argument("sections", nargs="*", default=sections, metavar="SECTION", help=", ".join(sections))
    parser.add_argument("--run-count", type=int, default=3, choices=range(1, 11))
    parser.add_argument(
        "--baseline",
        type=Path,
        action="append",
        default=[],
        help="another build of vuora, which runs each scenario alternately; may be repeated",
    )
    arguments = parser.parse_args()
    if unknown_sections := [section for section in arguments.sections if section not in sections]:
        parser.error(f"unknown SECTION {', '.join(unknown_sections)}; choose from {', '.join(sections)}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Removes the namespaces and their processes.
    print_hardware()
    for section in arguments.sections:
        with tempfile.TemporaryDirectory() as directory:
            run_section(section, arguments.run_count, Path(directory), arguments.baseline)


if __name__ == "__main__":
    main()
