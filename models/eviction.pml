/*
 * One step of the view log, as in src/protocol/membership: no two judges ever commit different
 * changes, although ties are broken by the lowest node and each judge leaves out of the count
 * whichever farewells it happens to know. Every node then starts the next step with the same
 * members, so one step stands for all, and there is only ever one job.
 *
 * Testimony is left out: a judge with a free choice proposes a change of its own. A message is a
 * mark that stays up, and a judge acts on any subset of the marks, which covers every delay, loss,
 * crash and partition.
 *
 * A farewell is read from the node's will, be it by the node or by its guardian. A vote that was
 * written there and never sent is one more mark that nobody hears. Each of these must break it:
 *
 * BROKEN_NO_WILL    A node that is known to be gone leaves the count without its last vote. That
 *                   is what a refused connection, or a bare waitpid, would amount to.
 * BROKEN_LATE_WILL  The will is written after the vote is sent, and the agent may die in between.
 * BROKEN_NOT_DEAD   The will is executed for an agent that is only paused, and may vote again.
 */
#define N 4
#define BALLOTS 3
#define EVERYONE ((1 << N) - 1)
#define HAS(set, node) (((set) >> (node)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define LOWEST(set) ((set) & -(set))
#define AT(ballot, node) ((ballot) * N + (node))

/* Of those who have not left: more than half, or half with the lowest. */
#define MAJORITY(voters, staying) \
  (2 * SIZE(voters) > SIZE(staying) || \
   (2 * SIZE(voters) == SIZE(staying) && ((voters) & LOWEST(staying)) != 0))

/* Ballots count from 1, and 0 stands for none. Sets of nodes are bit masks. */
byte promised[N];
byte accepted[N];
byte will_promised[N];
byte will_accepted[N];
byte left;

byte answered[BALLOTS + 1];
byte reported[(BALLOTS + 1) * N]; /* What a node had accepted when it answered. */
byte change[BALLOTS + 1];         /* Named after the ballot that first proposed it. */
byte voted[BALLOTS + 1];
byte committed;

/* Scratch, zero between steps. */
byte heard, farewells, latest, each;

/* The judge has heard any of those who spoke, and knows any of the farewells. */
inline listen_to(node, spoke) {
  if
  :: HAS(spoke, node) -> heard = heard | 1 << node
  :: HAS(left, node) -> farewells = farewells | 1 << node
  :: skip
  fi
}

inline listen(spoke) {
  listen_to(0, spoke); listen_to(1, spoke); listen_to(2, spoke); listen_to(3, spoke)
}

inline forget() { heard = 0; farewells = 0; latest = 0; each = 0 }

inline write_will() {
  if
  :: !HAS(left, me) -> will_promised[me] = promised[me]; will_accepted[me] = accepted[me]
  :: else
  fi
}

#ifdef BROKEN_LATE_WILL
#define BEFORE_SENDING skip
#else
#define BEFORE_SENDING write_will()
#endif

inline answer(ballot) {
  promised[me] = ballot;
  BEFORE_SENDING;
  if
  :: change[ballot] == 0 ->
       answered[ballot] = answered[ballot] | 1 << me;
       reported[AT(ballot, me)] = accepted[me]
  :: else
  fi
}

inline vote(ballot) {
  promised[me] = ballot;
  accepted[me] = ballot;
  BEFORE_SENDING;
  voted[ballot] = voted[ballot] | 1 << me
}

#ifdef BROKEN_NOT_DEAD
#define RUNS true
#else
#define RUNS !HAS(left, me)
#endif
#define MAY_ANSWER(ballot) (RUNS && promised[me] < (ballot))
#define MAY_VOTE(ballot) (RUNS && promised[me] <= (ballot) && change[ballot] != 0)

proctype voter(byte me) {
end:
  do
  :: d_step { MAY_ANSWER(1) -> answer(1) }
  :: d_step { MAY_ANSWER(2) -> answer(2) }
  :: d_step { MAY_ANSWER(3) -> answer(3) }
  :: d_step { MAY_VOTE(1) -> vote(1) }
  :: d_step { MAY_VOTE(2) -> vote(2) }
  :: d_step { MAY_VOTE(3) -> vote(3) }
#ifdef BROKEN_LATE_WILL
  :: d_step { write_will() }
#endif
  :: d_step { !HAS(left, me) -> left = left | 1 << me }
  od
}

proctype judge(byte ballot) {
end:
  do
  :: atomic {
       change[ballot] == 0 -> listen(answered[ballot]);
       d_step {
         for (each : 0 .. N - 1) {
           if
           :: HAS(heard, each) && reported[AT(ballot, each)] > latest ->
                latest = reported[AT(ballot, each)]
#ifndef BROKEN_NO_WILL
           :: HAS(farewells, each) && will_accepted[each] > latest -> latest = will_accepted[each]
#endif
           :: else
           fi
         }
         if
         :: MAJORITY(heard, EVERYONE & ~farewells) ->
              change[ballot] = (latest == 0 -> ballot : change[latest]);
              /* Nothing reads these again, and states that differ only in them are one. */
              answered[ballot] = 0;
              for (each : 0 .. N - 1) { reported[AT(ballot, each)] = 0 }
         :: else
         fi;
         forget()
       }
     }
  :: atomic {
       change[ballot] != 0 && committed != change[ballot] -> listen(voted[ballot]);
       d_step {
#ifndef BROKEN_NO_WILL
         for (each : 0 .. N - 1) {
           if
           :: HAS(farewells, each) && will_promised[each] > ballot -> heard = 0
           :: else
           fi
         }
#endif
         if
         :: MAJORITY(heard, EVERYONE & ~farewells) ->
              assert(committed == 0);
              committed = change[ballot]
         :: else
         fi;
         forget()
       }
     }
  od
}

init {
  atomic {
    run voter(0); run voter(1); run voter(2); run voter(3);
    run judge(1); run judge(2); run judge(3)
  }
}
