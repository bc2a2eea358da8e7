"""The WebAssembly client's cipher rejects what the network has changed."""

import contextlib
import itertools
import socket
import struct
import threading

from color_desktop import ColorDesktop
from fleet import allocate_address
from lab import wait_until

FRAME_SIZE = 5_000
MIN_VIDEO_MESSAGE_SIZE = 1_000


class TamperingProxy:
    """Changes one bit of ciphertext in every tenth WebSocket message that has video."""

    def __init__(self, gateway_address):
        self.gateway_address = "127.0.0.1", int(gateway_address.rpartition(":")[2])
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.video_message_count = 0
        self.start_thread(self.accept_connections)

    def start_thread(self, function, *arguments):
        def run_until_closed():
            with contextlib.suppress(OSError, struct.error):
                function(*arguments)

        threading.Thread(target=run_until_closed, daemon=True).start()

    def accept_connections(self):
        while True:
            client, gateway = self.listener.accept()[0], socket.create_connection(self.gateway_address)
            self.start_thread(self.forward_upstream, client, gateway)
            self.start_thread(self.forward_downstream, gateway.makefile("rb"), client)

    def forward_upstream(self, client, gateway):
        while data := client.recv(65_536):
            gateway.sendall(data)

    def forward_downstream(self, stream, client):
        client.sendall(b"".join(itertools.takewhile(bytes.strip, stream)) + b"\r\n")
        while True:
            header = stream.read(2)
            (size,) = struct.unpack("xB", header)
            if size == 126:
                header += stream.read(2)
                (size,) = struct.unpack(">2xH", header)
            payload = bytearray(stream.read(size))
            if size >= MIN_VIDEO_MESSAGE_SIZE:
                self.video_message_count += 1
                payload[-100] ^= self.video_message_count % 10 == 0
            client.sendall(header + payload)

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


def test_changed_datagrams_never_reach_the_application(fleet, browser, site):
    gateway_address = allocate_address()
    with contextlib.ExitStack() as cleanup:
        proxy = cleanup.enter_context(contextlib.closing(TamperingProxy(gateway_address)))
        gateway = fleet.add_gateway(
            client_bind=gateway_address, client_advertise=proxy.address, browser_transport="websocket"
        )
        gateway.start_process()
        desktop_token, client_token = (row["token"] for row in gateway.call_api("POST", "/v1/tokens", session_id=1))
        desktop = cleanup.enter_context(contextlib.closing(ColorDesktop(desktop_token, [gateway])))
        desktop.frame = b"\7" * FRAME_SIZE
        browser.driver.get(site.url)
        script = """
            const { ClientSession } = await import("./client/index.js");
            window.counts = { intact: 0, changed: 0, rejectedEndToEnd: 0 };
            const handleFrame = ({ data, lossReason }) => {
                const isIntact = data.every((byte) => byte === 7);
                if (data.length === arguments[2]) ++counts[isIntact ? "intact" : "changed"];
                if (lossReason === "authentication_failed") ++counts.rejectedEndToEnd;
            };
            await ClientSession.open({ token: arguments[0], gateways: [arguments[1]], handleFrame });"""
        browser.run_script(script, client_token, f"ws://{proxy.address}", FRAME_SIZE)
        wait_until(lambda: proxy.video_message_count > 100 and browser.run_script("return counts.intact > 30"))
        assert browser.run_script("return [counts.changed, counts.rejectedEndToEnd]") == [0, 0]
