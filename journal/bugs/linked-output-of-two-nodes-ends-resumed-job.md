# A resumed job blamed somebody else for another node's write to a linked file

**Showed.** One node linked its output, and another appended to it after the next checkpoint. The resumed job ended when it opened the second name.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** A newer state outdated only the states of the same path.

**Fix.** It also outdates those of the file's other names.

**Test.** `test_one_node_may_append_to_an_output_that_another_has_linked`.

**Cost.** None.

Reproducers: linked-output-of-two-nodes-ends-resumed-job
