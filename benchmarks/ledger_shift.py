#!/usr/bin/python3
"""Measures a shift of eight hours in a real PostgreSQL server with default settings, and checks each total.
  growth  uploads one gateway's sessions minute by minute, and scales the database's growth to 30,000 sessions
  fill    uploads a whole shift into --directory, an hour at a time, unless it is there already
  query   does that, and then times ranges within the shift
Run `scripts/setup test` and `ninja -C build ledger_shift` first. $VUORA_BUILD_DIRECTORY selects the build."""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/process"))

from lab import VUORA_BINARY, ExternalService, query_ledger

FLEET_SESSION_COUNT = 30_000
GATEWAY_SESSION_COUNT = 750
SHIFT_MINUTE_COUNT = 480
RANGES = [(187, 253), (300, SHIFT_MINUTE_COUNT)]


def run_sql(url: str, sql: str) -> str:
    return subprocess.check_output(["psql", "-Atc", sql, url], text=True).strip()


def upload_gateway(url: str, gateway_id: int, minutes_per_upload: int) -> list[int]:
    """Returns the delivered bytes at the start of the shift, and after each minute."""
    arguments = map(str, (url, gateway_id, GATEWAY_SESSION_COUNT, minutes_per_upload))
    output = subprocess.check_output([VUORA_BINARY.parent / "benchmarks/ledger_shift", *arguments])
    return [0, *map(int, output.split())]


def time_range(url: str, delivered_sizes: list[int], start: int, end: int) -> float:
    times = [f"2027-01-04T{9 + minute // 60:02}:{minute % 60:02}" for minute in (start, end)]
    start_time = time.monotonic()
    rows = query_ledger("--archive", url, "--group-by", "account", "--from", times[0], "--to", times[1])
    duration_s = time.monotonic() - start_time
    error = sum(row["delivered_bytes"] for row in rows) - (delivered_sizes[end] - delivered_sizes[start])
    if error != 0:
        raise SystemExit(f"the total from {times[0]} to {times[1]} is wrong by {error} bytes")
    return duration_s


def measure_growth(url: str) -> None:
    sql = "SELECT pg_database_size(current_database()), pg_current_wal_lsn() - '0/0'"
    before = run_sql(url, sql).split("|")
    delivered_sizes = upload_gateway(url, 0, 1)
    after = run_sql(url, sql).split("|")
    scale = FLEET_SESSION_COUNT / GATEWAY_SESSION_COUNT / 1e9
    size_gb, wal_gb = ((int(new) - int(old)) * scale for old, new in zip(before, after, strict=True))
    for start, end in RANGES:
        time_range(url, delivered_sizes, start, end)
    print(f"for {FLEET_SESSION_COUNT} sessions: {size_gb:.2f} GB of growth, {wal_gb:.1f} GB of WAL")


def fill_archive(url: str, directory: Path, gateway_count: int) -> list[int]:
    path = directory / "delivered.json"
    if not path.exists():
        with ThreadPoolExecutor(gateway_count) as pool:
            parts = list(pool.map(lambda gateway_id: upload_gateway(url, gateway_id, 60), range(gateway_count)))
        run_sql(url, "VACUUM (ANALYZE)")
        path.write_text(json.dumps([sum(sizes) for sizes in zip(*parts, strict=True)]))
    return [int(size) for size in json.loads(path.read_text())]


@contextlib.contextmanager
def run_server(directory: Path) -> Iterator[str]:
    """Yields the URL of a server whose data is kept in `directory`. The service itself needs an empty one."""
    (directory / "postgres").mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory) as name:
        paths = [(directory / part, Path(name) / part) for part in ("postgres/data", "pgpass")]
        with contextlib.closing(ExternalService("archive", Path(name))) as server:
            if (directory / "pgpass").exists():
                server.apply_action("wipe")
                for saved_path, path in paths:
                    saved_path.replace(path)
                server.apply_action("start")
            yield server.urls[0]
            run_sql(server.urls[0], "CHECKPOINT")
        for saved_path, path in paths:
            path.replace(saved_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["growth", "fill", "query"])
    parser.add_argument("--directory", type=Path, help="keeps the database; default: a temporary one")
    parser.add_argument("--gateway-count", type=int, default=FLEET_SESSION_COUNT // GATEWAY_SESSION_COUNT)
    parser.add_argument("--range-count", type=int, default=len(RANGES))
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = arguments.directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        url = stack.enter_context(run_server(directory))
        if arguments.action == "growth":
            measure_growth(url)
            return
        delivered_sizes = fill_archive(url, directory, arguments.gateway_count)
        print(run_sql(url, "SELECT pg_size_pretty(pg_database_size(current_database()))"), "in the database")
        for start, end in RANGES[: arguments.range_count] if arguments.action == "query" else []:
            print(f"minutes {start} to {end}: {time_range(url, delivered_sizes, start, end):.2f} s", flush=True)


if __name__ == "__main__":
    main()
