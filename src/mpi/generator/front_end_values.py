"""Renders the conversions between our constants and another binary interface's, from that one's table in api/."""

from collections import defaultdict
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Iterable

from entry_points import NOTICE
from kinds import KINDS
from table import Constant, rows

# For each kind of handle, the size of Open MPI's predefined objects. An executable has its own copy of each that it names.
OBJECT_SIZES = {"comm": 512, "datatype": 512, "errhandler": 1024, "file": 1536, "group": 256, "info": 256,
                "message": 256, "op": 2048, "request": 256, "session": 512, "win": 512}
# Their converters are in front_end/converters.hpp.
HAND_WRITTEN_FAMILIES = {"attached_buffer", "pvar_handle", "view_start"}
# The values of predefined attributes.
ATTRIBUTE_FAMILIES = {"flavor", "model"}


@dataclass(frozen=True)
class Value:
    ours: str
    theirs: int
    symbol: str | None  # The object whose address is the handle in C.


Families = dict[str, list[Value]]


def read_families(path: Path) -> Families:
    families: Families = defaultdict(list)
    for _, text in rows(path):
        family, ours, theirs, *symbol = text.split()
        families[family].append(Value(ours, int(theirs, 0), symbol[0] if symbol else None))
    return families


def class_of(family: str) -> str:
    return family.title().replace("_", "")


def as_integer(value: Value) -> str:
    return "0" if value.ours == "MPI_FILE_NULL" else value.ours


def switch(signature: str, pairs: Iterable[tuple[object, object]], otherwise: str) -> str:
    """Where one value has several rows, the first counts."""
    cases: dict[object, object] = {}
    for case, result in pairs:
        cases.setdefault(case, result)
    listed = "".join(f"      case {case}: return {result};\n" for case, result in cases.items())
    return f"  static {signature}(int value) {{\n    switch (value) {{\n{listed}      default: return {otherwise};\n    }}\n  }}\n"


def header(families: Families) -> str:
    parts = [f'extern "C" char {value.symbol}[];\n' for values in families.values() for value in values if value.symbol]
    parts.append("\nnamespace tocsin::front_end {\n")
    of_kinds = {kind.family for kind in KINDS.values() if kind.family}
    for family in sorted((of_kinds | ATTRIBUTE_FAMILIES) - HAND_WRITTEN_FAMILIES):
        values = families[family]
        parts += [f"\nstruct {class_of(family)} {{\n  using Core = int;\n  using Theirs = int;\n",
                  switch("int to_core", ((value.theirs, as_integer(value)) for value in values), "value"),
                  switch("int from_core", ((as_integer(value), value.theirs) for value in values), "value")]
        if any(value.symbol for value in values):
            parts.append(switch("void* object_of", ((as_integer(value), value.symbol) for value in values), "nullptr"))
        parts.append("};\n")
    return f"{NOTICE}#pragma once\n\n#include <mpi.h>\n\n{''.join(parts)}\n}}  // namespace tocsin::front_end\n"


def open_mpi_objects(families: Families) -> str:
    handles = [(family, value) for family in OBJECT_SIZES for value in families[family]]
    defined = "".join(f"alignas(64) char {value.symbol}[{OBJECT_SIZES[family]}];\n" for family, value in handles)
    listed = "".join(f"    {{{value.symbol}, {as_integer(value)}}},\n" for _, value in handles)
    return (f'{NOTICE}#include "interface.hpp"\n\n{defined}\n'
            f"const tocsin::front_end::PredefinedObjects tocsin::front_end::predefined_objects{{\n{listed}}};\n")


def their_constants(constants: list[Constant], families: Families) -> list[Constant]:
    """Leaves out each of our predefined handles and combiners that the other interface lacks."""
    theirs = {value.ours: value.theirs for values in families.values() for value in reversed(values)}

    def is_missing(constant: Constant) -> bool:
        must_be_listed = constant.kind_name in OBJECT_SIZES or constant.name.startswith("MPI_COMBINER_")
        return must_be_listed and constant.name not in theirs and not constant.value.startswith("MPI")

    return [replace(each, value=str(theirs.get(each.name, each.value))) for each in constants if not is_missing(each)]
