"""Fixtures of the browser tests, which need the output of scripts/build-web."""

import contextlib
import json

import pytest

from browser_driver import Browser, SiteServer
from color_desktop import RED, ColorDesktop
from fleet import create_certificate


@pytest.fixture
def certificate(tmp_path):
    """The files of the certificate that the browser trusts."""
    return create_certificate(tmp_path, "trusted")


@pytest.fixture
def browser(tmp_path, certificate):
    """An uncaught exception in a page fails the test."""
    with contextlib.closing(Browser(tmp_path / "profile", certificate[1])) as chromium:
        yield chromium
        assert chromium.list_script_errors() == []


@pytest.fixture
def site():
    with contextlib.closing(SiteServer()) as server:
        yield server


class BrowserSession:
    """Two gateways with TLS for browsers, and the tokens of one session."""

    def __init__(self, fleet, certificate, browser, site, cleanup, settings):
        self.gateways = fleet.start_gateways(
            2, client_certificate_file=certificate[0], client_private_key_file=certificate[1], **settings
        )
        self.gateway_urls = [f"wss://{gateway.settings['client_bind']}" for gateway in self.gateways]
        self.desktop_token, self.client_token = (self.issue_token(role) for role in ("desktop", "client"))
        self.browser, self.site, self.cleanup = browser, site, cleanup

    def issue_token(self, role, **fields):
        return self.gateways[0].call_api("POST", "/v1/tokens", session_id=1, role=role, **fields)[0]["token"]

    def get_transport(self, gateway):
        """Returns what carries the client's datagrams from `gateway`, or None without a client."""
        status_code, text = gateway.send_request("GET", "/v1/sessions/1")
        rows = json.loads(text)["gateways"] if status_code == 200 else []
        return next((row.get("transport") for row in rows if row["gateway_id"] == gateway.gateway_id), None)

    def start_desktop(self, secret=None, options=None):
        desktop = ColorDesktop(self.desktop_token, self.gateways, secret, options)
        return self.cleanup.enter_context(contextlib.closing(desktop))

    def open_viewer(self, **parameters):
        parameters = {"token": self.client_token, "gateway": self.gateway_urls, **parameters}
        self.browser.driver.get(self.site.format_link(**parameters))

    def show_desktop(self, **parameters):
        """Returns the desktop once the viewer shows it."""
        desktop = self.start_desktop()
        self.open_viewer(**parameters)
        self.browser.wait_for_color(RED)
        return desktop


@pytest.fixture
def session(fleet, certificate, browser, site, request):
    """The parameter is optional, and has settings of the gateways. The last screenshot gets the test's name."""
    with contextlib.ExitStack() as cleanup:
        yield BrowserSession(fleet, certificate, browser, site, cleanup, getattr(request, "param", {}))
        browser.save_screenshot(request.node.originalname)
