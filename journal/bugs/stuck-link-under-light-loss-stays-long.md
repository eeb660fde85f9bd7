# Under light loss, a stuck link stayed for over a minute

**Showed.** With 1% of loss everywhere, a data link that stayed stuck on a path whose tests passed had cost neither end after 60 s. That was so in 7 simulated runs of 1,000.

**Found by.** The campaign, in `ALittleLossEverywhere.DoesNotExcuseALinkThatStaysStuck` with seed 3228878064.

**Cause.** `Path::is_stuck` needed a moment at which both ends measure a loss that rounds down to 0%. At 1% that is a matter of chance. A change of timing elsewhere then made the test fail with its usual seed too.

**Fix.** On a round trip of up to 20 ms, a loss of up to 2% no longer excuses the link, since TCP still carries a record in about 2 s. Of the same 1,000 runs, 8 failed before and none after.

**Not taken.** With no such condition, a sound link would be convicted where 3% of loss and 200 ms of delay make one record take over 10 s, which promise 6 tolerates.
With any loss on a short round trip, so would a link that is backing off behind a short, full queue. So with more loss or delay, a stuck link still stays until shortly before `--outage-timeout`.

**Test.** That test, which fails without the fix.

**Cost.** None.
