"""Clients on restricted and faulty networks: firewalls, proxies, DNS failures and vanished neighbors."""

import contextlib
import ctypes
import os
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from host_stalls import MIN_DISRUPTIVE_STALL_S
from isolated_network import PROXY_ADDRESS, PROXY_URL, IsolatedNetwork
from kernel_network import enter_network_namespace, run_ip
from lab import run_program, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="creating a network namespace needs root")

MAX_RESUME_TIME_S = 2
MAX_DIAGNOSIS_TIME_S = 3
SYS_PIDFD_GETFD = 438


@pytest.fixture
def network(fleet):
    with IsolatedNetwork(fleet) as isolated_network:
        yield isolated_network


def test_name_connects_although_ipv6_is_dropped(network):
    network.start_gateways(1)
    network.dns.addresses["gateway0.test"].append("2001:db8::10")
    run_ip("address add 2001:db8::10 dev lo")
    network.add_firewall_rule("ip6 daddr 2001:db8::10 counter drop", hook="input")
    network.start_desktop()
    assert network.start_client().wait_for_event("shown") < 1.5
    assert "packets 0 " not in run_program("nft", "list ruleset").stdout


def test_name_connects_although_its_first_queries_are_lost(network):
    network.start_gateways(1)
    network.dns.should_drop = lambda query_count: query_count == 1
    network.start_desktop()
    assert network.start_client().wait_for_event("shown") < 1


def test_session_fails_over_to_every_gateway_while_dns_is_down(network):
    network.start_gateways(4)
    network.start_desktop()
    client = network.start_client()
    client.wait_for_frames(60)
    network.dns.should_drop = lambda _: True
    for _ in range(3):
        network.fail_primary(client)
    assert client.measure_longest_freeze() < MAX_RESUME_TIME_S


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
@pytest.mark.parametrize("proxy_url", ["", PROXY_URL], ids=["direct", "proxy"])
def test_client_that_reaches_only_tcp_443_streams_and_fails_over(network, proxy_url, signal_number):
    network.start_gateways(3)
    if proxy_url:
        network.start_proxy()
        network.restrict_clients("tcp dport 3128")
    else:
        network.restrict_clients("tcp dport 443", "udp dport 53")
    desktop = network.start_desktop()
    client = network.start_client(HTTPS_PROXY=proxy_url)
    desktop.wait_for_event("input hello")
    for _ in range(2):
        client.wait_for_frames(90)
        network.fail_primary(client, signal_number)
    assert client.measure_longest_freeze() < MAX_RESUME_TIME_S


def test_no_proxy_selects_a_direct_connection(network):
    network.start_gateways(1)
    network.start_desktop()
    network.start_client(HTTPS_PROXY=PROXY_URL, NO_PROXY="example.test, gateway0.test").wait_for_frames()


def test_client_that_reaches_no_gateway_reports_why(network):
    network.start_gateways(1)
    network.start_proxy()
    network.add_firewall_rule("tcp dport 444 drop", hook="input")
    network.enter_context(socket.create_server(("192.0.2.10", 445)))  # Accepts connections and never answers.
    cases = [
        ("name_not_resolved", "missing.test:443", ""),
        ("connect_timeout", "gateway0.test:444", ""),
        ("handshake_timeout", "gateway0.test:445", ""),
        ("unreachable", "gateway0.test:446", ""),
        ("unreachable", "missing.test:443", PROXY_URL),
        ("proxy_invalid", "gateway0.test:443", f"socks5://{PROXY_ADDRESS}"),
        ("proxy_unreachable", "gateway0.test:443", "192.0.2.10:444"),
        ("proxy_timeout", "gateway0.test:443", "192.0.2.10:445"),
        ("proxy_unreachable", "gateway0.test:443", "192.0.2.10:446"),
        ("proxy_authentication_failed", "gateway0.test:443", PROXY_ADDRESS),
        ("proxy_authentication_failed", "gateway0.test:443", f"staff:wrong@{PROXY_ADDRESS}"),
        ("proxy_refused", "gateway0.test:7401", PROXY_URL),
    ]
    clients = [(cause, network.start_client(address, HTTPS_PROXY=url)) for cause, address, url in cases]
    for cause, client in clients:
        assert client.wait_for_event(f"connecting {cause}") < MAX_DIAGNOSIS_TIME_S
    network.dns.should_drop = lambda _: True
    assert network.start_client().wait_for_event("connecting name_not_resolved") < MAX_DIAGNOSIS_TIME_S


