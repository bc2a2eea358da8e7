"""etcd and PostgreSQL on the router of a kernel network."""

import shutil
import signal
import subprocess
from pathlib import Path

from kernel_network import INTERNAL_SUBNET, Host
from lab import run_program, wait_until

ADDRESS = f"{INTERNAL_SUBNET}.0.1"
ETCD_URL = f"http://{ADDRESS}:2379"
ARCHIVE_URL = f"postgresql://postgres@{ADDRESS}/postgres?sslmode=disable"


class Service:
    def __init__(
        self, host: Host, log_path: Path, port: int, commands: tuple[str, str], crash_signal: signal.Signals
    ) -> None:
        """`commands` create the data directory and run the server. Each takes that directory as its last argument."""
        self.host, self.log_path, self.port, self.crash_signal = host, log_path, port, crash_signal
        self.data_directory = Path("/run/services", log_path.stem)
        self.create_command, self.server_command = ([*command.split(), self.data_directory] for command in commands)
        run_program("install", "--directory", "--mode=777", self.data_directory.parent)
        self.start_server()

    def start_server(self) -> None:
        if not self.data_directory.exists():
            run_program(*self.create_command, cwd="/")
        with self.log_path.open("a") as log:
            self.process = self.host.start_process(*self.server_command, stdout=log, stderr=subprocess.STDOUT, cwd="/")
        wait_until(lambda: self.host.run_program("ss", "-Hlt", f"sport = {self.port}").stdout)

    def crash_server(self) -> None:
        self.process.send_signal(self.crash_signal)
        self.process.wait()

    def wipe_data(self) -> None:
        shutil.rmtree(self.data_directory)


def start_services(host: Host, log_directory: Path, has_etcd: bool) -> list[Service]:
    etcd = f"etcd --listen-client-urls {ETCD_URL} --advertise-client-urls {ETCD_URL} --data-dir"
    prefix = f"setpriv --reuid postgres {max(Path('/usr/lib/postgresql').glob('*/bin'))}"
    Path("/run/pg_hba.conf").write_text(f"host all all {INTERNAL_SUBNET}.0.0/16 trust\n")
    postgres = (
        f"{prefix}/initdb --no-sync -D",
        f"{prefix}/postgres -h {ADDRESS} -k /run/services --hba_file=/run/pg_hba.conf -D",
    )
    services = [Service(host, log_directory / "etcd.log", 2379, ("mkdir", etcd), signal.SIGKILL)] if has_etcd else []
    return [*services, Service(host, log_directory / "postgres.log", 5432, postgres, signal.SIGQUIT)]
