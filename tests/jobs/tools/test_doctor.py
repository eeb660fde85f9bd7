"""`tocsin doctor` finds all problems in one run, gives a remedy for each, and changes nothing."""

import ctypes
import errno
import re
import resource
import shutil
import socket
import struct
import subprocess

import pytest
from harness import BUILD, SANITIZED, tool


def check_results(job, severity):
    """The results of one severity, each with its continuation lines."""
    return re.findall(rf"^{severity} +(.*(?:\n .*)*)", job.stdout, re.MULTILINE)


def test_a_sound_machine_passes_and_nothing_is_run_or_written(job):
    (job.folder / "events").write_text("kept")
    job.launch(tool("tocsin"), "doctor", "-n", 1, "--key-file", job.make_key("key"), "--events", "events",
               "--output-dir", "logs", "touch", "started")
    assert job.wait() == 0
    assert check_results(job, "ok") and not check_results(job, "problem")
    assert sorted(path.name for path in job.folder.iterdir()) == ["err.0", "events", "key", "out.0"]
    assert (job.folder / "events").read_text() == "kept"


def test_every_fault_of_one_machine_is_named_with_its_remedy(job):
    def restrict():
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
        resource.setrlimit(resource.RLIMIT_CPU, (3600, 3600))

    (job.folder / job.make_key("key")).chmod(0o644)
    with socket.create_server(("127.0.0.1", 0)) as taken:
        job.launch(tool("tocsin"), "doctor", "-n", 2000, "--key-file", "key", "--port", taken.getsockname()[1],
                   "./missing", preexec_fn=restrict)
        assert job.wait() == 1
    problems, warnings = ("\n".join(check_results(job, severity)) for severity in ("problem", "warning"))
    for remedy in ("chmod 600 key", "ss -lntup", "ulimit -Hn", "cannot run ./missing"):
        assert remedy in problems
    assert "ulimit -t" in warnings and "2000 ranks will take turns" in warnings


def test_every_fault_of_a_cluster_is_named_with_its_host(new_site, job):
    site = new_site(5).start_sshd()
    site.kill(1)
    site.network.block(2, "udp", 7470)
    (site.home / ".bashrc").write_text("[ $(hostname) != h3 ] || ulimit -n 100")
    site.launch(job, "tocsin", "doctor", "--hosts", "h[0-4]", "-ppn", 8)
    assert job.wait() == 1
    problems = sorted(check_results(job, "problem"))
    assert len(problems) == 3
    assert problems[0].startswith("UDP port 7470 is blocked between h2 and ")
    assert problems[1].startswith("on h1, ssh failed")
    assert problems[2].startswith("on h3, the limit on open files is 100")
    site.wait_until_clean()


def test_an_allocation_is_examined_through_srun(new_site, job):
    site = new_site(3).start_slurm()
    site.launch(job, "salloc", "-Q", "-N3", "tocsin", "doctor", "true")
    assert job.wait() == 0
    assert "on every host, true can be run" in check_results(job, "ok")
    assert "every host answers, and reaches the others by UDP and TCP" in check_results(job, "ok")


@pytest.mark.skipif(SANITIZED, reason="a sanitizer's runtime must be the first library")
def test_what_an_old_kernel_lacks_is_named_with_its_cost(job):
    job.launch(tool("tocsin"), "doctor", "-n", 1, env={"LD_PRELOAD": BUILD / "tests/libold_kernel.so"})
    assert job.wait() == 0
    warnings = "\n".join(check_results(job, "warning"))
    for cost in ("a link that trickles", "200 ms", "some milliseconds later"):
        assert cost in warnings
    assert "a thread may have its own descriptor table" in check_results(job, "ok")


def forbid_ptrace():
    """Installs a seccomp filter under which ptrace fails, as in some containers."""
    load_number, if_equal, decide, ptrace = 0x20, 0x15, 0x06, 101
    code = b"".join(struct.pack("HBBI", *instruction) for instruction in [
        (load_number, 0, 0, 0), (if_equal, 0, 1, ptrace), (decide, 0, 0, 0x50000 | errno.EPERM),
        (decide, 0, 0, 0x7FFF0000)])
    buffer = ctypes.create_string_buffer(code)
    set_no_new_privs, set_seccomp, filter_mode = 38, 22, 2
    libc = ctypes.CDLL(None)
    assert libc.prctl(set_no_new_privs, 1, 0, 0, 0) == 0
    assert libc.prctl(set_seccomp, filter_mode, struct.pack("HP", 4, ctypes.addressof(buffer))) == 0


@pytest.mark.skipif(SANITIZED, reason="LeakSanitizer needs ptrace")
def test_a_host_that_forbids_tracing_is_found_before_a_protected_job_starts(new_job):
    sound, doctor, run = new_job(), new_job(), new_job()
    sound.launch(tool("tocsin"), "doctor", "--protect", "-n", 1)
    doctor.launch(tool("tocsin"), "doctor", "--protect", "-n", 1, preexec_fn=forbid_ptrace)
    run.start("touch", "started", flags=["--protect"], preexec_fn=forbid_ptrace)
    assert (sound.wait(), doctor.wait(), run.wait()) == (0, 1, 1)
    (problem,) = check_results(doctor, "problem")
    assert "may not trace its children" in problem and "may not trace its children" in run.stderr
    assert not (run.folder / "started").exists()


@pytest.mark.skipif(SANITIZED or not shutil.which("mpicc.mpich"), reason="needs MPICH, and no sanitizer")
def test_a_symbol_that_our_mpi_lacks_is_named(job):
    source = "#include <mpi.h>\nint main(int argc, char** argv) { return MPI_Init(&argc, &argv) + MPIX_Query_ze_support(); }"
    subprocess.run(["mpicc.mpich", "-x", "c", "-", "-o", job.folder / "model"], input=source, text=True, check=True)
    job.launch(tool("tocsin"), "doctor", "-n", 1, "./model")
    job.wait()
    assert any("lacks: MPIX_Query_ze_support\n" in warning for warning in check_results(job, "warning"))


@pytest.mark.parametrize("flag, path", [("--events", "open"), ("--output-dir", "file"), ("--checkpoint-dir", "file/saved"), ("--checkpoint-dir", "open")])
def test_a_path_that_mpiexec_would_refuse_is_a_problem(job, flag, path):
    (job.folder / "file").touch()
    (job.folder / "open").mkdir()
    (job.folder / "open").chmod(0o777)
    job.launch(tool("tocsin"), "doctor", "--protect", flag, path)
    assert job.wait() == 1 and any(path in problem for problem in check_results(job, "problem"))


def test_a_tool_fails_if_its_output_cannot_be_written(job):
    job.launch("sh", "-c", '"$@" doctor >/dev/full', "sh", tool("tocsin"))
    assert job.wait() == 1 and "No space left" in job.stderr
