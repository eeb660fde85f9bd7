"""A local disk that is made to show the tracer some traits of Lustre and GPFS. Neither of those is tried."""

import random

import operations
import pytest
from nodes import Cluster, preloading, tree
from test_random_operations import workers_of

WHOLE_SECONDS = """
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>
int statx(int at, const char* path, int flags, unsigned mask, struct statx* found) {
  const int result = syscall(SYS_statx, at, path, flags, mask, found);
  found->stx_mtime.tv_nsec = found->stx_ctime.tv_nsec = found->stx_btime.tv_nsec = 0;
  return result;
}
int statfs(const char* path, struct statfs* found) {
  const int result = syscall(SYS_statfs, path, found);
  return found->f_type = 0x0bd00bd0, result;
}
"""

JOURNAL_IN_ANOTHER_FILESET = """
#include <errno.h>
#include <libgen.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_inside(const char* path) {
  char copy[4096], real[4096];
  return realpath(dirname(strcpy(copy, path)), real) && strstr(real, ".tocsin-undo-");
}
static int crosses(const char* from, const char* to) { return is_inside(from) != is_inside(to) && (errno = EXDEV); }
int link(const char* from, const char* to) { return crosses(from, to) ? -1 : syscall(SYS_link, from, to); }
int rename(const char* from, const char* to) { return crosses(from, to) ? -1 : syscall(SYS_rename, from, to); }
int linkat(int a, const char* from, int b, const char* to, int flags) { return crosses(from, to) ? -1 : syscall(SYS_linkat, a, from, b, to, flags); }
"""


@pytest.mark.parametrize("trait", [WHOLE_SECONDS, JOURNAL_IN_ANOTHER_FILESET], ids=["whole seconds", "another fileset"])
def test_random_operations_are_undone(new_node, folder, tmp_path, trait, full):
    operations.populate(folder)
    enter = preloading(trait, tmp_path / "trait.so")
    cluster = Cluster(new_node(folder, host, enter=enter) for host in range(2))
    for seed in range(60 if full else 2):
        dice = random.Random(seed)
        workers = workers_of(cluster)
        for step, index in enumerate(dice.choices(range(2), k=100)):
            if step == 30:
                cluster.cut(seed + 1)
                before = tree(folder)
            workers[index](operations.draw_mostly_own(dice, index, 2, networked=True))
        cluster.shares = seed % 2 == 1
        cluster.roll_back(seed + 1)
        assert tree(folder) == before, f"seed {seed}"
