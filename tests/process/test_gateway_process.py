"""The gateway's start-up, signals, logs and HTTP guards."""

import concurrent.futures
import contextlib
import json
import os
import signal
import socket
import ssl
import time

import pytest

from fleet import allocate_address, create_certificate, send_request
from lab import VUORA_BINARY, run_program, run_vuora, wait_until

pytestmark = pytest.mark.sanitizer


def read_log_messages(gateway):
    return [json.loads(line)["message"] for line in gateway.log_file.read_text().splitlines()]


def test_notifies_systemd_when_ready_and_when_stopping(fleet):
    gateway = fleet.add_gateway()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("")  # Selects an unused abstract address.
        manager.settimeout(30)
        gateway.spawn_process(env={**os.environ, "NOTIFY_SOCKET": "@" + manager.getsockname()[1:].decode()})
        assert manager.recv(64) == b"READY=1"
        assert gateway.send_request("GET", "/readyz") == (200, "ready\n")
        assert gateway.send_request("GET", "/healthz") == (200, "ok\n")
        assert (gateway.data_directory / "admin.token").stat().st_mode & 0o077 == 0
        gateway.stop_process()
        assert manager.recv(64) == b"STOPPING=1"
        assert manager.recv(64) == b"EXTEND_TIMEOUT_USEC=60000000"


def test_sighup_reloads_the_list_and_keeps_it_when_the_file_is_invalid(fleet):
    (gateway,) = fleet.start_gateways(1)
    gateway.write_config([gateway, fleet.add_gateway()])
    gateway.process.send_signal(signal.SIGHUP)
    wait_until(lambda: gateway.get_member_ids() == [0, 1])

    gateway.config_file.write_text('log_level = "a\\"b"\n')
    gateway.process.send_signal(signal.SIGHUP)
    wait_until(lambda: any(":1: log_level must be one of" in message for message in read_log_messages(gateway)))
    gateway.config_file.write_text("a" + ".a" * 200_000 + " = 1\n")
    gateway.process.send_signal(signal.SIGHUP)
    wait_until(lambda: any("dotted parts" in message for message in read_log_messages(gateway)))
    assert gateway.get_member_ids() == [0, 1]


def test_sighup_does_not_advertise_an_address_that_is_not_bound(fleet):
    (gateway,) = fleet.start_gateways(1)
    bound_address, gateway.settings["client_bind"] = gateway.settings["client_bind"], allocate_address()
    gateway.write_config([gateway, fleet.add_gateway()])
    gateway.process.send_signal(signal.SIGHUP)
    wait_until(lambda: gateway.get_member_ids() == [0, 1])
    assert gateway.call_api("GET", "/v1/members")["members"][0]["client_address"] == bound_address


def test_range_header_is_ignored(fleet):
    (gateway,) = fleet.start_gateways(1)
    assert gateway.send_request("GET", "/healthz", headers={"Range": "bytes=0-0"}) == (200, "ok\n")


def test_second_gateway_cannot_share_the_admin_port(fleet):
    (gateway,) = fleet.start_gateways(1)
    other = fleet.add_gateway(admin_bind=gateway.settings["admin_bind"])
    result = run_vuora("gateway", "--config", other.config_file, check=False)
    assert result.returncode == 3
    assert f"{gateway.settings['admin_bind']}: Address already in use" in result.stderr


