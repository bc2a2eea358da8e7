"""The ledger with real processes: `vuora ledger`, wiped copies, service outages, and the kernel's own count."""

import csv
import json
import os
import shutil
import subprocess
import sys
import tomllib
from collections import Counter

import pytest

from lab import PROJECT_ROOT, VUORA_BINARY, ScenarioRun, query_ledger, query_run_archive, run_vuora

STATES = ("sent", "delivered", "recovered", "dropped", "in_flight", "discarded")
ETHERNET_OVERHEAD_BYTES = 38
IP_AND_UDP_HEADER_BYTES = 28

LOSSY_SCENARIO = f"""
duration_s = 3
warmup_s = 1
cluster = {{ gateway_count = 2, uplink_mbps = 200 }}
[[groups]]
name = "designers"
session_count = 4
trace = "{PROJECT_ROOT}/data/traces/designer.csv"
max_mbps = 4
cursor_hz = 30
link = {{ loss_percent = 2 }}
"""

# Clients try the TCP tunnel when UDP is silent, which a stall of the host can also cause.
UDP_OUTAGE_EVENTS = """
[[events]]
at_s = 0.9
action = "set_link"
group = "designers"
block_udp = true
[[events]]
at_s = 1.5
action = "set_link"
group = "designers"
block_udp = false
"""

FLEET_SCENARIO = """
duration_s = 10
warmup_s = 1
cluster = { gateway_count = 4, uplink_mbps = 100, services = "external" }
groups = [
  { name = "closed", session_count = 3, trace = "traces/office.csv", gateway = 0, stop_s = 1.5 },
  { name = "open", session_count = 4, trace = "traces/office.csv", gateway = 0 },
  { name = "late", session_count = 2, trace = "traces/office.csv", start_s = 4 },
]
"""

# The ports of a namespace's first `vuora run` get their counters in advance: on the packet path, the kernel allocates
# a counter atomically, and does not count the packet if that fails.
NFTABLES_RULES = f"""
table ip ledger {{
  set source_ports {{ type inet_service; counter; elements = {{ {", ".join(map(str, range(10_240, 10_304)))} }}; }}
  chain input {{ type filter hook input priority 0; udp sport @source_ports; }}
}}
"""

# With gso_max_segs 1, the kernel splits each segmented send before nftables counts it.
COUNTED_RUN_SCRIPT = """
ip link set lo up gso_max_segs 1
nft --file rules.nft
"$@" run scenario.toml --output output >&2 || test -f output/summary.json
nft --json list set ip ledger source_ports
"""

ENABLE_TLS_SCRIPT = """
openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=127.0.0.1 -keyout server.key -out server.crt
chown --reference . server.key
echo "ssl = on" >> postgresql.conf
"""


def list_data_directories(run):
    return sorted(path.parent for path in run.output_directory.glob("nodes/gateway-*/ledger"))


def sum_by_session(rows, column):
    totals = Counter()
    for row in rows:
        totals[row["session_id"]] += row[column]
    return totals


def assert_ledger_promise(run):
    clauses = [clause for clause in run.summary["clauses"] if clause["promise"] == 4]
    assert sum(clause["judged"] for clause in clauses) > 0
    assert [clause for clause in clauses if clause["violations"]] == []


def assert_archive_equals_logs(run):
    archive_rows = query_run_archive(run.output_directory)
    assert archive_rows == query_ledger("--data-directory", *list_data_directories(run))


@pytest.fixture(scope="module")
def lossy_run(tmp_path_factory):
    return ScenarioRun(tmp_path_factory.mktemp("ledger") / "run", LOSSY_SCENARIO).wait_for_results()


@pytest.fixture
def archive(lossy_run):
    return lossy_run.output_directory / "nodes/archive.sqlite"


def test_archive_logs_and_relay_agree(lossy_run, archive):
    rows = query_ledger("--archive", archive)
    assert rows == query_ledger("--data-directory", *list_data_directories(lossy_run))
    assert rows == query_ledger("--config", archive.parent / "gateway-0.toml")
    assert sum_by_session(rows, "sent_bytes") == sum_by_session(lossy_run.read_table("wire"), "wire_bytes")
    assert sum(row["recovered_network_loss_datagrams"] for row in rows) > 0


