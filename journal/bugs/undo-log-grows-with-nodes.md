# Each node copied nearly all of an interleaved file

**Showed** 32 nodes overwrote a file of 16 MiB by columns, and their undo logs took 492 MiB, which filled the disk and ended the job.

**Found by.** The review of b32fbab.

**Cause** Each write saved up to 4 MiB of old bytes ahead of it, whether or not the node went on to write there.

**Fix** A write saves only its own blocks of 512 bytes, unless it goes on where earlier ones ended. Then it saves as much again as that run,
up to 4 MiB.

**Test** `tests/snapshot/files/test_log_size.py`.

**Cost** Each write that overwrites a new place out of sequence now takes a record of its own, and on a networked or durable journal a sync.
A sequential overwrite takes about seven more for each file between two checkpoints.

Reproducers: undo-log-grows-with-nodes
