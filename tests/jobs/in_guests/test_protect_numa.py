"""A restored rank's pages are on the NUMA nodes where its threads had first touched them."""

import subprocess

from harness import tool
from protecting import needs_images

pytestmark = needs_images

# The guest has one core, so a passing policy stands in for a thread on the second node.
PROGRAM = r"""#include <linux/mempolicy.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
enum { part = 4 << 20, parts = 4 };
int main(void) {
  char* array = aligned_alloc(part, parts * part);
  for (long index = 0, mask; index < parts; ++index) {
    mask = 1 << index % 2;
    syscall(SYS_set_mempolicy, MPOL_PREFERRED, &mask, 65L);
    memset(array + index * part, index + 1, part);
  }
  syscall(SYS_set_mempolicy, MPOL_DEFAULT, 0L, 0L);
  MPI_Init(0, 0);
  while (access("stop", F_OK)) usleep(100000);
  int misplaced = 0, node;
  for (long at = 0; at < parts * part; at += 4096) {
    syscall(SYS_get_mempolicy, &node, 0L, 0L, array + at, (long)(MPOL_F_NODE | MPOL_F_ADDR));
    misplaced += node != at / part % 2 || array[at] != at / part + 1;
  }
  printf("misplaced=%d\n", misplaced);
  return MPI_Finalize();
}"""

SCRIPT = r"""mkdir /disk/{name}; cd /disk/{name}
{mpiexec} -n 1 --protect --checkpoint-every 1s --events events {wrapper} {program} &
until grep -qs '"state":"saved"' events; do kill -0 $!; sleep 0.2; done
kill -9 $(sed -n '/"event":"start"/s/.*"pid":\([0-9]*\).*/\1/p' events)
until grep -q '"state":"restored"' events; do kill -0 $!; sleep 0.2; done
touch stop; wait $!"""


def test_pages_return_to_their_numa_nodes(new_guests, tmp_path):
    subprocess.run([tool("mpicc"), "-x", "c", "-", "-o", tmp_path / "model"], input=PROGRAM, text=True, check=True)
    guests = new_guests(1, numa_nodes=["1G", "1G"])
    for name, wrapper, huge in [("alone", "", "always"), ("wrapped", """sh -c '"$@"; exit' sh""", "always"), ("shifted", "", "madvise")]:
        guests.run(0, f"echo {huge} >/sys/kernel/mm/transparent_hugepage/enabled")
        script = SCRIPT.format(name=name, mpiexec=tool("mpiexec"), wrapper=wrapper, program=tmp_path / "model")
        assert "misplaced=0\n" in guests.run(0, script)
