"""Deaths, revokes and errors: each has a cause, and each is permanent."""

from collections import Counter

from .records import ANY, CANCELLED, CHECKPOINT_CALLS, ERAS_PER_ATTEMPT, NOTES, PEER_FAILED, REVOKED, SUCCESS


def no_hang(record):
    """A call that never returns blocks the agreement that ends its round, so the job never ends."""
    if not record.eras:
        yield "no process got as far as tocsin_start"
    elif not any(process.ended for process in record.processes):
        last = record.eras[max(record.eras)]
        waiting = [call for member in last.members for own in member.process.memberships if own.group.era == last.era
                   for call in own.calls() if call.outcome is None]
        yield f"the job never ended; last lines: {Counter(m.process.last_line for m in last.members)}"
        yield from map(str, sorted(waiting, key=lambda call: (call.round, call.name == "agree")))


def one_job(record):
    for group in record.groups:
        if len(group.by_rank) < len(group.members) or len({member.size for member in group.members}) > 1:
            claims = sorted((member.rank, member.size, member.process.name) for member in group.members)
            yield f"{group} exists in more than one form: {claims}"
    for process in record.processes:
        eras = [member.group.era for member in process.memberships if not member.group.creation]
        if eras and eras != list(range(eras[0], eras[-1] + 1)):
            yield f"{process} left the job and came back, or repeated an era: {eras}"
    endings = {(p.era, p.final_code) for p in record.processes if p.final_code is not None}
    if len(endings) > len({era // ERAS_PER_ATTEMPT for era, _ in endings}):
        yield f"processes finalized in different eras, or with different results: {endings}"


def no_untold_death(record):
    """Nobody hears of a death after the last agreement, so a restart follows that, and nothing else."""
    for era in {p.era for p in record.processes if p.final_code is not None} if record.harmed else []:
        members = [member.process for member in record.eras[era].members]
        if era == max(record.eras):
            yield from (f"the job ended, though {p} stopped at '{p.last_line}'" for p in members if not p.ended)
        elif not any(p.killed_itself or record.harmed(p) for p in members):
            yield f"the job went on after era {era}, which had finished with no death"


def only_the_harmed_die(record):
    """Catches crashes, and evictions for a pause or a lossy network."""
    for process in record.processes if record.harmed else []:
        # A replacement that has no era was told to exit, because its repair had to begin again.
        if process.memberships and not (process.ended or process.killed_itself or record.harmed(process)):
            yield f"{process} stopped for no reason, in era {process.era} at '{process.last_line}'"


def blamed(call):
    """This call's outcome implies that at least one of the returned ranks is dead."""
    if call.name == "dead":
        return call.arguments
    if call.outcome != PEER_FAILED:
        return ()
    if call.name in ("send", "receive") and call.arguments[0] != ANY:
        return call.arguments[:1]
    return range(call.member.size)


def no_false_death(record):
    """A process that a survivor is told is dead is gone by the next era, and never finalizes."""
    for group in record.groups:
        stayed = {member.rank for member in group.members if member.process.outlived(group.era)}
        ended = {member.rank for member in group.members if member.process.ended}
        for member in group.members:
            alive = stayed if member.rank in stayed else ended
            for call in member.calls():
                if (ranks := blamed(call)) and alive.issuperset(ranks):
                    yield f"{call}, but nobody whom that could mean had died"


def rounds_of_deaths(record, group):
    """For each member that has died, the earliest round in which another can have heard of it.

    That is the last round that it began, because it left the one before through an agreement, to which every
    other member came only when its own calls of that round had returned.
    """
    last_rounds = {member.process: member.last_round for member in record.eras[group.era].members}
    for rank in range(group.size):
        member = group.by_rank.get(rank)
        if member is None or record.may_be_unrecorded(group, rank):
            yield -1
        elif not member.process.outlived(group.era):
            yield last_rounds[member.process]


def rounds_of_causes(record, group):
    """The rounds in which something happened that revokes the group."""
    era = record.eras[group.era]
    follows_era = group.members[0].process.has_default_revokes
    revokers = group.members + era.members if follows_era else group.members
    yield from (call.round for member in revokers for call in member.noted("revoke"))
    if follows_era:
        yield from rounds_of_deaths(record, era)
    elif any(member.noted("mpi_error_range") for member in group.members):
        yield from rounds_of_deaths(record, group)


def no_false_revoke(record):
    """Catches a revoke notice applied to the wrong group: a later one with the same id, or a related one."""
    for group in record.groups:
        # A member at which creation fails revokes the group, but is not recorded as a member of it.
        half_made = group.creation and len(group.members) < group.size
        if half_made or any(record.may_be_unrecorded(group, rank) for rank in range(group.size)):
            continue
        first_cause = min(rounds_of_causes(record, group), default=None)
        for member in group.members:
            for call in member.calls():
                if call.outcome != REVOKED:
                    continue
                # A process that is left out of an agreement may see the rounds that follow it.
                if first_cause is None or (call.round < first_cause and member.process.outlived(group.era)):
                    yield f"{call}, but nothing had revoked it"


def revoked_for_good(record):
    for member in (member for group in record.groups for member in group.members):
        calls = member.calls()
        lines = [call.ended for call in calls if call.outcome == REVOKED or call.name == "revoke"]
        since = min(lines, default=None)
        for call in calls if lines else []:
            if call.name in ("agree", "shrink"):
                if call.outcome == REVOKED:
                    yield f"{call}, though it must work on a revoked group"
            elif call.name == "free" or call.name not in NOTES | CHECKPOINT_CALLS:
                if call.began > since and call.outcome == SUCCESS:
                    yield f"{call}, though line {since} shows the group revoked"


def no_other_error(record):
    for call in record.calls():
        if call.outcome not in (None, SUCCESS, PEER_FAILED, REVOKED, CANCELLED):
            yield str(call)
    for process in record.processes:
        if process.final_code:
            yield f"{process}: tocsin_recover gave up with {process.final_code}"


def untouched_buffers(record):
    for process in record.processes:
        for line in process.touched:
            yield f"{process.name}:{line}: a buffer was written after its call had failed"
