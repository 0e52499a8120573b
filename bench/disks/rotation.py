"""Ages a pool with jobs that rotate checkpoints. They write equally fast and retain different counts, so lifetimes mix."""

import os
import random
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

MIB = 1 << 20
RETAINED_SHARES = (0.02, 0.08, 0.25, 0.65)
WRITERS_PER_JOB = 64
CHECKPOINT_COUNT = 50
AGED_DURATION_S = 12


class Rotation:
    def __init__(self, mounts: list[Path], fill_percent: int) -> None:
        self.mounts = mounts
        usage = os.statvfs(mounts[0])
        fill_bytes = (usage.f_bavail - usage.f_blocks * (100 - fill_percent) // 100) * usage.f_frsize
        self.record_count = fill_bytes // CHECKPOINT_COUNT // MIB
        # On average, each job also has half of its next checkpoint.
        checkpoint_count = CHECKPOINT_COUNT - len(RETAINED_SHARES) / 2
        self.retained_counts = [max(1, round(checkpoint_count * share)) for share in RETAINED_SHARES]
        self.data = memoryview(os.urandom(2 * MIB))
        self.latencies: list[float] = []
        self.deleted_counts = [0] * len(RETAINED_SHARES)
        self.is_stopping = False

    def get_record(self, path: Path, index: int) -> memoryview:
        start = random.Random(f"{path.name} {index}").randrange(MIB)
        return self.data[start : start + MIB]

    def write_record(self, path: Path, descriptor: int, index: int) -> None:
        start_time = time.monotonic()
        if (length := os.pwrite(descriptor, self.get_record(path, index), index * MIB)) != MIB:
            raise OSError(f"a write to path={path} has returned length={length}")
        self.latencies.append(time.monotonic() - start_time)

    def run_job(self, job: int) -> deque[Path]:
        """Returns the checkpoints that remain."""
        paths: deque[Path] = deque()
        with ThreadPoolExecutor(WRITERS_PER_JOB) as pool:
            while not self.is_stopping:
                path = self.mounts[job % len(self.mounts)] / f"job-{job}-{len(paths) + self.deleted_counts[job]}"
                with path.open("xb") as file:
                    file.truncate(self.record_count * MIB)
                    list(pool.map(partial(self.write_record, path, file.fileno()), range(self.record_count)))
                paths.append(path)
                if len(paths) > self.retained_counts[job]:
                    paths.popleft().unlink()
                    self.deleted_counts[job] += 1
        return paths

    def count_wrong_records(self, path: Path) -> int:
        with path.open("rb") as file:
            return sum(file.read(MIB) != self.get_record(path, index).tobytes() for index in range(self.record_count))

    def measure_phase(self, is_finished: Callable[[], bool], get_disk_bytes: Callable[[], list[float]]) -> dict[str, float]:
        start_time, start_index, start_bytes = (time.monotonic(), len(self.latencies), get_disk_bytes())
        while not is_finished() and not self.is_stopping:
            time.sleep(0.05)
        latencies, usage = (self.latencies[start_index:] or [0.0], os.statvfs(self.mounts[0]))
        ratios = [(end - start) / MIB / len(latencies) for end, start in zip(get_disk_bytes(), start_bytes, strict=True)]
        return {
            "mib_s": round(len(latencies) / (time.monotonic() - start_time)),
            "max_ms": round(1000 * max(latencies)),
            "disk_writes_per_byte": round(ratios[0], 2),
            "disk_reads_per_byte": round(ratios[1], 2),
            "used_percent": round(100 - 100 * usage.f_bavail / usage.f_blocks),
        }

    def run_jobs(self, get_disk_bytes: Callable[[], list[float]]) -> dict[str, object]:
        """`get_disk_bytes` returns the bytes that all disks have written and read."""
        with ThreadPoolExecutor(CHECKPOINT_COUNT) as pool:
            jobs = [pool.submit(self.run_job, job) for job in range(len(RETAINED_SHARES))]
            for job in jobs:
                job.add_done_callback(lambda _: setattr(self, "is_stopping", True))
            pool_record_count = self.record_count * CHECKPOINT_COUNT
            self.measure_phase(lambda: len(self.latencies) > pool_record_count / 10, get_disk_bytes)
            fresh = self.measure_phase(lambda: len(self.latencies) > pool_record_count * 0.6, get_disk_bytes)
            self.measure_phase(lambda: all(self.deleted_counts), get_disk_bytes)
            end_time = time.monotonic() + AGED_DURATION_S
            aged = self.measure_phase(lambda: time.monotonic() > end_time, get_disk_bytes)
            self.is_stopping = True
            paths = [path for job in jobs for path in job.result()]
            wrong_count = sum(pool.map(self.count_wrong_records, paths))
        return {"exit_status": 2 if wrong_count else 0, "fresh": fresh, "aged": aged, "wrong_record_count": wrong_count}
