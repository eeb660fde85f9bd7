# Under light loss, a stuck link stayed for over a minute

**Showed.** With 1% of loss everywhere, a data link that stayed stuck on a path whose tests passed had cost neither end after 60 s. That was so in 7 simulated runs of 1,000.

**Found by.** The campaign, in `ALittleLossEverywhere.DoesNotExcuseALinkThatStaysStuck` with seed 3228878064.

**Cause** (read, and not traced). `Path::is_stuck` needs a moment at which both ends measure a loss that rounds down to 0%. At 1% that is a matter of chance, and at 2 to 4% it hardly ever comes.

**Not fixed.** Two changes were weighed, and neither was built. Without that condition, a sound link would be convicted where 3% of loss and 200 ms of delay make one record take over 10 s, which promise 6 tolerates.
Dropping it only on short round trips would convict a link that is backing off behind a short, full queue, since a hold does not make it try again sooner.
A cure has to tell a slow link from a stuck one, by the bytes that it delivers, or has to redial it during the hold.

**Test.** [`stuck-link-under-light-loss-stays-long`](../../tests/known_bugs/network/stuck-link-under-light-loss-stays-long), which is expected to fail.