def test_invalid_requests_name_their_cause(fleet):
    (gateway,) = fleet.start_gateways(1)
    for path, body, headers, expected_code, expected_text in [
        ("/v1/tokens", "{", {}, 400, "must be a JSON object"),
        ("/v1/tokens", "{}", {}, 400, "session_id is required"),
        ("/v1/tokens", '{"session_id": -1}', {}, 400, "session_id must be an integer"),
        ("/v1/tokens", '{"session_id": 1.5}', {}, 400, "session_id must be an integer"),
        ("/v1/tokens", '{"session_id": 1, "wieght": 2}', {}, 400, "unknown field"),
        ("/v1/tokens", '{"session_id": 1, "lifetime_s": 172801}', {}, 400, "from 1 to 172800"),
        ("/v1/tokens", '{"session_id": 1, "role": "admin"}', {}, 400, "role must be"),
        ("/v1/tokens", '{"account":' + "[" * 8000 + "]" * 8000 + ',"role":1}', {}, 400, "an array or an object"),
        ("/v1/tokens", json.dumps({"session_id": 1, "account": "a" * 65}), {}, 400, "at most 64 bytes"),
        ("/v1/tokens", " " * 20_000, {}, 413, "body exceeds 16384 bytes"),
        ("/v1/gateways/local/drain", '{"gateway_id": 1}', {}, 400, "unknown field"),
        ("/v1/keys/rotate?overlap_s=0", None, {}, 400, "unknown query parameter"),
        ("/v1/tokens", "{}", {"Content-Type": "application/x-www-form-urlencoded"}, 400, "session_id is required"),
        ("/v1/tokens", "{}", {"Content-Type": "multipart/form-data"}, 400, "must be a JSON object"),
        ("/v1/tokens", None, {"Content-Encoding": "gzip"}, 400, "Content-Encoding"),
        ("/v1/tokens/renew", '{"token": "x"}', {}, 400, "not a session token"),
        ("/v1/sessions/1/weight", '{"weight": 101}', {}, 400, "from 1 to 100"),
        ("/v1/sessions/18446744073709551616/end", None, {}, 400, "the session id must be"),
        ("/v1/sessions/1/revoke", None, {"Authorization": "Bearer wrong"}, 401, "bearer token"),
        ("/v1/tokens", None, {"Authorization": ""}, 401, "bearer token"),
        ("/v1/gateways/9/drain", None, {}, 404, "gateway 9 is not in the fleet"),
        ("/v1/gateways/{id}/drain", None, {}, 404, "no route"),
    ]:
        status_code, text = gateway.send_request("POST", path, body, headers)
        assert status_code == expected_code and expected_text in text, (path, text)
    latin1_account = os.fsdecode("été".encode("latin-1"))
    result = run_vuora(
        "token", "--config", gateway.config_file, "--session=1", "--account", latin1_account, check=False
    )
    assert result.returncode == 2 and "must be UTF-8" in result.stderr
    assert "stauts is not a subcommand" in run_vuora("stauts", "--gateway", 0, check=False).stderr
    status = gateway.get_status()
    assert (status["policy_entries"], status["state"]) == (0, "available")


def test_admin_token_and_https_protect_the_api_but_not_the_metrics_port(fleet, tmp_path):
    certificate, private_key = create_certificate(tmp_path, "admin")
    (tmp_path / "admin.token").write_bytes(b"\xef\xbb\xbf0123456789abcdef\r\n")
    (tmp_path / "wrong.token").write_text("0123456789abcdeF")
    (gateway,) = fleet.start_gateways(
        1,
        admin_token_file="admin.token",
        admin_certificate_file=certificate,
        admin_private_key_file=private_key,
        metrics_bind=allocate_address(),
    )
    assert gateway.run_command("status")["reachable_gateways"] == 1

    command = ["status", "--admin-url", "https://" + gateway.settings["admin_bind"]]
    assert "certificate" in run_vuora(*command, check=False).stderr
    for token_options in ([], ["--admin-token-file", tmp_path / "wrong.token"]):
        result = run_vuora(*command, "--admin-ca-file", certificate, *token_options, check=False)
        assert (result.returncode, result.stderr) == (2, "vuora: the bearer token is missing or wrong\n")
    assert send_request(gateway.settings["metrics_bind"], "GET", "/metrics")[0] == 200
    assert send_request(gateway.settings["metrics_bind"], "GET", "/v1/keys")[0] == 404


def test_local_commands_accept_only_the_configured_certificate_whatever_its_issuer_and_name(fleet, tmp_path):
    authority = create_certificate(tmp_path, "authority")
    certificate, private_key = create_certificate(tmp_path, "admin", authority, "DNS:gateway.example.com")
    (gateway,) = fleet.start_gateways(1, admin_certificate_file=certificate, admin_private_key_file=private_key)
    assert gateway.run_command("status")["reachable_gateways"] == 1

    command = ["status", "--config", gateway.config_file]
    assert "does not name this host" in run_vuora(*command, "--admin-ca-file", authority[0], check=False).stderr
    other_certificate, other_private_key = create_certificate(tmp_path, "other", authority)
    certificate.write_text(other_certificate.read_text() + authority[0].read_text())
    assert "the TLS handshake failed" in run_vuora(*command, check=False).stderr
    private_key.write_text(other_private_key.read_text())
    assert gateway.run_command("status")["reachable_gateways"] == 1


def test_concurrent_connections_get_a_renewed_certificate(fleet, tmp_path):
    certificate, private_key = create_certificate(tmp_path, "admin")
    (gateway,) = fleet.start_gateways(1, admin_certificate_file=certificate, admin_private_key_file=private_key)
    host, port = gateway.settings["admin_bind"].split(":")
    for index in range(5):
        for path, new_path in zip((certificate, private_key), create_certificate(tmp_path, f"new{index}"), strict=True):
            path.write_text(new_path.read_text())
        context = ssl.create_default_context(cafile=certificate)
        context.check_hostname = False
        for stream in [socket.create_connection((host, int(port))) for _ in range(4)]:
            context.wrap_socket(stream).close()


