"""The files of earlier releases, from record_fixture.py, open whole."""

import json
import lzma
import shutil
import tempfile

import pytest

from lab import PROJECT_ROOT, query_ledger, run_program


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
    assert_policy(expected, gateway)
    assert_ledger(expected, "--archive", postgres.urls[0])
