"""Which transport carries a browser's datagrams, as the network changes."""

import contextlib
import signal

from color_desktop import BLUE, GREEN, RED
from lab import run_program, wait_until


@contextlib.contextmanager
def block_udp(session, port_selector="dport"):
    """Drops UDP to the client ports, or with "sport" from them."""
    ports = ", ".join(url.rpartition(":")[2] for url in session.gateway_urls)
    rule = f"type filter hook input priority 0; udp {port_selector} {{ {ports} }} drop;"
    run_program("nft", f"table ip firewall {{ chain udp_drops {{ {rule} }}; }}")
    yield
    run_program("nft", "delete table ip firewall")


def test_standby_has_webtransport_before_a_gateway_kill(session, browser):
    desktop = session.show_desktop()
    for gateway in session.gateways:
        wait_until(lambda gateway=gateway: session.get_transport(gateway) == "quic")
    primary = session.gateways[desktop.endpoint.gateway_id]
    primary.stop_process(signal.SIGKILL)
    desktop.show_color(GREEN)
    browser.wait_for_color(GREEN)

    primary.start_process()  # With a new certificate.
    wait_until(lambda: session.get_transport(primary) == "quic")


def test_websocket_carries_the_picture_while_udp_is_blocked(session, browser):
    def wait_for_picture(color, transport):
        wait_until(lambda: session.get_transport(session.gateways[desktop.endpoint.gateway_id]) == transport)
        desktop.show_color(color)
        browser.wait_for_color(color)

    with block_udp(session):
        desktop = session.show_desktop()
        wait_for_picture(GREEN, "tcp")
    wait_for_picture(BLUE, "quic")
    with block_udp(session, "sport"):
        wait_for_picture(RED, "tcp")
        # Chromium closes a WebTransport session after some seconds of silence, so the page has to open another.
        wait_until(lambda: any("QUIC" in entry["message"] for entry in browser.driver.get_log("browser")))
    wait_for_picture(GREEN, "quic")
