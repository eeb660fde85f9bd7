/*
 * Admitting a machine to a running job, as designed in journal/joining.md. eviction.pml shows that
 * one Paxos instance is safe if all proposers count the same seats, and each seat has one acceptor
 * that forgets nothing. This model shows that admissions keep both conditions, so that no view ever
 * has two successors.
 *
 * A seat is a node id. An agent that asks to join draws a random nonce, which it keeps only in
 * memory. A view change gives a seat that nobody has ever had to that nonce. The agent takes the
 * seat once it has caught up with a committed change that names its nonce.
 *
 * Ballots are not modeled. In each view two rival changes are proposed, and an agent votes for one
 * of them at most. Any subset of the agents may vote, which covers every crash and partition. Votes
 * in older views are left out, since nothing that happens later can affect them.
 *
 * Agents 0 to 2 found the job. Agent 3 runs on the machine of agent 2, which may only have been
 * paused. Agent 4 is a rival from a new machine, or agent 3's machine after another reboot. Each of
 * these variants must violate the assertion:
 *
 * BROKEN_REVIVED_ID    A machine that returns gets its old seat, and its old agent wakes.
 * BROKEN_EARLY_SEAT    An agent takes the seat that a proposal offers, before that is committed.
 * BROKEN_STORED_NONCE  The nonce is kept on disk, so a rebooted agent resumes without its votes.
 * BROKEN_OWN_QUORUM    A newcomer counts towards the quorum that admits it.
 */
#define AGENTS 5
#define FOUNDERS 3
#define VIEWS 3
#define NONE 7
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define LOWEST(set) ((set) & -(set))
/* More than half, or half with the lowest. */
#define MAJORITY(voters, all) \
  (2 * SIZE(voters) > SIZE(all) || (2 * SIZE(voters) == SIZE(all) && ((voters) & LOWEST(all)) != 0))

/* The committed log. Sets of seats are bit masks, and a nonce is the index of the agent that drew it. */
byte view;
byte members = 7;
byte used = 7;                  /* Seats that have ever had a member. */
byte seat_of[AGENTS] = NONE;    /* By nonce. */

/* The two rival changes. Each evicts a seat, admits a nonce, or does both. */
bool is_proposed[2];
byte evicts[2] = NONE;
byte admits[2] = NONE;
byte votes[2];                  /* Sets of seats. */
byte committed = NONE;

/* What each agent believes. */
byte nonce[AGENTS];
byte seat[AGENTS] = NONE;
bool has_voted[AGENTS];

#define NEXT_VACANT (HAS(used, 3) -> 4 : 3)
#ifdef BROKEN_REVIVED_ID
#define OFFERED(claim) ((claim) == 3 && !HAS(members, 2) -> 2 : NEXT_VACANT)
#else
#define OFFERED(claim) NEXT_VACANT
#endif
#define NEWCOMER(rival) (admits[rival] == NONE -> 0 : BIT(OFFERED(admits[rival])))

#ifdef BROKEN_OWN_QUORUM
#define ELECTORS(rival) (members | NEWCOMER(rival))
#define VOTES_AS(rival) (admits[rival] == nonce[me] -> OFFERED(nonce[me]) : seat[me])
#else
#define ELECTORS(rival) members
#define VOTES_AS(rival) seat[me]
#endif
#define MAY_VOTE(rival) (is_proposed[rival] && !has_voted[me] && HAS(ELECTORS(rival), VOTES_AS(rival)))

inline vote(rival) { votes[rival] = votes[rival] | BIT(VOTES_AS(rival)); has_voted[me] = true }

proctype agent(byte me) {
end:
  do
  :: d_step { seat[me] == NONE && seat_of[nonce[me]] != NONE -> seat[me] = seat_of[nonce[me]] }
#ifdef BROKEN_EARLY_SEAT
  :: d_step { seat[me] == NONE && (admits[0] == nonce[me] || admits[1] == nonce[me]) ->
              seat[me] = OFFERED(nonce[me]) }
#endif
  :: d_step { MAY_VOTE(0) -> vote(0) }
  :: d_step { MAY_VOTE(1) -> vote(1) }
  od
}

/* A request may be repeated or replayed, so a nonce that the log already has is not admitted again. */
#define MAY_ADMIT(claim) (nonce[claim] == (claim) && seat_of[claim] == NONE)
#define MAY_EVICT(index) (HAS(members, index) && members != BIT(index))

proctype proposer(byte rival) {
end:
  do
  :: atomic {
       !is_proposed[rival] && view < VIEWS ->
       if
       :: MAY_ADMIT(3) -> admits[rival] = 3
       :: MAY_ADMIT(4) -> admits[rival] = 4
       :: skip
       fi;
       if
       :: MAY_EVICT(0) -> evicts[rival] = 0
       :: MAY_EVICT(2) -> evicts[rival] = 2
       :: MAY_EVICT(3) -> evicts[rival] = 3
       :: skip
       fi;
       is_proposed[rival] = true
     }
  :: d_step { committed != rival && MAJORITY(votes[rival], ELECTORS(rival)) ->
              assert(committed == NONE); committed = rival }
  od
}

proctype view_log() {
  byte each;
end:
  do
  :: d_step {
       committed != NONE ->
       if
       :: admits[committed] != NONE ->
            seat_of[admits[committed]] = OFFERED(admits[committed]);
            members = members | BIT(seat_of[admits[committed]]);
            used = used | members
       :: else
       fi;
       members = members & ~BIT(evicts[committed]);
       view++; committed = NONE;
       for (each : 0 .. 1) { is_proposed[each] = false; evicts[each] = NONE; admits[each] = NONE; votes[each] = 0 }
       for (each : 0 .. AGENTS - 1) { has_voted[each] = false }
       each = 0
     }
  od
}

init {
  byte each;
  atomic {
    for (each : 0 .. AGENTS - 1) { nonce[each] = each }
    for (each : 0 .. FOUNDERS - 1) { seat[each] = each }
#ifdef BROKEN_STORED_NONCE
    nonce[4] = 3;
#endif
    for (each : 0 .. AGENTS - 1) { run agent(each) }
    run proposer(0); run proposer(1); run view_log()
  }
}
