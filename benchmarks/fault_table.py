"""Measures how a loaded fleet of real processes survives each kind of fault. docs/failover.md has the results."""

import contextlib
import math
import sys
import tempfile
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/process"))

from scenario_runs import SCENARIO_DIRECTORY, Figures, SampledRun, load_scenario, measure_scenario

from failover_cases import GRAY_FAILURES, format_event, format_group, format_scenario
from fleet import Fleet, Gateway
from lab import GATEWAY_FAULTS, ExternalService, query_ledger, query_run_archive, wait_until
from live_session import LiveSession

RESUME = "faults.median_resume_ms faults.worst_resume_ms"
# The groups of scenarios/failover.toml.
LIGHT_GROUPS = ("agents", "other_agents")
SLOW_GROUP = "slow"
FAULT_TIME_S = 4


def read_groups(run: SampledRun) -> dict[str, str]:
    return {row["session_id"]: row["group"] for row in run.export_table("sessions")}


def measure_load(run: SampledRun) -> Figures:
    """Return the wire rate of the least loaded gateway other than the failing one, as a part of its uplink."""
    return {"min_load_percent": min(run.get_column("gateways", "wire_percent")[1:])}


def measure_sessions(run: SampledRun) -> Figures:
    """Return the worst resume on a slow link, and the longest freeze of a light session that was not on gateway 0."""
    fault_ns = next(int(row["time_ns"]) for row in run.export_table("events") if row["gateway"] == "0")
    groups = read_groups(run)
    shown_frames = defaultdict(list)
    for row in run.export_table("outcomes"):
        if row["outcome"] == "shown" and int(row["time_ns"]) > fault_ns - 500e6:
            shown_frames[row["session_id"]].append(((int(row["time_ns"]) - fault_ns) / 1e6, row["gateway"]))
    resume_times_ms, gaps_ms = [], []
    for session_id, frames in shown_frames.items():
        has_moved = frames[0][1] == "0"
        if has_moved and groups[session_id] == SLOW_GROUP:
            resume_times_ms.append(next((time_ms for time_ms, gateway in frames if gateway != "0"), math.inf))
        elif not has_moved and groups[session_id] in LIGHT_GROUPS:
            gaps_ms += [later[0] - earlier[0] for earlier, later in pairwise(frames)]
    return {"slow_link_resume_ms": max(resume_times_ms, default=math.nan), "other_light_gap_ms": max(gaps_ms)}


def measure_records(run: SampledRun) -> Figures:
    """Compare the archive with the gateways' logs, and its closed sessions with the relay's count."""
    archive_rows = query_run_archive(run.directory)
    log_rows = query_ledger("--data-directory", *(path.parent for path in run.directory.glob("nodes/*/ledger")))
    missing_bytes: Counter[int] = Counter()
    for row in run.read_rows("closed", "wire"):
        missing_bytes[int(row["session_id"])] += int(row["wire_bytes"])
    for archive_row in archive_rows:
        if archive_row["session_id"] in missing_bytes:
            missing_bytes[archive_row["session_id"]] -= archive_row["sent_bytes"]
    started_ids = {row["session_id"] for row in run.read_rows("new", "outcomes") if row["outcome"] == "shown"}
    return {
        "rows_missing_from_archive": sum(row not in archive_rows for row in log_rows),
        "closed_record_error_bytes": max(abs(byte_count) for byte_count in missing_bytes.values()),
        "new_sessions_not_started": len(run.read_rows("new", "sessions")) - len(started_ids),
    }


def measure_moves(run: SampledRun) -> Figures:
    return {"move_count": len({row["session_id"] for row in run.export_table("ledger") if int(row["epoch"]) > 1})}


def define_gateway_fault(event_text: str) -> Callable[[], Figures]:
    event = tomllib.loads(event_text) | {"at_s": FAULT_TIME_S, "gateway": 0}
    scenario = load_scenario("failover") | {"events": [event]}
    return partial(measure_scenario, scenario, RESUME, analyses=(measure_sessions, measure_load))


def define_distant_fault() -> Callable[[], Figures]:
    """The slow links get 150 ms of one-way delay, the most that promise 5 covers within 2 s."""
    scenario = load_scenario("failover")
    next(group for group in scenario["groups"] if group["name"] == SLOW_GROUP)["link"]["delay_ms"] = 150
    return partial(measure_scenario, scenario, RESUME, analyses=(measure_sessions, measure_load))


def define_service_fault(*events: dict[str, Any]) -> Callable[[], Figures]:
    """Group `closed` ends on gateway 0 just before its kill, and group `new` lasts from 5 s to 8 s."""
    scenario = load_scenario("failover", services="external")
    scenario |= {"duration_s": 14, "events": list(events)}
    agents = next(group for group in scenario["groups"] if group["name"] == "agents") | {"session_count": 4}
    scenario["groups"] += [
        agents | {"name": "closed", "gateway": 0, "stop_s": FAULT_TIME_S - 1},
        agents | {"name": "new", "start_s": 5, "stop_s": 8},
    ]
    return partial(measure_scenario, scenario, RESUME, analyses=(measure_sessions, measure_records, measure_load))


