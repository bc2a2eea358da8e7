"""The ledger of a browser's connection, against a capture."""

import concurrent.futures
import socket
import struct

import pytest

from color_desktop import GREEN, encode_keyframe
from kernel_network import run_ip
from lab import query_ledger, wait_until
from tunnel_capture import capture_packets, list_datagram_sizes, reassemble_streams

DATAGRAM_OVERHEAD_BYTES = 66
UDP_HEADER_BYTES = 8
BINARY_FRAME_BYTE = 0x82
H264_FILLER = b"\0\0\1\x0c" + b"\xff" * 60_000 + b"\x80"


def join_websocket_messages(stream):
    payload = bytearray()
    offset = stream.index(b"\r\n\r\n") + 4
    while offset < len(stream):
        first_byte, size = stream[offset : offset + 2]
        offset += 2
        if size == 126:
            (size,) = struct.unpack_from(">H", stream, offset)
            offset += 2
        if first_byte == BINARY_FRAME_BYTE:
            payload += stream[offset : offset + size]
        offset += size
    return payload


def list_tunnelled_sizes(packets, gateway_port):
    streams = [
        stream for port, stream in reassemble_streams(packets) if port == gateway_port and b" 101 " in stream[:20]
    ]
    return [size for stream in streams for size in list_datagram_sizes(join_websocket_messages(stream))]


def list_udp_sizes(packets, gateway_port):
    headers = (struct.unpack_from(">H2xH", packet, (packet[0] & 0xF) * 4) for packet in packets)
    return [size - UDP_HEADER_BYTES for source_port, size in headers if source_port == gateway_port]


@pytest.mark.parametrize(
    ("session", "transport"), [({"browser_transport": "websocket"}, "tcp"), ({}, "quic")], indirect=["session"]
)
def test_sent_equals_the_captured_datagrams(session, transport, fleet, browser, tmp_path):
    """With WebTransport, that is every UDP packet from the client port, and what a stall may add to the tunnel."""
    run_ip("link set lo gso_max_segs 1")  # Otherwise a segmented send is captured as one packet.
    start_file, stop_file = tmp_path / "start", tmp_path / "stop"
    command = ["sh", "-c", 'echo >>"$1"; until test -e "$2"; do sleep 0.1; done', "sh", start_file, stop_file]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        captures = [
            executor.submit(capture_packets, command, kind) for kind in (socket.IPPROTO_TCP, socket.IPPROTO_UDP)
        ]
        try:
            wait_until(lambda: start_file.exists() and len(start_file.read_text()) == len(captures))
            desktop = session.show_desktop(gateway=[url.replace("wss:", "ws:") for url in session.gateway_urls])
            wait_until(lambda: set(map(session.get_transport, session.gateways)) == {transport})
            desktop.frame = encode_keyframe(GREEN) + H264_FILLER
            browser.wait_for_color(GREEN)
            desktop.close()
            browser.wait_for_text("status", "The desktop closed it")
        finally:
            fleet.close()  # The capture ends only in a silence.
            stop_file.touch()
    tcp_packets, udp_packets = (capture.result()[1] for capture in captures)
    rows = query_ledger("--archive", tmp_path / "archive.sqlite", "--group-by", "gateway")
    assert len(rows) == 2
    for row in rows:
        gateway_port = int(session.gateway_urls[int(row["gateway"])].rpartition(":")[2])
        sizes = list_tunnelled_sizes(tcp_packets, gateway_port) + list_udp_sizes(udp_packets, gateway_port)
        assert row["sent_datagrams"] == len(sizes)
        assert row["sent_bytes"] == sum(sizes) + DATAGRAM_OVERHEAD_BYTES * len(sizes)
        assert row["sent_bytes"] == row["delivered_bytes"] + row["recovered_bytes"] + row["dropped_bytes"]
