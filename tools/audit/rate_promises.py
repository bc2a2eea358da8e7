"""Promise 3: fair shares and burst ceilings, from the capture at each gateway's uplink."""

from collections.abc import Iterator

import numpy as np
import pandas as pd

from kernel_network import MAX_WIRE_BYTES
from records import FAULTS, MILLISECOND, SECOND, Finding, Run, judge_cases

BYTES_PER_NS_PER_MBPS = 1 / 8000
BURST_NS = 5 * MILLISECOND
PACING_FRACTION = 0.96
MAX_PACING_GAIN = 1.25
# Windows slide by one bin. A bin holds three frame ticks.
BIN_NS = 50 * MILLISECOND
WINDOW_BINS = SECOND // BIN_NS
BIN_BYTES_PER_MBPS = BYTES_PER_NS_PER_MBPS * BIN_NS
# An encoder offers more than its share "throughout" a window if it does so in every span of this many bins.
OFFER_BINS = 2


def judge_bursts(run: Run, check: str, wire: pd.DataFrame, rate_mbps: pd.Series | float, extra_bytes: int) -> Finding:
    """Judges, for each datagram, the interval that ends with it and has the most bytes above `rate_mbps`."""
    bytes_per_ns = rate_mbps * BYTES_PER_NS_PER_MBPS
    excess = (wire.wire_bytes - wire.time_ns.diff().fillna(0) * bytes_per_ns).cumsum()
    minimum = (excess - wire.wire_bytes).cummin()
    begin_ns = wire.time_ns.where(excess - wire.wire_bytes == minimum).ffill()
    # A stall compresses what was paced just before it into the interval after it.
    cases = wire.assign(burst_bytes=excess - minimum, begin_ns=begin_ns - BURST_NS, end_ns=wire.time_ns)
    return run.judge_misses(check, cases, (cases.burst_bytes - extra_bytes) / bytes_per_ns - BURST_NS)


def get_capacities(run: Run, session_id: int, times_ns: pd.Series) -> pd.Series:
    session = run.sessions.loc[session_id]
    capacities_mbps = pd.Series(float(session.capacity_mbps), index=times_ns.index)
    for event in run.list_events("set_link"):
        capacities_mbps[(times_ns >= event.begin_ns) & (event.group == session.group)] = event.capacity_mbps
    return capacities_mbps


def check_bursts(run: Run) -> Iterator[Finding]:
    wire = run.tables["wire"].join(run.sessions.group, on="session_id")
    for _, datagrams in wire.groupby("gateway"):
        yield judge_bursts(run, "3 gateway_burst", datagrams, run.uplink_mbps, 0)
    for session_id, datagrams in wire.groupby("session_id"):
        datagrams = datagrams[datagrams.frame_index.cummax() >= 0]
        capacities_mbps = get_capacities(run, session_id, datagrams.time_ns)
        is_steady = datagrams.time_ns > datagrams.time_ns.where(capacities_mbps.diff() != 0).ffill() + 3 * SECOND
        for _, flow in datagrams[is_steady].groupby("gateway"):
            yield judge_bursts(run, "3 flow_burst", flow, MAX_PACING_GAIN * capacities_mbps[flow.index], MAX_WIRE_BYTES)