def define_inline_case(
    text: str, figure_names: str = RESUME, analysis: Callable[[SampledRun], Figures] = measure_moves
) -> Callable[[], Figures]:
    scenario = tomllib.loads(text)
    for group in scenario["groups"]:
        group["trace"] = str(SCENARIO_DIRECTORY / group["trace"])
    return partial(measure_scenario, scenario, figure_names, analyses=(analysis,))


def define_rebalancing() -> Callable[[], Figures]:
    """A rolling restart leaves 40 designers on one of two gateways. The rate is that of the last 5 s."""
    events = [
        format_event(f'action = "{action}_gateway"', at_s + 3 * gateway, gateway)
        for gateway in range(2)
        for action, at_s in (("drain", 3), ("start", 5))
    ]
    group = format_group("link = { capacity_mbps = 50, delay_ms = 15 }", 40, "designer")
    text = format_scenario(group, *events, duration_s=35, cluster="gateway_count = 2, uplink_mbps = 300")
    figure_names = "picture.shown_mbps moves.worst_gap_ms moves.max_moves_per_session"
    return define_inline_case("warmup_s = 30\n" + text, figure_names)


def measure_pacing(run: SampledRun) -> Figures:
    """Return the lowest pacing rate from 2 s after the uplink's fall, and from 5 s after its recovery."""
    rows = [(int(row["time_ns"]) / 1e9, float(row["pacing_mbps"])) for row in run.export_table("uplink")]
    return {
        "slow_pacing_mbps": min(rate for time_s, rate in rows if 4 <= time_s < 8),
        "recovered_pacing_mbps": min(rate for time_s, rate in rows if 13 <= time_s < 14),
    }


def define_slow_uplink() -> Callable[[], Figures]:
    """A full uplink of 100 Mbps carries half of that from 2 s to 8 s."""
    text = format_scenario(
        format_group("", 10, "idle", "light"),
        format_group("size_scale = 2", 8, "video", "heavy"),
        format_event('action = "set_uplink"\ncapacity_mbps = 50', 2),
        format_event('action = "set_uplink"\ncapacity_mbps = 100', 8),
        duration_s=14,
        cluster="uplink_mbps = 100",
    )
    return define_inline_case("warmup_s = 4\n" + text, "light_p99_ms max_share_error_percent", measure_pacing)


def define_link_case(link: str, session_count: int, fault: str | None) -> Callable[[], Figures]:
    group = format_group(f"gateway = 0\nlink = {{ {link} }}", session_count, "office")
    events = [format_event(GATEWAY_FAULTS[fault], 6)] if fault else []
    return define_inline_case(format_scenario(group, *events, duration_s=12), RESUME if fault else "")


def measure_fleet_load(gateways: list[Gateway], uplink_mbps: int) -> float:
    """Return the lowest wire rate of a gateway over 2 s, in percent of its uplink."""

    def read_sent_bytes() -> list[int]:
        return [
            sum(
                gateway.call_api("GET", f"/v1/sessions/{row['session_id']}")["sent_wire_bytes"]
                for row in gateway.get_status()["sessions"]
                if row["epoch"]
            )
            for gateway in gateways
        ]

    start_time, initial_bytes = time.monotonic(), read_sent_bytes()
    time.sleep(2)
    sent_bytes = min(final - initial for initial, final in zip(initial_bytes, read_sent_bytes(), strict=True))
    return 100 * sent_bytes * 8 / (time.monotonic() - start_time) / (uplink_mbps * 1e6)


def measure_takeover_ms(session: LiveSession, gateways: list[Gateway]) -> float:
    """Return the time until a second client shows a frame, which is a keyframe, and the first has been told why."""
    start_time = time.monotonic()
    if (cause := session.replace_client(gateways)) != "replaced":
        raise RuntimeError(f"the old client was closed as {cause}, expected replaced")
    return (time.monotonic() - start_time) * 1e3


def measure_revocation_ms(session: LiveSession, session_id: int, gateways: list[Gateway]) -> float:
    """Return the time until both ends are closed and no gateway, the standby included, has the session."""
    gateway = gateways[session.desktop.gateway_id - 1]
    start_time = time.monotonic()
    gateway.call_api("POST", f"/v1/sessions/{session_id}/revoke")
    if (causes := session.wait_for_close()) != {"session_revoked"}:
        raise RuntimeError(f"session {session_id} was closed as {causes}, expected session_revoked")
    wait_until(lambda: not gateway.call_api("GET", f"/v1/sessions/{session_id}")["gateways"])
    return (time.monotonic() - start_time) * 1e3


