/*
 * Letting a restarted host in while silent members are waited for, as in Proposer::readmit_restarted.
 * admission.pml shows that any change is safe. An ordinary admission also needs the promise of every
 * member, since a newcomer may fall silent at once and then counts against the majority. This model
 * shows that a replacement needs no such thing: the members that answered the proposer remain a
 * majority through any number of replacements, ties included, even if no newcomer ever votes. A host
 * whose old self has been evicted already is let in only if they have a vote to spare.
 *
 * Sets of seats are bit masks. Each of these variants must violate the assertion:
 *
 * BROKEN_KEEPS_OLD_SEAT  The newcomer is admitted beside its old self, which is still waited for.
 * BROKEN_NO_SPARE_VOTE   A host with no old self is admitted whenever there is a majority now.
 * BROKEN_ANY_SEAT        A claim replaces the member with the same address even if that has promised.
 */
#define FOUNDERS 6
#define SEATS 10
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define SIZE5(set, from) \
  (HAS(set, from) + HAS(set, from + 1) + HAS(set, from + 2) + HAS(set, from + 3) + HAS(set, from + 4))
#define SIZE(set) (SIZE5(set, 0) + SIZE5(set, 5))
#define LOWEST(set) ((set) & -(set))
/* More than half, or half with the lowest. */
#define HAS_MAJORITY \
  (2 * SIZE(answering) > SIZE(members) || \
   (2 * SIZE(answering) == SIZE(members) && (answering & LOWEST(members)) != 0))

#ifdef BROKEN_ANY_SEAT
#define MAY_REPLACE(seat) HAS(members, seat)
#else
#define MAY_REPLACE(seat) HAS(members & ~answering, seat)
#endif

#ifdef BROKEN_NO_SPARE_VOTE
#define MAY_ADD true
#else
#define MAY_ADD (2 * SIZE(answering) > SIZE(members) + 1)
#endif

short members = BIT(FOUNDERS) - 1;
short answering; /* The members that have promised. */
byte next_seat = FOUNDERS;

inline evict(seat) { members = members & ~BIT(seat); answering = answering & members }

init {
  byte seat;
  select(answering : 1 .. 63);
end:
  HAS_MAJORITY;
  do
  :: select(seat : 0 .. 9);
     if
     :: HAS(members, seat) -> answering = answering | BIT(seat) /* It returns, or begins to vote. */
     :: HAS(members & ~answering, seat) -> evict(seat)          /* It is dead, or given up on. */
     :: MAY_REPLACE(seat) && next_seat < SEATS ->
#ifndef BROKEN_KEEPS_OLD_SEAT
          evict(seat);
#endif
          members = members | BIT(next_seat);
          next_seat++
     :: MAY_ADD && next_seat < SEATS -> members = members | BIT(next_seat); next_seat++
     :: skip
     fi;
     assert(HAS_MAJORITY)
  od
}
