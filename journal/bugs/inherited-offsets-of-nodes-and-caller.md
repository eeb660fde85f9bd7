# An inherited offset came apart between nodes, and a rollback took the caller's

**Showed.** With `mpiexec --local-nodes 4 ./model 3<input 4>result`, each node had an offset of its own after a restart, a move, or a resume that was not given
the same descriptors: input was read twice, and records were overwritten. A rollback also set back the offset of a file that only the caller of `mpiexec` used,
as in `while read -u 3 case; do mpiexec … & done 3<list`, and had the caller overwrite its own log. And ranks that had each opened an inherited file again, by
`exec 3</dev/fd/3`, came back sharing one offset. The status was 0.

**Found by.** A tester of [the first fix](inherited-offsets.md), and the last case by reading.

**Cause.** Agents had no way to give each other an open file description. A rollback moved the caller's own description, whoever had used it. And a descriptor
counted as inherited if its file was.

**Fix.** The agents of a machine keep new descriptions in a socket that all have inherited (`agent/children/shared_descriptions.hpp`). After a fault the job goes
on with one of its own, and the caller gets its offset at the end, if the job has moved it or it is ahead. (Ahead alone would not do, as a tester found: a lost attempt does not give back what stdio had read ahead.) An output that is written at its end stays the caller's, and goes back only if
what was added has been undone (`agent/children/inherited_files.hpp`). Inherited descriptions have a mark (`base/inherited_description.hpp`).

Two machines cannot share an offset. If the nodes of one come apart, by a move or in a resume, the job ends and names the file, unless that is only appended to or locked.
A checkpoint says how many nodes had one `mpiexec`, so that a resume on other machines neither parts offsets in silence nor joins them.

**Test.** Nine tests in `tests/jobs/protected_files/test_protect_inherited_files.py`, from `test_after_a_restart_all_nodes_and_the_caller_still_share_an_input` on.

**Cost.** That end comes even if only one rank would have used the file, and after a drain too; `--protect-ignore` cures it. The format of checkpoints has changed. Three descriptors in each agent of a job that can roll back or restart. An inherited output under `--protect-ignore` now repeats records after a
rollback, as standard output does, where it used to overwrite them.

**Left.** Nothing told who had moved an offset. [That is known now](offset-moved-by-job-or-caller.md). A replacement under `tocsin/recovery.h` inherits the offset as it is: only the program knows whether it has to read
a file again, and a fresh offset would silently give each replacement the first record.

Reproducers: ranks-on-one-host-split-inherited-input, resumed-ranks-split-inherited-offset, rollback-rewinds-callers-list, read-ahead-of-lost-attempt-skips-callers-input
