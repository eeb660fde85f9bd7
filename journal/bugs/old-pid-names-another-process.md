# Only a process and its relatives knew its old ids

**Showed** After a rollback, a signal to another rank's pid went to nobody, or to a stranger, and `/proc/<pid>` was missing for all but `open`.
A script's `pgrep -P $$` found nothing. Where pids had begun again, a new thread could get another rank's old id, and so passed for the owner
of a mutex that they shared. The status was 0.

**Found by.** The review of b32fbab.

**Cause** Each process had only its own tables, and what `/proc` shows was not translated at all.

**Fix** A restored rank has the tracer read its family's tables (`snapshot/tracer/families/known_ids.hpp`). The tracer then answers for the
whole host: to a process that meets an id that it does not know, and to each new thread or child, which goes by another id if its own is
taken (`snapshot/image/id_query.hpp`). It translates the paths and calls of ranks as it did those of scripts, lists `/proc` under the old pids, and
opens `stat`, `status` and `children` as copies that have them (`snapshot/family/named_pids.hpp`). One number may be an old id and a new
one, so the library's own calls, which mean the new, now bypass all that.

**Test** `tests/jobs/protected_processes/test_protect_ids.py`, which also resumes where old and new pids overlap.

**Cost** After a rollback, a rank's `stat`, `access` and `readlink` stop for the tracer, for some microseconds, and so does the start of a thread
once more. Another process's `stat` or `status` in `/proc` does not change while it is held open.

**Left** A rank that is spawned after a rollback keeps the id that the kernel gives it, even if that is an old one. `process_vm_readv` and
`ptrace` take only real pids (since fixed), and ranks of different `--local-nodes` do not know each other's old ones.

Reproducers: old-pid-names-another-process, shared-mutex-has-two-owners, script-finds-no-child-by-listing
