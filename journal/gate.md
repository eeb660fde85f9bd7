# A short gate, and a campaign

## The problem

`scripts/test` took 38 to 65 minutes. It ran about 13,000 executions of 5,150 tests, on eight workers, in one chain of stages. With that many repeats, one race in 13,000 failed five runs of eight, and a failure left no time to mend it and run again.

## What was done

| Change | Why |
|---|---|
| Each scripted test runs once, on the optimised build. The other builds and the searches go to `scripts/campaign` | Most of the time, and most chances of a race, were in the repeats. The price is that a sanitizer's finding comes a merge late |
| One queue for unit tests, models, jobs, guests and known issues, with a worker for each core | The tests mostly wait. pytest-xdist's own batches left a few workers with minutes to do, so a worker takes one test at a time, longest first |
| A test with guests takes three slots, and each guest has a session of its own | A guest that gets no core is evicted. With `autogroup`, Linux shares cores by session, and `nice` counts only within one |
| ccache gets relative paths | A fresh clone builds in 19 s when the cache has its objects, against about 260 s |
| The three earlier releases are cached by commit | They took 10 minutes of a busy machine |
| clang-tidy remembers the text of each file that has passed | All of it takes about 150 core-minutes. A fresh clone has no base to compare with, so it goes by hashes, and not by `git diff`. A changed header is checked through one source, and the campaign checks the rest |

## Results

On 32 cores, all beside other builds or tests, at a load of 100 to 250:

| Run | Tests | Seconds |
|---|--:|--:|
| With no times for the queue, and clang-tidy beside it | 5,695 | 946 for the tests |
| A fresh clone, with half of clang-tidy still to do | 5,709 | 760, of which 630 for the tests |
| A fresh clone, with most of the product changed | About 5,900 | 881 |
| Another, beside jobs that an interrupted campaign had left running | 5,987 | 768, of which 634 for the tests |

Only the last had a failure, which was [a bug](bugs/run-of-0-3-1-is-refused-for-its-own-library.md). The longest single tests are simulations of 512 nodes, so those set the floor.

## What was not done

- The tests under `--full` that boot guests have fixed scripts, but take minutes each. They stay in the campaign.
- A pass of clang-tidy is not forgotten when only a header that the source includes has changed. That would check hundreds of sources for one line in `base`.