def test_tshark_finds_sni_and_only_tls_records(network, tmp_path):
    network.start_gateways(1)
    network.restrict_clients("tcp dport 443", "udp dport 53")
    path = tmp_path / "capture.pcapng"
    capture = network.start_process("dumpcap", "-q", "-i", "lo", "-f", "tcp port 443", "-w", path)
    wait_until(lambda: path.exists() and path.stat().st_size > 0)
    network.start_desktop()
    network.start_client().wait_for_frames(120)
    capture.terminate()
    capture.wait(30)

    def list_values(field):
        return run_program("tshark", "-n", "-r", path, "-T", "fields", "-e", field).stdout.replace(",", " ").split()

    assert set(list_values("tls.handshake.extensions_server_name")) == {"gateway0.test"}
    fragment_sizes = [len(text) // 2 for text in list_values("tls.app_data")]
    assert 17 <= min(fragment_sizes) <= max(fragment_sizes) <= 2**14 + 17
    assert len(fragment_sizes) > 200
    # Sequence numbers count a retransmitted byte once. They are relative, and the SYN takes the first.
    segments = zip(*map(list_values, ("tcp.stream", "tcp.srcport", "tcp.seq", "tcp.len")), strict=True)
    ends = sorted((int(start) + int(size) - 1, stream, port) for stream, port, start, size in segments if size != "0")
    stream_sizes = {(stream, port): end for end, stream, port in ends}
    assert sum(5 + int(size) for size in list_values("tls.record.length")) == sum(stream_sizes.values())


def set_udp_send_buffers(process: subprocess.Popen[bytes], size: int) -> None:
    """Has the effect of a low net.core.wmem_max, which applies to the whole host."""
    process_descriptor = os.pidfd_open(process.pid)
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if path.readlink().name.startswith("socket:"):
                descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process_descriptor, int(path.name), 0)
                with socket.socket(fileno=descriptor) as duplicate:
                    if duplicate.type == socket.SOCK_DGRAM:
                        duplicate.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, size)
    os.close(process_descriptor)


def test_vanished_on_link_clients_do_not_freeze_a_healthy_one(network):
    network.start_gateways(1)
    gateway_process = network.fleet.gateways[0].process
    # Each of these light sessions leaves far less waiting for ARP than a busy one, so the buffer is smaller too.
    set_udp_send_buffers(gateway_process, 32_000)
    clients = []
    for index in range(5):
        network.start_desktop(index)
        with enter_network_namespace():
            run_ip(
                f"link add uplink up type veth peer name client{index} netns {gateway_process.pid}",
                f"address add 198.18.{index}.2/24 dev uplink",
                f"route add default via 198.18.{index}.1",
            )
            clients.append(network.start_client("192.0.2.10:443", index))
        run_ip(f"address add 198.18.{index}.1/24 dev client{index}", f"link set client{index} up")
    for client in clients:
        client.wait_for_frames()
    healthy_client = clients.pop()
    healthy_client.events.clear()
    for index, client in enumerate(clients):
        run_program("nsenter", "--net", "--target", client.process.pid, "ip", "address", "flush", "dev", "uplink")
        run_ip(f"neighbor flush dev client{index}")
    healthy_client.wait_for_frames(240)
    assert healthy_client.measure_longest_freeze() < 0.25
    for time_s in healthy_client.list_times("lost"):
        loss_time = healthy_client.start_time + time_s
        assert network.host_stalls.measure_stall_time(loss_time - 1, loss_time) >= MIN_DISRUPTIVE_STALL_S