def test_history_adds_up_to_the_ledger_table_and_the_frame_outcomes(lossy_run, archive):
    minutes = query_ledger("--archive", archive, "--history")
    ledger_rows = lossy_run.read_table("ledger")
    for state in STATES:
        expected_bytes = sum_by_session([row for row in ledger_rows if row["state"] == state], "wire_bytes")
        assert sum_by_session(minutes, f"{state}_bytes") == expected_bytes
    outcome_counts = Counter(row["outcome"] for row in lossy_run.read_table("outcomes"))
    assert sum(row["shown_frames"] for row in minutes) == outcome_counts["shown"] > 0
    assert sum(row["lost_frames"] for row in minutes) == outcome_counts["lost"]
    assert sum(row["moves_session_start"] for row in minutes) == 4
    columns = list(minutes[0])
    added_columns = columns[columns.index("frame_record") + 1 :]
    assert added_columns[:2] == ["bottleneck_seconds_desktop_link", "moves_count"]
    assert added_columns[-1] == "reroutes"


def test_filters_and_formats(archive):
    all_rows = query_ledger("--archive", archive)
    session_id = all_rows[-1]["session_id"]
    expected_rows = [row for row in all_rows if row["session_id"] == session_id]
    arguments = ("ledger", "--archive", archive, "--session", session_id, "--from", "2020-01-01T00:00+02:00")
    csv_rows = csv.DictReader(run_vuora(*arguments, "--format", "csv").stdout.splitlines())
    assert list(csv_rows) == [{key: str(value) for key, value in row.items()} for row in expected_rows]
    assert "session_start=1" in run_vuora(*arguments).stdout
    assert query_ledger("--archive", archive, "--gateway", 1) == [row for row in all_rows if row["gateway"] == 1]
    assert query_ledger("--archive", archive, "--to", "2020-01-01") == []
    assert query_ledger("--archive", archive, "--account", "' OR ''='") == []


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (("--from", "2027-02-30"), "--from must be a time"),
        (("--from", "2027-02-02", "--to", "2027-02-01"), "earlier than --to"),
        (("--group-by", "color"), "color"),
        (("--data-directory", "missing"), "not a gateway's data directory"),
    ],
)
def test_bad_input_is_refused(archive, arguments, expected_message):
    result = run_vuora("ledger", "--archive", archive, *arguments, check=False)
    assert result.returncode == 2
    assert expected_message in result.stderr


def test_damaged_log_is_reported(lossy_run, tmp_path):
    shutil.copytree(list_data_directories(lossy_run)[0] / "ledger", tmp_path / "ledger")
    segment = next(tmp_path.glob("ledger/history-*"))
    segment.write_bytes(segment.read_bytes()[:-1])
    result = run_vuora("ledger", "--data-directory", tmp_path, "--format", "json", check=False)
    assert result.returncode == 3
    assert segment.name in result.stderr
    assert json.loads(result.stdout)


@pytest.mark.parametrize(("version", "expected_records"), [(1, {"may_lack_tail"}), (2, {"complete", "may_lack_tail"})])
def test_fixture_keeps_its_meaning(version, expected_records, tmp_path):
    fixture = shutil.copytree(PROJECT_ROOT / f"tests/fixtures/ledger-v{version}", tmp_path / "fixture")
    expected_rows = list(csv.DictReader((fixture / "history.csv").read_text().splitlines()))
    logs = ("--data-directory", *fixture.glob("gateway-*"))
    rows = query_ledger("--history", *logs)
    assert [{column: str(row[column]) for column in expected_rows[0]} for row in rows] == expected_rows
    archive_rows = query_ledger("--archive", fixture / "archive.sqlite")
    assert sum_by_session(archive_rows, "sent_bytes") == sum_by_session(rows, "sent_bytes")
    assert {row["record"] for row in archive_rows if row["gateway"] == 0} == expected_records
    assert query_ledger("--archive", fixture / "archive.sqlite", "--history", *logs) == rows


