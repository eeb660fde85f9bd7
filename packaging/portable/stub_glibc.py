"""Makes link-time stand-ins for the libraries of glibc 2.28: stub_glibc.py C_COMPILER FOLDER.

A linker binds each call to the newest version that it sees. glibc keeps all its old versions, so this
machine's copy tells what 2.28 had. The stubs define just those symbols, each in the library that then
held it, and a call to anything newer does not link. They have no code, and are never loaded.
"""

import re
import sys
from collections import defaultdict
from pathlib import Path

from floor import dynamic_symbols, is_within_floor, numbers_of, output_of

# glibc 2.32 to 2.34 moved these into libc, and gave each a new version as it went. The dynamic linker
# of 2.28 refuses a symbol that is not in the library which the program names for it.
MOVED_FROM = {"libdl.so.2": r"dl.*", "libpthread.so.0": r"(__)?pthread_.*|sem_.*",
              "librt.so.1": r"(timer|shm|aio|mq)_.*"}


def old_home(name):
    return next((home for home, names in MOVED_FROM.items() if re.fullmatch(names, name)), None)


def symbols_by_library(compiler):
    libraries = defaultdict(list)
    for library in ("libc.so.6", "libm.so.6", "ld-linux-x86-64.so.2"):
        versions = defaultdict(list)
        for symbol in dynamic_symbols(output_of(compiler, f"-print-file-name={library}").strip()):
            if symbol.is_defined and symbol.version and symbol.name != symbol.version:
                versions[symbol.name].append(symbol)
        for name, symbols in versions.items():
            old = [symbol for symbol in symbols if is_within_floor(symbol.version)]
            if not old or not any(symbol.is_default for symbol in symbols):
                continue
            newest = max(old, key=lambda symbol: numbers_of(symbol.version))
            stayed = newest.is_default or library != "libc.so.6" or name == "__libc_start_main"
            if home := library if stayed else old_home(name):
                libraries[home].append(newest)
    return libraries


def assembly(symbols):
    """Aliases, such as environ and __environ, share an address, so that a program copies them as one."""
    by_address = defaultdict(list)
    for symbol in symbols:
        by_address[symbol.address].append(symbol)
    for aliases in by_address.values():
        is_data = aliases[0].kind == "OBJECT"
        yield ".data\n.balign 16" if is_data else ".text"
        for name, binding, size in ((each.name, each.binding, each.size) for each in aliases):
            yield f".{'weak' if binding == 'WEAK' else 'globl'} {name}"
            yield f".type {name}, @{'object' if is_data else 'function'}\n.size {name}, {size}\n{name}:"
        yield f".zero {max(each.size for each in aliases) if is_data else 1}"


def version_script(symbols):
    for version in sorted({symbol.version for symbol in symbols}, key=numbers_of):
        yield f"{version} {{ {' '.join(f'{each.name};' for each in symbols if each.version == version)} }};"


def main(compiler, folder):
    folder.mkdir(parents=True, exist_ok=True)
    libraries = symbols_by_library(compiler)
    for library, symbols in libraries.items():
        source, script = folder / f"{library}.s", folder / f"{library}.map"
        source.write_text("\n".join(assembly(symbols)) + "\n")
        script.write_text("\n".join(version_script(symbols)) + "\n")
        output_of(compiler, "-shared", "-nostdlib", source, "-o", folder / library,
                  f"-Wl,-soname,{library},--version-script,{script},-z,noexecstack")
    # What -lm and -lc find. The linker looks for these names beside the script first.
    others = " ".join(sorted(libraries.keys() - {"libc.so.6"}))
    (folder / "libm.so").write_text("INPUT(AS_NEEDED(libm.so.6))\n")
    (folder / "libc.so").write_text(f"GROUP(libc.so.6 -lglibc_gaps libc_nonshared.a AS_NEEDED({others}))\n")


main(sys.argv[1], Path(sys.argv[2]))
