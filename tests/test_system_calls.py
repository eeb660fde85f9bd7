"""The sources name no system call or request that is newer than Linux 4.18, but beside its fallback.

Newer functions of glibc are caught by the link in packaging/portable, and what this search cannot see
by the tests that run under tests/old_kernel.
"""

import re
from pathlib import Path

SOURCES = Path(__file__).resolve().parents[1] / "src"
LAST_CALL = 334  # rseq.
NEWER_NAMES = r"""
    CLONE_(PIDFD|NEWTIME) | CLOSE_RANGE_\w+ | F_SEAL_(FUTURE_WRITE|EXEC) | MADV_(COLD|PAGEOUT|POPULATE_\w+|COLLAPSE)
  | MFD_(EXEC|NOEXEC_SEAL) | MREMAP_DONTUNMAP | P_PIDFD | PR_SET_(VMA|MDWE|SYSCALL_USER_DISPATCH)
  | PTRACE_GET_(SYSCALL_INFO|RSEQ_CONFIGURATION) | SECCOMP_(RET_USER_NOTIF|FILTER_FLAG_(NEW_LISTENER|TSYNC_ESRCH))
  | STATX_(MNT_ID|DIOALIGN) | UDP_GRO | UFFD_USER_MODE_ONLY | UFFDIO_WRITEPROTECT"""


def test_the_sources_build_with_the_headers_of_the_oldest_kernel():
    """A call that has a fallback is made by its number, since those headers have no name for it."""
    header = Path("/usr/include/x86_64-linux-gnu/asm/unistd_64.h").read_text()
    newer_calls = [name for name, number in re.findall(r"__NR_(\w+) (\d+)", header) if int(number) > LAST_CALL]
    assert "close_range" in newer_calls
    newer = re.compile(rf"\b((SYS|__NR)_({'|'.join(newer_calls)}) | {NEWER_NAMES})\b", re.VERBOSE)
    found = [(str(path.relative_to(SOURCES)), match[0]) for path in SOURCES.rglob("*.?pp")
             for match in newer.finditer(re.sub(r"//.*", "", path.read_text()))]
    assert found == []
