"""The frame rate target and the frame size limit through the C API."""

import signal
from ctypes import byref, c_uint32, c_uint64

from lab import wait_until
from live_session import load_library

INVALID_ARGUMENT = 1


def read_frame_rate_target(session):
    frame_rate = c_uint32(12345)
    assert load_library().vuora_get_frame_rate_target(session.desktop.handle, byref(frame_rate)) == 0
    return frame_rate.value


def set_max_frame_rate(session, frame_rate):
    assert load_library().vuora_set_max_frame_rate(session.client.handle, c_uint32(frame_rate)) == 0


def test_desktop_gets_a_frame_size_limit_once_the_link_is_measured(fleet, open_session):
    session = open_session(fleet.start_gateways(1), 1)
    session.wait_for_frames()
    get_limit, limit = load_library().vuora_get_frame_size_limit, c_uint64()
    wait_until(lambda: get_limit(session.desktop.handle, byref(limit)) == 0 and limit.value >= 3000)
    assert get_limit(session.client.handle, byref(limit)) == INVALID_ARGUMENT
    assert get_limit(session.desktop.handle, None) == INVALID_ARGUMENT


def test_clients_limit_reaches_the_desktop_across_a_failover(fleet, open_session):
    gateways = fleet.start_gateways(2)
    session = open_session(gateways, 1)
    session.wait_for_frames()
    assert read_frame_rate_target(session) == 0
    set_max_frame_rate(session, 24)
    wait_until(lambda: read_frame_rate_target(session) == 24)

    old_gateway_id = session.desktop.gateway_id
    gateways[old_gateway_id].stop_process(signal.SIGKILL)
    wait_until(lambda: session.desktop.gateway_id != old_gateway_id)
    session.wait_for_frames()
    assert read_frame_rate_target(session) == 24

    for frame_rate, expected_target in ((2**32 - 1, 0), (1, 1), (0, 0)):
        set_max_frame_rate(session, frame_rate)
        wait_until(lambda expected=expected_target: read_frame_rate_target(session) == expected)


def test_new_client_has_no_limit_and_each_role_has_only_its_function(fleet, open_session):
    gateways = fleet.start_gateways(1)
    session = open_session(gateways, 1)
    set_max_frame_rate(session, 24)
    wait_until(lambda: read_frame_rate_target(session) == 24)
    session.replace_client(gateways)
    assert read_frame_rate_target(session) == 0

    library = load_library()
    assert library.vuora_get_frame_rate_target(session.client.handle, byref(c_uint32())) == INVALID_ARGUMENT
    assert library.vuora_get_frame_rate_target(session.desktop.handle, None) == INVALID_ARGUMENT
    assert library.vuora_set_max_frame_rate(session.desktop.handle, 24) == INVALID_ARGUMENT
