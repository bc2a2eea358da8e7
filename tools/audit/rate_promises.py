"""Promise 3: fair shares and burst ceilings, from the relay's arrival times."""

from collections.abc import Iterator

import numpy as np
import pandas as pd

from records import MILLISECOND, SECOND, Finding, Run, judge_cases

BYTES_PER_NS_PER_MBPS = 1 / 8000
BURST_NS = 5 * MILLISECOND
MAX_DATAGRAM_WIRE_BYTES = 1538
PACING_FRACTION = 0.96
MAX_PACING_GAIN = 1.25
# Windows slide by one bin. A bin holds three frame ticks.
BIN_NS = 50 * MILLISECOND
WINDOW_BINS = SECOND // BIN_NS
# An encoder offers more than its share "throughout" a window if it does so in every span of this many bins.
OFFER_BINS = 2


def compute_backlog(wire: pd.DataFrame, rate_mbps: pd.Series | float) -> pd.Series:
    """Returns, for each arrival, the most bytes above `rate_mbps` in any interval that ends with it."""
    excess = (wire.wire_bytes - wire.time_ns.diff().fillna(0) * rate_mbps * BYTES_PER_NS_PER_MBPS).cumsum()
    return excess - (excess - wire.wire_bytes).cummin()


def judge_flow_bursts(check: str, arrivals: pd.DataFrame) -> Finding:
    cases = arrivals.assign(burst_bytes=compute_backlog(arrivals, arrivals.rate_mbps))
    limit_bytes = cases.rate_mbps * BYTES_PER_NS_PER_MBPS * BURST_NS + MAX_DATAGRAM_WIRE_BYTES
    return judge_cases(check, cases, cases.burst_bytes <= limit_bytes)


def check_bursts(run: Run) -> Iterator[Finding]:
    wire = run.tables["wire"].sort_values("time_ns", kind="stable")
    for _, arrivals in wire.groupby("gateway"):
        cases = arrivals.assign(burst_bytes=compute_backlog(arrivals, run.uplink_mbps))
        yield judge_cases(
            "3 gateway_burst", cases, cases.burst_bytes <= run.uplink_mbps * BYTES_PER_NS_PER_MBPS * BURST_NS
        )
    flows = wire.groupby(["session_id", "gateway"])
    sent = run.tables["sends"].dropna(subset="first_send_ns").sort_values("first_send_ns")
    for flow, sends in sent.groupby(["session_id", "gateway"]):
        arrivals = flows.get_group(flow)
        # An arrival gets the highest rate of the frames around it, and of those that are still under repair.
        rates = sends.pacing_mbps.rolling(3, center=True, min_periods=1).max().to_numpy()
        for index, end_index in enumerate(sends.first_send_ns.searchsorted(sends.last_send_ns)):
            rates[index : end_index + 1] = rates[index : end_index + 1].clip(min=sends.pacing_mbps.iat[index])
        cases = arrivals.assign(rate_mbps=rates.take(sends.first_send_ns.searchsorted(arrivals.time_ns), mode="clip"))
        # No rate is recorded before the first frame or after the last, so the flow's highest one applies there.
        cases.loc[~cases.time_ns.between(sends.first_send_ns.min(), sends.last_send_ns.max()), "rate_mbps"] = max(rates)
        yield judge_flow_bursts("3 flow_burst", cases)


def find_steady_times(run: Run, group: str, times_ns: pd.Series) -> pd.Series:
    """Returns whether each time is over 3 s after the group has joined, and after its link last changed."""
    joined_s = run.groups[group].get("start_s", 0) + run.groups[group].get("ramp_s", 0)
    is_steady = (times_ns > (joined_s + 3) * SECOND) & ("capacity_trace" not in run.get_link(group))
    for event in run.list_events("set_link", group=group):
        is_steady &= ~(times_ns - event["time_ns"]).between(0, 3 * SECOND)
    return is_steady


def check_pacing_rates(run: Run) -> Iterator[Finding]:
    sent = run.tables["sends"].dropna(subset="first_send_ns").join(run.sessions.group, on="session_id")
    for group, sends in sent.groupby("group"):
        # A row has the highest rate up to the frame's last send. If the link rises before then, `wire_rate` judges
        # the earlier datagrams by the lower capacity.
        capacities = [
            run.get_link_values(group, "capacity_mbps", sends[key]) for key in ("first_send_ns", "last_send_ns")
        ]
        cases = sends.assign(capacity_mbps=np.maximum(*capacities))[find_steady_times(run, group, sends.first_send_ns)]
        yield judge_cases("3 pacing_rate", cases, cases.pacing_mbps <= MAX_PACING_GAIN * cases.capacity_mbps)


def check_wire_rates(run: Run) -> Iterator[Finding]:
    wire = run.tables["wire"].sort_values("time_ns", kind="stable").join(run.sessions.group, on="session_id")
    for (group, _, _), arrivals in wire.groupby(["group", "session_id", "gateway"]):
        steady = arrivals[find_steady_times(run, group, arrivals.time_ns)]
        rate_mbps = MAX_PACING_GAIN * run.get_link_values(group, "capacity_mbps", steady.time_ns)
        yield judge_flow_bursts("3 wire_rate", steady.assign(rate_mbps=rate_mbps))


