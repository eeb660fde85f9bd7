# Hosts went on from another case's checkpoint if the launcher did not share their folder

**Showed.** A case whose piped input differed after 32 KiB exited with 0, and had the other case's answer.

**Found by.** A tester of the latest fixes.

**Cause.** Only the launcher can [compare the input](resume-mixes-piped-inputs.md), and it looked only in its own folder.

**Fix.** Each host tells the launcher of its longest record. If one says more than the launcher's, the hosts are let go, the input is compared, and they log in again.

**Test.** `test_the_input_is_compared_with_a_record_that_only_the_hosts_have` in `tests/jobs/launching/test_launcher_links.py`.

**Cost.** A second login on each host, in such a resume. The launcher's messages have changed.

Reproducers: hosts-resume-another-piped-input
