"""Datagrams on real sockets: the TCP tunnel, socket overflow and the Wireshark dissector."""

import csv
import os
import subprocess
import tomllib

import pytest

from lab import PROJECT_ROOT

FRAGMENT_TYPES = ("1", "5")
FEEDBACK_TYPE = "17"
IP_AND_ETHERNET_OVERHEAD_BYTES = 58
MAX_FRAME_DESCRIPTOR_BYTES = 32
SEAL_OVERHEAD_BYTES = 26
DISSECTED_FIELDS = ["type", "session_id", "sequence", "wire_offset", "frame_number", "body_size"]


def format_scenario(trace, details=""):
    return f"""
duration_s = 4
warmup_s = 1
[[groups]]
name = "user"
session_count = 1
trace = "traces/{trace}.csv"
{details}"""


def count_datagrams(rows, **conditions):
    return sum(row["datagram_count"] for row in rows if conditions.items() <= row.items())


def test_tunnel_carries_frames_when_udp_is_blocked(run_scenario):
    run = run_scenario(format_scenario("office", "link.block_udp = true"))
    assert sum(row["outcome"] == "shown" for row in run.read_table("outcomes")) > 60
    assert count_datagrams(run.read_table("ledger"), state="sent") == count_datagrams(run.read_table("wire"))


def test_loss_of_paused_client_is_recorded_as_socket_overflow(run_scenario, host_stalls):
    pause = '[[events]]\nat_s = 2.5\naction = "pause_clients"\ngroup = "user"\nduration_s = 0.3'
    run = run_scenario(format_scenario("video", f"receive_buffer_kb = 64\n{pause}"))
    ledger = run.read_table("ledger")
    assert count_datagrams(ledger, cause="network_loss") == 0
    start_time, _ = run.get_interval()
    pause_ns = next(row["time_ns"] for row in run.read_table("events") if row["action"] == "pause_clients")
    # A stalled sender does not fill the socket, and an earlier stall can lower its rate.
    with host_stalls.require_quiet_host(start_time, start_time + pause_ns / 1e9 + 0.3):
        assert count_datagrams(ledger, cause="client_socket_overflow") > 0


@pytest.mark.skipif(os.geteuid() != 0, reason="capturing on the loopback interface needs root")
def test_tshark_decodes_captured_datagrams(start_scenario, tmp_path):
    run = start_scenario(format_scenario("office"))
    run.wait_until_started()
    config = tomllib.loads((run.output_directory / "nodes/gateway-0.toml").read_text())
    port = config["client_bind"].rpartition(":")[2]
    capture_path = tmp_path / "capture.pcapng"
    capture_options = ["-i", "lo", "-f", f"udp port {port}", "-a", "duration:3", "-w", capture_path]
    subprocess.run(["dumpcap", *capture_options], check=True)
    frame_sizes = {row["frame_index"]: row["size_bytes"] for row in run.wait_for_results().read_table("captured")}

    command = ["tshark", "-r", capture_path, "-X", f"lua_script:{PROJECT_ROOT}/tools/wireshark/vuora.lua"]
    command += ["-d", f"udp.port=={port},vuora", "-T", "fields", "-e", "udp.length"]
    output = subprocess.check_output(command + [f"-evuora.{name}" for name in DISSECTED_FIELDS], text=True)
    packets = list(csv.DictReader(output.splitlines(), ["udp_length", *DISSECTED_FIELDS], delimiter="\t"))

    assert {packet["session_id"] for packet in packets} == {"0"}
    assert any(packet["type"] == FEEDBACK_TYPE for packet in packets)
    fragments = [packet for packet in packets if packet["type"] in FRAGMENT_TYPES]
    assert len(fragments) > 30
    for packet in fragments:
        sealed_size = frame_sizes[int(packet["frame_number"])] + SEAL_OVERHEAD_BYTES
        assert 0 < int(packet["body_size"]) - sealed_size <= MAX_FRAME_DESCRIPTOR_BYTES

    # A loopback capture holds a segmented send as one packet, so only some sequence numbers have a successor.
    sent = {int(packet["sequence"]): packet for packet in packets if packet["sequence"]}
    overheads = {
        int(sent[sequence + 1]["wire_offset"]) - int(packet["wire_offset"]) - int(packet["udp_length"])
        for sequence, packet in sent.items()
        if sequence + 1 in sent
    }
    assert overheads == {IP_AND_ETHERNET_OVERHEAD_BYTES}
