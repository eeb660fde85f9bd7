"""Renders the conversions between our constants and Open MPI's, from api/open_mpi.table."""

from collections import defaultdict
from dataclasses import dataclass

from entry_points import NOTICE
from table import rows

# An executable has its own copy of each predefined object that it names, of the size that the library states.
OBJECT_SIZES = {"comm": 512, "datatype": 512, "errhandler": 1024, "file": 1536, "group": 256, "info": 256,
                "message": 256, "op": 2048, "request": 256, "win": 512}


@dataclass(frozen=True)
class Value:
    ours: str
    theirs: int
    symbol: str | None


def read_families(folder):
    families = defaultdict(list)
    for _, text in rows(folder / "open_mpi.table"):
        family, ours, theirs, *symbol = text.split()
        ours = "0" if ours == "MPI_FILE_NULL" else ours  # Converted as an integer, like the others.
        families[family].append(Value(ours, int(theirs), symbol[0] if symbol else None))
    return dict(families)


def class_of(family):
    return family.title().replace("_", "")


def switch(signature, pairs, otherwise):
    """Where one value has several rows, the first counts."""
    cases = {}
    for case, result in pairs:
        cases.setdefault(case, result)
    listed = "".join(f"      case {case}: return {result};\n" for case, result in cases.items())
    return f"  static {signature}(int value) {{\n    switch (value) {{\n{listed}      default: return {otherwise};\n    }}\n  }}\n"


def header(families):
    parts = [f'extern "C" char {value.symbol}[];\n' for values in families.values() for value in values if value.symbol]
    parts.append("\nnamespace tocsin::open_mpi {\n")
    for family, values in families.items():
        parts += [f"\nstruct {class_of(family)} {{\n  using Core = int;\n  using Theirs = int;\n",
                  switch("int to_core", ((value.theirs, value.ours) for value in values), "value"),
                  switch("int from_core", ((value.ours, value.theirs) for value in values), "value")]
        if family in OBJECT_SIZES:
            parts.append(switch("void* object_of", ((value.ours, value.symbol) for value in values), "nullptr"))
        parts.append("};\n")
    return f"{NOTICE}#pragma once\n\n#include <mpi.h>\n\n{''.join(parts)}\n}}  // namespace tocsin::open_mpi\n"


def objects(families):
    handles = [(family, value) for family in OBJECT_SIZES for value in families[family]]
    defined = "".join(f"alignas(64) char {value.symbol}[{OBJECT_SIZES[family]}];\n" for family, value in handles)
    listed = "".join(f"    {{{value.symbol}, {value.ours}}},\n" for _, value in handles)
    return (f'{NOTICE}#include "open_mpi/handles.hpp"\n\n{defined}\n'
            f"const tocsin::open_mpi::PredefinedObjects tocsin::open_mpi::predefined_objects{{\n{listed}}};\n")
