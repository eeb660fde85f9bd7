# Memory grows with each death

**Showed.** An agent was larger after 2,000 deaths of a rank than after 500.

**Found by.** An earlier check (model-run).

**Cause.** Each agent, its board and each surviving rank keep a record of every death.

**Fix.** Not fixed.

**Test.** [`memory-grows-with-each-death`](../../tests/known_bugs/supervision/memory-grows-with-each-death), which is expected to fail.
