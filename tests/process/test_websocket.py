"""The client port's answer to WebSocket peers that never authenticate. browser/ tests those that do."""

import contextlib
import re
import socket
import ssl

import pytest

from fleet import create_certificate
from lab import run_vuora, wait_until

UPGRADE_REQUEST = (
    b"GET / HTTP/1.1\r\nHost: gateway\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n"
)
EMPTY_FRAME = b"\x82\x80mask"
MAX_PENDING_COUNT = 1_024


@pytest.fixture
def certificate(tmp_path):
    return create_certificate(tmp_path, "gateway")


@pytest.fixture
def gateway(fleet, certificate):
    return fleet.start_gateways(1, client_certificate_file=certificate[0], client_private_key_file=certificate[1])[0]


def open_connection(gateway, ca_file=None, source_host="127.0.0.1"):
    host, port = gateway.settings["client_bind"].split(":")
    connection = socket.create_connection((host, int(port)), timeout=30, source_address=(source_host, 0))
    if ca_file is None:
        return connection
    return ssl.create_default_context(cafile=ca_file).wrap_socket(connection, server_hostname=host)


def request_upgrade(connection):
    connection.sendall(UPGRADE_REQUEST)
    assert connection.recv(1_000).startswith(b"HTTP/1.1 101 ")


def read_until_close(connection):
    with contextlib.suppress(ConnectionResetError, ssl.SSLError):
        while connection.recv(1_000):
            pass


def count_rejections(gateway, cause):
    metrics = gateway.send_request("GET", "/metrics")[1]
    return float(re.search(rf'rejections_total{{.*reason="{cause}".*}} (.+)', metrics)[1])


@pytest.mark.sanitizer
def test_certificate_is_reloaded_only_once_both_files_are_valid(gateway, certificate, tmp_path):
    old_certificate = tmp_path / "old.crt"
    old_certificate.write_bytes(certificate[0].read_bytes())
    new_files = create_certificate(tmp_path, "renewed")
    for trusted_certificate, source, destination in zip(
        (old_certificate, new_files[0]), new_files, certificate, strict=True
    ):
        destination.write_bytes(source.read_bytes())
        with open_connection(gateway, trusted_certificate) as connection:
            request_upgrade(connection)


@pytest.mark.sanitizer
def test_unauthenticated_peers_are_closed_and_counted(gateway, certificate):
    with open_connection(gateway, certificate[0]) as connection:
        connection.sendall(b"GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")
        assert b"only WebSocket" in connection.recv(1_000)
    for frames in [b"\x82\x85\0\0\0\0hello", EMPTY_FRAME * 1_000]:
        with open_connection(gateway, certificate[0]) as connection:
            request_upgrade(connection)
            connection.sendall(frames)
            read_until_close(connection)
    wait_until(lambda: count_rejections(gateway, "handshake_failed") == 3)

    with open_connection(gateway, certificate[0]) as before_upgrade, open_connection(gateway) as after_upgrade:
        request_upgrade(after_upgrade)
        read_until_close(before_upgrade)
        read_until_close(after_upgrade)
    wait_until(lambda: count_rejections(gateway, "handshake_timeout") == 2)


def test_flood_of_incomplete_requests_evicts_only_its_own(gateway):
    with contextlib.ExitStack() as connections:
        other_source = connections.enter_context(open_connection(gateway, source_host="127.0.0.2"))
        other_source.sendall(UPGRADE_REQUEST[:10])
        for _ in range(MAX_PENDING_COUNT + 50):
            connections.enter_context(open_connection(gateway)).sendall(UPGRADE_REQUEST[:10])
        wait_until(lambda: count_rejections(gateway, "handshake_limit") > 0)
        other_source.sendall(UPGRADE_REQUEST[10:])
        assert other_source.recv(1_000).startswith(b"HTTP/1.1 101 ")


def test_invalid_certificate_stops_the_start(fleet, certificate):
    for settings, expected_text in [
        ({"client_certificate_file": certificate[0]}, "must be set together"),
        ({"client_certificate_file": certificate[0], "client_private_key_file": certificate[0]}, "cannot load"),
    ]:
        result = run_vuora("gateway", "--config", fleet.add_gateway(**settings).config_file, check=False)
        assert result.returncode == 2
        assert expected_text in result.stderr
