"""The Debian package, unpacked into a folder: nothing is installed on the machine."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from harness import BUILD, HANG_LIMIT, SANITIZED, tool

EXAMPLE = Path(__file__).resolve().parents[2] / "programs" / "hangs.cpp"


def output_of(*command, **options):
    return subprocess.check_output(command, text=True, timeout=HANG_LIMIT, **options)


def commands():
    return re.findall(r"^  ([a-z]+)  ", output_of(tool("tocsin"), "--help"), re.MULTILINE)


def flags_of(command):
    return re.findall(r"^  (-\S+)", output_of(tool("tocsin"), command, "--help"), re.MULTILINE)


@pytest.mark.skipif(SANITIZED, reason="only the optimised build is packaged")
def test_the_package_stands_beside_other_mpis_and_its_module_builds_and_runs_a_job(tmp_path):
    output_of("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob("tocsin_*.deb")
    assert "mpi" not in output_of("dpkg-deb", "--field", package, "Depends")
    root = tmp_path / "root"
    output_of("dpkg-deb", "--extract", package, root)
    paths = [path for path in root.rglob("*") if path.is_symlink() or path.is_file()]
    assert [path for path in paths if "/tocsin" not in str(path).removeprefix(str(root))] == []

    for link in (path for path in paths if path.is_relative_to(root / "usr")):
        target = root / link.readlink().relative_to("/")
        assert target.exists()
        link.unlink()
        link.symlink_to(target)

    script = f"""set -e
        source /usr/share/modules/init/bash
        module use {root}/usr/share/modules/modulefiles
        module load tocsin
        type -P mpiexec
        man -w mpiexec
        mpicxx {EXAMPLE} -o example
        mpiexec -n 2 --local-nodes 2 ./example allreduce
        module unload tocsin
        echo $PATH"""
    environment = {name: value for name, value in os.environ.items() if name != "MANPATH"}
    *lines, path = output_of("bash", "-c", script, cwd=tmp_path, env=environment).splitlines()
    prefix = root / "opt/tocsin"
    assert lines == [f"{prefix}/bin/mpiexec", f"{prefix}/share/man/man1/mpiexec.1", "running", "running"]
    assert str(prefix) not in path


def test_every_command_has_examples_and_a_page_with_all_its_flags():
    assert {"run", "status", "report"} <= set(commands())
    for command in commands():
        assert f"Examples:\n  tocsin {command}" in output_of(tool("tocsin"), command, "--help")
        page = output_of("groff", "-man", "-Tascii", "-P-cbou", BUILD / f"share/man/man1/tocsin-{command}.1")
        assert [flag for flag in flags_of(command) if flag not in page.split()] == []


def test_the_pages_are_well_formed():
    for page in (BUILD / "share/man/man1").iterdir():
        assert output_of("groff", "-man", "-Tutf8", "-ww", "-z", page, stderr=subprocess.STDOUT) == ""


def complete(line):
    script = f"""source {BUILD}/share/bash-completion/completions/tocsin
        COMP_WORDS=("$@") COMP_CWORD=$(($# - 1))
        _tocsin "$1"
        printf "%s " "${{COMPREPLY[@]}}" """
    return output_of("bash", "-c", script, "bash", *line.split(" ")).split()


def test_completion_offers_every_command_and_flag():
    assert set(commands()) <= set(complete("tocsin "))
    for command in commands():
        assert set(flags_of(command)) <= set(complete(f"tocsin {command} -"))


@pytest.mark.parametrize("line, offered", [
    ("tocsin stat", ["status"]),
    ("tocsin status --js", ["--json"]),
    ("tocsin report a.jsonl --out", ["--output"]),
    ("mpiexec -n 4 -x A = b --max", ["--max-restarts"]),
    ("mpiexec --events -", []),
    ("mpiexec -n 4 ./model --max", []),
])
def test_completion_knows_where_it_is(line, offered):
    assert complete(line) == offered
