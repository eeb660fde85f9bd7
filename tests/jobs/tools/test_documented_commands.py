"""Each command and flag that a document or a message gives to Tocsin's programs exists."""

import functools
import re
import subprocess

import pytest
from harness import tool
from harness.job import ROOT

TEXTS = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("examples/*.sbatch")]
COMMAND = re.compile(r"(?:^|[`$(|;&] ?|^    )(?:exec |build/bin/)?(?:mpiexec|mpirun|tocsin ([a-z]+))((?: [^`|;&#\n]*)?)", re.MULTILINE)
FLAG = re.compile(r"--?[a-zA-Z][\w-]*")
OF_SLURM = {"--gpus-per-task", "--network", "--no-kill", "--open-mode", "--signal"}


def answer(command, word):
    """No program is named, so nothing starts."""
    done = subprocess.run([tool("tocsin"), command, word, "--no-such-flag"], capture_output=True, text=True, stdin=subprocess.DEVNULL)
    return done.stderr


@functools.cache
def has_flag(command, flag):
    return f"there is no flag {flag}." not in answer(command, flag)


def flags_in(command, words):
    """Those that come before the program of a job. A flag has two values at most."""
    flags, plain_count = [], 0
    for word in words.split():
        if flag := FLAG.match(word):
            flags.append(flag[0])
            plain_count = 0
        elif command == "run" and (word.startswith("./") or not flags or (plain_count := plain_count + 1) > 1):
            break
    return flags


def commands_in(text):
    return {(found[1] or "run", found[2]) for found in COMMAND.finditer(text)}


def mistakes_in(text):
    mistakes = set()
    for command, words in commands_in(text):
        if "there is no command" in answer(command, "--no-such-flag"):
            mistakes.add(command)
        mistakes |= {f"{command} {flag}" for flag in flags_in(command, words) if not has_flag(command, flag)}
    return mistakes


def test_the_check_finds_what_is_missing():
    assert mistakes_in("Use `tocsin stop`, `tocsin await --now x` or\n    mpiexec -n 2 --guard ./model --grid 4") == {
        "stop", "await --now", "run --guard"}


@pytest.mark.parametrize("path", TEXTS, ids=lambda path: path.name)
def test_a_document_names_only_those_that_exist(path):
    assert mistakes_in(re.sub(r"(?s)\n## Known issues.*?(?=\n## |$)", "", path.read_text())) == set()


def test_so_do_the_messages():
    sources = "".join(path.read_text() for path in (ROOT / "src").rglob("*.?pp"))
    quoted = re.findall(r"`(?:tocsin|mpiexec) [^`\n]*`", re.sub(r'"\s*\n\s*"', "", sources))
    assert len(quoted) > 20 and mistakes_in("\n".join(quoted)) - {"proxy", "adopt"} == set()


def test_a_flag_that_a_document_names_alone_is_some_commands_or_slurms():
    commands = ["run", "status", "checkpoint", "await", "drain", "join", "rewind", "report", "stacks", "doctor"]
    named = {flag for path in ROOT.glob("docs/*.md") for flag in re.findall(r"`(--[a-z][\w-]*)", path.read_text())}
    assert {flag for flag in named if not any(has_flag(command, flag) for command in commands)} <= OF_SLURM
