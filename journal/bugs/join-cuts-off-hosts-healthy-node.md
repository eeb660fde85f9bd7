# `tocsin join` cut off a host's healthy nodes

**Showed.** With `--local-nodes`, a join after the loss of a host's first node lost the output of its others, or killed them. The reproducer is `join-cuts-off-hosts-healthy-node`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Only `HOST` and `HOST-0` were looked for, and the launcher then ended the login that all of the host's nodes hang on.

**Fix.** One function gives a host's live nodes. `tocsin join` refuses while there is any, and `tocsin drain HOST` drains them all.

**Test.** `test_a_host_that_still_has_a_node_is_not_joined_until_it_is_drained` in `tests/jobs/launching/test_protect_readmitting.py`.

**Cost.** None.
