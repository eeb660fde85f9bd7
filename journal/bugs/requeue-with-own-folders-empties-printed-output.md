# With a folder on each host, a requeue lost other hosts' lines

**Found by.** A model, testing as a user would.

**Showed.** `mpiexec --requeue … >printed` ended with only the batch host's earlier lines, and status 0.

**Cause.** The launcher took the transcripts in its own folder for all.

**Fix.** The launcher prints again from its own copy. Each transcript says how many ranks it covers, so a launcher that has neither a copy nor all transcripts fails at the run's end, and names the files to fetch. See [the design](../script-of-steps.md).

**Cost.** None.

**Test.** `test_with_a_folder_on_each_host_all_hosts_lines_are_printed_again`.
