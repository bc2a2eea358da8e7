"""/metrics, `vuora status`, the alert rules and the dashboard, with a real Prometheus."""

import csv
import ctypes
import json
import re
import signal
import subprocess
import time
import urllib.parse

from fleet import allocate_address, is_listening, send_request
from host_stalls import wait_until_on_quiet_host
from lab import PROJECT_ROOT, run_program, run_vuora, wait_until
from live_session import load_library

ALERT_FILE = PROJECT_ROOT / "packaging/monitoring/alerts.yml"
DASHBOARD_FILE = PROJECT_ROOT / "packaging/monitoring/dashboard.json"
ACCOUNT = '=1+1 "a",\n<b>'


def read_metrics(gateway):
    lines = gateway.send_request("GET", "/metrics")[1].splitlines()
    return {line.split()[0]: float(line.split()[1]) for line in lines if not line.startswith("#")}


def test_metrics_status_and_ledger_agree(fleet, open_session):
    (gateway,) = fleet.start_gateways(1)
    idle_series = read_metrics(gateway).keys()
    session = open_session([gateway], tokens=gateway.run_command("token", "--session", 1, "--account", ACCOUNT))
    session.wait_for_frames(30)
    assert read_metrics(gateway)["vuora_active_sessions"] == gateway.run_command("status")["active_sessions"] == 1
    assert read_metrics(gateway).keys() == idle_series
    output = run_vuora("status", "--config", gateway.config_file, "--gateway", 0, "--format", "csv").stdout
    assert [row["account"] for row in csv.DictReader(output.splitlines(keepends=True))] == ["'" + ACCOUNT]

    session.close()
    wait_until(lambda: gateway.get_status()["sessions"] == [])
    wait_until(lambda: {row["record"] for row in gateway.run_command("ledger")} == {"complete"})
    metrics, status = read_metrics(gateway), gateway.run_command("status", "--gateway", 0)
    gateway.stop_process()
    (ledger,) = gateway.run_command("ledger", "--group-by", "gateway")
    assert ledger["sent_datagrams"] > session.shown_count
    assert metrics["vuora_shown_frames_total"] == status["shown_frames"] == session.shown_count
    assert ledger["shown_frames"] == session.shown_count
    kinds = ("video", "repair", "probe", "message", "channel")
    sent_bytes = {kind: ledger[f"sent_{kind}_bytes"] for kind in kinds}
    assert sent_bytes == {kind: metrics[f'vuora_sent_wire_bytes_total{{kind="{kind}"}}'] for kind in kinds}
    assert sum(sent_bytes.values()) == ledger["sent_bytes"]
    assert sent_bytes["video"] > 2_000 * session.shown_count and sent_bytes["message"] > 0
    for state in ("sent", "delivered", "recovered", "dropped", "in_flight", "discarded"):
        for metric, status_column, unit in (
            ("datagrams", "datagram_count", "datagrams"),
            ("wire_bytes", "wire_bytes", "bytes"),
        ):
            prefix = f'vuora_ledger_{metric}{{state="{state}"'
            metric_total = sum(value for name, value in metrics.items() if name.startswith(prefix))
            status_total = sum(row[status_column] for row in status["ledger"] if row["state"] == state)
            assert metric_total == status_total == ledger[f"{state}_{unit}"], (state, metric)


def test_session_status_names_the_bottleneck_now_and_in_the_history(fleet, open_session, host_stalls):
    (primary,) = fleet.start_gateways(1, uplink_mbps=10)
    gateway = fleet.add_gateway()  # It does not have the session.
    gateway.write_config([primary, gateway])
    gateway.start_process()
    session = open_session([primary], 1, frame_size=80_000)

    def get_bottlenecks():
        rows = gateway.run_command("status", "--session", 1, "--table", "history")
        return {(row["time"] == "now", row["bottleneck"]) for row in rows}

    def read_status_text():
        return run_vuora("status", "--config", gateway.config_file, "--session", 1).stdout

    wait_until_on_quiet_host(lambda: (True, "uplink_share") in get_bottlenecks())
    wait_until_on_quiet_host(lambda: "share of the gateway's uplink limits the picture" in read_status_text())
    session.wait_for_frames(30)

    def count_limited_seconds():
        rows = gateway.run_command("status", "--session", 1)["history"]
        return max(row.get("uplink_share_s", 0) for row in rows)

    # The first and last seconds can have another cause, and a minute is named after most of its seconds.
    wait_until_on_quiet_host(lambda: count_limited_seconds() >= 5)
    session.close()
    wait_until(lambda: "not active" in gateway.run_command("status", "--session", 1)["explanation"])
    wait_until(lambda: count_limited_seconds() >= 5)
    history = gateway.run_command("status", "--session", 1, "--minutes", 10)["history"]
    assert sum(row["shown_frames"] for row in history) == session.shown_count
    minute = max(history, key=lambda row: row["uplink_share_s"])
    cause_seconds = [value for name, value in minute.items() if name.endswith("_s") and "smooth" not in name]
    assert minute[f"{minute['bottleneck']}_s"] == max(cause_seconds)
    with host_stalls.require_quiet_host():  # Each stall adds seconds of `gateway_cpu`.
        assert (False, "uplink_share") in get_bottlenecks()


