"""Archives as operators deploy them: a shared SQLite file, and PostgreSQL behind PgBouncer."""

import os
import signal
import subprocess
import urllib.parse

import pytest

from fleet import allocate_address, is_listening
from lab import query_ledger, run_program, run_vuora, wait_until

RECORD_COMMIT_SETTINGS_SQL = """
CREATE TABLE commits (table_name TEXT, settings TEXT);
CREATE FUNCTION record_commit() RETURNS TRIGGER LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO commits VALUES (TG_TABLE_NAME,
    current_setting('synchronous_commit') || '|' || current_setting('idle_in_transaction_session_timeout'));
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT OR UPDATE ON ledger_connections
  INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_commit();
CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT OR UPDATE ON policy_head
  INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_commit();
"""


def test_ledger_of_a_wiped_host_includes_what_the_other_hosts_hold(fleet, open_session):
    gateways = fleet.start_gateways(3)
    session = open_session(gateways, 1)
    session.wait_for_frames(30)
    wiped = gateways[session.desktop.gateway_id]
    sent_bytes = wiped.run_command("status", "--session", 1)["sent_wire_bytes"]
    session.wait_for_frames(10)
    wiped.stop_process(signal.SIGKILL)
    wiped.wipe_data()
    others = [gateway for gateway in gateways if gateway is not wiped]
    query = ("--gateway", wiped.gateway_id, "--group-by", "gateway")
    logs = ("--data-directory", *(gateway.data_directory for gateway in others))
    wait_until(lambda: sum(row["sent_bytes"] for row in query_ledger(*query, *logs)) >= sent_bytes)
    session.close()
    wiped.start_process()
    assert wiped.run_command("ledger", *query) == query_ledger(*query, *logs)

    others[0].stop_process(signal.SIGKILL)
    result = run_vuora("ledger", "--config", wiped.config_file, *query, check=False)
    assert (result.returncode, result.stdout) == (3, "")
    assert f"lack the records of gateway {others[0].gateway_id} (" in result.stderr


def test_ledger_names_a_host_that_has_left_etcd(etcd, fleet):
    local, departed = fleet.start_gateways(2, etcd_endpoints=etcd.urls)
    wait_until(lambda: local.get_member_ids() == [0, 1])
    departed.stop_process(signal.SIGKILL)
    wait_until(lambda: local.get_member_ids() == [0])
    assert "lack the records of gateway 1 (" in run_vuora("ledger", "--config", local.config_file, check=False).stderr


@pytest.fixture
def pooler_uri(postgres, tmp_path):
    """Resetting each server connection has the effect that another connection of a busy pool would have."""
    server_port = urllib.parse.urlsplit(postgres.urls[0]).port
    password = (tmp_path / "postgres-service/pgpass").read_text().split(":")[-1].strip()
    address = allocate_address()
    (tmp_path / "pgbouncer.ini").write_text(f"""[databases]
postgres = host=127.0.0.1 port={server_port} user=vuora password={password}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {address.split(":")[1]}
unix_socket_dir =
auth_type = any
pool_mode = transaction
server_reset_query_always = 1
""")
    user_options = ["--user=nobody"] if os.geteuid() == 0 else []
    with subprocess.Popen(["/usr/sbin/pgbouncer", "--quiet", *user_options, tmp_path / "pgbouncer.ini"]) as pooler:
        try:
            wait_until(lambda: is_listening(address))
            yield postgres.urls[0].replace(f"127.0.0.1:{server_port}", address)
        finally:
            pooler.kill()


def test_every_write_through_pgbouncer_commits_synchronously(postgres, pooler_uri, fleet, open_session):
    def run_sql(sql):
        return run_program("psql", "--no-align", "--tuples-only", "--command", sql, postgres.urls[0]).stdout.split()

    run_sql("ALTER ROLE vuora SET synchronous_commit = off")
    (gateway,) = fleet.start_gateways(1, archive=pooler_uri)
    wait_until(lambda: run_sql("SELECT to_regclass('ledger_connections')"))
    run_sql(RECORD_COMMIT_SETTINGS_SQL)
    open_session([gateway], 1).wait_for_frames()
    assert gateway.call_api("POST", "/v1/sessions/1/revoke")["archived"]
    gateway.stop_process()
    assert set(run_sql("SELECT * FROM commits")) == {"ledger_connections|local|15s", "policy_head|local|2s"}
    assert gateway.run_command("ledger")[-1]["sent_datagrams"] > 0


def test_gateway_writes_to_a_server_that_pgbouncer_remembers_as_read_only(postgres, pooler_uri, fleet):
    def run_sql(uri, sql):
        run_program("psql", "--command", f"BEGIN READ WRITE; {sql}; COMMIT", uri)

    run_sql(postgres.urls[0], "ALTER ROLE vuora SET default_transaction_read_only = on")
    run_sql(pooler_uri, "ALTER ROLE vuora RESET default_transaction_read_only")
    others = "FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"
    run_sql(postgres.urls[0], f"SELECT pg_terminate_backend(pid) {others}")
    (gateway,) = fleet.start_gateways(1, archive=pooler_uri)
    wait_until(lambda: '"archived":true' in gateway.send_request("POST", "/v1/sessions/1/revoke")[1])
