#pragma once

#include <sys/types.h>

#include <fstream>
#include <string>

namespace tocsin {

// Makes `process`, and the children that it starts from now on, the kernel's first choice when
// memory runs out. By size alone that would be the agent, which maps its node's checkpoints. A
// rank's death costs a rollback, while those of three agents can lose the checkpoint.
//
// The score is shared by all processes of one address space, so `process` must have called exec.
inline void offer_to_oom_killer(pid_t process) {
  std::ofstream("/proc/" + std::to_string(process) + "/oom_score_adj") << "1000";
}

}  // namespace tocsin
