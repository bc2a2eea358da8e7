"""The product's side of a run, with some or all clients in Chromium. They connect through `wss`, and decode nothing."""

import csv
import json
import time
from pathlib import Path

from browser_sessions import MESSAGE_QUEUES, STARTUP_DELAY_S, open_page, receive_report
from link_cases import Case, ShownFrame
from product_sessions import ProductSessions

from fleet import create_certificate, hash_public_key
from kernel_network import Link

# Chromium's limit on a process's pending WebSocket handshakes would delay more.
SESSIONS_PER_BROWSER = 20


class PackageSessions(ProductSessions):
    def __init__(
        self, case: Case, link: Link, directory: Path, program: Path, browser_indexes: range, transport: str
    ) -> None:
        """`transport` is the gateways' `browser_transport`."""
        certificate_file, key_file = create_certificate(directory, "gateway")
        settings = {
            "client_certificate_file": certificate_file,
            "client_private_key_file": key_file,
            "browser_transport": transport,
        }
        super().__init__(case, link, link, directory, program, settings)
        self.roles = {index: f"browser-{rank // SESSIONS_PER_BROWSER}" for rank, index in enumerate(browser_indexes)}
        self.settings: dict[str, list[dict[str, str | float]]] = {role: [] for role in self.roles.values()}
        self.unix_offset_s = time.time() - time.monotonic()
        trust_option = f"--ignore-certificate-errors-spki-list={hash_public_key(key_file)}"
        for role in self.settings:
            open_page(link.host, "package.html", role, directory, trust_option)
        for role in self.settings:
            receive_report(role)
        time.sleep(STARTUP_DELAY_S)

    def start_client(self, session_index: int, start_time: float, end_time: float) -> None:
        if session_index not in self.roles:
            return super().start_client(session_index, start_time, end_time)
        self.settings[self.roles[session_index]].append(
            {
                "token": (self.directory / f"session-{session_index}/client.token").read_text(),
                "gateway": f"wss://{self.gateways[0].settings['client_bind']}",
                "startUnixMs": (start_time + self.unix_offset_s) * 1e3,
                "endUnixMs": (end_time + self.unix_offset_s) * 1e3,
            }
        )

    def start_streams(self, start_time: float) -> None:
        super().start_streams(start_time)
        for role, sessions in self.settings.items():
            MESSAGE_QUEUES[f"/{role}/settings"].put(json.dumps(sessions).encode())

    def collect_frames(self, start_time: float) -> list[list[ShownFrame]]:
        sessions = (outcomes for role in self.settings for outcomes in receive_report(role)["sessions"])
        for session_index, outcomes in zip(self.roles, sessions, strict=True):
            with (self.directory / f"session-{session_index}/client.csv").open("w") as output:
                rows = ((index, unix_ms / 1e3 - self.unix_offset_s, outcome) for index, unix_ms, outcome in outcomes)
                csv.writer(output).writerows(rows)
        return super().collect_frames(start_time)
