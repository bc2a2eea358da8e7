#!/usr/bin/python3
"""Runs soak.toml and prints the resources of gateway 0, which must not be restarted, once per interval."""

import argparse
import subprocess
import sys
import tomllib
from pathlib import Path

from process_samples import find_first_gateway
from scenario_runs import load_scenario, write_scenario


def format_resources(pid: int) -> str:
    process_directory = Path(f"/proc/{pid}")
    status = dict(line.split(":", 1) for line in (process_directory / "status").read_text().splitlines())
    arguments = (process_directory / "cmdline").read_text().split("\0")
    config_path = Path(next(value.removeprefix("--config=") for value in arguments if value.startswith("--config=")))
    gateway_directory = config_path.parent / tomllib.loads(config_path.read_text())["data_directory"]
    disk_bytes = sum(path.stat().st_size for path in gateway_directory.rglob("*") if path.is_file())
    descriptor_count = len(list((process_directory / "fd").iterdir()))
    return f"{status['VmRSS'].split()[0]} {status['RssAnon'].split()[0]} {descriptor_count} {disk_bytes}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vuora", default="build/vuora")
    parser.add_argument("--scale", type=int, default=1, help="multiplies the session_count of each group")
    parser.add_argument("--output", type=Path, default="output/soak")
    parser.add_argument("--interval-s", type=int, default=120)
    options = parser.parse_args()
    scenario = load_scenario("soak")
    for group in scenario["groups"]:
        group["session_count"] *= options.scale
    options.output.mkdir(parents=True, exist_ok=True)
    command = [options.vuora, "run", write_scenario(scenario, options.output), "--output", options.output]
    print("time_s rss_kb anonymous_kb descriptors disk_bytes", flush=True)
    with subprocess.Popen(command) as runner:
        # The gateways stop at duration_s, while the runner continues with its check.
        for elapsed_s in range(options.interval_s, scenario["duration_s"], options.interval_s):
            try:
                return runner.wait(options.interval_s)
            except subprocess.TimeoutExpired:
                pid = find_first_gateway(runner.pid)
                print(elapsed_s, format_resources(pid) if pid else "no gateway is running", flush=True)
        return runner.wait()


if __name__ == "__main__":
    sys.exit(main())
