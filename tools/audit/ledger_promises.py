"""Promise 4: the ledger and the metrics against the kernel's counts and the clients' records."""

from collections.abc import Iterator

import pandas as pd

from records import COUNTS, MILLISECOND, Finding, Run, judge_cases

FLOW_KEY = ["session_id", "gateway"]
# The most that one segmented send holds for one flow.
SEND_CALL_LIMIT = {"datagram_count": 64, "wire_bytes": 65535 + 64 * 66}
HOST_LOSS_TAIL_NS = 100 * MILLISECOND
MIN_WIRE_BYTES = 101
# From docs/access-links.md.
CHALLENGE_WIRE_BYTES = MIN_WIRE_BYTES + 8
MAX_CHALLENGES_PER_DATAGRAM = 3
DROP_CAUSES = ["network_loss", "client_socket_overflow", "unknown"]


def sum_states(ledger: pd.DataFrame, *states: str) -> pd.DataFrame:
    return ledger[FLOW_KEY].assign(
        datagram_count=sum(ledger[f"{state}_datagrams"] for state in states),
        wire_bytes=sum(ledger[f"{state}_bytes"] for state in states),
    )


def sum_sources(key: list[str], **sources: pd.DataFrame) -> pd.DataFrame:
    return (
        pd.concat({name: rows.groupby(key)[COUNTS].sum() for name, rows in sources.items()}, axis=1)
        .fillna(0)
        .astype(int)
    )


def count_link_traffic(run: Run, **flow_tables: pd.DataFrame) -> pd.DataFrame:
    """Returns nftables' UDP counts, and the sums of `flow_tables`, for each access link and gateway."""
    sources = {name: run.tables[name].query("protocol == 'udp'") for name in ("kernel_sent", "kernel_received")}
    sources |= {name: rows.join(run.sessions.address, on="session_id") for name, rows in flow_tables.items()}
    return sum_sources(["address", "gateway"], **sources)