def test_status_reaches_a_hexadecimal_ipv6_address_and_reports_a_failed_output(fleet):
    (gateway,) = fleet.start_gateways(1)
    url = "http://" + gateway.settings["admin_bind"].replace("127.0.0.1", "[::ffff:7f00:1]")
    command = ["status", "--admin-url", url, "--admin-token-file", gateway.data_directory / "admin.token"]
    assert "reachable_gateways" in run_vuora(*command).stdout
    result = run_program("sh", "-c", '"$@" --format json >/dev/full', "-", VUORA_BINARY, *command, check=False)
    assert (result.returncode, result.stderr) == (3, "vuora: cannot write to standard output\n")


def test_validate_reads_every_file_that_a_start_would(fleet, tmp_path):
    (tmp_path / "invalid").write_text("short\n")
    (tmp_path / "damaged").mkdir()
    (tmp_path / "damaged/admin.token").touch()
    etcd = {"etcd_endpoints": ["https://" + allocate_address()]}
    for settings, expected_text in [
        ({"archive": "invalid"}, "not a database"),
        ({"admin_token_file": "invalid"}, "at least 16 characters"),
        ({"data_directory": "damaged"}, "admin.token must hold"),
        ({"admin_certificate_file": "invalid", "admin_private_key_file": "invalid"}, "cannot load the PEM certificate"),
        (etcd | {"etcd_ca_file": "invalid"}, "cannot load a PEM certificate authority"),
        (etcd | {"etcd_user": "vuora", "etcd_password_file": "missing"}, "missing: No such file"),
    ]:
        result = run_vuora("gateway", "--validate", "--config", fleet.add_gateway(**settings).config_file, check=False)
        assert result.returncode == 2 and expected_text in result.stderr, result.stderr


def test_name_that_does_not_resolve_exits_with_a_code_that_systemd_restarts(fleet):
    # Without a network, every lookup fails temporarily.
    unshare = ["unshare", "--net", "--map-root-user"]
    if run_program(*unshare, "true", check=False).returncode != 0:
        pytest.skip("this user cannot create a network namespace")
    gateway = fleet.add_gateway(client_bind="gateway.invalid:7401")
    result = run_program(*unshare, VUORA_BINARY, "gateway", "--config", gateway.config_file, check=False)
    assert result.returncode == 3 and "client_bind: " in result.stderr


def test_certificate_name_may_differ_in_case(fleet, tmp_path):
    certificate, private_key = create_certificate(tmp_path, "admin", host="DNS:LOCALHOST")
    (gateway,) = fleet.start_gateways(1, admin_certificate_file=certificate, admin_private_key_file=private_key)
    command = ["status", "--admin-ca-file", certificate, "--admin-token-file", gateway.data_directory / "admin.token"]
    url = "https://" + gateway.settings["admin_bind"]
    assert "reachable_gateways" in run_vuora(*command, "--admin-url", url.replace("127.0.0.1", "localhost")).stdout
    assert "IP address mismatch" in run_vuora(*command, "--admin-url", url, check=False).stderr


@pytest.mark.parametrize(("host", "is_accepted"), [("DNS:other.test", False), ("IP:127.0.0.1", True)])
def test_common_name_counts_only_without_an_alternative_dns_name(fleet, tmp_path, host, is_accepted):
    certificate, private_key = create_certificate(tmp_path, "admin", host=host, common_name="localhost")
    (gateway,) = fleet.start_gateways(1, admin_certificate_file=certificate, admin_private_key_file=private_key)
    command = ["status", "--admin-ca-file", certificate, "--admin-token-file", gateway.data_directory / "admin.token"]
    url = "https://" + gateway.settings["admin_bind"].replace("127.0.0.1", "localhost")
    result = run_vuora(*command, "--admin-url", url, check=False)
    assert ("reachable_gateways" in result.stdout) == is_accepted
    assert ("hostname mismatch" in result.stderr) != is_accepted


def test_endless_request_is_closed_and_delays_no_stop(fleet):
    (gateway,) = fleet.start_gateways(1)
    address = tuple(gateway.settings["admin_bind"].split(":"))
    with socket.create_connection(address) as connection, pytest.raises(ConnectionError):
        connection.sendall(bytes(50_000_000))
    with socket.create_connection(address) as connection, contextlib.suppress(ConnectionError):
        connection.sendall(b"GET /metrics HTTP/1.1\r\nUser-Agent: ")
        assert gateway.send_request("HEAD", "/healthz") == (200, "")
        gateway.process.terminate()
        wait_until(lambda: connection.sendall(b"a") or gateway.process.poll() is not None)
    assert gateway.process.wait(30) == 0


def test_concurrent_status_requests_share_snapshots(fleet):
    (gateway,) = fleet.start_gateways(1)

    def measure_duration(path):
        start_time = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(50) as executor:
            assert set(executor.map(lambda _: gateway.send_request("GET", path)[0], range(1000))) == {200}
        return time.monotonic() - start_time

    # /readyz needs no snapshot. A snapshot for each request would take 10 s.
    assert measure_duration("/healthz") < max(9, 3 * measure_duration("/readyz"))