def test_postgres_requires_verified_tls_except_on_the_standard_loopback_names(postgres, monkeypatch, tmp_path):
    uri = postgres.urls[0].replace("sslmode=disable&", "")
    assert "no ledger tables" in run_vuora("ledger", "--archive", uri, check=False).stderr
    monkeypatch.setenv("PGHOST", "127.0.0.1")
    uri = uri.replace("127.0.0.1", "")
    assert "SSL was required" in run_vuora("ledger", "--archive", uri, check=False).stderr

    data_directory = tmp_path / "postgres-service/postgres/data"
    subprocess.run(["sh", "-ec", ENABLE_TLS_SCRIPT], cwd=data_directory, check=True)
    postgres.apply_action("stop")
    postgres.apply_action("start")
    assert "certificate" in run_vuora("ledger", "--archive", uri, check=False).stderr
    uri += f"&sslrootcert={data_directory}/server.crt"
    assert "no ledger tables" in run_vuora("ledger", "--archive", uri, check=False).stderr


def test_closed_records_survive_a_wiped_gateway_and_then_a_wiped_archive(run_scenario):
    run = run_scenario(f"""{FLEET_SCENARIO}
events = [
  {{ at_s = 3.5, action = "kill_gateway", gateway = 0, silent = true }},
  {{ at_s = 4, action = "start_gateway", gateway = 0, wipe = true }},
  {{ at_s = 7, action = "stop_service", service = "archive", duration_s = 0.5, wipe = true }},
]""")
    assert_ledger_promise(run)
    wire_bytes = sum_by_session(run.read_table("wire"), "wire_bytes")
    sent_bytes = sum_by_session(query_ledger("--data-directory", *list_data_directories(run)), "sent_bytes")
    closed_ids = [row["session_id"] for row in run.read_table("sessions") if row["group"] == "closed"]
    assert [sent_bytes[session_id] - wire_bytes[session_id] for session_id in closed_ids] == [0, 0, 0]
    assert_archive_equals_logs(run)


def test_archive_is_complete_after_an_outage_of_both_services_with_a_gateway_kill(run_scenario):
    run = run_scenario(f"""{FLEET_SCENARIO}
events = [
  {{ at_s = 1, action = "stop_service", service = "archive", duration_s = 6 }},
  {{ at_s = 1, action = "stop_service", service = "directory", duration_s = 6 }},
  {{ at_s = 3, action = "kill_gateway", gateway = 0 }},
  {{ at_s = 6, action = "start_gateway", gateway = 0 }},
]""")
    assert_ledger_promise(run)
    outage_frames = [row for row in run.read_table("outcomes") if 4e9 < row["time_ns"] < 7e9]
    assert len({row["session_id"] for row in outage_frames if row["outcome"] == "shown"}) == 6
    assert_archive_equals_logs(run)


@pytest.mark.parametrize("events", ["", UDP_OUTAGE_EVENTS], ids=["udp", "udp_outage"])
def test_sent_equals_the_nftables_counters_and_the_captured_tunnels(tmp_path, events):
    unshare = ["unshare", "--net"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("this user cannot create a network namespace")
    (tmp_path / "rules.nft").write_text(NFTABLES_RULES)
    (tmp_path / "scenario.toml").write_text(LOSSY_SCENARIO + events)
    capture_command = [sys.executable, PROJECT_ROOT / "tests/process/tunnel_capture.py", "tunnels.json"]
    listing = subprocess.check_output(
        [*unshare, "sh", "-ec", COUNTED_RUN_SCRIPT, "sh", *capture_command, VUORA_BINARY.resolve()],
        cwd=tmp_path,
        env=os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"},
        timeout=120,
    )
    elements = json.loads(listing)["nftables"][1]["set"]["elem"]
    counters = {element["elem"]["val"]: element["elem"]["counter"] for element in elements}
    tunnels = json.loads((tmp_path / "tunnels.json").read_text())
    nodes_directory = tmp_path / "output/nodes"
    rows = query_ledger("--archive", nodes_directory / "archive.sqlite", "--group-by", "gateway")
    assert len(rows) == 2
    for row in rows:
        config = tomllib.loads((nodes_directory / f"gateway-{row['gateway']}.toml").read_text())
        port = config["client_bind"].rpartition(":")[2]
        counter = counters[int(port)]
        tunnelled_sizes = tunnels.get(port, [])
        datagram_count = counter["packets"] + len(tunnelled_sizes)
        ip_bytes = counter["bytes"] + sum(size + IP_AND_UDP_HEADER_BYTES for size in tunnelled_sizes)
        assert row["sent_datagrams"] == datagram_count
        assert row["sent_bytes"] == ip_bytes + ETHERNET_OVERHEAD_BYTES * datagram_count
