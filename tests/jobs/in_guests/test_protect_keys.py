"""Memory protection keys, which this machine's processor may lack, come back with a rank."""

import subprocess

from harness import tool
from in_guests.test_protect_numa import SCRIPT
from protecting import needs_images

pytestmark = needs_images

PROGRAM = r"""#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  const int freed = pkey_alloc(0, 0), key = pkey_alloc(0, 0), unused = pkey_alloc(0, PKEY_DISABLE_WRITE);
  char* page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (pkey_free(freed) || pkey_mprotect(page, 4096, PROT_READ | PROT_WRITE, key)) return 9;
  *page = 's';
  pkey_set(key, PKEY_DISABLE_ACCESS);
  MPI_Init(0, 0);
  while (access("stop", F_OK)) usleep(100000);
  const int is_closed = read(open("/dev/zero", O_RDONLY), page, 1) < 0, rights = pkey_get(unused);
  pkey_set(key, 0);
  const int first = pkey_alloc(0, 0), second = pkey_alloc(0, 0);
  printf("closed=%d rights=%d byte=%c free=%d,%d\n", is_closed, rights, *page, first, second);
  return MPI_Finalize();
}"""


def test_a_rank_keeps_its_protection_keys(new_guests, tmp_path):
    subprocess.run([tool("mpicc"), "-x", "c", "-", "-o", tmp_path / "model"], input=PROGRAM, text=True, check=True)
    guests = new_guests(1, processor="Westmere,+xsave,+xsaveopt,+pku,level=13")
    script = SCRIPT.format(name="keys", mpiexec=tool("mpiexec"), wrapper="", program=tmp_path / "model")
    assert "closed=1 rights=2 byte=s free=1,4\n" in guests.run(0, script)
