"""The role, paths and processes of one machine."""

import argparse
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

METADATA_PORT = 7400
STORAGE_PORT = 7401


def run_command(*command: str | Path, timeout_s: float = 60, checks: bool = True) -> str:
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, check=False)
    if checks and result.returncode != 0:
        raise RuntimeError(f"{' '.join(map(str, command))} exited with {result.returncode}: {result.stderr[-500:]}")
    return result.stdout


def wait_until(condition: Callable[[], bool], timeout_s: float, subject: str) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s for {subject}")
        time.sleep(0.1)


class Machine:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.index: int = arguments.index
        self.host = self.get_host(self.index)
        # Negative on other machines.
        self.client_index: int = self.index - (arguments.count - arguments.client_count)
        is_metadata = self.index < arguments.metadata_count
        self.role = "metadata" if is_metadata else "storage" if self.client_index < 0 else "client"
        self.binary: Path = (arguments.binary_directory / "stripefs").resolve()
        self.data_directory: Path = arguments.data_directory.resolve()
        self.output_directory: Path = arguments.output_directory.resolve()

    def get_host(self, index: int) -> str:
        return f"{self.arguments.host_prefix}{index}"

    def list_mounts(self) -> list[Path]:
        return [self.data_directory / "mounts" / f"mount-{index}" for index in range(self.arguments.mount_count)]

    def get_pid_path(self, name: str) -> Path:
        return self.data_directory / "pids" / f"{name}.pid"

    def find_process_id(self, name: str) -> int | None:
        """Searches the command lines, because a node writes its PID file only once it is ready."""
        suffix = b"\0--pid-file\0" + bytes(self.get_pid_path(name)) + b"\0"
        for directory in Path("/proc").glob("[0-9]*"):
            try:
                if (directory / "cmdline").read_bytes().endswith(suffix):
                    session_id = (directory / "stat").read_text().rsplit(")", 1)[1].split()[3]
                    if session_id == directory.name:
                        return int(session_id)
            except OSError:
                continue
        return None

    def install_credential(self, name: str) -> Path:
        """Returns a private copy, since the distribution of the credentials may have lost their modes."""
        directory = self.data_directory / "credentials" / name
        if not directory.exists():
            shutil.copytree(self.arguments.credential_directory / name, directory)
            for path in directory.iterdir():
                path.chmod(0o700 if path.is_dir() else 0o600)
            # A node must find its credential after a power loss.
            os.sync()
        return directory

    def run_administration(self, *arguments: str | Path, checks: bool = True) -> str:
        is_installed = self.arguments.action != "credentials"
        directory = self.install_credential("admin") if is_installed else self.arguments.credential_directory / "admin"
        timeout_s = self.arguments.timeout
        return run_command(self.binary, "--cluster", directory, *arguments, timeout_s=timeout_s, checks=checks)
