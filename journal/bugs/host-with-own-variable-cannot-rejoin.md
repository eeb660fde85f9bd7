# A host with its own value of a variable could not join again

**Showed.** The first hosts each had their own `-x DISK=N`. One came back with its own command, and was refused.

**Found by.** A check of the fixes of 382768bc from outside (model-run). Its reproducer is `host-with-own-variable-cannot-rejoin`.

**Cause.** [A fix](joiner-with-other-flags-is-admitted.md) compared a joiner's variables with those of whichever member it asked.

**Fix.** A joiner that hears two members name different values need not match either. With one member left it cannot tell, and is still refused.

**Test.** `test_a_host_comes_back_with_a_value_that_was_each_hosts_own`.

**Cost.** None.
