"""The scenarios of storms.py: fixed cases in which frames barely fit their share, and random storms."""

import random
from pathlib import Path
from typing import Any

TRACE_DIRECTORY = Path(__file__).resolve().parents[1] / "data" / "traces"
KEYFRAME_BYTES = 300_000
STORM_START_S = 3.0

Table = dict[str, Any]


def define_group(name: str, session_count: int, trace: str, capacity_mbps: float = 100, **keys: Any) -> Table:
    return {
        "name": name,
        "session_count": session_count,
        "trace": str(TRACE_DIRECTORY / f"{trace}.csv"),
        "link": {"capacity_mbps": capacity_mbps, "delay_ms": 10},
    } | keys


def define_agents(name: str, session_count: int, **keys: Any) -> Table:
    return define_group(name, session_count, "call_center", cursor_hz=60, input_hz=10, **keys)


def define_keyframes(group: str, start_s: float, end_s: float, interval_s: float, size: int = KEYFRAME_BYTES) -> Table:
    return {
        "at_s": start_s,
        "action": "force_keyframe",
        "group": group,
        "size_bytes": size,
        "repeat_every_s": interval_s,
        "repeat_count": max(int((end_s - start_s) / interval_s), 1),
    }


def define_stall(time_s: float) -> Table:
    return {"at_s": time_s, "action": "pause_gateway", "gateway": 0, "duration_s": 0.04}


def define_scenario(duration_s: float, uplink_mbps: float, groups: list[Table], events: list[Table]) -> Table:
    return {"duration_s": duration_s, "cluster": {"uplink_mbps": uplink_mbps}, "groups": groups, "events": events}


def define_overload(scale: float, uplink_mbps: float = 1000, stall_times_s: tuple[float, ...] = ()) -> Table:
    """Nine tenths of the sessions storm. On 1,000 Mbps their share is 10.4 Mbps, at which a keyframe needs 250 ms."""
    groups = [
        define_agents("agents", round(5 * scale) or 1),
        define_group("office", round(5 * scale) or 1, "office", cursor_hz=60, input_hz=10),
        define_group("storm", round(90 * scale), "window_drag", adaptive=False, cursor_hz=60),
    ]
    events = [define_keyframes("storm", STORM_START_S, 13, 0.2), *map(define_stall, stall_times_s)]
    return define_scenario(13, uplink_mbps * scale, groups, events)


def define_busy_gateway(scale: float, duration_s: float, groups: list[Table], events: list[Table]) -> Table:
    """`groups` join video, designers and a storm, which leave each a share of about 15 Mbps."""
    busy_groups = [
        define_group("video", round(30 * scale), "video"),
        define_group("designers", round(20 * scale), "designer", 200),
        define_group("storm", round(25 * scale), "window_drag", 300, adaptive=False, cursor_hz=60),
    ]
    storm = define_keyframes("storm", STORM_START_S, duration_s, 0.08)
    return define_scenario(duration_s, 1000 * scale, busy_groups + groups, [storm, *events])


def define_drag(group: str, time_s: float) -> list[Table]:
    """One keyframe, and then 1.5 s of motion."""
    return [
        {"at_s": time_s, "action": "force_keyframe", "group": group, "size_bytes": KEYFRAME_BYTES},
        *(
            {"at_s": at_s, "action": "set_trace", "group": group, "trace": str(TRACE_DIRECTORY / f"{trace}.csv")}
            for at_s, trace in [(time_s, "window_drag"), (time_s + 1.5, "call_center")]
        ),
    ]


def define_cases(scale: float) -> dict[str, Table]:
    """`scale` multiplies the session counts and the uplinks, which are 100 and 1,000 Mbps at 1."""
    draggers = [define_agents(f"dragger_{index}", 1) for index in range(round(5 * scale) or 1)]
    drags = [
        event
        for index, group in enumerate(draggers)
        for start_s in (5, 11)
        for event in define_drag(group["name"], start_s + 0.7 * (index % 5))
    ]
    return {
        "overload_most": define_overload(scale),
        "overload_stalls": define_overload(scale, stall_times_s=(5.03, 7.31, 9.57, 11.2)),
        "overload_9_mbps": define_overload(scale, uplink_mbps=880),
        "drag_in_storm": define_busy_gateway(scale, 16, [define_agents("agents", round(20 * scale)), *draggers], drags),
        "drag_many": define_busy_gateway(
            scale,
            12,
            [define_agents("agents", round(5 * scale) or 1), define_agents("draggers", round(20 * scale))],
            [define_keyframes("draggers", 6, 12, 3)],
        ),
        "light_turns_heavy": define_busy_gateway(
            scale,
            12,
            [define_agents("agents", round(15 * scale)), define_agents("turning", round(10 * scale), adaptive=False)],
            [define_keyframes("turning", 7, 12, 0.08)],
        ),
        "same_tick": define_scenario(
            16,
            1000 * scale,
            [define_agents("agents", round(100 * scale), aligned=True)],
            [define_keyframes("agents", 4, 16, 4)],
        ),
    }


def draw_storm(seed: int) -> Table:
    """One or two storms start and end beside other users, at a share of 9 to 25 Mbps. Some sessions join late."""
    generator = random.Random(seed)
    duration_s = 8
    groups = [define_agents("agents", generator.randint(2, 8))]
    other_mbps = 1.2 * groups[0]["session_count"]
    share_mbps = generator.uniform(9, 25)
    for trace, mbps in [("office", 3.8), ("video", 11), ("designer", 15.5)]:
        if session_count := generator.choice([0, 2, 3, 6]):
            weight = generator.choice([1, 1, 2])
            groups.append(define_group(trace, session_count, trace, 200, weight=weight))
            other_mbps += session_count * min(mbps, share_mbps * weight)
    events = []
    storm_count = 0
    for index in range(generator.choice([1, 1, 2])):
        start_s = generator.uniform(2, 3) + index * generator.uniform(0.3, 2)
        group = define_group(
            f"storm_{index}",
            generator.randint(2, 14),
            generator.choice(["window_drag", "call_center"]),
            generator.choice([100, 300, 1000]),
            adaptive=generator.random() < 0.4,
            aligned=generator.random() < 0.3,
            cursor_hz=60,
        )
        if generator.random() < 0.25:
            group |= {"start_s": start_s + generator.uniform(0, 1), "ramp_s": generator.choice([0, 0.5])}
        groups.append(group)
        storm_count += group["session_count"]
        interval_s = generator.choice([0.05, 0.08, 0.08, 0.12, 0.2])
        size = generator.choice([150_000, KEYFRAME_BYTES, KEYFRAME_BYTES])
        events.append(define_keyframes(group["name"], start_s, generator.uniform(6.2, 7.5), interval_s, size))
    if generator.random() < 0.25:
        events.append(define_stall(generator.uniform(2, 6)))
    scenario = define_scenario(duration_s, (other_mbps + storm_count * share_mbps) / 0.96, groups, events)
    scenario["cluster"]["thread_count"] = generator.randint(1, 4)
    return scenario | {"seed": seed, "warmup_s": 1}
