"""Reads the API table. src/mpi/README.md describes its syntax."""

import re
from dataclasses import dataclass, replace
from pathlib import Path

from kinds import KINDS, Kind

FLAGS = {"anytime", "extension", "c_only", "collective", "creates", "deprecated", "fallible", "large", "scheduled", "tool", "variadic", "vendor"}

ROW = re.compile(
    r"(?P<name>\w+)\((?P<parameters>.*)\)"
    r"(?: -> (?P<returns>\w+))?(?P<flags>(?: \w+)*)(?: = (?P<function>\w+))?"
)
PARAMETER = re.compile(
    r"(?:(?P<direction>out|inout) )?(?P<raw>raw )?(?P<kind>\w+)(?: (?P<name>\w+))?"
    r"(?:\[(?P<length>.*)\])?"
)


class TableError(Exception):
    pass


@dataclass(frozen=True)
class Parameter:
    name: str
    kind_name: str
    direction: str  # "in", "out" or "inout".
    raw: bool  # Passed to the implementation unchecked.
    length: str | None  # The text in brackets, if any.

    @property
    def kind(self) -> Kind:
        return KINDS[self.kind_name]

    @property
    def enlarged(self) -> "Parameter":
        return replace(self, kind_name=self.kind.large or self.kind_name)

    @property
    def is_array(self):
        return self.length is not None and self.kind_name not in ("buffer", "string")


@dataclass(frozen=True)
class Call:
    name: str  # Without the prefix.
    parameters: tuple[Parameter, ...]
    returns: Kind | None  # None: an error code.
    flags: frozenset[str]
    function: str  # The C++ function that implements it.

    @property
    def is_large(self) -> bool:
        return self.name.endswith("_c")

    @property
    def fixed_error(self) -> str | None:
        """The error class with which the call always fails, if the row names one in place of a function."""
        return self.function if self.function.startswith("MPI_") else None

    @property
    def prefixes(self):
        if "vendor" in self.flags:
            return ("MPIX_",)
        return ("MPI_", "MPIX_") if "extension" in self.flags else ("MPI_",)


@dataclass(frozen=True)
class Chapter:
    name: str
    title: str
    calls: tuple[Call, ...]


@dataclass(frozen=True)
class Constant:
    name: str
    kind_name: str
    value: str  # A number, or the name of an earlier constant.
    meaning: str  # Only error classes have one.


def rows(path):
    """Returns each row with its file and line. An indented line continues the row before it."""
    found = []
    for number, line in enumerate(path.read_text().splitlines(), start=1):
        text = " ".join(line.partition("#")[0].split())
        if text and line[0].isspace() and found:
            found[-1][1] += " " + text
        elif text:
            found.append([f"{path}:{number}", text])
    return found


def parse_parameter(place, text):
    match = PARAMETER.fullmatch(text)
    if not match:
        raise TableError(f"{place}: '{text}' is not '[out|inout] [raw] kind [name][[length]]'")
    if match["kind"] not in KINDS:
        raise TableError(f"{place}: '{match['kind']}' is not among the kinds in kinds.py")
    return Parameter(
        name=match["name"] or match["kind"],
        kind_name=match["kind"],
        direction=match["direction"] or "in",
        raw=bool(match["raw"]),
        length=match["length"],
    )


def parse_call(place, text):
    match = ROW.fullmatch(text)
    if not match:
        raise TableError(f"{place}: a row is 'Name(parameters) [-> kind] [flags] [= function]'")
    flags = frozenset(match["flags"].split())
    if flags - FLAGS:
        raise TableError(f"{place}: the flags are {', '.join(sorted(FLAGS))}")
    if flags & {"tool", "vendor"}:
        flags |= {"c_only"}
    outside_brackets = re.split(r",(?![^\[]*\])", match["parameters"])
    return Call(
        name=match["name"],
        parameters=tuple(parse_parameter(place, p.strip()) for p in outside_brackets if p),
        returns=KINDS[match["returns"]] if match["returns"] else None,
        flags=flags,
        function=match["function"] or match["name"].lower(),
    )


def scheduled_forms(call: Call) -> list[Call]:
    """A scheduled row stands for a blocking collective, and its nonblocking and persistent forms."""
    if "scheduled" not in call.flags:
        return [call]
    info = Parameter("info", "hints", "in", raw=False, length=None)
    request = Parameter("request", "request", "out", raw=False, length=None)
    return [call, replace(call, name=f"I{call.name.lower()}", parameters=(*call.parameters, request)),
            replace(call, name=f"{call.name}_init", parameters=(*call.parameters, info, request))]


def forms(call: Call) -> list[Call]:
    """All the calls that a row stands for."""
    usual = scheduled_forms(call)
    large = [replace(each, name=f"{each.name}_c", parameters=tuple(p.enlarged for p in each.parameters)) for each in usual]
    return usual + large if "large" in call.flags else usual


def read_chapters(folder: Path):
    """A chapter's first line is a comment that holds its title."""
    return [
        Chapter(
            name=path.stem,
            title=path.read_text().partition("\n")[0].lstrip("# "),
            calls=tuple(form for row in rows(path) for form in forms(parse_call(*row))),
        )
        for path in sorted(folder.glob("*.api"))
    ]


def read_constants(folder: Path):
    constants = []
    for _, text in rows(folder / "constants.table"):
        name, kind_name, value, *meaning = text.split()
        constants.append(Constant(name, kind_name, value, " ".join(meaning)))
    return constants
