"""A broker, a billing system and an operator, which call the admin API of every gateway and record each call."""

import http.client
import itertools
import json
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from fleet_deployment import End, FleetDeployment
from fleet_groups import LAN, LOGINS
from gateway_host import GatewayHost
from lab import VUORA_BINARY
from services import ARCHIVE_URL

Call = dict[str, Any]
LOGIN_LINK_COUNT = 12
# These exceed 2^53, which a double would round.
FIRST_LOGIN_ID, FIRST_WEIGHT_ID = 2**62 + 1, 2**61 + 1
REGISTER_COUNT = 3


def format_minute(offset_minutes: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%MZ", time.gmtime(time.time() + 60 * offset_minutes))


def parse_response(text: str) -> Any:
    """Omits the zeros of ledger rows, which have about 130 columns."""
    return json.loads(text, object_hook=lambda row: {k: v for k, v in row.items() if v} if "record" in row else row)


def close_ends(ends: list[End]) -> None:
    for end in ends:
        end.close_session()


class ApiClients:
    """Each policy key, such as an account's `max_sessions` or a session's being revoked, only gets higher values."""

    def __init__(self, deployment: FleetDeployment) -> None:
        self.deployment = deployment
        self.calls: list[Call] = []
        self.is_stopping, self.is_finished = threading.Event(), threading.Event()
        self.pool = ThreadPoolExecutor(200)
        self.tasks: list[Future[Any]] = []
        self.links = [deployment.add_client_link(LAN) for _ in range(LOGIN_LINK_COUNT)]
        self.login_ids, self.account_values, self.weight_values = (itertools.count(1) for _ in range(3))
        self.tokens: list[tuple[str, str]] = []  # The policy key that would refuse each token, and the token.
        self.weight_ids = [FIRST_WEIGHT_ID]

    def repeat_task(self, task: Callable[[], Any], interval_s: float, stop_event: threading.Event) -> None:
        def run_loop() -> None:
            while not stop_event.wait(interval_s * random.uniform(0.5, 1.5)):
                task()

        self.tasks.append(self.pool.submit(run_loop))

    def start_tasks(self) -> None:
        self.repeat_task(lambda: self.tasks.append(self.pool.submit(self.run_login)), 2, self.is_stopping)
        for writer, interval_s in [(self.write_account, 0.5), (self.write_weight, 1), (self.rotate_key, 15)]:
            self.repeat_task(writer, interval_s, self.is_stopping)
        for _ in range(2):  # A paused gateway blocks a reader.
            self.repeat_task(self.query_ledger, 2, self.is_finished)
            self.repeat_task(self.query_past_minutes, 4, self.is_finished)
            self.repeat_task(self.list_sessions, 1, self.is_finished)
        for gateway in self.deployment.gateways:
            self.repeat_task(self.make_policy_reader(gateway), 0.15, self.is_finished)
        self.followers = [self.make_event_follower(name) for name in ("first", "second")]
        for follower in self.followers:
            self.repeat_task(follower, 0.5, self.is_finished)

    def call_api(
        self, purpose: str, request: str, body: Any = None, gateway: GatewayHost | None = None, **columns: Any
    ) -> Call:
        """The status is 0 if the gateway did not answer."""
        gateway = gateway or random.choice(self.deployment.gateways)
        call = {"purpose": purpose, "request": request, "gateway": gateway.gateway_id, "begin_ns": time.monotonic_ns()}
        try:
            status, text = gateway.send_request(*request.split(), body and json.dumps(body))
        except (OSError, http.client.HTTPException):
            status, text = 0, "{}"
        call |= columns | {"end_ns": time.monotonic_ns(), "status": status, "response": parse_response(text)}
        self.calls.append(call)
        return call

    def issue_tokens(self, body: dict[str, Any], key: str) -> list[dict[str, Any]]:
        for gateway in random.sample(self.deployment.gateways, 3):
            if (call := self.call_api("login", "POST /v1/tokens", body, gateway, key=key))["status"] == 200:
                self.tokens.append((key, call["response"][0]["token"]))
                return list(call["response"])
        return []

    def start_ends(self, tokens: list[dict[str, Any]], observer_tokens: list[dict[str, Any]], *keys: str) -> list[End]:
        """`keys` are those of the session's tokens and of the observers'."""
        ends = self.deployment.start_session(LOGINS, tokens, random.choice(self.links), key=keys[0])
        for token in observer_tokens:
            ends.append(self.deployment.start_observer(LOGINS, ends[0], token, random.choice(self.links), key=keys[-1]))
        time.sleep(random.uniform(2, 4))
        return ends

    def run_login(self) -> None:
        """A session streams, and is closed, ended or revoked. Its tokens are tried again, and its id is reused."""
        session_id, action = FIRST_LOGIN_ID + next(self.login_ids), random.choice(["close", "end", "revoke"])
        key = f"{action}:{session_id}"
        body = {"session_id": session_id, "account": LOGINS.name}
        if not (tokens := self.issue_tokens(body, key)):
            return
        observer = self.deployment.describe_observer(session_id, LOGINS, "watch")
        observer_tokens = self.issue_tokens(observer, key) if random.random() < 0.4 else []
        ends = self.start_ends(tokens, observer_tokens, key)
        request = f"POST /v1/sessions/{session_id}/{action}"
        is_confirmed = action != "close" and self.call_api("write", request, key=key, value=1)["status"] == 200
        time.sleep(6.5 * is_confirmed)
        close_ends(ends)
        if not is_confirmed or self.is_stopping.wait(random.uniform(0, 20)):
            return
        close_ends(self.start_ends(tokens, observer_tokens, key))
        if action == "end" and (tokens := self.issue_tokens(body, f"reused:{session_id}")):
            close_ends(self.start_ends(tokens, observer_tokens, f"reused:{session_id}", key))

    def write_account(self) -> None:
        value = next(self.account_values)
        name = f"register{value % REGISTER_COUNT}"
        self.call_api("write", f"PUT /v1/accounts/{name}", {"max_sessions": value}, key=name, value=value)

    def write_weight(self) -> None:
        session_index, value = divmod(next(self.weight_values), 20)
        self.weight_ids.append(session_id := FIRST_WEIGHT_ID + session_index)
        request = f"POST /v1/sessions/{session_id}/weight"
        self.call_api("write", request, {"weight": value + 2}, key=f"weight:{session_id}", value=value + 2)

    def rotate_key(self) -> None:
        self.call_api("rotate", "POST /v1/keys/rotate")

    def read_policy(self, gateway: GatewayHost) -> None:
        self.call_api("accounts", "GET /v1/accounts", gateway=gateway)
        session_id = random.choice(self.weight_ids[-random.choice([10, len(self.weight_ids)]) :])
        body = {"session_id": session_id, "role": "client"}
        self.call_api("weight", "POST /v1/tokens", body, gateway, key=f"weight:{session_id}")
        if self.tokens:
            key, token = random.choice(self.tokens[-random.choice([15, len(self.tokens)]) :])
            self.call_api("renew", "POST /v1/tokens/renew", {"token": token}, gateway, key=key)

    def make_policy_reader(self, gateway: GatewayHost) -> Callable[[], None]:
        return lambda: self.read_policy(gateway)

    def make_event_follower(self, name: str) -> Callable[[], bool]:
        cursor = ""

        def read_page() -> bool:
            """Returns whether the follower has all events."""
            nonlocal cursor
            request = f"GET /v1/events?limit=50{cursor and '&after='}{cursor}"
            call = self.call_api("follow", request, key=name, cursor=cursor)
            cursor = "" if call["status"] == 410 else call["response"].get("next_cursor") or cursor
            return bool(call["status"] == 200 and not call["response"]["events"])

        return read_page

    def query_ledger(self, purpose: str = "ledger", gateway: GatewayHost | None = None) -> None:
        self.call_api(purpose, "GET /v1/ledger?limit=10000", gateway=gateway)

    def run_archive_query(self, purpose: str, *arguments: str, **columns: Any) -> None:
        """Reads the database alone. The status is 200 for the exit code 0, and otherwise the exit code."""
        call = {"purpose": purpose, "begin_ns": time.monotonic_ns()} | columns
        command = [VUORA_BINARY, "ledger", "--format=json", "--archive", ARCHIVE_URL, *arguments]
        result = self.deployment.network.router.run_program(*command, check=False)
        response = {"rows": parse_response(result.stdout or "[]"), "error": result.stderr}
        self.calls.append(
            call | {"end_ns": time.monotonic_ns(), "status": result.returncode or 200, "response": response}
        )

    def query_past_minutes(self) -> None:
        end_time = format_minute(random.choice([0, -1]))
        self.run_archive_query("archive", "--to", end_time, key=end_time)
        self.call_api("ledger_range", f"GET /v1/ledger?limit=10000&to={end_time}", key=end_time)

    def list_sessions(self) -> None:
        self.call_api("sessions", "GET /v1/sessions")

    def stop_writers(self) -> None:
        self.is_stopping.set()

    def read_final_state(self) -> None:
        """Asks every gateway for everything."""
        self.is_finished.set()
        for task in self.tasks:
            task.result()
        for follower in self.followers:
            any(follower() for _ in range(100))
        for gateway in self.deployment.gateways:
            self.query_ledger("final_ledger", gateway)
            self.call_api("final_events", "GET /v1/events?limit=10000", gateway=gateway)
            self.call_api("accounts", "GET /v1/accounts", gateway=gateway)
            for key, token in self.tokens:
                self.call_api("renew", "POST /v1/tokens/renew", {"token": token}, gateway, key=key)
        cursor = ""
        while cursor is not None:
            call = self.call_api("ledger_page", f"GET /v1/ledger?limit=97{cursor and '&after='}{cursor}")
            cursor = call["response"].get("next_cursor")
        self.call_api("ledger_accounts", "GET /v1/ledger?group_by=account")
        minute_count = (time.monotonic_ns() - self.deployment.events[0]["begin_ns"]) // (60 * 10**9) + 3
        for start_time, end_time in itertools.pairwise([*map(format_minute, range(-minute_count, 2))]):
            self.call_api("ledger_minute", f"GET /v1/ledger?limit=10000&from={start_time}&to={end_time}", key=end_time)
        self.run_archive_query("final_archive")
