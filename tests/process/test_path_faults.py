"""Paths that fail in part: MTU black holes, NAT resets, UDP blocked in one direction, and wrong DNS records."""

import os
import re
import signal
import socket
import socketserver
import threading
import time

import pytest

from isolated_network import IsolatedNetwork
from kernel_network import run_ip
from lab import query_ledger, run_program, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="creating a network namespace needs root")


@pytest.fixture
def network(fleet):
    with IsolatedNetwork(fleet) as isolated_network:
        # Firewall rules then see the packets of an Ethernet link.
        run_ip("link set lo mtu 1500 gso_max_segs 1")
        yield isolated_network


def list_sockets(*arguments):
    return run_program("ss", "-HOtn", "state", "established", *arguments).stdout.splitlines()


def list_client_ports():
    return [line.split()[2].rpartition(":")[2] for line in list_sockets("dport = :443")]


def list_segment_sizes(socket_filter="dport = :443"):
    return [int(re.search(r" mss:(\d+)", line)[1]) for line in list_sockets("-i", socket_filter)]


def count_firewall_packets():
    return int(run_program("nft", "list ruleset").stdout.partition("packets")[2].split()[0])


def set_source_address(address, gateway_count=1):
    routes = [f"route replace table local local 192.0.2.{10 + i} dev lo src {address}" for i in range(gateway_count)]
    run_ip(f"address add {address} dev lo", *routes)


def start_session(network):
    desktop, client = network.start_desktop(), network.start_client()
    client.wait_for_frames()
    return desktop, client


def test_probes_over_the_mtu_of_the_device_are_no_full_send_buffer(network):
    run_ip("link set lo mtu 1460")
    network.start_gateways(1)
    start_session(network)
    (gateway,) = network.fleet.gateways
    gateway.stop_process()
    (row,) = query_ledger("--data-directory", gateway.data_directory)
    assert row["sent_datagrams"] > 0
    assert row["discarded_send_buffer_full_datagrams"] == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the ledger counts a tunnel's datagrams as if they were UDP"
)
def test_ledger_has_the_wire_bytes_of_a_tunnel(network):
    network.start_gateways(1)
    network.add_firewall_rule("udp dport 443 drop")
    network.add_firewall_rule("tcp sport 443 counter", hook="input")
    start_session(network)
    (gateway,) = network.fleet.gateways
    gateway.stop_process()
    ip_size = int(run_program("nft", "list ruleset").stdout.partition("bytes")[2].split()[0])
    rows = query_ledger("--data-directory", gateway.data_directory)
    assert sum(row["sent_bytes"] for row in rows) >= ip_size + 38 * count_firewall_packets()


@pytest.mark.parametrize("is_udp_blocked", [False, True], ids=["udp", "tunnel"])
def test_session_starts_and_closes_behind_mtu_black_hole(network, is_udp_blocked):
    # With this domain, the fleet list exceeds the MTU.
    domain = ".".join(["a" * 60] * 3)
    network.start_gateways(3, domain)
    for direction in ("sport", "dport"):
        network.add_firewall_rule(f"th {direction} 443 meta length > 576 drop", hook="input")
    if is_udp_blocked:
        network.add_firewall_rule("udp dport 443 drop")
    desktop, client = network.start_desktop(), network.start_client("192.0.2.10:443")
    client.wait_for_frames()
    desktop.close_session()
    client.wait_for_event("closed session_closed")


def test_client_learns_of_close_after_nat_reset(network):
    network.start_gateways(1)
    desktop, client = start_session(network)
    (port,) = list_client_ports()
    network.add_firewall_rule(f"tcp dport {port} tcp flags & rst == 0 drop", hook="input")
    network.add_firewall_rule(f"tcp sport {port} reject with tcp reset", hook="input")
    wait_until(lambda: len(client.list_activations()) > 1)
    desktop.close_session()
    client.wait_for_event("closed session_closed")


@pytest.mark.parametrize(
    ("keeps_old_address", "loses_syn"),
    [(False, False), (True, False), (False, True)],
    ids=["removed", "kept", "lost_syn"],
)
def test_client_replaces_its_connection_when_its_address_changes(network, keeps_old_address, loses_syn):
    gateway_count = 3 if loses_syn else 1
    network.start_gateways(gateway_count)
    set_source_address("198.51.100.1", gateway_count)
    _, client = start_session(network)
    if loses_syn:
        network.add_firewall_rule("ip saddr 198.51.100.2 tcp flags syn quota until 150 bytes drop", hook="input")
    set_source_address("198.51.100.2", gateway_count)
    if keeps_old_address:
        network.add_firewall_rule("ip daddr 198.51.100.1 drop", hook="input")
    else:
        run_ip("address delete 198.51.100.1/32 dev lo")
    wait_until(lambda: len(client.list_activations()) > 1)
    client.wait_for_frames()
    wait_until(lambda: list_sockets("src 198.51.100.2 and dport = :443"))
    # A client that takes the change for its gateway's silence reports `gateway_silent` instead. So may a stalled one.
    with network.host_stalls.require_quiet_host():
        assert client.list_times("connecting connection_closed")