def count_tunnelled_traffic(run: Run) -> pd.DataFrame:
    """Returns upper bounds. If a flow's capture shows a tunnelled datagram, they are nftables' TCP counts. Otherwise,
    they are the path challenges that answer the client's tunnelled datagrams, which a cut holds in the TCP socket."""
    streams = run.tables["kernel_sent"].query("protocol == 'tcp'").merge(run.tables["tunnels"])
    streams = streams.assign(datagram_count=streams.wire_bytes // MIN_WIRE_BYTES)
    challenges = run.tables["tunnel_arrivals"].query("arrival_count > 0")
    challenge_counts = challenges.arrival_count * MAX_CHALLENGES_PER_DATAGRAM
    challenges = challenges.assign(datagram_count=challenge_counts, wire_bytes=challenge_counts * CHALLENGE_WIRE_BYTES)
    flows = pd.concat([streams, challenges]).drop_duplicates(["address", "gateway"])
    return flows.merge(run.tables["sessions"][["session_id", "address"]])[[*FLOW_KEY, *COUNTS]]


def check_balance(run: Run) -> Iterator[Finding]:
    ledger = run.ledger
    cases = ledger.filter(regex="^(session_id|epoch|gateway|record|(in_flight|[a-z]+)_(datagrams|bytes|frames))$")
    settled = sum_states(ledger, "delivered", "recovered", *(f"dropped_{cause}" for cause in DROP_CAUSES))
    yield judge_cases("4 ledger_balance", cases, (sum_states(ledger, "sent") == settled).all(axis=1))
    yield judge_cases("4 ledger_closed", cases, (ledger.record != "open") & (ledger.in_flight_datagrams == 0))
    answers = run.tables["ledgers"][[*cases.columns, "source"]]
    source_counts = answers.groupby(list(cases.columns)).source.transform("nunique")
    yield judge_cases("4 ledger_agreement", answers, source_counts == answers.source.nunique())


def check_sent_counts(run: Run) -> Iterator[Finding]:
    wire = run.tables["wire"]
    incomplete = run.ledger.query("record == 'may_lack_tail'")[FLOW_KEY].drop_duplicates()
    doubts = [wire.head(0)]
    for fault in run.list_events("kill", "host_loss"):
        doubts.append(incomplete[incomplete.gateway == fault.gateway].assign(**SEND_CALL_LIMIT))
        if fault.action == "host_loss":
            is_in_tail = (wire.time_ns - fault.begin_ns).abs() <= HOST_LOSS_TAIL_NS
            doubts[-1] = wire[is_in_tail & (wire.gateway == fault.gateway)].merge(incomplete)
    flows = sum_sources(
        FLOW_KEY,
        wire=wire,
        sent=sum_states(run.ledger, "sent"),
        doubt=pd.concat(doubts),
        tunnelled=count_tunnelled_traffic(run),
    )
    missing = flows.wire - flows.sent
    yield judge_cases("4 ledger_sent", flows, ((missing >= -flows.tunnelled) & (missing <= flows.doubt)).all(axis=1))

    metrics = run.tables["metrics"]
    since_start = wire[wire.time_ns > wire.gateway.map(metrics.set_index("gateway").start_ns)]
    cases = sum_sources(["gateway"], wire=since_start, sent=metrics, tunnelled=count_tunnelled_traffic(run))
    yield judge_cases(
        "4 metrics_sent", cases, ((cases.sent >= cases.wire) & (cases.sent <= cases.wire + cases.tunnelled)).all(axis=1)
    )


def check_delivered_counts(run: Run) -> Iterator[Finding]:
    ledger = run.ledger
    # A client has read whatever arrived just before a frame that it showed. Only its kill can lose that count.
    shown = run.shown[~run.shown.group.isin([event.group for event in run.list_events("client_restart")])]
    next_frames = pd.merge_asof(
        run.tables["wire"],
        shown[[*FLOW_KEY, "capture_ns"]].dropna().astype(int).sort_values("capture_ns"),
        by=FLOW_KEY,
        left_on="time_ns",
        right_on="capture_ns",
        direction="forward",
        tolerance=100 * MILLISECOND,
    )
    links = count_link_traffic(
        run,
        read_or_dropped=next_frames.dropna(subset="capture_ns"),
        captured=run.tables["wire"],
        tunnelled=count_tunnelled_traffic(run),
        arrived=sum_states(ledger, "delivered", "dropped_client_socket_overflow", "recovered_client_socket_overflow"),
        network_loss=sum_states(ledger, "dropped_network_loss", "recovered_network_loss"),
    )
    yield judge_cases("4 capture_complete", links, (links.captured == links.kernel_sent).all(axis=1))
    yield judge_cases(
        "4 ledger_delivered", links, (links.arrived <= links.kernel_received + links.tunnelled).all(axis=1)
    )
    dropped = links.kernel_sent - links.kernel_received
    yield judge_cases("4 ledger_settled", links, (links.arrived >= links.read_or_dropped - dropped).all(axis=1))
    yield judge_cases("4 ledger_network_loss", links, (links.network_loss <= dropped + links.tunnelled).all(axis=1))


def check_frame_counts(run: Run) -> Iterator[Finding]:
    outcomes = run.frames.assign(shown_frames=run.frames.outcome == "shown", lost_frames=run.frames.outcome != "shown")
    # A client reports these counts once a second.
    intervals = outcomes.assign(begin_ns=outcomes.time_ns, end_ns=outcomes.time_ns + 1100 * MILLISECOND)
    is_declared = outcomes.session_id.isin(run.ledger.query("frame_record == 'may_lack_tail'").session_id)
    certain = outcomes[~(run.find_overlaps(intervals, ("client_restart",), 0) & is_declared)]
    sources = {"reported": run.ledger, "recorded": outcomes, "certain": certain}
    columns = ["shown_frames", "lost_frames"]
    cases = pd.concat(
        {name: rows.groupby("session_id")[columns].sum() for name, rows in sources.items()}, axis=1
    ).fillna(0)
    yield judge_cases(
        "4 ledger_frames", cases, ((cases.certain <= cases.reported) & (cases.reported <= cases.recorded)).all(axis=1)
    )


CHECKS = [check_balance, check_sent_counts, check_delivered_counts, check_frame_counts]
