#!/usr/bin/python3
"""A session broker: /login starts the user's desktop agent, and opens the browser's viewer on that session.

It listens on loopback. For other hosts, put it behind an HTTPS proxy, and replace the passwords with your own login.
"""

import argparse
import base64
import hmac
import http.server
import json
import secrets
import signal
import subprocess
import tempfile
import threading
import time
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any

# The agent reads its token file again at half of the token's 12 hours.
RENEWAL_INTERVAL_S = 3600

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--admin-url", action="append", required=True, help="a gateway's admin API; may be repeated")
parser.add_argument("--admin-token-file", type=Path, required=True)
parser.add_argument("--users", type=Path, required=True, help='JSON: {"NAME": {"password": "...", "display": ":1"}}')
parser.add_argument("--site", type=Path, required=True, help="the viewer's files, such as build/web")
parser.add_argument("--scheme", choices=["wss", "ws"], default="wss", help="ws for gateways without a certificate")
parser.add_argument("--port", type=int, default=8080)
options = parser.parse_args()
users = json.loads(options.users.read_text())


def call_api(path: str, **fields: Any) -> Any:
    """Any gateway answers for the fleet, so a failed request is repeated on the next one."""
    headers = {"Authorization": f"Bearer {options.admin_token_file.read_text().strip()}"}
    errors = []
    for url in options.admin_url:
        request = urllib.request.Request(url + path, json.dumps(fields).encode() if fields else None, headers)
        try:
            with urllib.request.urlopen(request, timeout=10) as response:
                return json.load(response)
        except OSError as error:
            errors.append(f"{url}: {error}")
    raise ConnectionError("; ".join(errors))


def list_gateways(role: str) -> list[str]:
    return [member[f"{role}_address"] for member in call_api("/v1/members")["members"]]


class Desktop:
    """One session, and the agent that streams it."""

    def __init__(self, user_name: str) -> None:
        self.claims = {"session_id": 1 + secrets.randbelow(2**63), "account": user_name}
        self.secret = secrets.token_hex(32)  # It goes to both ends, and to no gateway.
        self.directory = tempfile.TemporaryDirectory()  # Only this user of the host can read it.
        self.token_path, secret_path = (Path(self.directory.name, name) for name in ("token", "secret"))
        secret_path.write_text(self.secret)
        self.replace_token()
        files = [f"--token-file={self.token_path}", f"--secret-file={secret_path}"]
        gateways = [f"--gateway={address}" for address in list_gateways("desktop")]
        display = users[user_name]["display"]
        self.agent = subprocess.Popen(["vuora-media", "send", f"--display={display}", *files, *gateways])

    def issue_token(self, role: str) -> str:
        return call_api("/v1/tokens", role=role, **self.claims)[0]["token"]

    def replace_token(self) -> None:
        new_path = self.token_path.with_suffix(".new")
        new_path.write_text(self.issue_token("desktop"))
        new_path.replace(self.token_path)


desktops: dict[str, Desktop] = {}
desktops_lock = threading.Lock()


def create_link(user_name: str) -> str:
    """A second login takes over the running session. The fragment of the link reaches no server."""
    with desktops_lock:
        if user_name not in desktops or desktops[user_name].agent.poll() is not None:
            desktops[user_name] = Desktop(user_name)
        desktop = desktops[user_name]
    gateways = [f"{options.scheme}://{address}" for address in list_gateways("client")]
    parameters = {"token": desktop.issue_token("client"), "secret": desktop.secret, "gateway": gateways}
    return "./#" + urllib.parse.urlencode(parameters, doseq=True)


class Handler(http.server.SimpleHTTPRequestHandler):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments, directory=options.site)

    def find_user(self) -> str | None:
        for name, user in users.items():
            expected_header = b"Basic " + base64.b64encode(f"{name}:{user['password']}".encode())
            if hmac.compare_digest(self.headers.get("Authorization", "").encode(), expected_header):
                return name
        return None

    def send_answer(self, status: int, headers: dict[str, str], body: str = "") -> None:
        self.send_response(status)
        for name, value in {"Cache-Control": "no-store", "Content-Type": "text/plain", **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body.encode())

    def answer_user(self) -> None:
        try:
            if (name := self.find_user()) is None:
                self.send_answer(401, {"WWW-Authenticate": 'Basic realm="Vuora Desk"'})
            elif self.path == "/login":
                self.send_answer(303, {"Location": create_link(name)})
            elif self.path == "/renew" and name in desktops:  # The viewer posts here at half of its token's lifetime.
                self.send_answer(200, {}, desktops[name].issue_token("client"))
            else:
                self.send_answer(404, {})
        except ConnectionError as error:
            self.log_error("no gateway answered: %s", error)
            self.send_answer(503, {}, "No gateway is available.")

    def do_GET(self) -> None:
        return self.answer_user() if self.path == "/login" else super().do_GET()

    def do_POST(self) -> None:
        self.answer_user()


server = http.server.ThreadingHTTPServer(("127.0.0.1", options.port), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
print(f"http://127.0.0.1:{server.server_port}/login", flush=True)
signal.signal(signal.SIGTERM, signal.default_int_handler)
try:
    while True:
        time.sleep(RENEWAL_INTERVAL_S)
        for desktop in list(desktops.values()):
            try:
                desktop.replace_token()
            except ConnectionError as error:
                print("a token was not renewed:", error, flush=True)
except KeyboardInterrupt:
    for desktop in desktops.values():
        desktop.agent.terminate()
        desktop.agent.wait()