def measure_session_control(sample_count: int = 5, uplink_mbps: int = 20) -> Figures:
    """Time takeovers and revocations through the C API, with etcd down. Each session offers 7.2 Mbps."""
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        etcd = cleanup.enter_context(contextlib.closing(ExternalService("directory", directory / "etcd")))
        fleet = cleanup.enter_context(contextlib.closing(Fleet(directory)))
        gateways = fleet.start_gateways(4, etcd_endpoints=etcd.urls, uplink_mbps=uplink_mbps, max_sessions=4)
        wait_until(lambda: all(len(gateway.get_member_ids()) == len(gateways) for gateway in gateways))

        def open_session(session_id: int) -> LiveSession:
            tokens = gateways[0].call_api("POST", "/v1/tokens", session_id=session_id)
            session: LiveSession = cleanup.enter_context(contextlib.closing(LiveSession(tokens, gateways, 30_000)))
            session.wait_for_frames()
            return session

        for session_id in range(100, 115):
            open_session(session_id)
        etcd.apply_action("stop")
        takeover_times_ms, revocation_times_ms = [], []
        for session_id in range(sample_count):
            session = open_session(session_id)
            takeover_times_ms.append(measure_takeover_ms(session, gateways))
            session.wait_for_frames(20)
            revocation_times_ms.append(measure_revocation_ms(session, session_id, gateways))
        load_percent = measure_fleet_load(gateways, uplink_mbps)
    return {
        "takeover_ms": max(takeover_times_ms),
        "revocation_ms": max(revocation_times_ms),
        "min_load_percent": load_percent,
    }


def measure_static_screens(session_count: int = 1_000) -> Figures:
    """Return the cost of screens on which every tick is empty, so that only heartbeats and checkpoints remain."""
    with tempfile.TemporaryDirectory() as directory:
        trace_path = Path(directory) / "static.csv"
        rows = (f"{index * 16_667},0,0\n" for index in range(1, 60_000))
        trace_path.write_text("timestamp_us,size_bytes,keyframe\n0,20000,1\n" + "".join(rows))
        scenario = load_scenario("idle", session_count)
        scenario["groups"][0]["trace"] = str(trace_path)
        return measure_scenario(scenario, "steady_cores traffic.wire_mbps")


KILL = {"at_s": FAULT_TIME_S, "action": "kill_gateway", "gateway": 0, "silent": True}
FAULT_CASES: dict[str, Callable[[], Figures]] = {
    **{name: define_gateway_fault(event_text) for name, event_text in GATEWAY_FAULTS.items()},
    **{f"gray {name}": define_gateway_fault(event_text) for name, event_text in GRAY_FAILURES.items()},
    "distant clients": define_distant_fault(),
    "stalls and client outages": partial(
        measure_scenario, load_scenario("no_failover"), "", analyses=(measure_moves, measure_load)
    ),
    "rolling restart": partial(
        measure_scenario, load_scenario("rolling_restart"), "oldest_picture_ms moves.worst_gap_ms"
    ),
    "slow uplink": define_slow_uplink(),
    "rebalancing": define_rebalancing(),
    "150 light sessions on 100 Mbps": define_inline_case(
        format_scenario(
            format_group(
                "cursor_hz = 60\ninput_hz = 20\nramp_s = 3\nlink = { capacity_mbps = 30, delay_ms = 15 }", 150
            ),
            format_event(GATEWAY_FAULTS["kill"], 6),
            cluster="gateway_count = 2, uplink_mbps = 100",
        )
    ),
    "drain onto the last slots": define_inline_case(
        format_scenario(
            format_group(""),
            format_group("start_s = 3.9", 2, name="new"),
            format_event('action = "drain_gateway"'),
            cluster="gateway_count = 3, max_sessions = 6",
        )
    ),
    "TCP fallback": define_link_case(
        "block_udp = true, capacity_mbps = 4, loss_percent = 2, delay_ms = 40", 30, "cut_clients_both"
    ),
    "offshore": define_link_case("capacity_mbps = 4, loss_percent = 2, delay_ms = 110", 12, "silent_kill"),
    "satellite": define_link_case("capacity_mbps = 25, loss_percent = 0.5, delay_ms = 300", 10, None),
    "services down": define_service_fault(
        {"at_s": 2, "action": "stop_service", "service": "archive", "duration_s": 8},
        {"at_s": 2, "action": "stop_service", "service": "directory", "duration_s": 8},
        KILL,
        {"at_s": 9, "action": "start_gateway", "gateway": 0},
    ),
    "gateway and archive wiped": define_service_fault(
        KILL,
        {"at_s": 6, "action": "start_gateway", "gateway": 0, "wipe": True},
        {"at_s": 10, "action": "stop_service", "service": "archive", "duration_s": 0.5, "wipe": True},
    ),
    "static screens": measure_static_screens,
    "session control": measure_session_control,
}
