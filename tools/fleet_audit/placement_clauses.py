"""Promises 3 and 5 with zones, accounts, drains and full gateways."""

from collections.abc import Iterator

import numpy as np
import pandas as pd

from fleet_groups import ACCOUNTS, GATEWAY_COUNT, GROUPS, LOGINS, STORM, UPLINK_MBPS, ZONE_COUNT
from fleet_record import ACTIVE, FAILURES, GRAY_FAILURES, REFUSED, FleetRecord, mark_instants
from records import MILLISECOND, SECOND, Finding, judge_cases
from stream_clauses import has_permission

RESUME_LIMIT_NS = 2 * SECOND
# docs/failover.md: an end that reaches no gateway dials again within 10 s.
FLEET_RETURN_S = 12
# docs/known-issues.md: an observer can wait this long for a keyframe.
OBSERVER_KEYFRAME_NS = 4 * SECOND
PLANNED_CAUSES = ["drain", "overload", "rebalance", "count"]
REROUTE_CAUSES = ["reroute", "reroute_return"]
MAX_REROUTE_NS = 5 * SECOND
TOLERATED_STALL_NS = 40 * MILLISECOND
STORM_GROUPS = [group.name for group in GROUPS if group.features == STORM]
MAX_HEARTBEAT_BYTES = 500
WINDOW_STEP_NS = 250 * MILLISECOND


def list_activations(run: FleetRecord) -> pd.DataFrame:
    """Returns each period in which a desktop or an observer reported one gateway."""
    states = run.states.query("role != 'client'")
    rows = states.assign(begin_ns=states.time_ns, end_ns=states.groupby("instance").time_ns.shift(-1))
    rows = rows.query(f"value == {ACTIVE}").join(run.ends[["session_id", "weight", "stop_ns"]], on="instance")
    return rows.assign(end_ns=rows.end_ns.fillna(rows.stop_ns), previous=rows.groupby("instance").gateway.shift())


def list_full_periods(run: FleetRecord) -> pd.DataFrame:
    states = run.states.assign(begin_ns=run.states.time_ns, end_ns=run.states.groupby("instance").time_ns.shift(-1))
    return states.query(f"value == {REFUSED} and label == 'fleet_full'").fillna({"end_ns": np.inf})


def select_viewers(run: FleetRecord) -> pd.DataFrame:
    """Returns the lasting clients and observers that have a slot, and an encoder that obeys budgets."""
    viewers = run.ends[(run.ends.role != "desktop") & has_permission(run.ends, "watch")]
    is_full = viewers.desktop_instance.isin(list_full_periods(run).desktop_instance)
    return viewers[~viewers.group.isin([LOGINS.name, "limited", *STORM_GROUPS]) & ~is_full]


def list_resumptions(run: FleetRecord) -> pd.DataFrame:
    """Returns, for each failure and each monitor that its gateway carried, the first keyframe from another one."""
    viewers, tables = select_viewers(run), []
    keyframes = run.shown[(run.shown.keyframe == 1) & run.shown.instance.isin(viewers.instance)]
    monitors = keyframes[["instance", "role", "group", "monitor"]].drop_duplicates()
    for fault in run.list_faults(*FAILURES).drop(run.list_major_faults().index, errors="ignore").itertuples():
        states = run.states[run.states.time_ns < fault.begin_ns].groupby("instance").tail(1)
        instances = states.query(f"value == {ACTIVE} and gateway == {fault.gateway}").instance
        later = keyframes[(keyframes.time_ns > fault.begin_ns) & (keyframes.gateway != fault.gateway)]
        cases = monitors[monitors.instance.isin(instances)].assign(step=fault.step, begin_ns=fault.begin_ns)
        cases = cases.join(
            later.groupby(["instance", "monitor"]).time_ns.min().rename("end_ns"), on=["instance", "monitor"]
        )
        # A session that has not left when a short fault ends resumes with its next frame.
        shown = run.shown[run.shown.time_ns > fault.end_ns].groupby("instance").first()
        stays = shown[shown.epoch == states.set_index("instance").epoch.reindex(shown.index)]
        tables.append(cases.assign(end_ns=np.fmin(cases.end_ns, cases.instance.map(stays.time_ns))))
    return pd.concat(tables or [monitors.head(0).assign(step="", begin_ns=0, end_ns=0)], ignore_index=True)


