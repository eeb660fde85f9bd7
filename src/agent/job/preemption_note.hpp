#pragma once

namespace tocsin::agent {

// Under --readmit, a job that ends because all its hosts got SIGTERM leaves a note that names it in
// the checkpoint folder. A host that had left the job earlier finds it only in a shared folder.
inline constexpr const char* preempted_prefix = ".tocsin-preempted.";

}  // namespace tocsin::agent
