# Output was dropped with status 0

**Showed.** With standard output on a full disk, the job printed nothing and exited with 0. So it did when a host's login broke,
and when the launcher was stopped over the job's end.

**Found by.** The review of b32fbab.

**Cause.** A failed write was ignored. A proxy dropped output as soon as the launcher had been silent for 10 s, and then exited,
with its note of that still unsent. The launcher took any one host's word for the end.

**Fix.** A node flushes its output before its last vote, so a failed write fails the whole job, and a node that is lost with
output in hand is a death. The launcher checks its own writes. A proxy keeps 16 MiB for a silent launcher, and waits up to
`--outage-timeout` to deliver it. The launcher fails, naming the host, if some was dropped, if a host's end never came (see
brief-cut-loses-last-output.md), or if a host was lost while its output was held up. With `--output-dir`, only the files there
count.

**Test.** tests/jobs/launching/test_lost_output.py; `test_a_full_disk_at_the_launcher_fails_the_job` and
`test_a_stopped_launcher_gets_the_last_output_or_fails` in tests/jobs/launching/test_ssh.py.

**Cost.** The job's end waits for the reader of its output, and for one round trip to the launcher. A proxy whose launcher lost
power may stay for `--outage-timeout` after the job. The messages between launcher and proxies have changed.

Reproducers: full-disk-loses-output-silently, broken-login-drops-output, stopped-launcher-loses-last-output
