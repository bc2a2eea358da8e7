"""Promise 4: the ledger against itself and against the relay's counts."""

from collections.abc import Iterator

import pandas as pd

from records import COUNTS, KILL_DELAY_NS, MILLISECOND, Finding, Run, judge_cases

FLOW_KEY = ["session_id", "gateway"]
# The most that one segmented send holds for one flow.
SEND_CALL_LIMIT = pd.Series({"datagram_count": 64, "wire_bytes": 65535 + 64 * 66})


def check_balance(run: Run) -> Iterator[Finding]:
    ledger = run.tables["ledger"]
    signs = ledger.state.map({"sent": -1, "delivered": 1, "recovered": 1, "dropped": 1, "in_flight": 1, "discarded": 0})
    has_cause = ledger.cause.notna() | ~ledger.state.isin(["dropped", "discarded"])
    is_closed = (ledger.state != "in_flight") | (ledger[COUNTS] == 0).all(axis=1)
    yield judge_cases(
        "4 ledger_rows", ledger, signs.notna() & has_cause & is_closed & (ledger[COUNTS] >= 0).all(axis=1)
    )
    balances = ledger[COUNTS].mul(signs, axis=0).groupby([ledger.session_id, ledger.epoch]).sum()
    yield judge_cases("4 ledger_balance", balances, (balances == 0).all(axis=1))


def check_against_relay(run: Run) -> Iterator[Finding]:
    ledger, wire = run.tables["ledger"], run.tables["wire"]
    kills = run.list_events("kill_gateway")
    is_in_lost_tail = pd.Series(False, index=wire.index)
    for kill in kills:
        if run.list_events("start_gateway", gateway=kill["gateway"], wipe=True):
            is_recent = (wire.time_ns - kill["time_ns"]).between(-100 * MILLISECOND, KILL_DELAY_NS)
            is_in_lost_tail |= (wire.gateway == kill["gateway"]) & is_recent
    sources = {
        "wire": wire,
        "lost_tail": wire[is_in_lost_tail],
        "relay_drops": run.tables["relay_drops"],
        "sent": ledger.query("state == 'sent'"),
        "delivered": ledger.query("state == 'delivered'"),
        "network_loss": ledger.query("cause == 'network_loss'"),
    }
    flows = pd.concat({name: rows.groupby(FLOW_KEY)[COUNTS].sum() for name, rows in sources.items()}, axis=1).fillna(0)
    kill_counts = [sum(kill["gateway"] == gateway for kill in kills) for _, gateway in flows.index]
    in_doubt = pd.DataFrame([SEND_CALL_LIMIT * count for count in kill_counts], index=flows.index)
    missing = flows.wire - flows.sent
    yield judge_cases(
        "4 ledger_sent", flows, ((missing >= -in_doubt) & (missing <= in_doubt + flows.lost_tail)).all(axis=1)
    )
    yield judge_cases("4 ledger_delivered", flows, (flows.delivered <= flows.wire - flows.relay_drops).all(axis=1))
    yield judge_cases("4 ledger_network_loss", flows, (flows.network_loss <= flows.relay_drops).all(axis=1))

    # A running client has received, and so settles, whatever the relay forwarded just before a frame that it showed.
    next_frames = pd.merge_asof(
        wire.sort_values("time_ns"),
        run.shown[[*FLOW_KEY, "capture_ns"]].astype(int).sort_values("capture_ns"),
        by=FLOW_KEY,
        left_on="time_ns",
        right_on="capture_ns",
        direction="forward",
        tolerance=250 * MILLISECOND,
    )
    unconfirmed = next_frames[next_frames.capture_ns.isna()].groupby(FLOW_KEY)[COUNTS].sum()
    received = (flows.wire - flows.relay_drops).sub(unconfirmed, fill_value=0).reindex(flows.index)
    interrupted = [event["group"] for event in run.list_events("pause_clients", "restart_clients")]
    is_running = ~flows.index.get_level_values("session_id").map(run.sessions.group).isin(interrupted)
    yield judge_cases("4 ledger_settled", flows[is_running], (flows.delivered >= received).all(axis=1)[is_running])


CHECKS = [check_balance, check_against_relay]
