# Leads on the store, launching and the tools

These come from the outside check of 3982b716 (model-run). A verdict rests on reading today's code, unless it says what was run.

## Shown, and fixed

| Lead | Page |
|---|---|
| A spilled block goes into the parity unchecked | [damaged-spilled-block-is-confirmed](../bugs/damaged-spilled-block-is-confirmed.md) |
| `examine_flush` ignores an error in the listing | [unlisted-flush-passes-for-empty](../bugs/unlisted-flush-passes-for-empty.md) |
| A brief error in `ImageFiles::seal` ends the job | [failed-seal-of-image-ends-job](../bugs/failed-seal-of-image-ends-job.md) |
| A damaged image is blamed on each host in turn | [damaged-image-is-blamed-on-hosts](../bugs/damaged-image-is-blamed-on-hosts.md) |
| The first choice of a tier leaves out workers | [first-tier-leaves-out-workers](../bugs/first-tier-leaves-out-workers.md). Shared memory is still left out |
| Root's margin on ext4 counts unusable blocks | [roots-flush-takes-last-room-on-ext4](../bugs/roots-flush-takes-last-room-on-ext4.md) |
| A run is refused for Tocsin's own library | [upgrade-refuses-run-for-tocsins-own-library](../bugs/upgrade-refuses-run-for-tocsins-own-library.md) |

## Cured earlier, or no bug

| Lead | Verdict |
|---|---|
| `rollback-overfills-memory` | Held in eight runs of eight, two of them on a61e0e5b. The store kept at most 3 MB in memory, and the heir's peak was 621 MB of 666. On 3982b716 it had shown in one run of four |
| `rewind` overlooks a salvaged version, or goes past the undo records | It counts the first, and [checks the second](../bugs/rewind-past-undo-records-strands-run.md) |
| A search begins afresh though a record proves a version | Refused: `test_no_job_begins_afresh_on_disks_that_show_a_version_and_lack_it` |
| A version of 0.2.0 counts as whole | A resumed version is kept only if it reads back whole from a shared folder, where its layout does not matter |
| A host that has lost its mount ends a rollback from the folder | That host is found unfit, and its ranks move |
| `ImageSizes::predict` misses pages that were only read | [Images now leave those out](../bugs/rollback-multiplies-memory-of-a-pool.md) |
| An exclusion skips the checks of a departure | [Fixed](../bugs/exclusion-moves-ranks-where-they-do-not-fit.md) |
| A failed read of standard input passes for its end | Both the launcher and the spool now mark the input as cut |
| SIGTERM to the input's producer ends rank 0 early | [Fixed](../bugs/sigterm-cuts-piped-input-for-good.md) |
| `--run-id` cancels `--compare-variables` | [Fixed](../bugs/run-id-cancels-compare-variables.md) |
| `--job 12` takes a job whose own id begins so | [Fixed](../bugs/slurm-job-id-stops-another-job.md) |
| Only four paths of the kept copy are checked | [Fixed](../bugs/kept-copy-runs-though-others-can-write-its-library.md) |
| Only the launcher's host gets its umask | [Fixed](../bugs/small-lapses-of-the-tools.md) |
| A joiner has other flags, or another working folder | [Fixed](../bugs/joiner-with-other-flags-is-admitted.md) |
| The count of failed spawns is never reset | [Fixed](../bugs/one-failed-wide-spawn-ends-all-spawning.md) |
| A dead NFS 4 host keeps a delegation on the job's record | [Fixed](../bugs/nfs4-dead-host-holds-up-checkpoint-folder.md) |
| `memory_limit` ignores `memory.swap.max` | It reads that now |
| One lack of room cuts the fallbacks to one for good | True, and [meant](../fallback-checkpoints.md). If they came back, every second flush on a small disk would fail, and a stop's among them |

## True by reading, and left

| Lead | Why |
|---|---|
| `tocsin report -o` follows another user's link to a folder | SECURITY.md does not promise otherwise, and a refusal would meet ordinary links in project folders |
| An old installation is checked by `stat`, and then run by its path. That of a 0.2.0 run is named by its images | It must belong to the user, root or the present installation's owner. But the owner of a folder above it can swap it, since an old release finds its libraries by path |
| Images and streams are not authenticated | SECURITY.md says so. A tag for stored images needs a key that outlives the job |
| A kept copy cannot be run from a folder that is mounted `noexec` | The refusal names a cure, and changes nothing. The copy's libraries would have to be unpacked on every host |
| A run of 0.2.0 with no flush, or with a command that no longer parses, is not handed over | It is refused, and nothing is changed |
| An inherited input of over 64 MiB is known to the launcher by its name | A resume compares it [once it has been read](../bugs/edited-inherited-input-resumes-old-case.md). A finished run compares no input file |
| A flush reaches a hidden quota on a node that is then lost | [It looks like any other loss](../bugs/flush-reaches-hidden-quota.md) |
| Dirty NFS pages count as free memory | Not run. The kernel reclaims them once the server has taken them |
| A welcome grows with each spawned process that has left, up to 16 MiB | Not run |
| A job that fails after the loss of its batch host holds its allocation | The step that stands by [sees only success](../bugs/finished-job-holds-allocation.md). Not attempted |

## Not examined

- A joiner with an empty folder of its own records its own variables.
- After an upgrade, a restored script's commands load the new build's libraries.
- A resume soon after SIGKILL of `mpiexec` was once told that a running job held the folder.
- [The slow second checkpoint of 512 nodes](../measuring-0.3.md). It needs an idle machine with many cores.

## Run, and not shown

| Lead | What was run |
|---|---|
| [Long waits of large, busy jobs](../measuring-0.3.md) | `bench/checkpoints.py --nodes 8 --ranks-per-node 4 --mebibytes 96 --set busy=1 --set uneven=1`, once, on four shared cores. It ended with no long wait. Versions 1 and 2 took 9.0 and 5.1 s, and later ones 2.0 s. At 512 MiB that would be about 48 s for the first, which fits the stops after 50 to 70 s with no hang. That size was not run |
| A tight `--checkpoint-memory` ends a job with a shared folder after a loss | Six nodes with a rank of 20 MiB each lost two, with 60, 75, 90, 110 and 130 MiB. Each job restored, saved again and finished. The last three turned from memory to the folder |
