# A moved rank's glob finds its new host's leftovers

**Showed.** `test -f /tmp/fin*` saw an old file that only the spare had. The rank skipped its work, and the job ended with 0. To open such a file ends the job.

**Found by.** Reading (model-run).

**Cause.** Listings hide only what other nodes have made, and a process may look at what it has listed.

**Tried first.** Hiding such files [hid a late input](listing-hides-input-staged-after-the-start.md). Denying them to `stat` [ended ordinary jobs](pretended-calls-on-missing-files-go-wrong.md).

**Tried** a third time: to hide from both listings and `stat` each file of the user that is older than the first host's survey, and is not in it. That spares a late input, and the reproducer held.
But of five ordinary ways to clear and refill a folder with an old `log` in it, which all work without the change, three failed:

| The rank's steps | Result |
|---|---|
| `rm -rf work; cp -r template work` | `cp` got `EEXIST` |
| `rm -f work/*; cp template/log work` | The same |
| `rm -f work/*; echo new >> work/log` | The job was ended |

The `rm` no longer meets the file, so the tracer would have to remove it when the rank takes its name. It cannot tell that from a rank that never meant to remove anything, and the file may be an earlier job's result. The change was not kept.

**Fix.** By [one rule](../own-views.md#one-rule), such files are hidden, and one whose name the rank takes is kept aside.

**Test.** `test_a_moved_rank_gets_its_first_hosts_answers`, in `tests/jobs/protected_runs/test_protect_moved_answers.py`.
