"""Usage: from_help.py TOCSIN SHARE

Writes the manual pages and the bash completion from what --help prints. That comes from the flag
tables, so none of the three can fall behind the parser.
"""

import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

ROW = re.compile(r"  (\S+(?: \S+)*) {2,}(\S.*)")


@dataclass
class Help:
    usage: str
    prose: list  # Paragraphs: the first says what the command does.
    rows: list  # Flags or commands, each with what it means.
    examples: list  # Lines. Commands are indented by two, and their explanations by more.


def read_help(tocsin, *command):
    text = subprocess.check_output([tocsin, *command, "--help"], text=True)
    usage, *paragraphs = text.strip().split("\n\n")
    found = Help(usage.removeprefix("Usage: "), [], [], [])
    for paragraph in paragraphs:
        lines = paragraph.splitlines()
        if lines[0].startswith("Example"):
            found.examples = lines[1:]
        elif lines[0].startswith("  "):
            rows = [ROW.fullmatch(line) for line in lines]
            if not all(rows):
                sys.exit(f"a row of `tocsin {' '.join(command)} --help` has no second column")
            found.rows += [row.groups() for row in rows]
        else:
            found.prose.append(paragraph)
    return found


def roff(text):
    escaped = text.replace("\\", "\\e").replace("-", "\\-").replace("'", "\\(aq")
    return "\\&" + re.sub(r"`([^`]*)`", r"\\fB\1\\fR", escaped).replace("\n", " ")


def manual_page(name, summary, found, version, others):
    lines = [f'.TH {name.upper()} 1 "" "{version}" "Tocsin manual"', ".nh", ".ad l"]
    lines += [".SH NAME", f"{name} \\- {summary[0].lower()}{summary[1:]}"]
    lines += [".SH SYNOPSIS", roff(found.usage), ".SH DESCRIPTION"]
    lines.append("\n.PP\n".join(map(roff, found.prose)))
    if found.rows:
        lines.append(".SH COMMANDS" if name == "tocsin" else ".SH OPTIONS")
    for term, meaning in found.rows:
        lines += [".TP", f"\\fB{roff(term)}\\fR", roff(meaning)]
    lines.append(".SH EXAMPLES")
    for line in found.examples:
        is_command = not line.startswith("   ")
        lines += [".TP", f"\\fB{roff(line.strip())}\\fR"] if is_command else [roff(line.strip())]
    lines += [".SH SEE ALSO", ",\n".join(f".BR {other} (1)" for other in others if other != name)]
    return "\n".join(lines) + "\n"


def completion(helps):
    flags, values = [], []
    for command, found in helps.items():
        # A command that lists no flags of its own takes those of `run`.
        terms = [term.split() for term, _ in found.rows or helps["run"].rows]
        flags.append(f"    [{command}]='{' '.join(term[0] for term in terms)}'")
        values += [f"    [{command}{term[0]}]='{term[1]}'" for term in terms if term[1:]]
    template = (Path(__file__).parent / "completion.bash.in").read_text()
    return template.replace("@flags@", "\n".join(flags)).replace("@values@", "\n".join(values))


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def main(tocsin, share):
    version = subprocess.check_output([tocsin, "--version"], text=True).strip()
    overview = read_help(tocsin)
    summaries = {term: re.split("[;:,.]", text)[0] for term, text in overview.rows if term[0] != "-"}
    helps = {command: read_help(tocsin, command) for command in summaries}

    pages = {f"tocsin-{command}": (summaries[command], helps[command]) for command in helps}
    pages["tocsin"] = ("Run MPI programs through crashes", overview)
    others = [*pages, "mpicc"]
    for launcher in ("mpiexec", "mpirun"):
        pages[launcher] = (summaries["run"], read_help(Path(tocsin).with_name(launcher)))
    write(share / "bash-completion/completions/tocsin", completion(helps))
    for name, (summary, found) in pages.items():
        write(share / f"man/man1/{name}.1", manual_page(name, summary, found, version, others))


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
