"""The leaks that are libfabric's own, and that a sanitized job may therefore have.

The TCP provider (1.17) leaks each connection that it is still accepting when its endpoint closes. Its own thread
allocates those, so no frame of their stacks is ours. Whatever we have asked libfabric for has our frames below its own.
LeakSanitizer can suppress a leak only for a frame that it has, so it reports them all, and we judge them here.
"""

import re

# Libraries have no frame pointers, and only the slow unwinder gets through them.
SETTINGS = "exitcode=0:fast_unwind_on_malloc=0:malloc_context_size=100:stack_trace_format='    #%n %F %L, loaded from %m'"
FRAME = re.compile(r", loaded from (\S+)$", re.MULTILINE)
NOT_OURS = re.compile(r"/lib(asan|c|fabric)\.so[.\d]*$")
HEADING = "ERROR: LeakSanitizer: detected memory leaks"


def options(environment):
    """What to add to the environment of a job."""
    return {"LSAN_OPTIONS": SETTINGS} if environment.get("TOCSIN_TRANSPORT") == "libfabric" else {}


def without_libfabrics_own(errors):
    """`errors`, with the headings of its leak reports only if any of those has a frame of ours."""
    modules = FRAME.findall(errors)
    is_libfabrics = any("libfabric" in module for module in modules) and all(map(NOT_OURS.search, modules))
    return errors.replace(HEADING, "") if is_libfabrics else errors
