"""The files of earlier releases, from record_fixture.py, open whole."""

import json
import lzma
import shutil
import tempfile
import time
from pathlib import Path

import pytest

from lab import PROJECT_ROOT, query_ledger, run_program, wait_until


@pytest.fixture(params=sorted(path.name for path in (PROJECT_ROOT / "tests/fixtures").glob("fleet-*")))
def expected(request, fleet):
    """Copies the files to the fleet's directory, and returns what their own release read from them."""
    shutil.copytree(PROJECT_ROOT / "tests/fixtures" / request.param, fleet.directory, dirs_exist_ok=True)
    (fleet.directory / "cluster.key").chmod(0o600)
    return json.loads((fleet.directory / "expected.json").read_text())


def assert_ledger(expected, *sources):
    columns = expected["ledger"][0]
    assert [{column: row[column] for column in columns} for row in query_ledger(*sources)] == expected["ledger"]


def assert_policy(expected, gateway):
    assert [key["key_id"] for key in gateway.run_command("key", "list")] == expected["key_ids"]
    assert gateway.send_request("POST", "/v1/tokens", '{"session_id": 7}')[0] == 403


def test_logs_slots_policy_tables_and_sqlite_archive_of_a_crashed_fleet(fleet, expected):
    data_directories = sorted(fleet.directory.glob("gateway-*"))
    assert "may_lack_tail" in {row["record"] for row in query_ledger("--data-directory", *data_directories)}
    for directory in data_directories:
        with tempfile.NamedTemporaryFile(dir="/dev/shm", prefix="vuora-ledger-", delete=False) as slots:
            slots.write(lzma.decompress((directory / "slots.xz").read_bytes()))
        (directory / "ledger/slots").symlink_to(slots.name)
    assert_ledger(expected, "--data-directory", *data_directories)

    for gateway in fleet.start_gateways(2):
        assert_policy(expected, gateway)
        gateway.stop_process()
    assert_ledger(expected, "--data-directory", *data_directories)
    assert_ledger(expected, "--archive", fleet.directory / "archive.sqlite")


def test_postgres_archive_restores_a_wiped_gateway(postgres, fleet, expected):
    dump = lzma.decompress((fleet.directory / "archive.sql.xz").read_bytes()).decode()
    run_program("psql", "--set=ON_ERROR_STOP=1", postgres.urls[0], input=dump)
    shutil.rmtree(fleet.directory / "gateway-0")
    (gateway,) = fleet.start_gateways(1, archive=postgres.urls[0])
    if "policy_log" in dump:
        gateway.run_command("policy", "accept")  # The restored log also names gateway 1, which does not return.
    assert_policy(expected, gateway)
    assert_ledger(expected, "--archive", postgres.urls[0])


def test_policy_tables_of_three_hosts_import_whole_and_their_tokens_keep_their_meaning(postgres, fleet):
    """Each host had an SQLite archive, and gateway 0 died before the revocation and the rotation."""
    shutil.copytree(PROJECT_ROOT / "tests/fixtures/policy-0.3.0", fleet.directory, dirs_exist_ok=True)
    (fleet.directory / "cluster.key").chmod(0o600)
    recorded = json.loads((fleet.directory / "expected.json").read_text())
    gateways = [fleet.add_gateway(archive=postgres.urls[0]) for _ in range(3)]
    for gateway in gateways:
        gateway.environment = {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME": f"{recorded['time_s'] - time.time():+.0f}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
        gateway.write_config(gateways)
    outdated = gateways[0]

    def renew_token(name):
        body = json.dumps({"token": recorded["tokens"][name]["token"]})
        reply = json.loads(outdated.send_request("POST", "/v1/tokens/renew", body)[1])
        return reply.get("error") or reply["weight"]

    outdated.start_process()
    assert not outdated.is_serving()
    for gateway in gateways[1:]:
        gateway.start_process()
    wait_until(outdated.is_serving)
    assert outdated.get_status()["policy_entries"] == recorded["policy_entries"]
    for name, token in recorded["tokens"].items():
        assert renew_token(name) == token["renewal"], name

    outdated.call_api("POST", "/v1/sessions/2/end")
    outdated.call_api("POST", "/v1/sessions/3/weight", weight=7)
    outdated.stop_process()
    outdated.start_process()
    assert (renew_token("after_end"), renew_token("after_weight")) == ("token is refused: session_ended", 7)
