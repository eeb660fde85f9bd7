"""The oldest system that the portable archive runs on, and what ELF files ask of a system."""

import re
import subprocess
from collections import namedtuple

# The newest version of each family of symbols that RHEL 8 has.
NEWEST = {"GLIBC": (2, 28), "GCC": (7, 0, 0)}
# Every system has these. libgcc_s is the unwinder, of which a process must have only one.
SYSTEM_LIBRARIES = {"ld-linux-x86-64.so.2", "libc.so.6", "libdl.so.2", "libm.so.6", "libpthread.so.0",
                    "librt.so.1", "libgcc_s.so.1"}

Symbol = namedtuple("Symbol", "name version is_default address size kind binding is_defined")


def output_of(*command):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout


def numbers_of(version):
    return tuple(map(int, re.findall(r"\d+", version)))


def is_within_floor(version):
    family, _, number = version.partition("_")
    return family in NEWEST and number[0].isdigit() and numbers_of(number) <= NEWEST[family]


def dynamic_symbols(path):
    row = r"^ *\d+: (\w+) +(\w+) (\w+) +(\w+) +\w+ +(\w+) ([^@\s]+)(?:(@@?)(\S+))?"
    for address, size, kind, binding, section, name, at, version in re.findall(
            row, output_of("readelf", "--wide", "--dyn-syms", path), re.MULTILINE):
        yield Symbol(name, version, at == "@@", address, int(size, 0), kind, binding, section != "UND")


def needed_libraries(path):
    return re.findall(r"\(NEEDED\).*\[(.+)\]", output_of("readelf", "--dynamic", path))


def elf_files(folder):
    def is_elf(path):
        with path.open("rb") as file:
            return file.read(4) == b"\x7fELF"

    return [path for path in sorted(folder.rglob("*"))
            if path.is_file() and not path.is_symlink() and is_elf(path)]


def violations(prefix):
    """What the installation in `prefix` needs that the oldest system lacks, or exports that may clash."""
    for path in elf_files(prefix):
        name = path.relative_to(prefix)
        for library in needed_libraries(path):
            if library not in SYSTEM_LIBRARIES and not (prefix / "lib" / library).exists():
                yield f"{name} needs {library}"
        for symbol in dynamic_symbols(path):
            if symbol.version.partition("_")[0] in NEWEST and not is_within_floor(symbol.version):
                yield f"{name} needs {symbol.name}@{symbol.version}"
            # The namespace MPI is part of Open MPI's binary interface, and no part of the C++ run-time.
            if symbol.is_defined and re.match("_Z(?!N3MPI)|__cxa_|__gxx_", symbol.name):
                yield f"{name} exports {symbol.name}"
