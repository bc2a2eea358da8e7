"""examples/broker.py, as a browser's user meets it."""

import json
import os
import subprocess
import sys
import urllib.parse

from browser_driver import SITE_DIRECTORY
from color_desktop import GREEN
from fleet import allocate_address, send_request
from lab import PROJECT_ROOT, VUORA_BINARY
from media_session import VirtualDisplay


def test_login_shows_the_users_desktop_and_renews_its_token(fleet, browser, start_process, tmp_path):
    (gateway,) = fleet.start_gateways(1)
    display = VirtualDisplay(start_process)
    start_process("xterm", "-bg", f"#{bytes(GREEN).hex()}", "-geometry", "200x60+0+0", env=display.environment)
    (tmp_path / "users.json").write_text(json.dumps({"ada": {"password": "right", "display": display.name}}))
    options = [f"--admin-url=http://{address}" for address in (allocate_address(), gateway.settings["admin_bind"])]
    options += [f"--admin-token-file={gateway.data_directory}/admin.token", f"--users={tmp_path}/users.json"]
    broker = start_process(
        *[sys.executable, PROJECT_ROOT / "examples/broker.py", *options, f"--site={SITE_DIRECTORY}"],
        *["--scheme=ws", "--port=0"],
        env=os.environ | {"PATH": str(VUORA_BINARY.parent)},
        stdout=subprocess.PIPE,
        text=True,
    )
    address = urllib.parse.urlsplit(broker.stdout.readline()).netloc
    wrong_password = {"Authorization": "Basic YWRhOndyb25n"}
    for method, path in (("GET", "/login"), ("POST", "/renew")):
        assert send_request(address, method, path, headers=wrong_password) == (401, "")

    session_ids = set()
    for _ in range(2):  # The second login takes over the first one's session.
        browser.driver.get(f"http://ada:right@{address}/login")
        browser.wait_for_color(GREEN, 300, 200)  # The pointer is drawn in the middle.
        session_ids.update(session["session_id"] for session in gateway.call_api("GET", "/v1/sessions")["sessions"])
        browser.driver.get("about:blank")
    assert len(session_ids) == 1
    status, token = send_request(address, "POST", "/renew", headers={"Authorization": "Basic YWRhOnJpZ2h0"})
    assert status == 200
    assert gateway.call_api("POST", "/v1/tokens/renew", token=token)["account"] == "ada"
    broker.terminate()
    assert broker.wait(30) == 0
