#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <tuple>

#include "base/agreement_types.hpp"
#include "base/intrusive_list.hpp"
#include "messaging/collectives/collective_state.hpp"
#include "messaging/engine/context.hpp"
#include "messaging/engine/engine.hpp"
#include "messaging/groups/group.hpp"
#include "messaging/groups/spare_context_ids.hpp"

namespace tocsin::messaging {

// How the program has asked a communicator to react to faults.
struct FaultPolicy {
  // Whose death revokes the communicator: nobody's, a member's, or any process's in the job.
  enum class Range : std::uint8_t { operation, group, universe };
  // Which calls end with an agreement, so that they fail at every member or at none.
  enum class Uniform : std::uint8_t { none, creation, collectives };

  // mpi_error_range. With `group`, ranks that do not need the dead one hear at once: after 0.95 ms,
  // not 182, while its neighbors computed. It is off, as ULFM prescribes, since some programs go on
  // with the same communicator. Turn it on if all ranks recover together, as tocsin_start does. See
  // journal/revoke-on-death.md.
  Range range = Range::operation;
  // mpi_error_uniform. Spares the program an agreement of its own after such calls; no gain was
  // measured. It is off, as ULFM prescribes, since each call then costs an agreement. Turn it on if
  // members must take the same branch after one. See journal/agreement.md.
  Uniform uniform = Uniform::none;
  // tocsin_revoke_derived: revoking it also revokes its derived communicators and windows, whose
  // ranks could otherwise wait for ever. One notice served 36 groups; the time saved was not
  // measured. It is off since ULFM's revoke touches no other group. Turn it on if a recovery
  // rebuilds them all, as with tocsin_start. See journal/revoke-on-death.md.
  bool revokes_derived = false;

  static auto fields(auto& self) {
    return std::tie(self.range, self.uniform, self.revokes_derived);
  }
};

struct Topology;

// What a language binding keeps with a communicator: its handle, name, error handler, attributes.
class BindingState {
 public:
  virtual ~BindingState() = default;
};

// A context with groups, a fault policy, and a position in the tree of derived communicators. An
// operation that may outlast the program's handle holds a `share()`, so the context id is released
// only when the last such operation has ended.
class Communicator final : public Context,
                           public std::enable_shared_from_this<Communicator>,
                           public ListHook<Communicator>,
                           private Observer {
 public:
  // Keeps a communicator, if there is one, as `share()` does. But only the first of several uses at
  // once needs an atomic instruction, which would wait for the stores of all earlier sends. It must
  // be made and destroyed under the engine's lock.
  class Use {
   public:
    explicit Use(Communicator* comm) : comm_(comm) {
      if (comm_ != nullptr && comm_->use_count_++ == 0) comm_->self_while_used_ = comm_->share();
    }
    Use(const Use&) = delete;
    Use& operator=(const Use&) = delete;
    ~Use() {
      if (comm_ != nullptr && --comm_->use_count_ == 0) comm_->self_while_used_.reset();
    }

    [[nodiscard]] Communicator& operator*() const { return *comm_; }

   private:
    Communicator* comm_;
  };

  // `remote` is an intercommunicator's remote group.
  Communicator(Engine& engine, ContextId context_id, GroupRef group, GroupRef remote = nullptr);
  ~Communicator() override;

  [[nodiscard]] std::shared_ptr<Communicator> share() { return shared_from_this(); }

  [[nodiscard]] int size() const { return group_->size(); }
  [[nodiscard]] bool is_inter() const { return remote_group_ != nullptr; }
  // How many ranks a message may be addressed to.
  [[nodiscard]] int peer_count() const { return peer_count_; }
  [[nodiscard]] const GroupRef& group() const { return group_; }
  [[nodiscard]] const GroupRef& remote_group() const { return remote_group_; }

  [[nodiscard]] const FaultPolicy& policy() const { return policy_; }
  void set_policy(const FaultPolicy& policy);
  // The `root` for a communicator derived from this one now: the ancestor whose revoke is to revoke
  // the new communicator too, or null.
  [[nodiscard]] std::shared_ptr<Communicator> root_for_derived();
  // Whether this communicator or an ancestor has `revokes_derived`.
  [[nodiscard]] bool hands_down_revokes() const;
  // Records that `child` was made from this one. All its members must give the same `root`.
  void adopt(Communicator& child, std::shared_ptr<Communicator> root = nullptr);
  // The death, if any, for which a policy revoked this communicator or an ancestor.
  [[nodiscard]] std::optional<ProcessId> cause_of_revoke() const;

  // All members start agreements and creations in the same order, so a counter identifies each.
  [[nodiscard]] AgreementKey next_agreement(AgreementSeries series);
  [[nodiscard]] std::uint32_t next_creation() { return creations_++; }
  // Changes whenever a collective or a creation begins.
  [[nodiscard]] std::uint32_t collective_calls_begun() {
    return creations_ + collectives().begun_count();
  }

  [[nodiscard]] collectives::CollectiveState& collectives() { return collectives_; }
  [[nodiscard]] SpareContextIds& spare_ids() { return spare_ids_; }

  std::shared_ptr<const Topology> topology;  // A duplicate shares it.
  // Of an intercommunicator: whether this side comes first in a merge that leaves the order open.
  // It must not follow from the processes' ids, which a repair changes.
  bool merges_first = local_offset() == 0;
  std::unique_ptr<BindingState> binding_state;

 private:
  void on_revoked() override;
  void on_member_failed(ProcessId process) override;
  void on_deaths() override;

  GroupRef group_;
  GroupRef remote_group_;
  int peer_count_;
  collectives::CollectiveState collectives_{*this};
  SpareContextIds spare_ids_{engine()};
  FaultPolicy policy_;
  std::size_t failures_before_policy_ = 0;
  // The oldest ancestor that had `revokes_derived` set when this communicator was created. Every
  // member holds it, and so learns of its revoke. One notice thus revokes all its descendants.
  std::shared_ptr<Communicator> root_;
  // Not owning. When a communicator is freed, its children pass to its parent.
  Communicator* parent_ = nullptr;
  IntrusiveList<Communicator> children_;
  std::array<std::uint64_t, 2> agreements_{};
  std::uint32_t creations_ = 0;
  std::size_t use_count_ = 0;
  std::shared_ptr<Communicator> self_while_used_;
};

using CommunicatorRef = std::shared_ptr<Communicator>;

}  // namespace tocsin::messaging
