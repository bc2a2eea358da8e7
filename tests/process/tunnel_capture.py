"""Finds the tunnelled datagrams in the TCP packets of this network namespace, independently of the product's parser.

Usage: tunnel_capture.py OUTPUT_FILE COMMAND...

Runs COMMAND, and writes a JSON object that maps each listening port to the sizes of the datagrams that it sent.
"""

import contextlib
import json
import select
import socket
import struct
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

SO_RCVBUFFORCE = 33
RECEIVE_BUFFER_BYTES = 256_000_000  # Holds all packets of a short scenario, so a stalled reader loses none.
SYN_ACK_FLAGS = 0x12
TLS_HEADER_BYTES = 5
DATAGRAM_HEADER = struct.Struct(">BI")  # The record type and the size.
DATAGRAM_RECORD_TYPE = 0x41


def capture_packets(command, protocol=socket.IPPROTO_TCP):
    """Returns the exit code of `command`, and the IPv4 packets of `protocol` that arrived while it ran."""
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, protocol) as capture:
        capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        with contextlib.suppress(PermissionError):  # In a user namespace, net.core.rmem_max applies.
            capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, RECEIVE_BUFFER_BYTES)
        packets = []
        with subprocess.Popen(command) as process:
            while process.returncode is None:
                process.poll()
                while select.select([capture], [], [], 0.05)[0]:
                    packets.append(capture.recv(65_536))
        return process.returncode, packets


def reassemble_streams(packets):
    """Yields the listening port and the bytes that it sent, for each accepted connection."""
    initial_sequences = {}
    segments = defaultdict(list)
    for packet in packets:
        segment = packet[(packet[0] & 0xF) * 4 :]
        source_port, destination_port, sequence, data_offset, flags = struct.unpack_from(">HHI4xBB", segment)
        ports = source_port, destination_port
        if flags & SYN_ACK_FLAGS == SYN_ACK_FLAGS:
            initial_sequences[ports] = sequence + 1
        elif ports in initial_sequences and (payload := segment[(data_offset >> 4) * 4 :]):
            initial_sequence = initial_sequences[ports]
            segments[source_port, initial_sequence].append(((sequence - initial_sequence) % 2**32, payload))
    for (port, _), payloads in segments.items():
        stream = bytearray()
        for offset, payload in sorted(payloads):
            assert offset <= len(stream), f"the capture lacks bytes {len(stream)} to {offset} from port {port}"
            stream[offset : offset + len(payload)] = payload
        yield port, stream


def list_datagram_sizes(stream):
    sizes = []
    offset = 0
    while offset + TLS_HEADER_BYTES + DATAGRAM_HEADER.size <= len(stream):
        (fragment_size,) = struct.unpack_from(">3xH", stream, offset)
        record_type, size = DATAGRAM_HEADER.unpack_from(stream, offset + TLS_HEADER_BYTES)
        offset += TLS_HEADER_BYTES + fragment_size
        if (record_type, size) == (DATAGRAM_RECORD_TYPE, fragment_size - DATAGRAM_HEADER.size):
            sizes.append(size)
    return sizes


if __name__ == "__main__":
    exit_code, captured_packets = capture_packets(sys.argv[2:])
    sizes_by_port: dict[int, list[int]] = defaultdict(list)
    for listening_port, sent_bytes in reassemble_streams(captured_packets):
        sizes_by_port[listening_port] += list_datagram_sizes(sent_bytes)
    Path(sys.argv[1]).write_text(json.dumps(sizes_by_port))
    sys.exit(exit_code)
