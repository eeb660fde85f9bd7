"""Only one node does each undo. A local disk is made to answer the claims as NFS may."""

import pytest
from nodes import Cluster, preloading

AS_NFS = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>
int statfs(const char* path, struct statfs* found) {
  const int result = syscall(SYS_statfs, path, found);
  if (result == 0 && found->f_type != PROC_SUPER_MAGIC) found->f_type = NFS_SUPER_MAGIC;
  return result;
}
int open_on_server(const char* path, int flags, mode_t mode) __asm__("open");
int open_on_server(const char* path, int flags, mode_t mode) {
  const int file = syscall(SYS_openat, AT_FDCWD, path, flags & ~O_DIRECT, mode);  // A local disk would want aligned reads.
  const int is_taken_for_repeat = HAS_EQUAL_VERIFIERS && file < 0 && errno == EEXIST && strstr(path, "/claim.");
  return is_taken_for_repeat ? syscall(SYS_openat, AT_FDCWD, path, O_PATH) : file;
}
int symlink(const char* text, const char* path) {
  if (!HAS_EQUAL_VERIFIERS && strstr(path, "/claim.")) syscall(SYS_symlinkat, text, AT_FDCWD, path);
  return syscall(SYS_symlinkat, text, AT_FDCWD, path);
}
"""


@pytest.mark.parametrize("has_equal_verifiers", [1, 0], ids=["equal verifiers", "a lost reply"])
def test_only_the_first_node_to_claim_an_undo_does_it(new_node, folder, tmp_path, has_equal_verifiers):
    enter = preloading(f"#define HAS_EQUAL_VERIFIERS {has_equal_verifiers}{AS_NFS}", tmp_path / "server.so")
    cluster = Cluster(new_node(folder, host, enter=enter) for host in range(2))
    cluster[0].shell("echo data > undone")
    cluster.quiesce(0)
    request = cluster.undo_request(0)
    cluster[0].request("undo", **request)
    assert not (folder / "undone").exists()

    cluster[0].request("refresh")
    cluster[0].shell("echo data > later")
    cluster[1].request("undo", **request)
    assert (folder / "later").read_text() == "data\n"
