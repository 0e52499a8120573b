"""The cases of bench/workloads whose programs read and write in small calls."""

import filecmp
import shutil
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from tree_workloads import Case, run_command

RECORD_COUNT = 5000
# A year of daily fields on a grid of one degree: 95 MB of classic netCDF.
INPUT_SCRIPT = "cdo -s -f nc2 -settaxis,2000-01-01,00:00,1day -duplicate,366 -random,r360x180 input.nc"
# Without their history attribute, the outputs are reproducible.
CDO = "cdo -s --no_history"
SCRIPTS = {
    "cdo": f"""{CDO} copy input.nc copy.nc; {CDO} splitmon copy.nc month-
        {CDO} mergetime month-*.nc merged.nc; {CDO} ymonsub merged.nc -ymonmean input.nc anomaly.nc""",
    "nco": """ncrcat -h input.nc joined.nc; ncra -h joined.nc mean.nc
        ncatted -h -a comment,global,c,c,edited joined.nc
        ncap2 -h -v -s 'scaled=2*random' joined.nc scaled.nc; ncks -h -A -v scaled scaled.nc joined.nc""",
}


def run_script(script: str, directory: Path) -> None:
    run_command("env", "--chdir", directory, "sh", "-ec", script)


def generate_cases(mounts: list[Path], local_directory: Path) -> Iterator[Case]:
    """The inputs are written through the first mount, and the programs run on the second."""
    program, reference_directory = local_directory / "direct_access", local_directory / "climate"
    run_command("gfortran", "-O2", "-o", program, Path(__file__).with_name("direct_access.f90"))
    run_command(program, "write", mounts[0] / "records")
    read_records = partial(run_command, program, "read", mounts[1] / "records")
    yield "fortran-direct", RECORD_COUNT, "records", [read_records]

    reference_directory.mkdir()
    run_script(INPUT_SCRIPT, reference_directory)
    shutil.copy(reference_directory / "input.nc", mounts[0])
    for name, script in SCRIPTS.items():
        yield name, 100, "percent", [partial(run_script, script, mounts[1])]
        run_script(script, reference_directory)
    for path in reference_directory.iterdir():
        if not filecmp.cmp(path, mounts[2] / path.name, shallow=False):
            raise ValueError(f"wrong answer: {path.name} differs from the local result")