def test_connection_outlasts_a_route_that_does_not_reach_the_gateway(network):
    network.start_gateways(1)
    set_source_address("198.51.100.1")
    _, client = start_session(network)
    (port,) = list_client_ports()
    network.add_firewall_rule("ip saddr 198.51.100.2 counter drop", hook="input")
    set_source_address("198.51.100.2")
    run_ip("address delete 198.51.100.1/32 dev lo")
    wait_until(lambda: count_firewall_packets() > 0)
    assert port in list_client_ports()
    set_source_address("198.51.100.1")
    client.wait_for_frames()


def test_connection_survives_a_new_route_while_its_address_works(network):
    network.start_gateways(1)
    set_source_address("198.51.100.1")
    _, client = start_session(network)
    (port,) = list_client_ports()
    network.add_firewall_rule("ip saddr 198.51.100.2 tcp flags syn counter", hook="input")
    set_source_address("198.51.100.2")
    network.add_firewall_rule("udp sport 443 drop", hook="input")
    wait_until(lambda: count_firewall_packets() > 0)
    client.wait_for_frames()
    with network.host_stalls.require_quiet_host():
        assert port in list_client_ports()


def test_working_tunnel_survives_a_new_route_and_a_lost_probe(network):
    network.start_gateways(1)
    set_source_address("198.51.100.1")
    network.add_firewall_rule("udp sport 443 drop", hook="input")
    start_session(network)
    (port,) = list_client_ports()
    network.add_firewall_rule("ip saddr 198.51.100.1 tcp flags syn counter drop", hook="input")
    set_source_address("198.51.100.2")
    with network.host_stalls.require_quiet_host():
        # The third SYN from the old address follows the verdict on the first probe.
        wait_until(lambda: count_firewall_packets() > 2 or port not in list_client_ports())
        assert port in list_client_ports()


def test_connection_survives_when_only_outgoing_udp_is_blocked(network):
    network.start_gateways(1)
    _, client = start_session(network)
    (port,) = list_client_ports()
    network.add_firewall_rule("udp dport 443 drop")
    network.add_firewall_rule("tcp sport 443 counter", hook="input")
    wait_until(lambda: count_firewall_packets() > 100)
    client.wait_for_frames()
    assert port in list_client_ports()


def test_client_tunnels_if_its_udp_socket_cannot_connect(network):
    network.start_gateways(1)
    run_ip("rule add priority 2 lookup local")
    run_ip("rule add priority 1 ipproto udp dport 443 prohibit")
    run_ip("rule delete priority 0")
    start_session(network)


def test_gateway_streams_use_unpaced_congestion_control(network):
    network.start_gateways(1)
    # For an accepted socket, a route's choice overrides the listener's.
    for family in ("-4", "-6"):
        for route in run_program(*f"ip {family} route show table local type local".split()).stdout.splitlines():
            run_ip(f"route replace table local {route} congctl reno")
    start_session(network)
    (description,) = list_sockets("-i", "sport = :443")
    assert "cubic" in description.split()


def test_lossy_tunnel_changes_to_bbr(network):
    with socket.socket() as stream:
        try:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        except (FileNotFoundError, PermissionError):
            pytest.skip("the kernel lacks BBR or does not allow it")
    network.start_gateways(1)
    network.add_firewall_rule("udp dport 443 drop")
    start_session(network)
    network.add_firewall_rule("tcp sport 443 numgen inc mod 20 == 0 drop", hook="input")
    wait_until(lambda: any("bbr" in line.split() for line in list_sockets("-i", "sport = :443")))


def test_name_connects_although_another_server_answers_first(network):
    class HttpErrorHandler(socketserver.StreamRequestHandler):
        def handle(self):
            self.request.recv(4096)
            self.wfile.write(b"HTTP/1.1 400 Bad Request\r\n\r\n")

    network.start_gateways(1)
    # getaddrinfo sorts a loopback address first.
    network.dns.addresses["gateway0.test"].insert(0, "127.0.0.1")
    server = network.enter_context(socketserver.TCPServer(("127.0.0.1", 443), HttpErrorHandler))
    threading.Thread(target=server.serve_forever, args=(0.02,)).start()
    network.callback(server.shutdown)
    start_session(network)


