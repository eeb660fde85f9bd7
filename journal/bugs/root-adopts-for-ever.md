# A checkpoint server spun for ever on a decision from a later view

**How it showed.** The `checkpoint_server` fuzzer timed out now and then. It has not been seen in a job.

**Found by.** A fuzzer.

**Cause.** The watermarks held a load order from a later view than the root's own. Each adoption that
the root decided ranked below it, so the root decided again, and never went back to its event loop.

**Fix.** Such a root decides no adoption until its view has caught up.

**Test.** `CommitProtocolOfFour.ARootAdoptsNothingBeneathADecisionOfALaterView`.

The fuzzer then found other made-up watermarks that never settle, and which they are was not worked
out. A server now returns to its event loop after 64 steps, so it still answers requests and hears of
evictions. Only that input, replayed by hand, has shown this to work.
