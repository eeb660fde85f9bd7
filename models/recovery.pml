/*
 * The rollback of a protected job, as in src/protocol/recovery/recovery.hpp. No plan is made while
 * a live host still has a process, or has a committed version newer than the plan's. No rank
 * resumes before every host of its plan has undone its files. No job ends with a crash unmended.
 *
 * An agreement is one step, since agreement.pml shows that it is uniform: it takes the votes of all
 * hosts that are not evicted, and each host learns of the decision at some later time. Host 2 is a
 * spare, which votes early. The restore phase is left out, since it works just as undo does.
 *
 * With BROKEN_EARLY_VOTE, a plan counts votes that were cast before their hosts froze.
 * With BROKEN_LOST_SPARE, only the loss of a host with ranks cuts a rollback short.
 */
#define N 3
#define FAULTS 2
#define BIT(host) (1 << (host))

#define PREPARE 0
#define UNDO 1
#define RUN 2
#define FINALIZE 3
#define KILL 4
#define FREEZE 5
#define END 6

byte faults;
byte live = 7;            /* Sets of hosts are bit masks. */
byte voters = 7;          /* Not yet found dead by a decision. */
byte working = 3;         /* The hosts with ranks in the newest plan. */
byte generation;          /* Of the newest plan. */
bool has_crashed;         /* A rank of that generation, or a host with ranks. */
byte undone;              /* The hosts that have undone their files in that generation. */
byte planned = 7;

byte agreed_phase = RUN;
bool agreed_interrupted;
byte voted;
byte unaware;             /* The hosts that have yet to learn of the newest decision. */
bool is_new_plan;

byte phase[N] = RUN;
bool done[N];
bool has_processes[N];
byte version[N];
bool vote_interrupted[N], vote_running[N], vote_frozen[N];
byte vote_version[N];

#define IS_LIVE(host) (live & BIT(host))
#define ANY(test) ((IS_LIVE(0) && test(0)) || (IS_LIVE(1) && test(1)) || (IS_LIVE(2) && test(2)))
#define INTERRUPTED(host) vote_interrupted[host]
#define RUNNING(host) vote_running[host]
#define UNFROZEN(host) (!vote_frozen[host])
#define HAS_PROCESSES(host) has_processes[host]
#define VOTED_NEWER(host) (vote_version[host] > 0)
#define KNOWS_NEWER(host) (version[host] > 0)
#define IS_CURRENT(host) (!(is_new_plan && (unaware & BIT(host))))

#ifdef BROKEN_EARLY_VOTE
#define MAY_PLAN (!ANY(RUNNING))
#else
#define MAY_PLAN (!ANY(UNFROZEN))
#endif
#ifdef BROKEN_LOST_SPARE
#define LOST_A_SHARE ((voters & ~live & working) != 0)
#else
#define LOST_A_SHARE (voters != live)
#endif

inline enter(next) { phase[me] = next; done[me] = false }

proctype host(byte me) {
end:
  do
  :: d_step { IS_LIVE(me) && faults < FAULTS && live != BIT(me) -> faults++; live = live & ~BIT(me);
              has_crashed = has_crashed || (working & BIT(me)) }
  :: d_step { IS_LIVE(me) && faults < FAULTS && has_processes[me] && phase[me] < KILL ->
              faults++; has_crashed = true; enter(KILL) }
  :: d_step { IS_LIVE(me) && has_crashed && IS_CURRENT(me) && phase[me] < KILL -> enter(KILL) }
  :: d_step { IS_LIVE(me) && phase[me] == RUN && version[me] == 0 -> version[me] = 1 }

  :: d_step { IS_LIVE(me) && !done[me] && phase[me] < END -> done[me] = true;
              if
              :: phase[me] == UNDO -> undone = undone | BIT(me)
              :: phase[me] == FINALIZE -> has_processes[me] = false
              :: phase[me] == KILL -> has_processes[me] = false; enter(FREEZE)
              :: else
              fi }
  :: d_step { IS_LIVE(me) && done[me] && !((voted | unaware) & BIT(me)) -> voted = voted | BIT(me);
              vote_interrupted[me] = phase[me] >= KILL; vote_running[me] = has_processes[me];
              vote_frozen[me] = phase[me] == FREEZE; vote_version[me] = version[me] }

  :: d_step { IS_LIVE(me) && (unaware & BIT(me)) -> unaware = unaware & ~BIT(me);
              if
              :: is_new_plan -> enter(PREPARE); has_processes[me] = (working & BIT(me)) != 0
              :: !is_new_plan && agreed_phase > phase[me] -> enter(agreed_phase);
                 assert(agreed_phase != RUN || undone == planned)
              :: else
              fi }
  od
}

proctype agreement() {
end:
  do
  :: d_step {
       (voted & live) == live && agreed_phase != END ->
       agreed_interrupted = agreed_interrupted || ANY(INTERRUPTED);
       is_new_plan = agreed_interrupted && MAY_PLAN;
       if
       :: is_new_plan ->
          assert(!ANY(HAS_PROCESSES));
          assert(ANY(VOTED_NEWER) || !ANY(KNOWS_NEWER));
          generation++; agreed_phase = PREPARE; agreed_interrupted = false;
          has_crashed = false; undone = 0; planned = live;
          working = ((working & live) == working -> working : live)
       :: else ->
          agreed_interrupted = agreed_interrupted || (LOST_A_SHARE && agreed_phase < RUN);
          if
          :: agreed_interrupted -> agreed_phase = KILL
          :: !agreed_interrupted && agreed_phase < RUN -> agreed_phase++
          :: !agreed_interrupted && agreed_phase >= RUN && voters == live ->
             agreed_phase = (ANY(RUNNING) -> FINALIZE : END);
             assert(agreed_phase != END || (!has_crashed && !ANY(HAS_PROCESSES)))
          :: else
          fi
       fi;
       /* A host's vote follows the view, so the next votes know of the evictions found now. */
       if
       :: !is_new_plan && (voters & ~live & working) -> agreed_interrupted = true
       :: else
       fi;
       voters = live; voted = 0; unaware = live
     }
  od
}

init {
  atomic {
    has_processes[0] = true; has_processes[1] = true;
    run host(0); run host(1); run host(2); run agreement()
  }
}