def test_unanswered_name_does_not_delay_prefetch_of_others(network):
    network.start_gateways(3)
    network.start_desktop()
    network.dns.should_drop = lambda _: True
    network.start_client("192.0.2.10:443")
    wait_until(lambda: {name for name, _ in list(network.dns.query_counts)} >= set(network.dns.addresses))
    # A name is queried over 10 times before the system's resolver gives up.
    assert max(network.dns.query_counts.copy().values()) < 10


def test_client_learns_of_close_just_after_its_stream_is_silently_cut(network):
    network.start_gateways(1)
    desktop, client = start_session(network)
    (port,) = list_client_ports()
    network.add_firewall_rule(f"tcp dport {port} drop; tcp sport {port} drop", hook="input")
    desktop.close_session()
    close_time = time.monotonic()
    client.wait_for_event("closed session_closed")
    assert network.host_stalls.measure_running_time(close_time) < 2


def test_client_replaces_silently_cut_stream_before_tcp_abandons_it(network):
    network.start_gateways(1)
    _, client = start_session(network)
    (port,) = list_client_ports()
    network.add_firewall_rule(f"tcp dport {port} drop; tcp sport {port} drop", hook="input")
    network.add_firewall_rule("tcp dport 443 tcp flags syn drop")
    wait_until(lambda: run_program("ss", "-Htn", "state", "syn-sent", "dport = :443").stdout)
    assert list_client_ports() == [port]
    run_program("nft", "flush chain inet firewall on_output")
    wait_until(lambda: port not in list_client_ports())
    client.wait_for_frames()


def test_primary_and_standby_tunnels_get_small_segments_after_mtu_falls(network):
    network.start_gateways(2)
    network.add_firewall_rule("udp dport 443 drop")
    _, client = start_session(network)
    wait_until(lambda: len(list_client_ports()) == 2)
    activation_count = len(client.list_activations())
    network.add_firewall_rule("tcp sport 443 meta length > 576 drop", hook="input")
    wait_until(lambda: [size <= 536 for size in list_segment_sizes()] == [True, True])
    client.wait_for_frames()
    gateway_ids = client.list_activations()[activation_count - 1 :]
    times = client.list_times("active")[activation_count - 1 :]
    for gateway_id, time_s in zip(gateway_ids, times, strict=False):
        # A gateway that the host's stalls have degraded does not get the session back.
        with network.host_stalls.require_quiet_host(end_time=client.start_time + time_s):
            assert gateway_id == gateway_ids[0]


def test_first_new_tunnel_has_small_segments_although_the_client_paused_after_mtu_fell(network):
    network.start_gateways(1)
    network.add_firewall_rule("udp dport 443 drop")
    _, client = start_session(network)
    old_ports = set(list_client_ports())
    network.add_firewall_rule("tcp dport 443 tcp option maxseg size > 536 counter")
    network.add_firewall_rule("tcp sport 443 meta length > 576 drop", hook="input")
    fall_time = time.monotonic()
    # The client then has an unanswered request, and has not dialled yet.
    wait_until(lambda: network.host_stalls.measure_running_time(fall_time) >= 0.2)
    client.process.send_signal(signal.SIGSTOP)
    time.sleep(0.7)
    has_dialled_before_pause = not old_ports.issuperset(list_client_ports())
    client.process.send_signal(signal.SIGCONT)
    wait_until(lambda: [size <= 536 for size in list_segment_sizes()] == [True])
    # A stall can leave a segment unacknowledged, which the client takes for an outage.
    with network.host_stalls.require_quiet_host():
        assert "packets 0 " in run_program("nft", "list ruleset").stdout
    if has_dialled_before_pause:
        pytest.skip("inconclusive: the client dialled before SIGSTOP reached it")


def test_tunnels_keep_full_segments_after_gateway_pauses(network):
    network.start_gateways(3)
    network.add_firewall_rule("udp dport 443 drop")
    _, client = start_session(network)
    client.wait_for_frames(120)  # The seed's connection has been released by then.
    network.fail_primary(client, signal.SIGSTOP)
    network.fail_primary(client)
    assert min(list_segment_sizes(f"dst 192.0.2.{10 + client.list_activations()[-1]}:443")) > 536
