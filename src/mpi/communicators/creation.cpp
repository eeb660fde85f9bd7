#include <algorithm>
#include <utility>

#include "messaging/groups/creation.hpp"
#include "messaging/groups/intercomm_creation.hpp"
#include "mpi/calls/communicators.hpp"
#include "mpi/communicators/hints.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/entry/text.hpp"
#include "mpi/errors/outcome.hpp"
#include "mpi/faults/uniform.hpp"
#include "mpi/requests/handles.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Communicator;
using messaging::CommunicatorRef;
using messaging::CreationSpec;
using messaging::FaultPolicy;
using messaging::SplitChoice;

// Sets `newcomm` to MPI_COMM_NULL if the creation fails or leaves this process out.
Result create_comm(Communicator& parent, CreationSpec spec, MPI_Comm& newcomm) {
  CommunicatorRef made;
  Result result = outcome(parent, messaging::create(parent, std::move(spec), made));
  if (parent.policy().uniform != FaultPolicy::Uniform::none) {
    result = make_uniform(parent, std::move(result));
    // A revoke may have interrupted the agreement only here, so others may hold the new
    // communicator.
    if (result.failed() && made) std::exchange(made, nullptr)->revoke();
  }
  newcomm = add_comm(std::move(made), parent);
  return result;
}

Result duplicate(Communicator& comm, const FaultPolicy& policy, MPI_Comm& newcomm) {
  Result created = create_comm(comm, CreationSpec::duplicate(comm), newcomm);
  if (created.failed()) return created;

  Communicator& copy = to_comm(newcomm, "newcomm");
  copy.topology = comm.topology;
  copy.set_policy(policy);
  Result copied =
      metadata(comm).attributes.copy_to(metadata(comm).handle, metadata(copy).attributes);
  if (copied.failed()) static_cast<void>(remove_comm(newcomm));
  return copied;
}

void require_subset(const Communicator& comm, const messaging::Group& group) {
  if (!comm.group()->includes(group))
    reject(MPI_ERR_GROUP, "group has members that are not in comm");
}

Result start_duplicate(Communicator& comm, const FaultPolicy& policy, MPI_Comm& newcomm,
                       MPI_Request& request) {
  // Attributes, hints and topology are copied as of this call, not at its completion.
  const MPI_Comm handle = reserve_comm(comm);
  Result copied = metadata(comm).attributes.copy_to(metadata(comm).handle,
                                                    to_metadata(handle, "newcomm").attributes);
  if (copied.failed()) {
    bind_comm(handle, nullptr);
    return copied;
  }

  newcomm = handle;
  const auto deliver = [variable = &newcomm, handle, policy,
                        topology = comm.topology](const CommunicatorRef& copy) {
    bind_returned_comm(handle, variable, copy);
    if (!copy) return;
    copy->topology = topology;
    copy->set_policy(policy);
  };
  request = add_request(
      std::make_unique<messaging::Creation>(comm, CreationSpec::duplicate(comm), deliver), comm);
  return {};
}

bool is_one_of(std::optional<std::string_view> name,
               std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(names,
                             [&](auto each) { return name && equals_ignoring_case(*name, each); });
}

// Processes are not known to share any part of a node, so a split by one gives MPI_COMM_NULL.
int color_by_type(const Communicator& comm, int split_type, const Info& info) {
  constexpr int mpichs_neighborhood = 5;
  const auto node = static_cast<int>(index_of(comm.engine().self().node));
  if (split_type == MPI_UNDEFINED || split_type == mpichs_neighborhood) return MPI_UNDEFINED;
  if (split_type == MPI_COMM_TYPE_SHARED) return node;
  if (split_type == MPI_COMM_TYPE_HW_UNGUIDED)
    return comm.group()->nodes().size() > 1 ? node : MPI_UNDEFINED;
  if (split_type != MPI_COMM_TYPE_HW_GUIDED && split_type != MPI_COMM_TYPE_RESOURCE_GUIDED)
    reject(MPI_ERR_ARG, "split_type is {}, which is no MPI_COMM_TYPE constant", split_type);
  // The standard's name for a node, Open MPI's and MPICH's.
  if (is_one_of(info.get("mpi_hw_resource_type"),
                {"mpi_shared_memory", "host", "machine", "hwloc://Machine"}))
    return node;
  if (split_type != MPI_COMM_TYPE_RESOURCE_GUIDED) return MPI_UNDEFINED;
  const auto process_set = info.get("mpi_pset_name");
  if (is_one_of(process_set, {"mpi://SELF"})) return comm.rank();
  if (!is_one_of(process_set, {"mpi://WORLD"})) return MPI_UNDEFINED;
  const messaging::Group& world = *to_comm(MPI_COMM_WORLD, "comm").group();
  return *comm.group()->rank_of(
      members_if(*comm.group(), [&](ProcessId each) { return world.contains(each); }).front());
}

}  // namespace

