"""Reliable channels, the broker's secret and decoder control, through the C API and real gateways."""

import contextlib
import ctypes
import random
import signal
from concurrent.futures import ThreadPoolExecutor
from ctypes import CFUNCTYPE, byref, c_size_t, c_uint32, c_void_p

import pytest

from lab import wait_until
from live_session import LiveSession, load_library

OK, INVALID_ARGUMENT, QUEUE_FULL, CLOSED, _, CHANNEL_RESET = range(6)
BUFFER_SIZE = 2 << 20


def write_channel(endpoint, data, channel=3):
    """Returns the status and the accepted size."""
    size = c_size_t()
    status = load_library().vuora_write_channel(endpoint.handle, channel, data, c_size_t(len(data)), byref(size))
    return status, size.value


def read_channel(endpoint, channel=3):
    """Returns the status and the bytes."""
    buffer, size = ctypes.create_string_buffer(BUFFER_SIZE), c_size_t()
    status = load_library().vuora_read_channel(endpoint.handle, channel, buffer, c_size_t(BUFFER_SIZE), byref(size))
    return status, ctypes.string_at(buffer, size.value)


def get_backlog(endpoint, channel=3):
    size = c_size_t()
    assert load_library().vuora_get_channel_backlog(endpoint.handle, channel, byref(size)) == OK
    return size.value


def transfer_bytes(writer, reader, data, received):
    written_size = 0
    while len(received) < len(data):
        status, size = write_channel(writer, data[written_size:])
        assert status in (OK, QUEUE_FULL)
        written_size += size
        if written_size > len(received):
            received += wait_until(lambda: read_channel(reader)[1])


def test_channels_deliver_exactly_once_in_both_directions_across_a_failover(fleet, open_session):
    gateways = fleet.start_gateways(2)
    session = open_session(gateways, 1)
    session.wait_for_frames()
    first_gateway_id = session.client.gateway_id
    directions = [(session.desktop, session.client), (session.client, session.desktop)]
    files = [random.Random(seed).randbytes(12_000_000) for seed in range(2)]
    received = [bytearray(), bytearray()]
    with ThreadPoolExecutor() as pool:
        transfers = [
            pool.submit(transfer_bytes, *directions[index], files[index], received[index]) for index in range(2)
        ]
        wait_until(lambda: all(received))
        gateways[first_gateway_id].stop_process(signal.SIGKILL)
        assert all(len(data) < len(files[0]) for data in received)
        for transfer in transfers:
            transfer.result()

    assert received == files
    assert session.client.gateway_id != first_gateway_id
    assert [read_channel(reader) for _, reader in directions] == [(OK, b"")] * 2


def test_ledger_counts_channels_in_both_directions(fleet, open_session):
    (gateway,) = fleet.start_gateways(1)
    session = open_session([gateway], 1)
    transfer_bytes(session.desktop, session.client, bytes(500_000), bytearray())
    transfer_bytes(session.client, session.desktop, bytes(200_000), bytearray())

    def has_counts():
        rows = gateway.run_command("ledger")
        sizes = [sum(row[column] for row in rows) for column in ("sent_channel_bytes", "upstream_channel_bytes")]
        return sizes[0] > 500_000 and sizes[1] > 200_000

    wait_until(has_counts)


def test_channel_applies_back_pressure_and_keeps_its_bytes_after_the_close(fleet, open_session):
    session = open_session(fleet.start_gateways(1), 1)
    assert write_channel(session.desktop, bytes(BUFFER_SIZE + 1)) == (OK, BUFFER_SIZE)
    wait_until(lambda: get_backlog(session.desktop) == 0)
    assert write_channel(session.desktop, b"x" * BUFFER_SIZE) == (OK, BUFFER_SIZE)
    assert write_channel(session.desktop, b"x") == (QUEUE_FULL, 0)
    assert write_channel(session.desktop, b"x", channel=16) == (INVALID_ARGUMENT, 0)

    changed_channels = []
    callback = CFUNCTYPE(None, c_void_p, c_uint32)(lambda _, channel: changed_channels.append(channel))
    for function in (callback, None):
        assert load_library().vuora_set_channel_callback(session.client.handle, function) == OK
    assert changed_channels == [3]

    assert read_channel(session.client) == (OK, bytes(BUFFER_SIZE))
    wait_until(lambda: get_backlog(session.desktop) == 0)
    session.close_desktop()
    wait_until(lambda: session.client.close_cause)
    assert read_channel(session.client) == (OK, b"x" * BUFFER_SIZE)
    wait_until(lambda: read_channel(session.client) == (CLOSED, b""))


def test_takeover_resets_channels(fleet, open_session):
    gateways = fleet.start_gateways(1)
    session = open_session(gateways, 1)
    transfer_bytes(session.desktop, session.client, b"first half", bytearray())
    session.replace_client(gateways)

    assert write_channel(session.desktop, b"second half") == (CHANNEL_RESET, 0)
    received = bytearray()
    transfer_bytes(session.desktop, session.client, b"new file", received)
    assert received == b"new file"


@pytest.mark.parametrize("client_secret", [b"a" * 32, b"b" * 32, None])
def test_only_a_client_with_the_desktops_secret_gets_frames(fleet, client_secret):
    gateways = fleet.start_gateways(1)
    tokens = gateways[0].call_api("POST", "/v1/tokens", session_id=1)
    with contextlib.closing(LiveSession(tokens, gateways, 2_000, (b"a" * 32, client_secret))) as session:
        if client_secret == b"a" * 32:
            session.wait_for_frames()
            session.deliver_input(b"key")
        else:
            wait_until(lambda: session.desktop.refusal_cause == session.client.refusal_cause == "secret_mismatch")
            assert session.shown_count == 0


def test_keyframe_request_reaches_the_encoder(fleet, open_session):
    session = open_session(fleet.start_gateways(1), 1)
    session.wait_for_frames(30)
    keyframe_count = session.keyframe_count
    assert load_library().vuora_request_keyframe(session.desktop.handle) == INVALID_ARGUMENT
    assert load_library().vuora_request_keyframe(session.client.handle) == OK
    session.wait_for_frames()
    assert session.keyframe_count > keyframe_count


def test_only_a_client_chooses_to_display_late_frames(fleet, open_session):
    session = open_session(fleet.start_gateways(1), 1)
    assert load_library().vuora_set_late_frame_display(session.desktop.handle, True) == INVALID_ARGUMENT
    assert load_library().vuora_set_late_frame_display(session.client.handle, True) == OK
    session.wait_for_frames()


def test_accepted_input_arrives_and_the_rest_is_refused(fleet, open_session):
    session = open_session(fleet.start_gateways(1), 1)
    session.wait_for_frames()
    events = [b"%1024d" % index for index in range(2_048)]
    statuses = [load_library().vuora_send_input(session.client.handle, event, c_size_t(1024), None) for event in events]
    session.deliver_input(b"key")

    assert set(statuses) == {OK, QUEUE_FULL}
    assert session.inputs[:-1] == [event for event, status in zip(events, statuses, strict=True) if status == OK]
