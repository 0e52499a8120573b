"""The cases of bench/workloads whose time goes to metadata and small files."""

import os
import random
import subprocess
import sys
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

TREE_ENTRY_COUNT, MAX_TREE_DEPTH, MAX_FILE_SIZE = 3372, 5, 4 << 20
PACKAGES = ["xarray", "netCDF4", "zarr"]
# The sizes are those of mdtest's two cases in the IO500.
CREATOR_COUNT, CREATE_COUNT, EASY_FILE_SIZE, HARD_FILE_SIZE = 24, 250, 0, 3901

# The name, the amount of work, its unit, and one task for each process.
Case = tuple[str, float, str, list[Callable[[], None]]]


def run_command(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True, stdin=subprocess.DEVNULL, stdout=sys.stderr)


def count_entries(directory: Path) -> int:
    return sum(
        len(directories) + len(files) for _, directories, files in os.walk(directory)
    )


def generate_tree(root: Path) -> None:
    """Creates a tree like a model's source code: a tenth are directories, and the median file has 5 KB."""
    generator, directories = random.Random(1), [root]
    files: list[Path] = []
    root.mkdir()
    for index in range(TREE_ENTRY_COUNT - 1):
        path, kind = (
            generator.choice(directories) / f"entry-{index}",
            generator.random(),
        )
        if kind < 0.1 and len(path.relative_to(root).parts) < MAX_TREE_DEPTH:
            path.mkdir()
            directories.append(path)
        elif kind > 0.99 and files:
            path.hardlink_to(generator.choice(files))
        elif kind > 0.97 and files:
            path.symlink_to(generator.choice(files).name)
        else:
            path.write_bytes(
                random.randbytes(
                    min(int(generator.lognormvariate(8.5, 1.6)), MAX_FILE_SIZE)
                )
            )
            # MooseFS stores whole seconds.
            os.utime(path, (index, index))
            files.append(path)


def generate_copy_cases(
    writer: Path, reader: Path, local_directory: Path
) -> Iterator[Case]:
    archive = local_directory / "tree.tar"
    generate_tree(local_directory / "tree")
    run_command("tar", "--format=posix", "-cf", archive, "-C", local_directory, "tree")
    tasks = {
        "tar-x": partial(run_command, "tar", "-xf", archive, "-C", writer / "tar-x"),
        "rsync": partial(
            run_command, "rsync", "-aHAX", local_directory / "tree", writer / "rsync"
        ),
    }
    for name, task in tasks.items():
        (writer / name).mkdir()
        yield name, TREE_ENTRY_COUNT, "entries", [task]
        run_command("tar", "--compare", "-f", archive, "-C", reader / name)


def generate_python_cases(
    writer: Path, reader: Path, local_directory: Path
) -> Iterator[Case]:
    wheels = local_directory / "wheels"
    pip = ["-m", "pip", "--quiet", "--disable-pip-version-check"]
    run_command(sys.executable, *pip, "download", "--dest", wheels, *PACKAGES)
    run_command(sys.executable, "-m", "venv", writer / "venv")
    install = [*pip, "install", "--no-index", "--find-links", str(wheels), *PACKAGES]
    yield (
        "pip-install",
        100,
        "percent",
        [partial(run_command, writer / "venv/bin/python", *install)],
    )
    statement = f"import {', '.join(PACKAGES)}"
    yield (
        "first-import",
        100,
        "percent",
        [partial(run_command, reader / "venv/bin/python", "-c", statement)],
    )


def create_files(directory: Path, rank: int, data: bytes) -> None:
    for index in range(CREATE_COUNT):
        descriptor = os.open(
            f"{directory}/{rank}-{index}", os.O_RDWR | os.O_CREAT, 0o644
        )
        if data:
            os.write(descriptor, data)
        os.close(descriptor)


def generate_create_cases(mounts: list[Path]) -> Iterator[Case]:
    """In the easy case each process has a directory, and in the hard one all share one."""
    for name, size, is_shared in (
        ("create-easy", EASY_FILE_SIZE, False),
        ("create-hard", HARD_FILE_SIZE, True),
    ):
        data, ranks = random.randbytes(size), range(CREATOR_COUNT)
        paths = [Path(name) / ("shared" if is_shared else str(rank)) for rank in ranks]
        for path in paths:
            (mounts[0] / path).mkdir(parents=True, exist_ok=True)
        tasks: list[Callable[[], None]] = [
            partial(create_files, mounts[rank % len(mounts)] / paths[rank], rank, data)
            for rank in ranks
        ]
        yield name, CREATOR_COUNT * CREATE_COUNT, "files", tasks
        for rank in ranks:
            for index in range(CREATE_COUNT):
                path = (
                    mounts[(rank + 1) % len(mounts)] / paths[rank] / f"{rank}-{index}"
                )
                if path.read_bytes() != data:
                    raise ValueError(f"wrong answer: {path}")


def generate_cases(mounts: list[Path], local_directory: Path) -> Iterator[Case]:
    """Prepares each case before it yields it, and afterwards checks its result through another mount."""
    writer, reader = (mount / "trees" for mount in mounts[:2])
    writer.mkdir()
    yield from generate_copy_cases(writer, reader, local_directory)
    yield from generate_python_cases(writer, reader, local_directory)
    yield (
        "rm-r",
        count_entries(writer),
        "entries",
        [partial(run_command, "rm", "-r", writer)],
    )
    if reader.exists():
        raise ValueError(f"wrong answer: {reader} exists")
    yield from generate_create_cases(mounts)
