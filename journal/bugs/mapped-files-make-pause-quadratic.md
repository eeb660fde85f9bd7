# With over 512 mapped files on a node, a checkpoint's pause grew with their square

**Showed.** With 2,560 small files mapped for writing, all ranks stayed parked for over 20 s, and the disk was idle.

**Found by.** A model, testing as a user would.

**Cause.** From 512 bursts on, each new one swept all the others, to end the idle ones. That of a mapped file cannot end, so the sweep freed nothing, and a cut starts a burst for each.
To drop a file's `inotify` watch also searched all of them.

**Fix.** The next sweep comes only when there are an eighth more bursts than the last one left, or when descriptors are short. The first fix lacked that clause, and 940 mapped files used up a limit of 1,024. Watches are found by their file.

**Cost.** None. A file that stays mapped still takes one of the tracer's descriptors, and up to three during a cut.

**Test.** `test_a_cut_looks_at_each_mapped_file_a_few_times`.

Reproducers: mapped-files-make-pause-quadratic