def sum_by_bin(run: Run, rows: pd.DataFrame, time_column: str, value_column: str) -> pd.DataFrame:
    """Returns the sums of `value_column`, with one row per time bin and one column per session."""
    sums = rows.groupby([rows[time_column] // BIN_NS, "session_id"])[value_column].sum().unstack()
    bin_count = int(run.scenario["duration_s"] * SECOND // BIN_NS)
    return sums.reindex(index=range(bin_count), columns=run.sessions.index).fillna(0)


def compute_fair_level(capacity: float, demands: pd.Series, weights: pd.Series) -> float:
    """Returns the weighted max-min allocation per unit of weight, or infinity if `capacity` meets all demands."""
    remaining_weight = weights.sum()
    for demand, weight in sorted(zip(demands, weights, strict=True), key=lambda pair: pair[0] / pair[1]):
        if demand / weight > capacity / remaining_weight:
            return capacity / remaining_weight
        capacity -= demand
        remaining_weight -= weight
    return np.inf


def compute_link_bytes(run: Run, bins: pd.Index) -> pd.DataFrame:
    """Returns each session's link capacity per bin, or NaN where the scenario alone does not determine it."""
    capacities = {}
    for session_id, group in run.sessions.group.items():
        link = run.get_link(group)
        is_known = link["sessions_per_link"] == 1 and not any(map(link.get, ["capacity_trace", "cross_traffic_flows"]))
        capacity_mbps = run.get_link_values(group, "capacity_mbps", bins.to_series() * BIN_NS)
        capacities[session_id] = capacity_mbps * (BYTES_PER_NS_PER_MBPS * BIN_NS if is_known else np.nan)
    return pd.DataFrame(capacities)


def find_served_bins(run: Run, gateway: int) -> pd.DataFrame:
    """Returns, for each bin and session, whether the session was streaming through `gateway` with no fault."""
    sends = run.tables["sends"].query(f"gateway == {gateway}").assign(frame_count=1)
    is_served = sum_by_bin(run, sends, "enqueue_ns", "frame_count") > 0
    # Recovery is staggered, so a session that has just arrived counts from the first frame that it is sent.
    has_sent = sum_by_bin(run, sends, "first_send_ns", "frame_count") > 0
    is_served &= has_sent.astype(float).where(has_sent | ~is_served).ffill() == 1
    is_served &= is_served.shift(1, fill_value=False) & is_served.shift(-1, fill_value=False)
    for fault in run.list_gateway_faults(gateway=gateway) + run.list_events("pause_clients", "restart_clients"):
        sessions = run.sessions.group == fault["group"] if "group" in fault else slice(None)
        is_served.loc[fault["time_ns"] // BIN_NS : int(fault["end_ns"] // BIN_NS), sessions] = False
    return is_served


def find_backlogged_windows(run: Run, gateway: int, link_bytes: pd.DataFrame, pacing_bytes: float) -> pd.DataFrame:
    """Returns whether each session offered more than its momentary share in every bin of the window up to each bin."""
    offers = sum_by_bin(run, run.tables["captured"], "capture_ns", "size_bytes").rolling(OFFER_BINS, 1).mean()
    offers *= find_served_bins(run, gateway)
    weights = run.sessions.weight
    levels = [compute_fair_level(pacing_bytes, demands, weights) for demands in np.fmin(offers, link_bytes).to_numpy()]
    return (offers > np.minimum(link_bytes, np.outer(levels, weights))).rolling(WINDOW_BINS).sum() == WINDOW_BINS


def check_fair_shares(run: Run) -> Iterator[Finding]:
    pacing_bytes = PACING_FRACTION * run.uplink_mbps * BYTES_PER_NS_PER_MBPS * BIN_NS
    weights = run.sessions.weight.to_numpy()
    windows = []
    for gateway, wire in run.tables["wire"].groupby("gateway"):
        sent_bytes = sum_by_bin(run, wire, "time_ns", "wire_bytes")
        link_bytes = compute_link_bytes(run, sent_bytes.index)
        backlogs = find_backlogged_windows(run, gateway, link_bytes, pacing_bytes).to_numpy()
        sums = [table.rolling(WINDOW_BINS).sum().to_numpy() for table in (sent_bytes, link_bytes)]
        for end_bin, (is_backlogged, sent, links) in enumerate(zip(backlogs, *sums, strict=True), start=1):
            # Flows that are not backlogged keep what they sent, and the others share the rest.
            capacity = pacing_bytes * WINDOW_BINS - sent[~is_backlogged].sum()
            level = compute_fair_level(capacity, links[is_backlogged], weights[is_backlogged])
            for column in np.flatnonzero(is_backlogged):
                share = min(links[column], level * weights[column])
                windows.append((gateway, run.sessions.index[column], end_bin * BIN_NS, sent[column] / share))
    cases = pd.DataFrame(windows, columns=["gateway", "session_id", "window_end_ns", "share_ratio"])
    yield judge_cases("3 fair_share", cases, cases.share_ratio.between(0.9, 1.1))


CHECKS = [check_bursts, check_pacing_rates, check_wire_rates, check_fair_shares]
