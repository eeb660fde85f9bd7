# A checkpoint's fixed cost

## The problem

On one machine, the second checkpoint of 512 nodes took 8 to 16 s where 128 took 0.5. We had blamed untouched memory, and then the one disk. It had never been profiled.

## The cause

A profile of 128 nodes of two idle ranks had 80% of all processor time in the tracers. Each host leaves a list of its mounts in the journal, and a tracer that knew of no disk of another host looked for one at every checkpoint.
It read all lists for each of its local mounts, into a cleared buffer of 1 MiB each. At a rollback it also compared each mount of each host with each of its own.

Both searches end at the first difference. Real hosts have one at once, which is why 300 machines never showed it.

| Milliseconds of a tracer, on a loaded machine | 16 nodes | 128 nodes |
|---|--:|--:|
| A checkpoint, before | 11 | 55 |
| Each list is read once | | 7.9 |
| The search is repeated only for a new host | | 4.3 |
| A rollback, before equal lists were seen to be equal | 60, with 16 ranks | 121, with 2 |
