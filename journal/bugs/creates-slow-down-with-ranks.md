# A create took longer the more ranks a node had

**Showed.** One protected node made 1,280 files. With 128 ranks each took over three times as long as with 4.

**Cause.** Calls by path take turns on a node. Whenever one ended, the tracer decoded every waiting call again, which takes several look-ups each, though only the first could run.

**Fix.** `Tracer::admit_waiting` stops at the first call that takes the turn. A file now takes 382 µs with 4 ranks and 484 µs with 128 (best of three, on a busy machine).

**Test.** `tests/snapshot/files/test_turns.py` counts the decodings.

**Cost.** A call that needs no lock waits behind one that contends with another node for its names.
