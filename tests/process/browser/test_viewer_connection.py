"""What the viewer shows while its connection starts, breaks and ends."""

import contextlib
import itertools
import re
import shutil
import signal
import time

from color_desktop import BLUE, GREEN, RED, ColorDesktop
from fleet import create_certificate
from lab import run_vuora, wait_until

SECRET = "0123456789abcdef0123456789abcdef"


def test_picture_fills_the_window_and_no_server_sees_the_token(session, browser, site):
    session.start_desktop(SECRET.encode())
    session.open_viewer(secret=SECRET)
    for x, y in [(0, 0), (1279, 719)]:
        browser.wait_for_color(RED, x, y)
    browser.click_element("toolbar-toggle")
    browser.wait_for_text("quality", " fps")
    assert browser.driver.current_url == site.url
    logs = site.requests + [gateway.log_file.read_text() for gateway in session.gateways]
    assert not [text for text in logs if session.client_token[-20:] in text or SECRET in text]


def test_picture_resumes_after_a_gateway_kill(session, browser):
    desktop = session.show_desktop()
    session.gateways[desktop.endpoint.gateway_id].stop_process(signal.SIGKILL)
    desktop.show_color(GREEN)
    browser.wait_for_color(GREEN)


def test_picture_resumes_after_a_reload_and_after_a_hidden_tab(session, browser):
    desktop = session.show_desktop()
    desktop.show_color(GREEN)
    browser.driver.refresh()
    browser.wait_for_color(GREEN)
    browser.save_screenshot("after_reload")

    browser.run_script("""
        window.changes = [];
        document.onvisibilitychange = () => changes.push(document.visibilityState);""")
    viewer_tab = browser.driver.current_window_handle
    browser.driver.switch_to.new_window("tab")
    desktop.show_color(BLUE)
    time.sleep(12)  # A gateway closes a connection after 10 s of silence, and Chromium throttles a page's timers then.
    browser.driver.switch_to.window(viewer_tab)
    browser.wait_for_color(BLUE)
    assert browser.run_script("return changes") == ["hidden", "visible"]
    assert "client_disconnected" not in desktop.endpoint.activation_causes[2:]


def test_picture_resumes_after_the_browser_has_frozen_the_page(session, browser):
    desktop = session.show_desktop()
    browser.driver.execute_cdp_cmd("Page.setWebLifecycleState", {"state": "frozen"})
    wait_until(lambda: "idle_timeout" in "".join(gateway.log_file.read_text() for gateway in session.gateways))
    browser.driver.execute_cdp_cmd("Page.setWebLifecycleState", {"state": "active"})
    browser.driver.execute_cdp_cmd("Emulation.setFocusEmulationEnabled", {"enabled": True})
    desktop.show_color(GREEN)
    browser.wait_for_color(GREEN)


def test_second_tab_takes_over_and_the_first_can_take_back(session, browser):
    session.show_desktop()
    first_tab = browser.driver.current_window_handle
    browser.driver.switch_to.new_window("tab")
    session.open_viewer()
    browser.wait_for_color(RED, 300, 200)
    browser.driver.switch_to.window(first_tab)
    browser.wait_for_text("status", "The desktop is open elsewhere")
    browser.save_screenshot("replaced")
    browser.click_element("reconnect")
    browser.wait_for_color(RED)


def test_wrong_certificate_is_explained_and_a_renewed_one_needs_no_restart(session, browser, certificate, tmp_path):
    trusted_copies = [shutil.copy(path, f"{path}.copy") for path in certificate]
    for source, destination in zip(create_certificate(tmp_path, "untrusted"), certificate, strict=True):
        shutil.copy(source, destination)
    session.start_desktop()
    session.open_viewer()
    browser.wait_for_text("status", "does not trust its certificate")
    browser.save_screenshot("wrong_certificate")
    for source, destination in zip(trusted_copies, certificate, strict=True):
        shutil.copy(source, destination)
    browser.wait_for_color(RED)


def test_expired_token_is_explained(session, browser):
    token = session.issue_token("client", lifetime_s=1)
    session.start_desktop()
    time.sleep(1)
    session.open_viewer(token=token)
    browser.wait_for_text("status", "This link has expired")


def test_token_is_renewed_through_the_broker_and_a_reload_uses_the_new_one(session, browser, site):
    posted_tokens = []

    def renew_token(token):
        posted_tokens.append(token)
        return session.issue_token("client")

    site.handle_post = renew_token
    first_token = session.issue_token("client", lifetime_s=4)
    expiry_time = time.monotonic() + 4
    desktop = session.show_desktop(token=first_token)
    wait_until(lambda: posted_tokens and time.monotonic() > expiry_time + 1)
    site.handle_post = lambda _: ""
    desktop.show_color(GREEN)
    browser.driver.refresh()
    browser.wait_for_color(GREEN)
    assert posted_tokens[0] == first_token


def test_each_cause_of_a_missing_picture_is_named(session, browser, site, tmp_path):
    browser.driver.get(site.url)
    browser.wait_for_text("status", "This link names no session")
    session.open_viewer(token="<b>")
    browser.wait_for_text("status", "This link is damaged")

    run_vuora("key", "generate", tmp_path / "other.key")
    run_vuora("token", "--key-file", tmp_path / "other.key", "--session", 1, "--output-directory", tmp_path)
    session.open_viewer(token=(tmp_path / "client.token").read_text())
    browser.wait_for_text("status", "The gateway does not accept this link")

    session.open_viewer(secret=SECRET[::-1])
    browser.wait_for_text("status", "Waiting for the desktop")
    browser.save_screenshot("no_desktop")
    desktop = session.start_desktop(SECRET.encode())
    browser.wait_for_text("status", "The desktop could not be verified")

    desktop.frame = bytes(100)
    session.open_viewer(secret=SECRET)
    browser.wait_for_text("status", "neither H.264 nor HEVC")
    desktop.show_color(GREEN)
    browser.wait_for_color(GREEN)

    session.gateways[0].call_api("POST", "/v1/sessions/1/revoke")
    browser.wait_for_text("status", "The service withdrew access")


def test_any_gateway_of_a_large_fleet_refers_the_viewer_to_its_session(fleet, browser, site):
    gateways = fleet.start_gateways(6)
    desktop_token, client_token = (row["token"] for row in gateways[0].call_api("POST", "/v1/tokens", session_id=1))

    def count_redirects():
        metrics = "".join(gateway.send_request("GET", "/metrics")[1] for gateway in gateways)
        return sum(map(float, re.findall(r'^\w+{.*"redirect".*} (.+)', metrics, re.MULTILINE)))

    with contextlib.closing(ColorDesktop(desktop_token, gateways)) as desktop:
        counts = []
        for gateway, color in zip(gateways, itertools.cycle([GREEN, BLUE])):
            browser.driver.get("about:blank")
            desktop.show_color(color)
            browser.driver.get(site.format_link(token=client_token, gateway=f"ws://{gateway.settings['client_bind']}"))
            browser.wait_for_color(color)
            counts.append(count_redirects())
    assert counts[-1] > counts[0]
