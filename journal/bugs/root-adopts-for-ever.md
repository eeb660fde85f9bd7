# A checkpoint server spun for ever on a decision from a later view

**How it showed.** The `checkpoint_server` fuzzer timed out now and then. It has not been seen in a job.

**Found by.** A fuzzer.

**Cause.** The watermarks held a load order from a later view than the root's own. Each adoption that
the root decided ranked below it, so the root decided again, and never went back to its event loop.

**Fix.** Such a root decides no adoption until its view has caught up.

**Test.** `CommitProtocolOfFour.ARootAdoptsNothingBeneathADecisionOfALaterView`.

The fuzzer then found other made-up watermarks that never settle. A load order with the highest stamp
is one such, since no adoption can outrank it. A server now returns to its event loop after 64 steps, so it
still answers requests and hears of evictions. `UnsettledWatermarks.DoNotKeepAServerFromAnswering` forces that.

**Cost.** A root whose view lags rebuilds lost shards only once it has heard of the same evictions. Work of over 64 steps
takes one more turn of the event loop for each 64. Watermarks that never settle, which takes a holder of the key, still keep
the server's thread busy. No format changed.
