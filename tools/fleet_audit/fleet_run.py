"""Records one run. Usage, under ISOLATION_PREFIX: fleet_run.py PROGRAM_DIRECTORY DIRECTORY SEED MAX_SESSIONS STEP..."""

import json
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_clients import ApiClients
from fleet_deployment import End, FleetDeployment
from fleet_groups import LOGINS
from outages import run_step

STEP_INTERVAL_S = 7
# docs/admin-api.md: a session's `end` event comes after 30 s without a gateway.
FINAL_WAIT_S = 38


def close_sessions(deployment: FleetDeployment) -> None:
    ends = [end for end in deployment.ends if end.columns["group"] != LOGINS.name]
    with deployment.record_event("idle", target="ends"):
        for end in ends:
            end.driver.make_idle()
        time.sleep(8)
    for is_desktop in (True, False):
        with ThreadPoolExecutor(len(ends)) as pool:
            list(pool.map(End.close_session, [end for end in ends if (end.columns["role"] == "desktop") == is_desktop]))
        time.sleep(1)


def record_run(program_directory: Path, directory: Path, seed: int, max_sessions: int, steps: list[str]) -> None:
    os.nice(-15)
    generator = random.Random(seed)
    deployment = FleetDeployment(program_directory, directory, max_sessions)
    clients = ApiClients(deployment)
    deployment.start_groups(first_session_id=1000 * seed + 1)
    with deployment.record_event("start", target="ends", clock_offset_ns=str(deployment.gateways[0].clock_offset_ns)):
        clients.start_tasks()
        time.sleep(STEP_INTERVAL_S)
    # Only this thread, which times the faults. The processes that it starts get no real-time priority from it.
    os.sched_setscheduler(0, os.SCHED_RR | os.SCHED_RESET_ON_FORK, os.sched_param(6))
    for step in steps:
        run_step(deployment, step, generator)
        time.sleep(STEP_INTERVAL_S)
    clients.stop_writers()
    close_sessions(deployment)
    time.sleep(FINAL_WAIT_S)
    clients.read_final_state()
    (directory / "calls.json").write_text(json.dumps(clients.calls))
    deployment.write_tables()


if __name__ == "__main__":
    try:
        record_run(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]), sys.argv[5:])
    except Exception:
        sys.excepthook(*sys.exc_info())
        os._exit(1)  # The threads would keep the process alive.
