"""Packs the portable archive: make_archive.py CMAKE BUILD RELINKED PREFIX makes PREFIX and PREFIX.tar.gz.

It is an installation of BUILD, with the programs and libraries of RELINKED in place of the ordinary ones.
"""

import re
import shutil
import sys
from pathlib import Path

from floor import SYSTEM_LIBRARIES, elf_files, needed_libraries, output_of, violations

PACKAGES = Path(__file__).resolve().parents[2] / "scripts" / "packages.txt"


def carry_libraries(prefix, relinked):
    """Copies in each library that Debian has only as a shared one. Its new name keeps it apart from a
    program's own copy, which may be older."""
    for path in (prefix / each.relative_to(relinked) for each in elf_files(relinked)):
        found = dict(re.findall(r"(\S+) => (\S+)", output_of("ldd", path)))
        for library in needed_libraries(path):
            if library in SYSTEM_LIBRARIES or (prefix / "lib" / library).exists():
                continue
            renamed = library.replace("lib", "libtocsin-", 1)
            shutil.copyfile(found[library], prefix / "lib" / renamed)
            output_of("patchelf", "--set-soname", renamed, prefix / "lib" / renamed)
            output_of("patchelf", "--replace-needed", library, renamed, path)


def carry_licences(prefix):
    folder = prefix / "share/doc/tocsin/third-party"
    folder.mkdir()
    for package in ["libstdc++6", "zlib1g", *re.findall(r"^(?!dpkg)\S+-dev$", PACKAGES.read_text(), re.MULTILINE)]:
        if (notice := Path("/usr/share/doc", package, "copyright")).exists():
            shutil.copyfile(notice, folder / package.removesuffix("-dev"))


def main(cmake, build, relinked, prefix):
    shutil.rmtree(prefix, ignore_errors=True)
    output_of(cmake, "--install", build, "--prefix", prefix)
    for path in elf_files(relinked):
        shutil.copy(path, prefix / path.relative_to(relinked))
    carry_libraries(prefix, relinked)
    carry_licences(prefix)
    if found := list(violations(prefix)):
        sys.exit("\n  ".join(["The archive would not run on the oldest system:", *found]))
    output_of("tar", "--create", "--gzip", "--owner=0", "--group=0", "--file", f"{prefix}.tar.gz",
              "--directory", prefix.parent, prefix.name)
    print(f"Made {prefix}.tar.gz")


main(*map(Path, sys.argv[1:]))
