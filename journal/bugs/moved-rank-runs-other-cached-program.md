# A moved rank ran its new host's program from a cache

**Showed.** Two hosts had different programs or modules at one path under `.cache` or `$HOME/.*`, where `uv` and `poetry` install. A moved rank ran the new host's, and the job ended with 0.
So it did anywhere outside the survey, after a rollback to the start, behind a link, or if the two files had one build ID.

**Found by.** An outside check, by plain use (model-run).

**Cause.** Caches are exempt as inputs, and software shared that exemption. What the ranks had run was looked at only at the next checkpoint, by its real path, and got at most a build ID.

**Rule.** A node notes each piece of software as it first uses it, under the path that it gave (`software.hpp`). The notes go into checkpoints, and into the log of reads for what comes after the last. A guest has to find the same.
What the job has made or changed is not compared, so the output of a just-in-time compiler may differ. The checksum is of the loaded segments, so debug information may too.
For a program that no rank has run yet, the first survey also looks into `.cache` folders, once.

| Not built | Why |
|---|---|
| To make a cache's modules inputs | An upgrade of a package would then refuse a resume on the same host |
| To put the notes among the survey's entries | A guest is shown those, so a compiled file that its new host lacks would end the job, where it only has to be made again |
| To walk the caches at each checkpoint | They are large, and what ranks use is noted anyway |

**Tests.** `test_protect_moved_answers.py`: `test_what_a_rank_has_run_is_the_same_on_its_new_host`, the two after it, and the cases "in a cache".

**Cost.** None unless hosts have disks of their own. Then one more `statx` for each open of a local file, and one reading of the software, of at most 64 MiB but for files without a build ID. The first survey reads up to 32 MiB more.

**Left.** [What cannot be had](moved-rank-runs-other-software.md): a program that no rank had run and no survey had reached. An earlier job's compiled files that differ between hosts now end a moved job, and need `--same-files`.
