"""The preloaded library takes no function of the program's for the C library's."""

import subprocess

import pytest
from protecting import needs_images


@pytest.mark.parametrize("name", ["dprintf", "link", "daemon", "read", "close", "dup2"])
def test_a_librarys_own_function_may_have_a_name_of_the_c_librarys(job, name):
    (job.folder / "own.c").write_text(f"long {name}(long one, long other) {{ return one << other; }}")
    (job.folder / "main.c").write_text(f"long {name}(long, long); int main(void) {{ return {name}(1, 40) != 1L << 40; }}")
    for words in "-shared -fPIC -o libown.so own.c", "-o main main.c ./libown.so":
        subprocess.run(["cc", "-fno-builtin", *words.split()], cwd=job.folder, check=True)
    job.start("./main")
    assert job.wait() == 0


@pytest.mark.parametrize("flags", [[], pytest.param(["--protect"], marks=needs_images)], ids=["plain", "protected"])
def test_such_a_function_gets_all_its_arguments_and_nothing_more_is_done(job, flags):
    """For the C library's getrandom, a result of 64 would be a short read into `state`."""
    names = ("getrandom read readv pread preadv preadv2 close dup2 link linkat symlink symlinkat "
             "setsid setpgid setpgrp daemon").split()
    heading = "long {}(long* state, long b, long c, long d, long e, long f, long g)"
    (job.folder / "own.c").write_text("".join(f"{heading.format(name)} {{ return *state = g; }}\n" for name in names))
    (job.folder / "main.c").write_text("".join(f"{heading.format(name)};\n" for name in names) + """
        #include <stdio.h>
        #define TRY(name) { long state[32] = {0}; if (name(state, 256, 1, 0, 0, 0, 64) != 64 || state[8] != 0) puts(#name); }
        int main(void) {""" + "".join(f"TRY({name})" for name in names) + "}")
    for words in "-shared -fPIC -o libown.so own.c", "-o main main.c ./libown.so":
        subprocess.run(["cc", "-fno-builtin", *words.split()], cwd=job.folder, check=True)
    job.start("./main", flags=flags)
    assert (job.wait(), job.stdout) == (0, "")


def test_a_call_at_the_very_top_of_a_stack_reads_nothing_above_it(job):
    (job.folder / "main.c").write_text("""
        #define _GNU_SOURCE
        #include <sched.h>
        #include <sys/mman.h>
        #include <sys/wait.h>
        #include <unistd.h>
        int main(void) {
          char* stack = mmap(0, 17 << 12, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
          int status = -1;
          mprotect(stack + (16 << 12), 1 << 12, PROT_NONE);
          waitpid(clone((int (*)(void*))close, stack + (16 << 12), SIGCHLD, 0), &status, 0);
          return status != 0;
        }""")
    subprocess.run(["cc", "-o", "main", "main.c"], cwd=job.folder, check=True)
    assert job.start("./main").wait() == 0
