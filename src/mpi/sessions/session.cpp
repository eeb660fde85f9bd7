// Sessions, their two process sets, and the communicators that are made from groups alone.
#include "mpi/sessions/session.hpp"

#include <algorithm>
#include <array>

#include "mpi/calls/sessions.hpp"
#include "mpi/communicators/hints.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/entry/handle_table.hpp"
#include "mpi/entry/text.hpp"
#include "mpi/environment/lifetime.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/errors/outcome.hpp"
#include "mpi/processes/rendezvous.hpp"
#include "mpi/requests/detached_requests.hpp"

namespace tocsin::mpi {
namespace {

using messaging::CommunicatorRef;
using messaging::GroupRef;

constinit HandleTable<std::unique_ptr<Session>> sessions(MPI_SESSION_NULL, MPI_ERR_SESSION,
                                                         "a session");

std::vector<Session*>& open_sessions() {
  static auto& all = *new std::vector<Session*>;  // Never destroyed, like the table.
  return all;
}

struct ProcessSet {
  std::string_view name;
  MPI_Comm comm;
};
constexpr std::array<ProcessSet, 2> process_sets{
    {{"mpi://WORLD", MPI_COMM_WORLD}, {"mpi://SELF", MPI_COMM_SELF}}};

GroupRef group_of(std::string_view name) {
  const auto* found = std::ranges::find_if(
      process_sets, [&](const ProcessSet& set) { return equals_ignoring_case(set.name, name); });
  if (found == process_sets.end())
    reject(MPI_ERR_ARG, "pset_name is \"{}\", but must be mpi://WORLD or mpi://SELF", name);
  return to_comm(found->comm, "comm").group();
}

GroupRef own_group(MPI_Group handle, const char* argument) {
  const messaging::Group& group = to_group(handle, argument);
  if (!group.contains(engine().self()))
    reject(MPI_ERR_GROUP, "{} does not include this process", argument);
  return std::make_shared<const messaging::Group>(group);
}

ProcessId member_at(const messaging::Group& group, int rank, const char* argument) {
  if (rank < 0 || rank >= group.size())
    reject(MPI_ERR_RANK, "{} is {}, but the group has {} ranks", argument, rank, group.size());
  return group[rank];
}

// Checks the arguments that both constructors have, and then calls `create(CommunicatorRef&)`.
Result create_without_parent(MPI_Group group, const Info& info, MPI_Errhandler errhandler,
                             MPI_Comm& newcomm, auto create) {
  const messaging::FaultPolicy policy = with_hints({}, info);
  const messaging::SessionId session = to_group(group, "group").session();
  Errhandler handler;
  handler.choose(errhandler);
  CommunicatorRef made;
  const messaging::Status status = create(made);
  messaging::Communicator& self = to_comm(MPI_COMM_SELF, "comm");
  newcomm = add_comm(made, self);
  if (made) {
    metadata(*made).errhandler = handler;
    metadata(*made).session = session;
    made->set_policy(policy);
  }
  return outcome(self, status);
}

}  // namespace

Session* find_session(MPI_Session handle) {
  const auto* found = sessions.find(handle);
  return found != nullptr ? found->get() : nullptr;
}

Session& to_session(MPI_Session handle, const char* argument) {
  return *sessions.at(handle, argument);
}

Session* find_session(messaging::SessionId id) {
  const auto found = std::ranges::find(open_sessions(), id, &Session::id);
  return found != open_sessions().end() ? *found : nullptr;
}

void session_init(const Info& /*info*/, MPI_Errhandler errhandler, MPI_Session& session) {
  const Errhandler checked(errhandler);
  const auto lock = begin_session();
  static std::uint64_t begun = 0;
  session = sessions.add(std::make_unique<Session>(Session{.id = messaging::SessionId{++begun}}));
  open_sessions().push_back(find_session(session));
  open_sessions().back()->errhandler.choose(errhandler);
}

void session_finalize(MPI_Session& session) {
  complete_detached_requests(to_session(session, "session").id);
  std::erase(open_sessions(), sessions.remove(session, "session").get());
  end_session();
}

void session_get_info(Session& /*session*/, MPI_Info& info_used) {
  Info info;
  info.set("thread_level", thread_level_name());
  info.set("mpi_memory_alloc_kinds", "mpi,system");
  info_used = add_info(std::move(info));
}

void session_get_num_psets(Session& /*session*/, const Info& /*info*/, int& count) {
  count = process_sets.size();
}

void session_get_nth_pset(Session& /*session*/, const Info& /*info*/, int n, int& length,
                          char* pset_name) {
  if (n >= std::ssize(process_sets))
    reject(MPI_ERR_ARG, "n is {}, but there are only {} process sets", n, process_sets.size());
  const std::string_view name = process_sets[n].name;
  if (checked_natural(length, "pset_len") > 0)
    copy_text(name, not_null(pset_name, "pset_name"), length);
  length = static_cast<int>(name.size()) + 1;
}

void session_get_pset_info(Session& /*session*/, std::string_view pset_name, MPI_Info& info) {
  Info described;
  described.set("mpi_size", std::to_string(group_of(pset_name)->size()));
  info = add_info(std::move(described));
}

void group_from_session_pset(Session& session, std::string_view pset_name, MPI_Group& group) {
  group = add_group(group_of(pset_name), session.id);
}

Result comm_create_from_group(MPI_Group group, std::string_view stringtag, const Info& info,
                              MPI_Errhandler errhandler, MPI_Comm& newcomm) {
  return create_without_parent(group, info, errhandler, newcomm, [&](CommunicatorRef& made) {
    if (group == MPI_GROUP_EMPTY) return messaging::Status{};
    return create_from_group(rendezvous->mailbox, own_group(group, "group"), stringtag, made);
  });
}

Result intercomm_create_from_groups(MPI_Group local_group, int local_leader, MPI_Group remote_group,
                                    int remote_leader, std::string_view stringtag, const Info& info,
                                    MPI_Errhandler errhandler, MPI_Comm& newintercomm) {
  return create_without_parent(
      local_group, info, errhandler, newintercomm, [&](CommunicatorRef& made) {
        if (local_group == MPI_GROUP_EMPTY || remote_group == MPI_GROUP_EMPTY)
          return messaging::Status{};
        const GroupRef group = own_group(local_group, "local_group");
        const bool is_leader = member_at(*group, local_leader, "local_leader") == engine().self();
        messaging::OtherLeader other{.name = std::string(stringtag)};
        if (is_leader) {
          other.process =
              member_at(to_group(remote_group, "remote_group"), remote_leader, "remote_leader");
          if (group->contains(other.process))
            reject(MPI_ERR_GROUP, "remote_leader is a member of local_group");
        }
        CommunicatorRef local;
        const messaging::Status status =
            create_from_group(rendezvous->mailbox, group, stringtag, local);
        if (status.ok())
          return create_intercomm(rendezvous->mailbox, *local, local_leader, other, made);
        if (is_leader) report_failure(rendezvous->mailbox, other, status);
        return status;
      });
}

void session_set_errhandler(Session& session, MPI_Errhandler errhandler) {
  session.errhandler.choose(errhandler);
}

void session_get_errhandler(Session& session, MPI_Errhandler& errhandler) {
  errhandler = session.errhandler.new_reference();
}

Result session_call_errhandler(Session& /*session*/, int errorcode) {
  return Failure{.code = errorcode, .raised_by_program = true};
}

}  // namespace tocsin::mpi
