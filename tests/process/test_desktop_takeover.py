"""A second desktop process on the same host."""

import contextlib
import os
import socket
import types
from ctypes import byref, c_uint64
from pathlib import Path

from lab import wait_until
from live_session import ClientConfig, DesktopConfig, Endpoint, Frame, FrameHandler, load_library


def submit_frame(desktop):
    """Returns the frame's index, or None if the call fails."""
    index = c_uint64()
    status = load_library().vuora_submit_frame(desktop.handle, byref(Frame(b"x", 1, 0, True)), byref(index))
    return index.value if status == 0 else None


def test_offline_predecessor_takes_no_index_after_its_successors_activation(fleet):
    gateways = fleet.start_gateways(1)
    desktop_token, client_token = (row["token"] for row in gateways[0].call_api("POST", "/v1/tokens", session_id=1))
    with contextlib.ExitStack() as stack:

        def open_endpoint(*arguments):
            return stack.enter_context(contextlib.closing(Endpoint(*arguments)))

        port = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        silent_gateway = types.SimpleNamespace(settings={"desktop_bind": f"127.0.0.1:{port}"})
        open_endpoint("client", client_token, gateways, ClientConfig(handle_frame=FrameHandler(lambda *_: None)))
        predecessor = open_endpoint("desktop", desktop_token, [silent_gateway], DesktopConfig())
        assert submit_frame(predecessor) == 0
        # The successor finds the file by the checksums in its last page.
        (path,) = Path(os.environ["XDG_STATE_HOME"]).glob("vuora/desktop-*.state")
        wait_until(lambda: any(path.read_bytes()))
        successor = open_endpoint("desktop", desktop_token, gateways, DesktopConfig())
        assert submit_frame(successor) is not None
        wait_until(lambda: successor.activation_causes)

        assert submit_frame(predecessor) is None
        wait_until(lambda: predecessor.close_cause == "replaced")
        assert submit_frame(successor) is not None
