"""Runs a long scenario and prints the resources of gateway 0, which must not be restarted, once per interval."""

import argparse
import subprocess
import sys
import tomllib
from pathlib import Path


def find_first_gateway(runner_pid: int) -> Path:
    """Returns the /proc directory of the oldest gateway process that the runner started."""
    command = ["pgrep", "--oldest", "--parent", str(runner_pid), "--full", " gateway --"]
    return Path("/proc", subprocess.check_output(command, text=True).strip())


def format_resources(process_directory: Path) -> str:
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
    parser.add_argument("--scenario", default="scenarios/soak.toml")
    parser.add_argument("--output", default="output/soak")
    parser.add_argument("--interval-s", type=int, default=120)
    options = parser.parse_args()
    command = [options.vuora, "run", options.scenario, "--output", options.output]
    print("time_s rss_kb anonymous_kb descriptors disk_bytes", flush=True)
    with subprocess.Popen(command) as runner:
        elapsed_s = 0
        while True:
            try:
                return runner.wait(options.interval_s)
            except subprocess.TimeoutExpired:
                elapsed_s += options.interval_s
                print(elapsed_s, format_resources(find_first_gateway(runner.pid)), flush=True)


if __name__ == "__main__":
    sys.exit(main())
