"""tests/durations.txt: for each test, its seconds and its processor seconds in an earlier run."""
from pathlib import Path
from typing import NamedTuple

RECORD = Path(__file__).resolve().parent.parent / "tests/durations.txt"
# A test that is shorter than this cannot hold up the end of a run, wherever it starts.
LONG_SECONDS = 3


class Duration(NamedTuple):
    seconds: float
    processor_seconds: float


def read(file: Path = RECORD) -> dict[str, Duration]:
    rows = (line.rsplit(" ", 2) for line in file.read_text().splitlines())
    return {name: Duration(float(seconds), float(used)) for name, seconds, used in rows}


def write(durations: dict[str, Duration], file: Path = RECORD) -> None:
    """Leaves out names with spaces, in which GoogleTest prints addresses that change."""
    file.write_text(
        "".join(
            f"{name} {seconds:.0f} {used:.1f}\n"
            for name, (seconds, used) in sorted(durations.items())
            if seconds >= LONG_SECONDS and " " not in name
        )
    )
