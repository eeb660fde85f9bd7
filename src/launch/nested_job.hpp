#pragma once

namespace tocsin::launch {

// A protected job takes no checkpoint until its ranks have called MPI_Init, so one that runs a
// whole job script would never be saved. If this process is part of a rank that has yet to call it,
// this ends that job, since the script might hide an error or go on after it. Throws Error.
void check_not_in_protected_job();

}  // namespace tocsin::launch
