"""Usage: python3 scripts/tidy.py BUILD CORES [--changed] <SOURCES

Runs clang-tidy on the sources that standard input lists. With --changed it leaves out a file, source or header, whose
present text has passed before. A changed header is checked through one source that includes it.
"""

import hashlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

TIDY = ["clang-tidy-16", "--quiet", "--extra-arg=-Wno-error", "--extra-arg=-fno-caret-diagnostics"]
# Has an empty file for the fingerprint of each text that has passed.
PASSED = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "tocsin", "tidied")
ROOT = Path.cwd()


@cache
def fingerprint(file: Path) -> str:
    settings = [folder / ".clang-tidy" for folder in file.parents if (folder / ".clang-tidy").exists()]
    return hashlib.sha256(b"\0".join([*map(str.encode, TIDY), *map(Path.read_bytes, [file, *settings])])).hexdigest()


def headers_by_source(build: Path) -> dict[Path, set[Path]]:
    """The project's own headers that each source included when it was last compiled."""
    @cache
    def in_project(name: str) -> Path | None:
        path = (build / name).resolve()
        return path.relative_to(ROOT) if path.is_relative_to(ROOT) and not path.is_relative_to(build) and path.exists() else None

    listing = subprocess.run(["ninja", "-C", build, "-t", "deps"], stdout=subprocess.PIPE, text=True, check=True).stdout
    records = ([in_project(line.strip()) for line in record.splitlines()[1:]] for record in listing.split("\n\n"))
    return {files[0]: set(filter(None, files[1:])) for files in records if files and files[0]}


def changed(sources: list[Path], headers: dict[Path, set[Path]]) -> list[Path]:
    known = set(os.listdir(PASSED))
    chosen = []
    for source in sorted(sources, key=lambda source: fingerprint(source) in known):
        if new := set(map(fingerprint, [source, *headers.get(source, ())])) - known:
            chosen.append(source)
            known |= new
    return chosen


def main(build: Path, cores: int, only_changed: bool) -> int:
    def passes(source: Path) -> bool:
        checked = list(map(fingerprint, [source, *headers.get(source, ())]))
        if subprocess.run([*TIDY, "-p", build, source]).returncode != 0:
            return False
        for name in checked:
            (PASSED / name).touch()
        return True

    sources = list(map(Path, sys.stdin.read().splitlines()))
    headers = headers_by_source(build)
    PASSED.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(cores) as pool:
        results = list(pool.map(passes, changed(sources, headers) if only_changed else sources))
    print(f"clang-tidy passed {sum(results)} of {len(results)} files")
    return 0 if all(results) else 1


sys.exit(main(Path(sys.argv[1]).resolve(), int(sys.argv[2]), "--changed" in sys.argv))
