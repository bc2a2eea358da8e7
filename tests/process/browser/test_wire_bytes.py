"""The ledger of a browser's connection, against a capture."""

import concurrent.futures
import struct

from color_desktop import GREEN, encode_keyframe
from lab import query_ledger, wait_until
from tunnel_capture import capture_packets, list_datagram_sizes, reassemble_streams

DATAGRAM_OVERHEAD_BYTES = 66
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


def test_sent_equals_the_captured_datagrams(session, fleet, browser, tmp_path):
    start_file, stop_file = tmp_path / "start", tmp_path / "stop"
    command = ["sh", "-c", 'touch "$1"; until test -e "$2"; do sleep 0.1; done', "sh", start_file, stop_file]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        capture = executor.submit(capture_packets, command)
        try:
            wait_until(start_file.exists)
            desktop = session.show_desktop(gateway=[url.replace("wss:", "ws:") for url in session.gateway_urls])
            desktop.frame = encode_keyframe(GREEN) + H264_FILLER
            browser.wait_for_color(GREEN)
            desktop.close()
            browser.wait_for_text("status", "The desktop closed it")
        finally:
            fleet.close()  # The capture ends only in a silence.
            stop_file.touch()
    streams = [(port, stream) for port, stream in reassemble_streams(capture.result()[1]) if b" 101 " in stream[:20]]
    rows = query_ledger("--archive", tmp_path / "archive.sqlite", "--group-by", "gateway")
    assert len(rows) == 2
    for row in rows:
        gateway_port = int(session.gateway_urls[int(row["gateway"])].rpartition(":")[2])
        payloads = [join_websocket_messages(stream) for port, stream in streams if port == gateway_port]
        sizes = [size for payload in payloads for size in list_datagram_sizes(payload)]
        assert row["sent_datagrams"] == len(sizes)
        assert row["sent_bytes"] == sum(sizes) + DATAGRAM_OVERHEAD_BYTES * len(sizes)
        assert row["sent_bytes"] == row["delivered_bytes"] + row["recovered_bytes"] + row["dropped_bytes"]
