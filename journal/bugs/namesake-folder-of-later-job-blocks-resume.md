# A later job with the same two paths passes for another run of an earlier one

**Showed.** Two jobs had one working folder, and one path for `--checkpoint-dir` on the disks of different hosts. The second started after the first had been interrupted.
The first's resume then took its folder for a copy, and ended at a file that both add to.

**Found by.** A variation of [a tester's case](register-blocks-working-folder.md).

**Cause.** A job that begins afresh signs the registers of runs that have its two paths.

**Open.** No fix was tried. Such a job cannot be told from the same one begun afresh on other hosts, after which the old checkpoint has to be doubted. To trust it would trade a
refusal for a wrong answer.

**Since fixed.** What is said above to be open was cured when [the undo records have moved beside the files](../undo-records-beside-files.md). The test is `test_that_of_a_job_with_the_same_paths_on_other_hosts_stays`.

Reproducers: namesake-folder-of-later-job-blocks-resume
