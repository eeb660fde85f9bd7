#!/usr/bin/python3
"""Writes the README's known issues from the tests that show them.

A test that is expected to fail has one comment above its mark, or below the first line of its `run`:

    # Known issue (stalls): What a user sees, and how to avoid it. Links are relative to the README,
    # and the text may go on in the next lines.
"""

import re
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
HEADINGS = {  # The worst first.
    "loss": "Lost data",
    "wrong": "Wrong answers",
    "security": "Security",
    "ends": "A job ends that could have gone on",
    "stalls": "A job stalls, slows down or goes unprotected",
    "refuses": "A job does not start or resume",
    "other": "Others",
}
COMMENT = re.compile(r"^ *# Known issue \((\w+)\): (.*(?:\n *# (?!Known issue).*)*)", re.MULTILINE)
INTRODUCTION = """\
These are the open bugs, the worst kinds first. The list is [made from the tests](scripts/known_issues.py) that show them, which are expected to fail.
[More are suspected](docs/suspected-bugs.md), and [these have been fixed](journal/bugs)."""


@dataclass(frozen=True)
class Issue:
    kind: str
    text: str
    test: Path


def issues_in(file: Path) -> list[Issue]:
    test = (file.parent if file.name == "run" else file).relative_to(ROOT)
    issues = [Issue(kind, re.sub(r"\n *#", "", text), test) for kind, text in COMMENT.findall(file.read_text())]
    for issue in issues:
        if issue.kind not in HEADINGS:
            raise ValueError(f"{test}: the kind '{issue.kind}' is not one of {', '.join(HEADINGS)}")
    return issues


def test_files() -> list[Path]:
    return sorted([*ROOT.glob("tests/**/test_*.py"), *ROOT.glob("tests/known_bugs/*/*/run")])


def warning(issues: list[Issue]) -> str:
    harms = {"loss": "lose data", "wrong": "give a wrong answer"}
    counts = {harm: sum(issue.kind == kind for issue in issues) for kind, harm in harms.items()}
    harmful = " and ".join(f"{count} can {harm}" for harm, count in counts.items() if count)
    if not harmful:
        return "None of its [known issues](#known-issues) loses data or gives a wrong answer."
    return f"Of its [known issues](#known-issues), **{harmful}**."


def section(issues: list[Issue]) -> str:
    parts = [INTRODUCTION]
    for kind, heading in HEADINGS.items():
        if lines := [f"- {issue.text} ([test]({issue.test}))" for issue in issues if issue.kind == kind]:
            parts += [f"### {heading}", "\n".join(lines)]
    return "\n\n".join(parts) + "\n"


def updated_readme() -> str:
    """Replaces the second line of the first paragraph, and the last section."""
    issues = [issue for file in test_files() for issue in issues_in(file)]
    before, heading, _ = (ROOT / "README.md").read_text().partition("## Known issues\n\n")
    title, blank, summary, _, rest = before.split("\n", 4)
    return "\n".join([title, blank, summary, warning(issues), rest]) + heading + section(issues)


if __name__ == "__main__":
    (ROOT / "README.md").write_text(updated_readme())
