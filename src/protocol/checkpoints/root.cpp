#include "protocol/checkpoints/root.hpp"

namespace tocsin::checkpoints {

LogEvent checkpoint_event(const Version& version, std::string state, std::string cause) {
  return {.kind = "checkpoint",
          .cause = std::move(cause),
          .details = {{"version", version.label},
                      {"state", std::move(state)},
                      {"ranks", std::int64_t{version.shard_count}}}};
}

}  // namespace tocsin::checkpoints
