"""Jobs run as an ordinary user, since root gets past checks that stop everybody else.

Under root, a test takes that user's ids too, so that what it makes is the user's. But it keeps root's capabilities,
and so do the commands with which it sets up hosts and faults. `Job.launch` drops them at Tocsin's own program.
"""

import contextlib
import ctypes
import functools
import os
import subprocess
from pathlib import Path

HAS_ROOT = os.geteuid() == 0
ORDINARY = 1  # `daemon`. Slurm and ssh want a user with a name, and `nobody` plays the other user.
FIRST_LONE = 1 << 24  # With a pid added, a user that no other test has.
# Runs a command with no capabilities, as the job's user or as root.
PLAINLY = ["/usr/bin/setpriv", "--inh-caps=-all", "--securebits=+noroot"] if HAS_ROOT else []

LIBC = ctypes.CDLL(None, use_errno=True)
PR_SET_DUMPABLE, PR_SET_SECUREBITS, PR_CAP_AMBIENT = 4, 28, 47
SYS_SETRESUID, SYS_SETRESGID = 117, 119
NO_SETUID_FIXUP, AMBIENT_RAISE, CAPABILITY_VERSION_3 = 4, 2, 0x20080522


def _prctl(*arguments):
    assert LIBC.prctl(*map(ctypes.c_ulong, (*arguments, 0, 0, 0)[:5])) == 0, os.strerror(ctypes.get_errno())


def _pass_capabilities_on(is_on):
    """To the programs that this thread runs."""
    header, sets = (ctypes.c_uint32 * 2)(CAPABILITY_VERSION_3), (ctypes.c_uint32 * 3 * 2)()
    assert LIBC.capget(header, sets) == 0
    for half in sets:
        _, permitted, _ = half
        half[2] = permitted * is_on
    assert LIBC.capset(header, sets) == 0
    for number in range(64):
        if sets[number // 32][2] >> number % 32 & 1:
            _prctl(PR_CAP_AMBIENT, AMBIENT_RAISE, number)


def _become(user):
    _prctl(PR_SET_SECUREBITS, NO_SETUID_FIXUP)
    for call in (SYS_SETRESGID, SYS_SETRESUID):  # The C library's would change pytest's other threads too, for good.
        assert LIBC.syscall(call, user, user, user) == 0
    _prctl(PR_SET_SECUREBITS, 0)
    _prctl(PR_SET_DUMPABLE, 1)
    _pass_capabilities_on(user != 0)


@contextlib.contextmanager
def acting_as(user):
    before = os.geteuid()
    _become(user)
    try:
        yield
    finally:
        _become(before)


@functools.cache
def can_reach(folder):
    return HAS_ROOT and subprocess.run(["test", "-x", folder], user=ORDINARY, group=ORDINARY, cwd="/").returncode == 0


def wrap_mount_tools(folder):
    """These go by the user, and not by the capabilities."""
    folder.mkdir()
    for name in ("mount", "umount"):
        (folder / name).write_text(f'#!/bin/sh\nexec setpriv --reuid 0 /usr/bin/{name} "$@"\n')
        (folder / name).chmod(0o755)
    return folder


def hold(mounted):
    """Ends a script that has mounted a disk. It prints a pid through which a job can reach that, and waits for its input to end."""
    return f"chown {os.geteuid()}:{os.getegid()} {mounted} && sync -f {mounted} && {' '.join(PLAINLY)} sh -c 'echo $$; read _'"


def unprivileged(command):
    """`command`, with capabilities only for the words before Tocsin's own program."""
    own = [index for index, word in enumerate(command) if isinstance(word, Path) and word.name in ("mpiexec", "mpirun", "tocsin")]
    if not own or not HAS_ROOT or os.geteuid() == 0:
        return command
    return [*command[:own[0]], *PLAINLY, *command[own[0]:]]