Result comm_split(Communicator& parent, int color, int key, MPI_Comm& newcomm) {
  if (color < 0 && color != MPI_UNDEFINED) {
    reject(MPI_ERR_ARG, "color is {}, but must be MPI_UNDEFINED or not negative", color);
  }
  const SplitChoice choice{color == MPI_UNDEFINED ? SplitChoice::no_color : color, key};
  return create_comm(parent, CreationSpec::split(parent, choice), newcomm);
}

Result comm_dup(Communicator& comm, MPI_Comm& newcomm) {
  return duplicate(comm, comm.policy(), newcomm);
}

Result comm_dup_with_info(Communicator& comm, const Info& info, MPI_Comm& newcomm) {
  return duplicate(comm, with_hints({}, info), newcomm);
}

Result comm_idup(Communicator& comm, MPI_Comm& newcomm, MPI_Request& request) {
  return start_duplicate(comm, comm.policy(), newcomm, request);
}

Result comm_idup_with_info(Communicator& comm, const Info& info, MPI_Comm& newcomm,
                           MPI_Request& request) {
  return start_duplicate(comm, with_hints({}, info), newcomm, request);
}

Result comm_split_type(Communicator& comm, int split_type, int key, MPI_Info hints,
                       MPI_Comm& newcomm) {
  const Info& info = to_hints(hints, "info");
  const FaultPolicy policy = with_hints({}, info);
  Result result = comm_split(comm, color_by_type(comm, split_type, info), key, newcomm);
  if (Communicator* made = find_comm(newcomm)) made->set_policy(policy);
  if (split_type == MPI_COMM_TYPE_HW_UNGUIDED && newcomm != MPI_COMM_NULL && hints != MPI_INFO_NULL)
    to_info(hints, "info").set("mpi_hw_resource_type", "mpi_shared_memory");
  return result;
}

Result comm_create(Communicator& comm, const messaging::Group& group, MPI_Comm& newcomm) {
  require_subset(comm, group);
  const auto rank = group.rank_of(comm.engine().self());
  if (!rank) return comm_split(comm, MPI_UNDEFINED, 0, newcomm);
  // Members may pass disjoint groups, so each group's first member determines the color.
  const int color = comm.is_inter() ? 0 : *comm.group()->rank_of(group[0]);
  return comm_split(comm, color, *rank, newcomm);
}

Result comm_create_group(Communicator& comm, const messaging::Group& group, int tag,
                         MPI_Comm& newcomm) {
  require_intra(comm, "comm");
  require_subset(comm, group);
  CommunicatorRef made;
  messaging::Status status;
  if (group.contains(comm.engine().self())) {
    const auto members = std::make_shared<const messaging::Group>(group);
    status = messaging::create(comm, CreationSpec::subset(comm, members, tag), made);
  }
  newcomm = add_comm(std::move(made), comm);
  return outcome(comm, status);
}

Result intercomm_create(Communicator& local_comm, int local_leader, MPI_Comm peer_comm,
                        int remote_leader, int tag, MPI_Comm& newintercomm) {
  require_intra(local_comm, "local_comm");
  messaging::LeaderChannel channel;
  if (local_comm.rank() == local_leader) {
    Communicator& peer = to_comm(peer_comm, "peer_comm");
    channel = {&peer, checked_rank(remote_leader, peer, "remote_leader"), checked_tag(tag, "tag")};
    if (local_comm.group()->contains(peer.peers()[remote_leader])) {
      reject(MPI_ERR_RANK, "remote_leader is a member of local_comm");
    }
  }
  CommunicatorRef made;
  const messaging::Status status = create_intercomm(local_comm, local_leader, channel, made);
  newintercomm = add_comm(std::move(made), local_comm);
  return outcome(local_comm, status);
}

Result intercomm_merge(Communicator& intercomm, int high, MPI_Comm& newintracomm) {
  require_inter(intercomm, "intercomm");
  return create_comm(intercomm, CreationSpec::merge(intercomm, high != 0), newintracomm);
}

Result comm_free(MPI_Comm& comm) { return remove_comm(comm); }

}  // namespace tocsin::mpi
