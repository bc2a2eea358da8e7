"""A fleet in zones with etcd and PostgreSQL, and its native ends, observers and browsers."""

import contextlib
import dataclasses
import itertools
import os
import random
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

import pandas as pd

from browser_driver import Browser, SiteServer
from deployment import Deployment
from fleet import create_certificate
from fleet_groups import ACCOUNTS, GATEWAY_COUNT, GROUPS, PERMISSION_BITS, UPLINK_MBPS, ZONE_COUNT, FleetGroup
from gateway_host import GatewayHost
from kernel_network import Host, Link, LinkSettings
from lab import run_vuora, wait_until
from scenario import Scenario
from services import ARCHIVE_URL, ETCD_URL


class NativeEnd:
    def __init__(self, host: Host, program: Path, settings: dict[str, Any], output_path: Path) -> None:
        environment = os.environ | {key: str(value) for key, value in settings.items()}
        with output_path.open("w") as output:
            self.process = host.start_process("chrt", "--rr", 3, program, env=environment, stdout=output)

    def make_idle(self) -> None:
        self.process.send_signal(signal.SIGUSR1)

    def close_session(self) -> int:
        """Returns the exit code. vuora.h gives a close 10 s."""
        self.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(12)
        self.process.kill()
        return int(self.process.wait())


class BrowserEnd:
    def __init__(self, host: Host, site: Path, key: Path, settings: dict[str, Any], output_path: Path) -> None:
        self.host, self.output_path = host, output_path
        with host.enter_namespace():
            self.site = SiteServer(site)
            # Chromium inherits this priority. It would otherwise wait behind the other nodes.
            os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(3))
            self.browser = Browser(Path("/run", f"profile{settings['instance']}"), key)
            os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
            self.browser.driver.get(self.site.url)
        script = (
            "window.page = new (await import('/feature_page.js')).FeaturePage(); await page.openSession(arguments[0])"
        )
        self.run_script(script, settings | {"gateways": [f"wss://{text}" for text in settings["addresses"].split()]})

    def run_script(self, *arguments: Any) -> Any:
        with self.host.enter_namespace():
            return self.browser.run_script(*arguments)

    def make_idle(self) -> None:
        self.run_script("page.isIdle = true")

    def close_session(self) -> int:
        """Returns the number of the page's uncaught errors."""
        offset_ns = time.time_ns() - time.monotonic_ns()
        rows = (line.split(",", 1) for line in self.run_script("return page.closeSession()").splitlines(keepends=True))
        self.output_path.write_text(
            "".join(f"{int(float(time_ms) * 1e6) - offset_ns},{rest}" for time_ms, rest in rows)
        )
        with self.host.enter_namespace(), contextlib.closing(self.site), contextlib.closing(self.browser):
            return len(self.browser.list_script_errors())


@dataclasses.dataclass
class End:
    """`columns` is its row of the table `ends`."""

    driver: NativeEnd | BrowserEnd
    columns: dict[str, Any]

    def close_session(self) -> None:
        self.columns["stop_ns"] = time.monotonic_ns()
        self.columns["exit_code"] = self.driver.close_session()


