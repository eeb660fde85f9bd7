# A crashing rank was parked, and never killed

**Showed** The job waited for ever if a rank was parked between announcing its crash and dying of it.

**Found by.** The review of b32fbab.

**Cause** The agent does not kill a process that may be dumping core, and the handler that announces a crash did not block the park signal.

**Fix** That handler blocks every signal.

**Test** `FatalSignalsDeathTest.NoSignalCanParkAThreadThatHasAnnouncedItsDeath`.

**Cost** None.

Reproducers: crash-during-parking-hangs
