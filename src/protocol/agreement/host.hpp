#pragma once

#include <optional>
#include <span>

#include "base/ids.hpp"
#include "protocol/agreement/messages.hpp"

namespace tocsin::protocol::agreement {

// The rest of the node, as agreement sees it.
class Host {
 public:
  // True only for a death that the process's own agent reported, or a committed eviction.
  [[nodiscard]] virtual bool is_dead(ProcessId process) const = 0;
  [[nodiscard]] virtual std::optional<GroupKey> lend_key(std::span<const ProcessId> members) = 0;
  // Neither of these may call back into agreement.
  virtual void send(NodeId to, const Message& message) = 0;
  virtual void deliver(ProcessId voter, const AgreementKey& key, const Decision& decision) = 0;

 protected:
  ~Host() = default;
};

}  // namespace tocsin::protocol::agreement