def check_pictures(run: FleetRecord) -> Iterator[Finding]:
    cases = list_resumptions(run).sort_values("end_ns")
    # An observer's further monitors wait for its next keyframe, which `picture_age` limits.
    cases = cases[(cases.role == "client") | ~cases.duplicated(["instance", "begin_ns"])]
    yield run.judge_durations("resume_time", cases, RESUME_LIMIT_NS)

    viewers = select_viewers(run)[["instance", "desktop_instance", "role", "group", "delay_ns"]]
    sent = run.sent.query("stream == 'video' and time_ns > 0")[["desktop_instance", "number", "monitor", "time_ns"]]
    cases = viewers.merge(sent).rename(columns={"time_ns": "begin_ns"})
    cases = cases.join(
        run.shown.groupby(["instance", "number"]).time_ns.min().rename("end_ns"), on=["instance", "number"]
    )
    cases["end_ns"] = cases.groupby(["instance", "monitor"]).end_ns.bfill()
    cases = cases.groupby(["instance", "monitor", cases.end_ns.fillna(-1)]).head(1)
    limit_ns = RESUME_LIMIT_NS + cases.delay_ns + OBSERVER_KEYFRAME_NS * (cases.role == "observer")
    limit_ns += RESUME_LIMIT_NS * run.find_faults(cases, run.list_outages(), 0)
    is_fleet_down = run.find_faults(cases, run.list_major_faults(), 0)
    yield run.judge_durations("picture_age", cases[~is_fleet_down], limit_ns[~is_fleet_down])

    shown = run.shown[run.shown.instance.isin(select_viewers(run).instance)]
    for return_ns in run.list_major_faults().groupby("step_ns").end_ns.max():
        cases = shown[shown.time_ns > return_ns].groupby("instance").time_ns.min().reindex(shown.instance.unique())
        yield run.judge_durations(
            "fleet_return", cases.to_frame("end_ns").assign(begin_ns=return_ns), FLEET_RETURN_S * SECOND
        )


def check_moves(run: FleetRecord) -> Iterator[Finding]:
    moves = list_activations(run).query("role == 'desktop' and previous >= 0 and previous != gateway")
    # A session that has waited for a slot moves long after the cause.
    moves = moves[~moves.instance.isin(list_full_periods(run).instance) & (moves.group != "limited")]
    moves = mark_instants(moves.assign(destination=moves.gateway, gateway=moves.previous))
    is_drained = run.find_faults(moves, run.list_faults("drain"), 0, by_gateway=True)
    has_failed = run.find_faults(moves, run.list_outages(), 3, by_gateway=True)
    has_failed |= run.find_faults(moves, run.list_major_faults(), FLEET_RETURN_S)
    holds = moves.label.isin(PLANNED_CAUSES[1:]) | is_drained | has_failed | moves.label.isin(REROUTE_CAUSES)
    yield judge_cases(
        "move_has_cause", moves, holds, run.find_machine_faults(moves.time_ns - 3 * SECOND, moves.time_ns)
    )

    # A light session on a link without loss loses no frame in a drain.
    drains = moves.query("label == 'drain' and group in ['agents', 'watched', 'trained', 'monitors']")
    lost = run.received.query("stream == 'video' and role == 'client' and label != 'shown'")
    pairs = drains[["instance", "time_ns"]].merge(
        lost, left_on="instance", right_on="desktop_instance", suffixes=("", "_lost")
    )
    pairs = pairs[(pairs.time_ns_lost - pairs.time_ns).between(0, 400 * MILLISECOND)]
    cases = drains.join(pairs.value_counts(["instance", "time_ns"]).rename("lost_count"), on=["instance", "time_ns"])
    yield judge_cases("drain_loses_nothing", cases, cases.lost_count.isna())


def check_reroutes(run: FleetRecord) -> Iterator[Finding]:
    activations = list_activations(run).query("role == 'desktop'")
    activations = activations.join(activations.groupby("instance")[["label", "gateway"]].shift(-1).add_prefix("next_"))
    reroutes = activations.query("label == 'reroute'")
    cases = mark_instants(reroutes.assign(gateway=reroutes.previous))
    faults = run.list_faults().query(f"end_ns - begin_ns > {TOLERATED_STALL_NS} and action != 'cut_control'")
    has_stalled = run.measure_stalls(cases.time_ns - SECOND, cases.time_ns) > TOLERATED_STALL_NS
    yield judge_cases("reroute_has_cause", cases, run.find_faults(cases, faults, 0.6, by_gateway=True), has_stalled)

    stalls = run.list_faults("stall", "backup").drop(run.list_outages().index, errors="ignore")
    cases = reroutes[run.find_faults(cases, stalls, 0.6, by_gateway=True)]
    # A session that closes in time need not return.
    cases = cases[cases.next_label.notna() | (cases.end_ns > cases.begin_ns + MAX_REROUTE_NS)]
    has_returned = (cases.next_label == "reroute_return") & (cases.next_gateway == cases.previous)
    holds = has_returned & (cases.end_ns - cases.begin_ns <= MAX_REROUTE_NS)
    yield judge_cases("reroute_returns", cases, holds, run.find_machine_faults(cases.begin_ns, cases.end_ns))