def test_status_and_metrics_count_the_audio_of_each_direction(fleet, open_session):
    (gateway,) = fleet.start_gateways(1)
    session = open_session([gateway], 1)
    session.wait_for_frames()

    def send_audio_until_counted(end, direction):
        assert load_library().vuora_send_audio(end.handle, b"voice", ctypes.c_size_t(5)) == 0
        return read_metrics(gateway)[f'vuora_audio_received_frames_total{{direction="{direction}"}}'] > 0

    wait_until(lambda: send_audio_until_counted(session.desktop, "downstream"))
    (status,) = gateway.call_api("GET", "/v1/gateways/local")["sessions"]
    assert (status["monitors"], status["audio_down_loss_percent"], status["audio_up_loss_percent"]) == (1, 0, None)
    assert status["audio_down_jitter_ms"] >= 0
    wait_until(lambda: send_audio_until_counted(session.client, "upstream"))


def test_gateway_that_keeps_stalling_is_degraded_in_status_and_metrics(fleet, open_session):
    (gateway,) = fleet.start_gateways(1)
    open_session([gateway], 1).wait_for_frames()
    for _ in range(8):
        gateway.process.send_signal(signal.SIGSTOP)
        time.sleep(0.4)
        gateway.process.send_signal(signal.SIGCONT)
        time.sleep(0.1)
    wait_until(lambda: read_metrics(gateway)['vuora_availability{state="degraded"}'] == 1)
    assert gateway.run_command("status")["degraded_gateways"] == 1


def test_status_names_the_zone_whose_loss_leaves_too_few_slots(fleet, etcd, open_session):
    settings = {"etcd_endpoints": etcd.urls}
    large = fleet.add_gateway(zone="east", max_sessions=4, **settings)
    small = fleet.add_gateway(zone="west", max_sessions=1, **settings)
    fleet.start_together([large, small])
    wait_until(lambda: len(large.get_member_ids()) == len(small.get_member_ids()) == 2)
    open_session([large], 1).wait_for_frames()
    assert large.run_command("status")["survives_zone_loss"] is True
    open_session([large], 2).wait_for_frames()
    assert large.run_command("status")["survives_zone_loss"] is False
    zones = large.run_command("status", "--table", "zones")
    assert [(row["zone"], row["missing_slots"]) for row in zones] == [("east", 1), ("west", 0)]
    assert read_metrics(large)['vuora_usable_slots{gateway_zone="east"}'] == 4
    assert sum(value for name, value in read_metrics(large).items() if name.startswith("vuora_dials_total")) >= 4


def test_promtool_accepts_the_metrics_and_every_referenced_metric_exists(fleet):
    (gateway,) = fleet.start_gateways(1)
    run_program("promtool", "check", "metrics", input=gateway.send_request("GET", "/metrics")[1])
    referenced_names = set(re.findall(r"vuora_\w+", ALERT_FILE.read_text() + DASHBOARD_FILE.read_text()))
    assert referenced_names <= {series.split("{")[0] for series in read_metrics(gateway)}


