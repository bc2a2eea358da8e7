"""What a broker and an auditor use: the session list, audit lines, rate limits and DSCP."""

import contextlib
import json
import select
import signal
import socket
import time

from fleet import allocate_address
from host_stalls import wait_until_on_quiet_host
from lab import run_vuora, wait_until

ACCOUNT = 'a&b=%41 "c"\n+ä'


def parse_address(address):
    host, port = address.split(":")
    return host, int(port)


def read_audit_lines(gateway):
    return [line for line in map(json.loads, gateway.log_file.read_text().splitlines()) if "event" in line]


def test_session_list_covers_the_fleet_and_names_a_missing_gateway(fleet, open_session):
    gateways = fleet.start_gateways(2)
    for session_id, account in enumerate((ACCOUNT, "other", ACCOUNT)):
        tokens = gateways[0].run_command("token", "--session", session_id, "--account", account)
        open_session(gateways, tokens=tokens).wait_for_frames()
    assert len(gateways[0].run_command("session", "list")) == 3
    rows = gateways[1].run_command("session", "list", "--account", ACCOUNT)
    assert [(row["session_id"], row["account"]) for row in rows] == [(0, ACCOUNT), (2, ACCOUNT)]
    assert list(rows[0])[11:13] == ["client_address", "gateway_id"]  # The last columns of release 0.3.0.
    assert len({row["client_address"] for row in rows if row["client_address"].startswith("127.0.0.1:")}) == 2
    assert gateways[0].send_request("GET", "/v1/sessions?acount=other")[0] == 400

    gateways[1].stop_process()
    result = run_vuora("session", "list", "--config", gateways[0].config_file, check=False)
    assert result.returncode == 3 and "unreachable gateways [1]" in result.stderr and "other" in result.stdout


def test_audit_lines_follow_a_session_from_its_tokens_to_its_revocation(fleet, open_session):
    gateways = fleet.start_gateways(2, log_level="error")
    tokens = gateways[0].run_command("token", "--session", 1, "--account", ACCOUNT)
    session = open_session(gateways, tokens=tokens)
    session.wait_for_frames()
    primary, standby = gateways[session.desktop.gateway_id], gateways[1 - session.desktop.gateway_id]
    primary.stop_process(signal.SIGKILL)
    wait_until(lambda: session.client.gateway_id == standby.gateway_id)
    primary.start_process()
    standby.run_command("session", "revoke", 1)
    session.wait_for_close()
    standby.stop_process()

    def select_fields(gateway, event, *names):
        return {tuple(map(line.get, names)) for line in read_audit_lines(gateway) if line["event"] == event}

    both_ends = {("desktop", ACCOUNT), ("client", ACCOUNT)}
    assert select_fields(gateways[0], "token_issued", "role", "account") == both_ends
    assert select_fields(standby, "connection_opened", "role", "account") == both_ends
    assert select_fields(primary, "session_activated", "cause", "epoch") == {("session_start", 1)}
    assert select_fields(standby, "session_activated", "cause") == {(session.desktop.activation_causes[-1],)}
    assert select_fields(standby, "session_revocation", "session_id") == {(1,)}
    assert ("client", "session_revoked") in select_fields(standby, "connection_closed", "role", "reason")
    assert select_fields(standby, "connection_closed", "address") == select_fields(
        standby, "connection_opened", "address"
    )
    secrets = ["vuora1_", *(token["token"][-64:] for token in tokens)]
    assert not any(secret in gateway.log_file.read_text() for secret in secrets for gateway in gateways)


def test_sessions_start_in_the_zone_that_their_tokens_name(fleet, etcd, open_session):
    gateways = [fleet.add_gateway(zone=zone, etcd_endpoints=etcd.urls) for zone in ("east", "west", "north")]
    fleet.start_together(gateways)
    wait_until(lambda: all(len(gateway.get_member_ids()) == len(gateways) for gateway in gateways))
    for session_id in range(5):
        tokens = gateways[0].run_command("token", "--session", session_id, "--zone", "west")
        tokens = [gateways[0].call_api("POST", "/v1/tokens/renew", token=token["token"]) for token in tokens]
        session = open_session(gateways[:1], tokens=tokens)
        session.wait_for_frames()
        assert session.desktop.gateway_id == gateways[1].gateway_id


def test_token_limits_the_rate_of_an_encoder_that_ignores_targets(fleet, open_session):
    (gateway,) = fleet.start_gateways(1)
    for value in ("0", "nan", "1e9"):
        result = run_vuora("token", "--session", 1, "--max-mbps", value, "--config", gateway.config_file, check=False)
        assert result.returncode == 2
    tokens = gateway.run_command("token", "--session", 1, "--max-mbps", 2)
    assert gateway.call_api("POST", "/v1/tokens/renew", token=tokens[0]["token"])["max_mbps"] == 2
    open_session([gateway], tokens=tokens, frame_size=20_000).wait_for_frames()
    start_time = time.monotonic()
    start_bytes = gateway.call_api("GET", "/v1/sessions/1")["sent_wire_bytes"]
    running_s = 0  # The gateway sends nothing while the host stalls.
    while running_s < 3:
        step_time = time.monotonic()
        time.sleep(0.05)
        running_s += min(time.monotonic() - step_time, 0.1)
    sent_bytes = gateway.call_api("GET", "/v1/sessions/1")["sent_wire_bytes"] - start_bytes
    assert 1 * running_s < sent_bytes * 8e-6 < 2.1 * (time.monotonic() - start_time)
    wait_until_on_quiet_host(lambda: gateway.call_api("GET", "/v1/sessions/1")["bottleneck"] == "token_limit")


def test_handshake_does_not_reveal_the_account(fleet, open_session):
    gateway = fleet.add_gateway()
    arguments = ("token", "--key-file", fleet.directory / "cluster.key", "--session", 1, "--account", "jane.doe")
    with socket.create_server(parse_address(gateway.settings["client_bind"])) as listener:
        open_session([gateway], tokens=gateway.run_command(*arguments))
        with listener.accept()[0] as connection:
            client_hello = connection.recv(4_096)
    assert b"vuora/" in client_hello and b"jane.doe" not in client_hello


def test_datagrams_have_the_dscp(fleet, open_session):
    proxy_address = allocate_address()
    gateway = fleet.add_gateway(dscp=34, client_advertise=proxy_address)
    gateway.start_process()
    gateway_address = parse_address(gateway.settings["client_bind"])
    gateway.settings["client_bind"] = proxy_address
    with contextlib.ExitStack() as sockets:
        listener = sockets.enter_context(socket.create_server(parse_address(proxy_address)))
        proxy = sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        proxy.bind(parse_address(proxy_address))
        proxy.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
        open_session([gateway], 1)
        client = sockets.enter_context(listener.accept()[0])
        server = sockets.enter_context(socket.create_connection(gateway_address))
        while True:
            source = select.select([client, server, proxy], [], [], 30)[0][0]
            if source is not proxy:
                data = source.recv(65_536)
                assert data
                (server if source is client else client).sendall(data)
                continue
            datagram, control_messages, _, sender = proxy.recvmsg(2_048, 64)
            if sender == gateway_address:
                break
            proxy.sendto(datagram, gateway_address)
    assert control_messages == [(socket.IPPROTO_IP, socket.IP_TOS, bytes([34 << 2]))]
