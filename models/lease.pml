/*
 * Leases and an eviction, as in src/protocol/leases. It checks that no node holds a lease once its
 * eviction has been committed, whatever the network does and whoever is evicted.
 *
 * The overlay is a ring of six nodes, the fewest in which a node and its neighbors can be a
 * minority. Node 0 proposes. models/eviction.pml shows that only one change can be chosen, so there
 * is only one here. Any grant may be made or lost at any time, and nobody ever learns of the commit,
 * which covers every pause, cut and bad port.
 *
 * A grant lasts for LENGTH ticks, and each variable counts down the ticks that are left. The holder
 * and the grantor share one count, though the holder's really ends first. Grants to other nodes than
 * the victim delay no commit and can only do harm, so all that are possible are made at once.
 *
 * Each of these variants must violate the assertion:
 *
 * BROKEN_MOST_NEIGHBORS  Grants from most of a node and its neighbors are a lease.
 * BROKEN_NO_WAIT         The change is committed as soon as a majority has accepted it.
 * BROKEN_NO_NEIGHBOR     The proposer waits for the grants of a majority, and for no neighbor's.
 * BROKEN_NO_MAJORITY     It waits for the grants of a neighbor, and for no majority's.
 * BROKEN_NO_STOP         A node goes on granting after it has accepted.
 * BROKEN_NO_CHAIN        A neighbor's grant counts even if that neighbor has no lease itself.
 */
#define N 6
#define LENGTH 2
#define HOPS 3 /* From the proposer to the farthest node. */
#define HAS(set, node) (((set) >> (node)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define IS_MAJORITY(set) (2 * SIZE(set) + HAS(set, 0) > N) /* The lowest node breaks a tie. */
#define LEFT(node) (((node) + N - 1) % N)
#define RIGHT(node) (((node) + 1) % N)

byte victim;
byte accepted;       /* Sets of nodes are bit masks. */
byte from_left[N], from_right[N], from_majority[N];
byte granters;       /* Of the victim's latest lease from a majority, while that runs. */
byte stopped_for;    /* Since a majority with the proposer had accepted. */
bool committed;
byte each;           /* Scratch, zero between steps. */

#ifdef BROKEN_MOST_NEIGHBORS
#define BY_NEIGHBORS(node) (from_left[node] || from_right[node])
#else
#define BY_NEIGHBORS(node) (from_left[node] && from_right[node])
#endif
#define SURRENDERED(node) ((node) == victim && HAS(accepted, node))
#define HAS_LEASE(node) (!SURRENDERED(node) && (from_majority[node] || BY_NEIGHBORS(node)))

#ifdef BROKEN_NO_STOP
#define STOPPED 0
#else
#define STOPPED accepted
#endif
#ifdef BROKEN_NO_CHAIN
#define GRANTS(node) (!HAS(STOPPED, node))
#else
#define GRANTS(node) (!HAS(STOPPED, node) && HAS_LEASE(node))
#endif

#ifdef BROKEN_NO_MAJORITY
#define MAJORITY_IS_OVER IS_MAJORITY(accepted)
#else
#define MAJORITY_IS_OVER IS_MAJORITY(accepted & ~granters)
#endif
#ifdef BROKEN_NO_NEIGHBOR
#define NEIGHBOR_IS_OVER true
#else
#define NEIGHBOR_IS_OVER \
  ((HAS(accepted, LEFT(victim)) && !from_left[victim]) || \
   (HAS(accepted, RIGHT(victim)) && !from_right[victim]))
#endif
#ifdef BROKEN_NO_WAIT
#define WAIT_IS_OVER true
#else
#define WAIT_IS_OVER \
  (SURRENDERED(victim) || (MAJORITY_IS_OVER && NEIGHBOR_IS_OVER) || stopped_for == LAST_RESORT)
#endif
#define LAST_RESORT ((HOPS + 1) * LENGTH)

inline count_down(ticks) { ticks = (ticks > 0 -> ticks - 1 : 0) }

inline renew_others() {
  for (each : 0 .. N - 1) {
    if
    :: each != victim ->
         from_left[each] = (GRANTS(LEFT(each)) -> LENGTH : from_left[each]);
         from_right[each] = (GRANTS(RIGHT(each)) -> LENGTH : from_right[each]);
         from_majority[each] = (IS_MAJORITY(~STOPPED) -> LENGTH : from_majority[each])
    :: else
    fi
  }
  each = 0
}

inline tick() {
  for (each : 0 .. N - 1) {
    count_down(from_left[each]); count_down(from_right[each]); count_down(from_majority[each])
  }
  each = 0;
  granters = (from_majority[victim] -> granters : 0);
  if
  :: IS_MAJORITY(accepted) && HAS(accepted, 0) && stopped_for < LAST_RESORT -> stopped_for++
  :: else
  fi
}

#define ACCEPT(node) d_step { accepted = accepted | 1 << node }
/* A roll call, or the heartbeats of a small job. */
#define GRANTED_BY(set) \
  d_step { (STOPPED & set) == 0 -> granters = set; from_majority[victim] = LENGTH }

init {
  select (victim : 0 .. HOPS); /* The ring is symmetric about the proposer. */
end:
  do
  :: d_step { tick(); renew_others() }
  :: d_step { renew_others() }
  :: d_step { GRANTS(LEFT(victim)) -> from_left[victim] = LENGTH }
  :: d_step { GRANTS(RIGHT(victim)) -> from_right[victim] = LENGTH }
  /* The least majorities: node 0 and two others, or four others. */
  :: GRANTED_BY(7) :: GRANTED_BY(11) :: GRANTED_BY(13) :: GRANTED_BY(19) :: GRANTED_BY(21)
  :: GRANTED_BY(25) :: GRANTED_BY(35) :: GRANTED_BY(37) :: GRANTED_BY(41) :: GRANTED_BY(49)
  :: GRANTED_BY(30) :: GRANTED_BY(46) :: GRANTED_BY(54) :: GRANTED_BY(58) :: GRANTED_BY(60)
  :: ACCEPT(0) :: ACCEPT(1) :: ACCEPT(2) :: ACCEPT(3) :: ACCEPT(4) :: ACCEPT(5)
  :: d_step { IS_MAJORITY(accepted) && WAIT_IS_OVER -> committed = true }
  :: d_step { committed -> assert(!HAS_LEASE(victim)) }
  od
}
