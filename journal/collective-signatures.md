# Collectives whose ranks disagree

## The problem

MPI forbids unlike counts, but programs have them, and promise 3 says that success means right data. An [earlier fix](bugs/scatter-with-large-recvcount-is-wrong.md) compared each message's
size with its room. That proves little: four more ways to succeed with wrong data were found, one of them in a later call that was correct. In each, two ranks had different plans whose
messages happened to be equally long.

## The rule

A rank takes in only data whose sender had the same plan. Each message and each post in shared memory carries 24 bits that stand for:

| The transfer carries | Its signature covers |
|---|---|
| A whole block, on its way to its final place | The root, and the refusals so far. So room to spare still works, as in a short string broadcast into a longer buffer |
| Anything else | Also each size that MPI makes equal. Those sizes and the layout are all that selects an algorithm, so the algorithm needs no name |

A message with another signature is not written to the buffer. Its receiver fails, and from then on sends a signature that nobody accepts. That replaced the empty message as the sign of failure,
and with it one of the three kinds of fit. A post's stamp also has the round in which its collective began, since one skipped round puts a rank out of step for good.

| Weighed | Why not |
|---|---|
| The plan in the tag, so that unlike plans never match | Counts that differ by one get an error today, and would hang. And the tag's 31 bits are needed for the sequence number |
| A longer header | A frame's header is 32 bytes in every transport. Its kind, class and flag needed only 8 of their 32 bits |
| Agreeing on the arguments first | It doubles the latency of every short collective |
| Bringing a rank back into step in shared memory | The program is wrong by then, and an error says so |

## Refused calls

The obvious cure is that a call takes its sequence number before it can be refused. That is not enough for a call of a file, which runs several collectives, nor for the call at which a
communicator sets up its shared memory with two more. And the other ranks would wait for ever for the skipped one.

So the communicator keeps a signature of the sequence numbers at which calls were refused. If all ranks were refused, nothing changes. If only some were, the others get an error from the
next call that they take for theirs. A creation's messages have no signature, so a refused creation also skips its tag.

## The search

`tests/programs/discordant_collectives.cpp` gives one rank another count or root, or an invalid one, in one of nine collectives, and then makes three correct calls. It draws the size, the form, each rank's layout,
the order of the ranks, an intercommunicator or not, and how warm the communicator is. Each success is checked. On 2543c105 it found wrong data within 200 trials on five layouts of six, and hung in a correct call on the sixth.

After the first fix it found two more things: the root of an intercommunicator's collective was not signed, and [a crash](bugs/revoke-crashes-rank-in-user-defined-reduction.md) that had nothing to do with counts.
The schedule simulator checks that the two ends of each transfer of a correct program have one signature.

Not searched: neighbourhoods, whose blocks all travel whole; unlike operations; and ranks that call different collectives with the same root and size, which still pair up.

## Cost

None that shows. `bench/sweep.py` ran twelve cases at 8, 512 and 65,536 bytes, with 8 ranks on one node and on two, on an idle machine of 32 cores. These are the geometric means of its 68 times, in µs, in four turns:

| 2543c105 | 10.10 | 10.27 | 9.75 | 9.88 |
|---|--:|--:|--:|--:|
| With signatures | 9.62 | 9.99 | 10.09 | 9.92 |