class FleetDeployment(Deployment):
    def __init__(self, program_directory: Path, directory: Path, max_sessions: int) -> None:
        self.max_sessions = max_sessions
        self.ends: list[End] = []
        self.instances = itertools.count(1)
        self.certificate = create_certificate(directory, "gateway")
        super().__init__(Scenario([], GATEWAY_COUNT, UPLINK_MBPS, has_etcd=True), program_directory, directory)

    def start_gateways(self) -> None:
        run_vuora("key", "generate", self.directory / "cluster.key")
        settings = {
            "uplink_mbps": UPLINK_MBPS,
            "max_sessions": self.max_sessions,
            "thread_count": 2,
            "archive": ARCHIVE_URL,
            "etcd_endpoints": [ETCD_URL],
            "client_certificate_file": self.certificate[0],
            "client_private_key_file": self.certificate[1],
        }
        self.gateways = [
            GatewayHost(self.network, self.directory, index, settings | {"zone": f"zone{index % ZONE_COUNT}"})
            for index in range(GATEWAY_COUNT)
        ]
        for gateway in self.gateways:
            gateway.write_config()
            gateway.start_process()
        wait_until(lambda: all(gateway.is_serving() for gateway in self.gateways))
        wait_until(lambda: all(len(gateway.get_member_ids()) == GATEWAY_COUNT for gateway in self.gateways))
        for name, fields in ACCOUNTS.items():
            self.gateways[0].call_api("PUT", f"/v1/accounts/{name}", **fields)

    def add_client_link(self, settings: LinkSettings) -> Link:
        return self.network.add_link(Host(f"client{len(self.network.links)}"), settings)

    def start_end(self, group: FleetGroup, token: dict[str, Any], link: Link, **columns: Any) -> End:
        """`token` is an element of the response to POST /v1/tokens. Each end knows one gateway of two zones."""
        role, instance = token["role"], next(self.instances)
        columns = {
            "instance": instance,
            "desktop_instance": instance,
            "role": role,
            "session_id": str(token["session_id"]),
            "user_session_id": str(token["session_id"]),
            "group": group.name,
            "transport": "native",
            "permissions": 15,
            "name": 0,
            "weight": token["weight"],
            "address": link.address,
            "delay_ns": int(link.settings.delay_ms * 1e6),
            "start_ns": time.monotonic_ns(),
        } | columns
        index = random.randrange(GATEWAY_COUNT)
        bind_key = "desktop_bind" if role == "desktop" else "client_bind"
        settings = {key: float(value) for key, value in dataclasses.asdict(group.features).items()} | {
            "role": role,
            "instance": instance,
            "token": token["token"],
            "secret": f"the broker's secret of session {columns['user_session_id']}",
            "addresses": " ".join(self.gateways[index - offset].settings[bind_key] for offset in (0, 1)),
            "useWebTransport": columns["transport"] == "webtransport",
            "XDG_STATE_HOME": f"/run/state/{instance}",
        }
        host = self.network.router if role == "desktop" else link.host
        output_path = self.directory / f"end-{instance}.csv"
        driver: NativeEnd | BrowserEnd
        if columns["transport"] == "native":
            driver = NativeEnd(host, self.program_directory / "feature_end", settings, output_path)
        else:
            driver = BrowserEnd(host, self.program_directory / "site", self.certificate[1], settings, output_path)
        self.ends.append(end := End(driver, columns))
        return end

    def start_session(self, group: FleetGroup, tokens: list[dict[str, Any]], link: Link, **columns: Any) -> list[End]:
        """Returns the desktop and the client."""
        tokens_by_role = {token["role"]: token for token in tokens}
        desktop = self.start_end(group, tokens_by_role["desktop"], link, **columns)
        columns |= {"desktop_instance": desktop.columns["instance"], "transport": group.transport}
        return [desktop, self.start_end(group, tokens_by_role["client"], link, **columns)]

    def start_observer(self, group: FleetGroup, desktop: End, token: dict[str, Any], link: Link, **columns: Any) -> End:
        columns |= {"desktop_instance": desktop.columns["instance"], "user_session_id": desktop.columns["session_id"]}
        permissions = sum(PERMISSION_BITS[name] for name in token["permissions"].split(","))
        return self.start_end(group, token, link, permissions=permissions, name=int(token["name"]), **columns)

    def describe_observer(self, session_id: int, group: FleetGroup, permissions: str) -> dict[str, Any]:
        """Returns the body of the request for its token. Its name is a unique number."""
        fields = {"role": "observer", "name": str(next(self.instances)), "permissions": permissions}
        return {"session_id": session_id, "account": group.name} | fields

    def start_groups(self, first_session_id: int) -> None:
        session_ids = itertools.count(first_session_id)
        for group in GROUPS:
            for weight in itertools.islice(itertools.cycle(group.weights), group.session_count):
                fields = {"session_id": next(session_ids), "account": group.name, "weight": weight}
                tokens = self.gateways[0].call_api("POST", "/v1/tokens", **fields)
                desktop, _ = self.start_session(group, tokens, self.add_client_link(group.link))
                for permissions, transport in group.observers:
                    body = self.describe_observer(tokens[0]["session_id"], group, permissions)
                    (token,) = self.gateways[0].call_api("POST", "/v1/tokens", **body)
                    self.start_observer(group, desktop, token, self.add_client_link(group.link), transport=transport)

    def write_tables(self) -> None:
        """Ends the run."""
        self.stop_processes({gateway.host.name: gateway.process for gateway in self.gateways})
        time.sleep(1.1)  # tcpdump reads a partial buffer after 1 s.
        kernel_counts = [
            row | {"gateway": gateway.gateway_id}
            for gateway in self.gateways
            for row in gateway.links["clients"].read_sent_counts()
        ]
        packets = pd.concat(gateway.finish_capture() for gateway in self.gateways).sort_values("time_ns")
        tables = {
            "wire": packets.assign(address=packets.address.astype("category").map(str)),
            "kernel_sent": pd.DataFrame(kernel_counts).rename(columns={"destination": "address"}),
            "tunnel_arrivals": pd.concat(gateway.count_tunnel_arrivals() for gateway in self.gateways),
            "events": pd.DataFrame(self.events).sort_values("begin_ns"),
            "exits": pd.DataFrame(self.exits),
            "ends": pd.DataFrame(end.columns for end in self.ends).assign(max_sessions=self.max_sessions),
        }
        pd.to_pickle(tables, self.directory / "tables.pickle")
