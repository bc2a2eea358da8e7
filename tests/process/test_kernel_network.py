"""The links of kernel_network.py carry what their settings say. As a program, this measures one link."""

import json
import socket
import sys
import time
from pathlib import Path

import pytest

from kernel_network import ISOLATION_PREFIX, MAX_WIRE_BYTES, Host, KernelNetwork, LinkSettings, compile_delay_line
from lab import run_program

DATAGRAM_COUNT = 1000


def send_burst(settings):
    network = KernelNetwork(settings.delay_ms and compile_delay_line("/run"), Path("/run/lateness.csv"))
    sender, receiver = network.add_link(Host("sender"), LinkSettings()), network.add_link(Host("receiver"), settings)
    with receiver.host.enter_namespace():
        receiving_socket = socket.socket(type=socket.SOCK_DGRAM)
        receiving_socket.bind((receiver.address, 9))
    with sender.host.enter_namespace(), socket.socket(type=socket.SOCK_DGRAM) as sending_socket:
        start_time = time.monotonic()
        for _ in range(DATAGRAM_COUNT):
            sending_socket.sendto(bytes(1472), (receiver.address, 9))
    if settings.loss_percent < 100:
        receiving_socket.recv(1)
    duration_s = time.monotonic() - start_time
    time.sleep(1)
    counts = {"sent": sender.read_sent_counts(), "received": receiver.read_received_counts()}
    return {name: sum(row["wire_bytes"] for row in rows) for name, rows in counts.items()} | {"duration_s": duration_s}


def measure_link(**settings):
    result = json.loads(run_program(*ISOLATION_PREFIX, sys.executable, __file__, json.dumps(settings)).stdout)
    assert result["sent"] == DATAGRAM_COUNT * MAX_WIRE_BYTES
    return result["received"], result["duration_s"]


@pytest.mark.parametrize(
    ("settings", "expected_bytes"),
    [({"policer_mbps": 0.8}, 64_000), ({"capacity_mbps": 0.8, "shaper_burst_kb": 10, "queue_ms": 200}, 30_000)],
)
def test_burst_gets_only_the_bucket_and_the_queue(settings, expected_bytes):
    received_bytes, duration_s = measure_link(**settings)
    assert -2 * MAX_WIRE_BYTES <= received_bytes - expected_bytes <= 100_000 * duration_s + MAX_WIRE_BYTES


@pytest.mark.parametrize("loss_percent", [30, 100])
def test_loss_drops_its_percentage(loss_percent):
    received_bytes, _ = measure_link(loss_percent=loss_percent)
    assert received_bytes / MAX_WIRE_BYTES == pytest.approx(DATAGRAM_COUNT * (1 - loss_percent / 100), rel=0.12)


def test_delay_line_holds_every_packet_and_loses_none():
    received_bytes, duration_s = measure_link(delay_ms=300)
    assert received_bytes == DATAGRAM_COUNT * MAX_WIRE_BYTES and duration_s >= 0.3


if __name__ == "__main__":
    print(json.dumps(send_burst(LinkSettings(**json.loads(sys.argv[1])))))
