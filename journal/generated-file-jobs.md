# Generated file jobs

## The problem

Testers kept finding wrong files under `--protect`, each by a combination that nobody had thought of: a renamed folder on a host's own disk, a host that
joins again, a file that comes out of an ignored folder. The random tests in `tests/snapshot/files` have no agent, so they restore no process and move no rank.
The history checker runs one fixed program, as root, and no host joins.

## The design

A seed stands for a job and for what happens to it. The job runs three times through `mpiexec`, as an ordinary user: unprotected, with `--protect` and checkpoints,
and with faults too. Every call must give the result that it gave unprotected, at every repeat, and the final trees must be equal. A job that ends or refuses fails the test.

```sh
tests/history/run_generated.py --first 1000 --seeds 200         # needs root; about 12 core-seconds for each seed
tests/history/run_generated.py --first 1000 --seeds 200 --racing
tests/history/run_generated.py --first 1000 --nfs 4 --jobs 1    # after scripts/unpack-guest; minutes for each seed
tests/history/run_generated.py --replay FOLDER/scenario.json --reduce
```

| In `tests/history/generated` | Does |
|---|---|
| `plan.py` | Draws 1, 3 or 4 hosts, the spares, about half of the kinds of call, and the actions |
| `client/calls.py` | The calls: by path, descriptor, mapping and command, on two shared file systems, in an ignored folder and in each host's `$TMPDIR` |
| `client/author.py` | Makes up the calls, in the unprotected run. The other runs replay them |
| `client/main.py` | A rank. It prints each result, and waits at gates |
| `run.py` | The actions: checkpoints, an outsider's edits, kills, losses, cuts, drains, joins, joins that are cut short, stops and power cuts. A disk comes back intact, emptied, small or with no `$TMPDIR` |
| `hosts.py` | Hosts in namespaces, or in emulated machines with Linux's NFS |
| `trial.py` | Compares the runs, and shortens a scenario that fails |

| Choice | Instead of | Why |
|---|---|---|
| The unprotected run is the oracle | A model of POSIX | It costs no code, and it is right on NFS too |
| The script is made up while it first runs | Drawing it beforehand | The author sees the real files, so most calls succeed, and it can keep clear of a limit only where that applies |
| Gates close again after a fault | Gates that stay open | The next checkpoint or fault can then fall in work that is being redone, while folders are still hidden |
| Faults come at gates, unless `--racing` | Timers | A seed repeats. One exception: a join is cut short wherever the move of ranks has got to, so CI's seeds have none |

Any change to the author or the planner, even the removal of an open bug, gives the seeds other scripts.

## What it leaves out

- The [documented limits](../docs/protected-files.md#limits): hard links on a host's own disk or with a silent host, a removed working folder, a removed file that is mapped
  and closed, the emptied disk of a job's only host, and work in an ignored folder that cannot be repeated.
- Full disks, a freeze inside a call, two faults at once, and a server that fails. A "power cut" in namespaces only kills processes.
- Two nodes on a host, a `--checkpoint-dir` on each host, local files from before the job, and one local name on several hosts.
- Threads, pages that ranks share, `fcntl` locks, `openat2`, `fallocate` and MPI-IO.
- The order of a listing, ctimes, and any time that the script has not set.
- Edits that must end a job or refuse a resume. The outsider makes only those that must do neither.

## Counts

On release 0.3.0, 24 of the first 30 seeds failed. They look like its known bugs, such as a file from an ignored folder that a rollback deletes,
a removed file that still has a link, a host that joins with its old or an emptied disk, and a local file that is not carried.

On e21f217d, about 340 seeds ran while the test was being written. They met one known bug, and found these:

| Bug | A user meets |
|---|---|
| `unmapped-output-ends-resumed-job` | A file that was mapped at one checkpoint, and written and unmapped before the next, ends the resumed job |
| `nested-tmpdir-refuses-resume` | A resume is refused if the scheduler has made `/local/USER/JOB` anew |
| `refused-call-shows-hidden-folder` | After a rollback, the job sees a folder that it has not made yet, inside a read-only one |
| `unfit-spare-keeps-ranks-from-fit-newcomer` | One spare with a small disk keeps all ranks from a healthy host that joins |
| `resumed-spare-keeps-local-files` | A spare keeps the job's old local files for good |
| `shared-undo-gives-file-a-folders-time` | A file comes back with the time of a folder that had taken its name. It took one seed of 155, and is not avoided |
| `rollback-keeps-time-of-named-pipe` | A named pipe's time does not go back |
| `restored-removed-file-is-new` | A removed file that is open comes back with a new time, and can be linked |

The last 155 of those seeds avoided the open bugs, and 154 passed. Another 50 had `--racing`.
On NFS only six seeds ran to a result, since each takes up to 10 minutes on four busy cores. One passed, and four showed mistakes of the test's, listed below.
One has not been reduced: on NFS 4.2, a file that a rank holds open has two links, and not one, after the rank's `sed -i` has replaced it.

Fresh seeds after those fixes, none with `--racing`:

| Build | Seeds | Ran | Failed |
|---|---|---|---|
| de5113c4 | From 28000 | 120 | 7 |
| With the first two fixes below | From 28200 | 100 | 5 |
| The same, on NFS 3 | 28900 | 1 | 1 |
| e3a2f036 | From 28400 | 44 | 2 |

| Seeds | A user meets | Fixed |
|---|---|---|
| 28019, 28035, 28070, 28078, 28082 | `listing-after-swap-of-hosts-ends-job` | Yes |
| 28074 | `read-only-entry-loses-attributes` | Yes |
| 28039, 28278, 28295, 28433 | The job's old local files stay on a second host. That host had joined again as a spare, and no rollback followed | No |
| 28287 | A rollback ends the job for "somebody else's" change of a symbolic link that the job had exchanged | No |
| 28277 | With no fault, an open file that had several names counts one link too many | No |
| 28900 | So does, on NFS, an open file that is replaced and then written | No |
| 28413 | After a restore, `linkat` names an `O_TMPFILE` where it should fail | No |
| 28219 | After a power cut, 512 of the job's own bytes stay kept. The files are right | No |

On d52a5ffe about one fresh seed in five left a kept folder, though its files were right. All three causes are fixed:

| Seeds | A user meets |
|---|---|
| 77002, 77015, 77021, 77023, and 78005 with `--racing` | [`overwritten-arrival-is-kept`](bugs/overwritten-arrival-is-kept.md) |
| 77007 | [`reused-name-passes-for-gone-input`](bugs/reused-name-passes-for-gone-input.md) |
| 91018 | [`hidden-folder-passes-for-gone-input`](bugs/hidden-folder-passes-for-gone-input.md) |

Seed 31011 is said to have failed once, and its output was not kept. On bc7f3ddb it passed 9 runs of 9. It has a join that is cut short, so its runs differ, and a rare bug is not ruled out.

## Wrong guesses

These differences were the test's own:

- `cp -R` of a folder into itself copies in the order of inode numbers, and `cp` and `sed` wait for ever on a named pipe.
- A store through a mapping sets the file's time only if the page was clean, and a checkpoint's sync cleans it.
- With stripes of 5,000 bytes, NFS clients shared pages, and the file differed between two runs that had no fault. Stripes are now whole pages. The names of `.nfs` files differ too.
- An NFS client started the next run in the last one's removed working folder. Its cache is now dropped between runs.
