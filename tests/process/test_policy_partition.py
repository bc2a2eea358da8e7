"""A running gateway that reaches neither its peers nor the database stops accepting tokens within 5 s."""

import contextlib
import select
import socket
import socketserver
import threading
import time
from urllib.parse import urlsplit

from lab import wait_until
from test_catch_up import assert_revoked, request_renewal


class PartitionProxyHandler(socketserver.BaseRequestHandler):
    """Forwards one connection, and delays its data while the server's `connected_event` is clear."""

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as upstream:
            while data := (source := select.select([self.request, upstream], [], [])[0][0]).recv(65536):
                self.server.connected_event.wait()
                (upstream if source is self.request else self.request).sendall(data)


def replace_last_address(gateway, address, new_address):
    """The list of gateways ends the configuration, so `peer_bind` does not change."""
    prefix, separator, suffix = gateway.config_file.read_text().rpartition(address)
    assert separator
    gateway.config_file.write_text(prefix + new_address + suffix)


def test_partitioned_gateway_refuses_a_revoked_token_within_5_s(postgres, fleet):
    connected_event = threading.Event()
    connected_event.set()
    with contextlib.ExitStack() as cleanup:

        def start_proxy(address):
            proxy = cleanup.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), PartitionProxyHandler))
            proxy.daemon_threads, proxy.connected_event = True, connected_event
            proxy.target = tuple(address.split(":"))
            threading.Thread(target=proxy.serve_forever, args=(0.05,), daemon=True).start()
            cleanup.callback(proxy.shutdown)
            return f"127.0.0.1:{proxy.server_address[1]}"

        # The lowest id commits the joins, and can then call the advertised addresses, which have no proxy.
        *others, isolated = gateways = [fleet.add_gateway(archive=postgres.urls[0]) for _ in range(3)]
        isolated.settings["peer_advertise"] = start_proxy(isolated.settings["peer_bind"])
        for gateway in gateways:
            gateway.write_config(gateways)
            replace_last_address(gateway, isolated.settings["peer_bind"], isolated.settings["peer_advertise"])
        database_address = urlsplit(postgres.urls[0]).netloc.rpartition("@")[2]
        for address in (database_address, *(gateway.settings["peer_bind"] for gateway in others)):
            replace_last_address(isolated, address, start_proxy(address))
        cleanup.callback(connected_event.set)
        for gateway in gateways:
            gateway.spawn_process()
        for gateway in gateways:
            gateway.wait_until_ready()
        wait_until(lambda: all(gateway.is_serving() for gateway in gateways))
        token = others[0].call_api("POST", "/v1/tokens", session_id=7)[1]["token"]
        assert request_renewal(isolated, token)[0] == 200

        connected_event.clear()
        deadline = time.monotonic() + 5
        wait_until(lambda: others[0].send_request("POST", "/v1/sessions/7/revoke")[0] == 200)
        time.sleep(max(0, deadline - time.monotonic()))
        assert request_renewal(isolated, token)[0] == 503
        assert isolated.send_request("POST", "/v1/tokens", '{"session_id": 7}')[0] == 503
        assert_revoked(others, token)

        connected_event.set()
        assert_revoked([isolated], token)
