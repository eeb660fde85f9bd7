/*
 * What a newly admitted host does before it votes in a recovery or holds a copy of a checkpoint, as
 * designed in journal/joining.md. Hosts 0 and 1 found the job, and hosts 2 and 3 join, so every host
 * can be replaced in turn. A rollback must go to a version no older than the newest confirmed one,
 * and must find a true copy of it.
 *
 * A newcomer becomes a voter by an agreement of the old voters, which also tells it their commit
 * watermark. An agreement is one step, since agreement.pml shows that it is uniform. Two copies of a
 * version stand for its parity. A host is lost only while the job believes that another has a copy
 * of every version that it needs, which is what promise 12 assumes.
 *
 * Each of these variants must violate an assertion:
 *
 * BROKEN_NO_WATERMARK     A newcomer votes with the watermark of its own empty store.
 * BROKEN_FIXED_WITNESSES  A version is confirmed once the hosts that were voters at its beginning
 *                         have seen its commit, though another has become a voter since.
 * BROKEN_INHERITED_COPY   A newcomer takes a lost host's place in a layout, and is sent nothing.
 * BROKEN_OLD_DISK         A newcomer offers what its old self had stored, which may belong to a
 *                         version that a rollback has discarded, and whose number was used again.
 */
#define N 4
#define VERSIONS 2
#define BIT(host) (1 << (host))
#define HAS(set, host) (((set) >> (host)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Sets of hosts are bit masks. */
byte members = 3;
byte voters = 3;                /* The members that have caught up. */
byte evicted;

byte newest;                    /* The last version that was begun. */
byte witnesses;                 /* The voters when it was. */
byte committed, confirmed;
byte watermark[N];              /* The newest version that the host knows to be committed. */
byte counted[VERSIONS + 1];     /* The hosts that the job believes to have a copy. */
byte holders[VERSIONS + 1];     /* Those that have a true one. */
byte stale[VERSIONS + 1];       /* Those that offer other bytes under that number. */

#define SEEN_BY(host) (HAS(voters, host) -> watermark[host] : 0)
#define AGREED_WATERMARK MAX(MAX(SEEN_BY(0), SEEN_BY(1)), MAX(SEEN_BY(2), SEEN_BY(3)))
#define IS_NEEDED(version) ((version) > 0 && (version) >= confirmed && (version) <= committed)
#define SURVIVES(version) (!IS_NEEDED(version) || (counted[version] & voters & ~BIT(me)) != 0)

#ifdef BROKEN_FIXED_WITNESSES
#define MUST_SEE(host) HAS(voters & witnesses, host)
#else
#define MUST_SEE(host) HAS(voters, host)
#endif
#define HAS_SEEN(host) (!MUST_SEE(host) || watermark[host] == committed)

/* A copy comes from the ranks while the version is new, and from another holder afterwards. */
#define MAY_STORE(version) \
  (HAS(voters, me) && (version) <= newest && (version) >= confirmed && !HAS(counted[version], me) && \
   SIZE(counted[version] & voters) < 2 && ((version) > committed || (holders[version] & voters) != 0))

inline store(version) {
  counted[version] = counted[version] | BIT(me);
  holders[version] = holders[version] | BIT(me);
  stale[version] = stale[version] & ~BIT(me)
}

proctype host(byte me) {
end:
  do
  :: d_step { !HAS(members | evicted, me) -> members = members | BIT(me) }
  :: d_step { HAS(members & ~voters, me) ->
#ifndef BROKEN_NO_WATERMARK
              watermark[me] = AGREED_WATERMARK;
#endif
#ifdef BROKEN_INHERITED_COPY
              counted[committed] = counted[committed] | ((counted[committed] & evicted) != 0 -> BIT(me) : 0);
#endif
#ifdef BROKEN_OLD_DISK
              stale[1] = stale[1] | BIT(me);
#endif
              voters = voters | BIT(me) }
  :: d_step { MAY_STORE(1) -> store(1) }
  :: d_step { MAY_STORE(2) -> store(2) }
  :: d_step { HAS(voters, me) && watermark[me] < committed -> watermark[me] = committed }
  :: d_step { HAS(members, me) && (voters & ~BIT(me)) != 0 && SURVIVES(1) && SURVIVES(2) ->
              members = members & ~BIT(me); voters = voters & ~BIT(me); evicted = evicted | BIT(me);
              watermark[me] = 0 }
  od
}

proctype checkpoints() {
end:
  do
  :: d_step { newest == confirmed && newest < VERSIONS -> newest++; witnesses = voters }
  :: d_step { newest > committed && SIZE(counted[newest] & voters) == 2 -> committed = newest }
  :: d_step { committed > confirmed && HAS_SEEN(0) && HAS_SEEN(1) && HAS_SEEN(2) && HAS_SEEN(3) ->
              confirmed = committed }
  od
}

/* A fault may call for a rollback in any state. Version 0 is the start of the program. */
proctype rollback() {
  byte version;
end:
  do
  :: d_step {
       version = AGREED_WATERMARK;
       assert(version >= confirmed);
       assert(version == 0 || ((holders[version] & voters) != 0 && (stale[version] & voters) == 0));
       version = 0
     }
  od
}

init {
  atomic { run host(0); run host(1); run host(2); run host(3); run checkpoints(); run rollback() }
}