def test_each_alert_fires_on_its_fault_and_no_other(fleet, tmp_path):
    (gateway,) = fleet.start_gateways(1)
    increasing = "0+10000000x30"
    healthy = {series: f"{value:f}+0x30" for series, value in read_metrics(gateway).items()}
    healthy |= {'up{job="vuora"}': "1+0x30", "vuora_fleet_members": "2+0x30"}
    healthy |= {"vuora_shown_frames_total": increasing, "vuora_received_frames_total": increasing}
    faults = {
        "VuoraFramesLost": {'vuora_lost_frames_total{reason="late"}': increasing},
        "VuoraFrameLossUnexplained": {'vuora_lost_frames_total{reason="unknown"}': "0+1x30"},
        "VuoraQueueDeadlineExceeded": {"vuora_queue_delay_seconds_count": increasing},
        "VuoraFramesExpiring": {'vuora_discarded_frames_total{reason="deadline_expired"}': increasing},
        "VuoraDebtForgiven": {"vuora_forgiven_debt_bytes_total": increasing},
        "VuoraFairShareLow": {"vuora_fair_share_bytes_per_second": "499000+0x30"},
        "VuoraLedgerDiskFailing": {"vuora_ledger_disk_errors_total": increasing},
        "VuoraLedgerLogCorrupt": {"vuora_ledger_corrupt_segments_total": "1+0x30"},
        "VuoraResumeSlow": {"vuora_slow_resumes_total": increasing},
        "VuoraGatewayDown": {'up{job="vuora"}': "0+0x30"},
        "VuoraZoneLossNotSurvived": {
            "vuora_active_sessions": "1001+0x30",
            'vuora_usable_slots{gateway_zone="east"}': "2000+0x30",
        },
        "VuoraDialsRefused": {'vuora_dials_total{purpose="login",result="busy"}': increasing},
        "VuoraGatewayDegraded": {'vuora_availability{state="degraded"}': "0+0x17 1 0+0x11"},
        "VuoraUplinkReduced": {"vuora_uplink_effective_bytes_per_second": "12500000+0x30"},
        "VuoraStandbyMissing": {"vuora_sessions_without_standby": "1+0x30"},
        "VuoraArchiveBacklog": {"vuora_archive_backlog_seconds": "0+60x30"},
        "VuoraDirectoryDisconnected": {"vuora_directory_connected": "0+0x30"},
        "VuoraPolicyMissing": {"vuora_policy_synchronized": "0+0x30"},
        "VuoraPolicyStale": {"vuora_policy_reconciliation_age_seconds": "0+60x30"},
    }
    assert set(faults) == set(re.findall(r"alert: (\w+)", ALERT_FILE.read_text()))
    assert ALERT_FILE.read_text().count(" action: ") == len(faults)
    tests = [
        {
            "interval": "1m",
            "input_series": [{"series": series, "values": values} for series, values in (healthy | fault).items()],
            "promql_expr_test": [
                {
                    "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                    "eval_time": "20m",
                    "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1}],
                }
            ],
        }
        for name, fault in faults.items()
    ]
    (tmp_path / "tests.yml").write_text(json.dumps({"rule_files": [str(ALERT_FILE)], "tests": tests}))
    run_program("promtool", "check", "rules", ALERT_FILE)
    run_program("promtool", "test", "rules", tmp_path / "tests.yml")


def test_prometheus_scrapes_a_gateway_and_every_dashboard_query_has_data(fleet, tmp_path):
    (gateway,) = fleet.start_gateways(1, metrics_bind=allocate_address())
    job = {"job_name": "vuora", "static_configs": [{"targets": [gateway.settings["metrics_bind"]]}]}
    config = {"global": {"scrape_interval": "500ms"}, "rule_files": [str(ALERT_FILE)], "scrape_configs": [job]}
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    address = allocate_address()

    def has_data(expression):
        expression = expression.replace("$instance", ".*").replace("$__rate_interval", "1m")
        status_code, text = send_request(address, "GET", "/api/v1/query?query=" + urllib.parse.quote(expression))
        assert status_code in (200, 503), text
        return status_code == 200 and json.loads(text)["data"]["result"]

    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={address}"]
    with subprocess.Popen(["prometheus", *options], cwd=tmp_path, stderr=subprocess.DEVNULL) as prometheus:
        try:
            wait_until(lambda: is_listening(address) and has_data("up == 1"))
            panels = json.loads(DASHBOARD_FILE.read_text())["panels"]
            wait_until(lambda: all(has_data(target["expr"]) for panel in panels for target in panel["targets"]))
        finally:
            prometheus.kill()