def check_slots(run: FleetRecord) -> Iterator[Finding]:
    """A session holds a slot while the gateway sends frames that it shows. A drain's overlap takes under a step."""
    shown = run.shown.assign(step=run.shown.time_ns // WINDOW_STEP_NS)
    shown = shown[["step", "gateway", "group", "instance"]].drop_duplicates()
    shown = shown.merge(shown.assign(step=shown.step + 1)).merge(shown.assign(step=shown.step - 1))
    cases = shown.value_counts(["step", "gateway"]).reset_index(name="session_count")
    yield judge_cases("gateway_slots", cases, cases.session_count <= run.ends.max_sessions.iat[0])
    cases = shown.query("group == 'limited'").value_counts(["step", "gateway"]).reset_index(name="session_count")
    yield judge_cases("account_slots", cases, cases.session_count <= ACCOUNTS["limited"]["max_sessions"])

    # A desktop asks twice a second. Its refusal is false if a gateway without a fault has had a free slot for 5 s.
    activations, refusals, rows = list_activations(run), list_full_periods(run).query("role == 'desktop'"), []
    for refusal in refusals.join(run.ends.stop_ns, on="instance").itertuples():
        is_limited = refusal.group == "limited"
        holders = activations[activations.group == "limited"] if is_limited else activations
        slot_count = ACCOUNTS["limited"]["max_sessions"] if is_limited else run.ends.max_sessions.iat[0]
        for end_ns in range(refusal.begin_ns + SECOND, int(min(refusal.end_ns, refusal.stop_ns, run.idle_ns)), SECOND):
            recent = holders[(holders.begin_ns <= end_ns) & (holders.end_ns > end_ns - 5 * SECOND)]
            counts = recent.groupby("gateway").instance.nunique()
            rows += [
                (refusal.instance, gateway, end_ns - 5 * SECOND, end_ns, slot_count - counts.get(gateway, 0))
                for gateway in range(GATEWAY_COUNT)
            ]
    cases = pd.DataFrame(rows, columns=["instance", "gateway", "begin_ns", "end_ns", "free_count"])
    cases = cases[~run.find_faults(cases, run.list_faults(), 10, by_gateway=True) & (cases.begin_ns > 0)]
    yield judge_cases("fleet_full_is_true", cases, cases.free_count <= 0)


def check_zones(run: FleetRecord) -> Iterator[Finding]:
    # A standby sends a heartbeat each second.
    wire, native_ids = run.tables["wire"], run.ends.query("role != 'desktop' and transport == 'native'").session_id
    flows = wire[["session_id", "gateway"]].assign(step=wire.time_ns // (3 * SECOND)).drop_duplicates()
    flows = flows[flows.session_id.isin(native_ids[native_ids.index.isin(select_viewers(run).instance)])]
    cases = (flows.gateway % ZONE_COUNT).groupby([flows.session_id, flows.step], observed=True).nunique()
    cases = cases.reset_index(name="zone_count").eval(
        f"begin_ns = step * {3 * SECOND}\nend_ns = begin_ns + {3 * SECOND}"
    )
    cases = cases[~run.find_faults(cases, run.list_faults(), 4) & cases.begin_ns.between(0, run.idle_ns)]
    # A session keeps a standby in its own zone for up to 2 minutes, if it once found no other.
    cases = cases[~run.find_faults(cases, run.list_major_faults(), 120)]
    yield judge_cases("standby_zone", cases, cases.zone_count > 1)


def divide_rate(rate: float, weights: pd.Series, demands: pd.Series) -> pd.Series:
    """Returns the weighted max-min shares."""
    shares, total_weight = {}, weights.sum()
    for key in (demands / weights).sort_values().index:
        shares[key] = min(demands[key], rate * weights[key] / total_weight)
        rate, total_weight = rate - shares[key], total_weight - weights[key]
    return pd.Series(shares)


def compute_shares(flows: pd.DataFrame) -> pd.Series:
    """`flows` has the sessions of one gateway and window. Only a storm wants more than it got."""
    demands = flows.mbps.where(~flows.group.isin(STORM_GROUPS), flows.mbps.clip(STORM.video_mbps))
    keys = flows.group.where(flows.group.isin(list(ACCOUNTS)), flows.session_id)
    weights, totals = flows.weight.groupby(keys).first(), demands.groupby(keys).sum()
    for name in weights.index.intersection(list(ACCOUNTS)):
        weights[name], totals[name] = (
            ACCOUNTS[name]["weight"],
            min(totals[name], ACCOUNTS[name].get("max_mbps", np.inf)),
        )
    shares = divide_rate(0.96 * UPLINK_MBPS, weights, totals)
    return pd.concat(divide_rate(shares[key], rows.weight, demands[rows.index]) for key, rows in flows.groupby(keys))


def check_rates(run: FleetRecord) -> Iterator[Finding]:
    wire, activations = run.tables["wire"], list_activations(run)
    # A browser's packets have no session id, and it has an address of its own.
    browsers = run.ends.query("transport != 'native'").set_index("address").session_id
    session_ids = wire.address.map(browsers).astype(object).fillna(wire.session_id.astype(object)).to_numpy()
    sizes = wire.wire_bytes.groupby([wire.time_ns // WINDOW_STEP_NS, wire.gateway, session_ids]).sum()
    rates = sizes.unstack([1, 2], fill_value=0).rolling(SECOND // WINDOW_STEP_NS).sum() * 8e-6
    windows = pd.DataFrame(
        (step, gateway, (step + 1) * WINDOW_STEP_NS - SECOND, (step + 1) * WINDOW_STEP_NS)
        for step in range(4, run.idle_ns // WINDOW_STEP_NS - 1, 3)
        for gateway in range(GATEWAY_COUNT)
    ).set_axis(["step", "gateway", "begin_ns", "end_ns"], axis=1)
    faults = run.list_faults(*FAILURES, *GRAY_FAILURES, "drain", "stall")
    is_faulty = run.find_faults(windows, faults, 1, by_gateway=True)
    # The capture has only the first datagram of each of a native tunnel's segments, and none of a WebSocket's.
    segments = wire[~wire.is_udp & (wire.wire_bytes > MAX_HEARTBEAT_BYTES)]
    segments = segments[["gateway"]].assign(step=segments.time_ns // WINDOW_STEP_NS).drop_duplicates()
    tunnels = segments.assign(begin_ns=segments.step * WINDOW_STEP_NS, end_ns=(segments.step + 1) * WINDOW_STEP_NS)
    is_faulty |= run.find_faults(windows, tunnels, 1, by_gateway=True)
    tunnel_instances = run.ends.query("transport == 'websocket'").desktop_instance
    tables = []
    for window in windows[~is_faulty & windows.step.isin(rates.index)].itertuples():
        flows = activations.query(f"gateway == {window.gateway}")
        flows = flows[(flows.begin_ns < window.end_ns) & (flows.end_ns > window.begin_ns - SECOND)]
        is_steady = (flows.begin_ns < window.begin_ns - SECOND) & (flows.end_ns > window.end_ns + WINDOW_STEP_NS)
        if (
            flows.empty
            or not is_steady[flows.group != LOGINS.name].all()
            or flows.instance.isin(tunnel_instances).any()
        ):
            continue
        flows = flows.drop_duplicates("session_id")[["session_id", "group", "weight", "gateway"]]
        flows["mbps"] = flows.session_id.map(rates.loc[window.step][window.gateway]).fillna(0)
        tables.append(flows.assign(share_mbps=compute_shares(flows), begin_ns=window.begin_ns, end_ns=window.end_ns))
    flows = pd.concat(tables, ignore_index=True)
    cases = flows[flows.group.isin(STORM_GROUPS) & (flows.share_mbps < 0.9 * STORM.video_mbps)]
    yield run.judge_misses("fair_share", cases, ((cases.mbps / cases.share_mbps - 1).abs() - 0.1) * SECOND)
    cases = flows.query("group == 'capped'").groupby(["gateway", "begin_ns"]).mbps.sum().reset_index()
    # Promise 3 permits each flow a burst of 5 ms and one datagram.
    excess = cases.mbps / ACCOUNTS["capped"]["max_mbps"] - 1.02
    yield run.judge_misses("account_rate", cases.assign(end_ns=cases.begin_ns + SECOND), excess * SECOND)


CHECKS = [check_pictures, check_moves, check_reroutes, check_slots, check_zones, check_rates]
