"""The gray failures and the simulation helpers that the failover tests and benchmarks share."""

import json

from lab import PROJECT_ROOT, run_vuora

# Each lasts for at least 5 s, and the mildest of each kind is at the limit of promise 5's definition.
GRAY_FAILURES = {
    "long_stalls": 'action = "pause_gateway"\nduration_s = 0.4\nrepeat_every_s = 0.5\nrepeat_count = 11',
    "rare_stalls": 'action = "pause_gateway"\nduration_s = 0.3\nrepeat_every_s = 1\nrepeat_count = 6',
    "short_stalls": 'action = "pause_gateway"\nduration_s = 0.03\nrepeat_every_s = 0.1\nrepeat_count = 55',
    "uplink_loss_10": 'action = "set_uplink"\nloss_percent = 10',
    "uplink_loss_50": 'action = "set_uplink"\nloss_percent = 50',
    "ingest_loss_10": 'action = "set_ingest"\nloss_percent = 10',
} | {
    f"flapping_{side}_{direction}": f'action = "partition"\nside = "{side}"\ndirection = "{direction}"\n'
    "duration_s = 0.15\nrepeat_every_s = 0.5\nrepeat_count = 11"
    for side in ("clients", "desktops")
    for direction in ("in", "out")
}


def simulate_unjudged(directory, text, check=False):
    """Simulates a scenario, and returns the summary. With `check`, the command must succeed."""
    (directory / "data").symlink_to(PROJECT_ROOT / "data")
    path = directory / "scenarios/scenario.toml"
    path.parent.mkdir()
    path.write_text(text)
    run_vuora("simulate", path, "--output", directory / "output", check=check)
    return json.loads((directory / "output/summary.json").read_text())


def list_broken_clauses(summary):
    return [row["clause"] for row in summary["clauses"] if row["violations"]]


def simulate_text(directory, text, tolerated_clause=None):
    """Simulates a scenario, and returns the summary. `tolerated_clause` must be broken, and no other clause."""
    summary = simulate_unjudged(directory, text, check=tolerated_clause is None)
    assert set(list_broken_clauses(summary)) == {tolerated_clause} - {None}, summary["clauses"]
    return summary


def simulate_seeds(directory, text, seed_count=20):
    """Yields the summary of each seed from 1 to `seed_count`, and requires every promise."""
    for seed in range(1, seed_count + 1):
        seed_directory = directory / f"seed-{seed}"
        seed_directory.mkdir()
        yield simulate_text(seed_directory, f"seed = {seed}\n{text}")


def get_row(summary, table, **columns):
    (row,) = (row for row in summary[table] if columns.items() <= row.items())
    return row


def count_moves(summary, **columns):
    return sum(row["moves"] for row in summary.get("moves", []) if columns.items() <= row.items())


def format_group(keys="gateway = 0", session_count=10, trace="call_center", name="users"):
    return (
        f'[[groups]]\nname = "{name}"\nsession_count = {session_count}\ntrace = "../data/traces/{trace}.csv"\n{keys}\n'
    )


def format_event(keys, at_s=4, gateway=0):
    return f"[[events]]\nat_s = {at_s}\ngateway = {gateway}\n{keys}\n"


def format_link_change(keys, at_s):
    return f'[[events]]\nat_s = {at_s}\naction = "set_link"\ngroup = "users"\n{keys}\n'


def format_scenario(*tables, duration_s=10, cluster="gateway_count = 3"):
    return f"duration_s = {duration_s}\ncluster = {{ {cluster} }}\n" + "".join(tables)