def sum_by_bin(run: Run, rows: pd.DataFrame, time_column: str, value_column: str) -> pd.DataFrame:
    """Returns the sums of `value_column`, with one row per time bin and one column per session."""
    sums = rows.groupby([rows[time_column] // BIN_NS, "session_id"])[value_column].sum().unstack()
    bin_count = run.list_events("idle")[0].begin_ns // BIN_NS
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


def check_link_rates(run: Run) -> Iterator[Finding]:
    sent_bytes = sum_by_bin(run, run.tables["wire"], "time_ns", "wire_bytes").rolling(WINDOW_BINS).sum()
    for _, sessions in run.sessions.groupby("address"):
        link = sessions.iloc[0]
        cases = pd.DataFrame({"group": link.group, "sent_bytes": sent_bytes[sessions.index].sum(axis=1)})
        cases["end_ns"] = (cases.index + 1) * BIN_NS
        rates_mbps = get_capacities(run, link.name, cases.end_ns).clip(upper=link.policer_mbps or None)
        cases["sustained_bytes"] = rates_mbps * BYTES_PER_NS_PER_MBPS * SECOND
        excess_bins = (cases.sent_bytes > cases.sustained_bytes).groupby(rates_mbps.diff().ne(0).cumsum()).cumsum()
        bucket_bytes = 1000 * (link.policer_burst_kb if link.policer_mbps else link.shaper_burst_kb)
        is_within_limit = cases.sent_bytes <= MAX_PACING_GAIN * cases.sustained_bytes + bucket_bytes
        yield judge_cases("3 link_rate", cases, is_within_limit | (excess_bins <= 4 * WINDOW_BINS))


def find_served_bins(run: Run, gateway: int, wire: pd.DataFrame) -> pd.DataFrame:
    """Returns, for each bin and session, whether the session was streaming through `gateway` with no fault."""
    is_served = sum_by_bin(run, run.tables["captured"].query(f"gateway == {gateway}"), "capture_ns", "size_bytes") > 0
    # Recovery is staggered, so a session that has just arrived counts from the first frame that it is sent.
    has_sent = sum_by_bin(run, wire.query("frame_index >= 0"), "time_ns", "wire_bytes") > 0
    is_served &= has_sent.astype(float).where(has_sent | ~is_served).ffill() == 1
    is_served &= is_served.shift(1, fill_value=False) & is_served.shift(-1, fill_value=False)
    for event in run.tables["events"].query(f"gateway == {gateway}").itertuples():
        begin_bin, end_bin = event.begin_ns // BIN_NS, event.end_ns // BIN_NS
        if event.action == "slow_uplink":
            is_served.loc[begin_bin : begin_bin + 2 * WINDOW_BINS] = False
            is_served.loc[end_bin - 1 : end_bin + 5 * WINDOW_BINS] = False
        elif event.action in (*FAULTS, "stall") and event.end_ns - event.begin_ns > 40 * MILLISECOND:
            is_served.loc[begin_bin:end_bin] = False
    return is_served


def list_backlogged_windows(run: Run, gateway: int, wire: pd.DataFrame) -> pd.DataFrame:
    """Returns each window throughout which a session offered more than its momentary share of the uplink."""
    sent_bytes = sum_by_bin(run, wire, "time_ns", "wire_bytes").rolling(WINDOW_BINS).sum()
    expected_mbps = pd.Series(PACING_FRACTION * run.uplink_mbps, index=sent_bytes.index)
    shared_bytes = expected_mbps * BYTES_PER_NS_PER_MBPS * SECOND
    for event in run.list_events("slow_uplink"):
        if event.gateway == gateway:
            bins = slice(event.begin_ns // BIN_NS, event.end_ns // BIN_NS)
            expected_mbps[bins], shared_bytes[bins] = event.capacity_mbps, sent_bytes.sum(axis=1)[bins]
    offers = sum_by_bin(run, run.tables["captured"], "capture_ns", "size_bytes").rolling(OFFER_BINS, 1).mean()
    offers *= find_served_bins(run, gateway, wire)
    weights = run.sessions.weight
    levels = [
        compute_fair_level(rate_mbps * BIN_BYTES_PER_MBPS, demands, weights)
        for rate_mbps, demands in zip(expected_mbps, offers.to_numpy(), strict=True)
    ]
    backlogged_bin_counts = (offers > np.outer(levels, weights)).rolling(WINDOW_BINS).sum()
    is_backlogged = backlogged_bin_counts == WINDOW_BINS
    # The backlogged flows share what they sent. What the gateway sent too little or too much belongs to every flow in
    # proportion to the time for which it was backlogged.
    level = sent_bytes[is_backlogged].sum(axis=1) / (is_backlogged * weights).sum(axis=1)
    level += (shared_bytes - sent_bytes.sum(axis=1)) / (backlogged_bin_counts / WINDOW_BINS * weights).sum(axis=1)
    ratios = sent_bytes[is_backlogged].div(level, axis=0) / weights
    windows = ratios.rename_axis("bin").stack().reset_index(name="share_ratio")
    gateway_ratios = sent_bytes.sum(axis=1) / (expected_mbps * BYTES_PER_NS_PER_MBPS * SECOND)
    end_ns = (windows.bin + 1) * BIN_NS
    return windows.assign(
        gateway=gateway, gateway_ratio=windows.bin.map(gateway_ratios), begin_ns=end_ns - SECOND, end_ns=end_ns
    )


def check_fair_shares(run: Run) -> Iterator[Finding]:
    for gateway, wire in run.tables["wire"].groupby("gateway"):
        cases = list_backlogged_windows(run, gateway, wire)
        yield run.judge_misses("3 fair_share", cases, ((cases.share_ratio - 1).abs() - 0.1) * SECOND)
        cases = cases.drop_duplicates("bin")
        yield run.judge_misses("3 gateway_rate", cases, (0.9 - cases.gateway_ratio) * SECOND)


CHECKS = [check_bursts, check_link_rates, check_fair_shares]
