# The launcher's machine lost a job whose hosts had lost their first nodes

**Showed.** With `--local-nodes 2`, `tocsin status` found no job once the first node of each host had been drained.

**Found by.** The outside check of a61e0e5b, on the operator's tools (model-run).

**Cause.** The launcher named only the first node of each host, and chose those hosts anew only at a join.

**Fix.** It names all the nodes of those hosts, and chooses again whenever a host reports its exit.

**Test.** `test_the_launchers_machine_finds_a_job_whose_hosts_have_lost_their_first_nodes` in `tests/jobs/launching/test_protect_readmitting.py`.

**Cost.** A tool may try 128 nodes, where it tried 16.

Reproducers: tools-lose-job-without-hosts-first-nodes
