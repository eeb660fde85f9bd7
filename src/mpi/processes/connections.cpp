// Ports, published names and MPI_Comm_join. All of them connect processes of one job.
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "mpi/calls/processes.hpp"
#include "mpi/entry/text.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/errors/outcome.hpp"
#include "mpi/processes/rendezvous.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Communicator;
using messaging::OtherLeader;
using messaging::Ports;

Result connect_to(Communicator& comm, int root, const OtherLeader& other, MPI_Comm& newcomm) {
  messaging::CommunicatorRef made;
  const messaging::Status status = create_intercomm(rendezvous->mailbox, comm, root, other, made);
  newcomm = add_comm(std::move(made), comm);
  return outcome(comm, status);
}

// `meet` is Ports::accept or Ports::connect.
Result meet_at_port(auto meet, const char* port, int root, Communicator& comm, MPI_Comm& newcomm) {
  require_intra(comm, "comm");
  engine().check_for_faults();
  OtherLeader other;
  if (comm.rank() == root) other = (rendezvous->ports.*meet)(port != nullptr ? port : "", comm);
  return connect_to(comm, root, other, newcomm);
}

// Sends or receives all of `text` on the program's socket, which may be nonblocking. Other
// processes may need this one's progress before they can answer.
void transfer(int socket, short event, std::span<char> text) {
  while (!text.empty()) {
    const ssize_t size = event == POLLOUT
                             ? ::send(socket, text.data(), text.size(), MSG_DONTWAIT | MSG_NOSIGNAL)
                             : ::recv(socket, text.data(), text.size(), MSG_DONTWAIT);
    if (size == 0) reject(MPI_ERR_OTHER, "the other end of fd has been closed");
    if (size > 0) {
      text = text.subspan(size);
    } else if (errno == EAGAIN || errno == EINTR) {
      constexpr int milliseconds_between_progress = 1;
      engine().progress();
      engine().unlock();
      pollfd awaited{.fd = socket, .events = event};
      ::poll(&awaited, 1, milliseconds_between_progress);
      engine().lock();
    } else {
      reject(MPI_ERR_ARG, "fd is not a connected socket: {}", std::strerror(errno));
    }
  }
}

// `refusal` is the error if the name service has refused the request.
Result conclude(const messaging::NameService::Reply& reply, Failure refusal) {
  if (!reply.status.ok()) return outcome(to_comm(MPI_COMM_WORLD, "comm"), reply.status);
  return reply.port ? Result() : Result(std::move(refusal));
}

}  // namespace

void open_port(const Info& /*info*/, char* port_name) {
  copy_text(rendezvous->ports.open(), port_name, MPI_MAX_PORT_NAME);
}

void close_port(std::string_view port_name) {
  if (!rendezvous->ports.close(std::string(port_name)))
    reject(MPI_ERR_PORT, "this process has no open port \"{}\"", port_name);
}

Result comm_accept(const char* port_name, MPI_Info /*info*/, int root, Communicator& comm,
                   MPI_Comm& newcomm) {
  return meet_at_port(&Ports::accept, port_name, root, comm, newcomm);
}

Result comm_connect(const char* port_name, MPI_Info /*info*/, int root, Communicator& comm,
                    MPI_Comm& newcomm) {
  return meet_at_port(&Ports::connect, port_name, root, comm, newcomm);
}

Result comm_join(int fd, MPI_Comm& intercomm) {
  const std::string own = rendezvous->ports.own_address() + ':' + rendezvous->mailbox.new_topic();
  std::array<char, MPI_MAX_PORT_NAME> text{};
  copy_text(own, text.data(), text.size());
  transfer(fd, POLLOUT, text);
  transfer(fd, POLLIN, text);
  const std::string other(text.data(), ::strnlen(text.data(), text.size()));
  const std::optional<ProcessId> process = rendezvous->ports.process_of(other);
  intercomm = MPI_COMM_NULL;  // As the standard prescribes where no connection is possible.
  if (!process || *process == engine().self()) return {};
  return connect_to(to_comm(MPI_COMM_SELF, "comm"), 0,
                    {.process = *process, .name = std::min(own, other)}, intercomm);
}

Result publish_name(std::string_view service, const Info& /*info*/, std::string_view port) {
  if (port.size() >= MPI_MAX_PORT_NAME) reject(MPI_ERR_PORT, "port_name is too long");
  return conclude(rendezvous->names.publish(std::string(service), std::string(port)),
                  {MPI_ERR_SERVICE, fmt::format("\"{}\" is published already", service)});
}

Result unpublish_name(std::string_view service, const Info& /*info*/, std::string_view port) {
  return conclude(
      rendezvous->names.unpublish(std::string(service), std::string(port)),
      {MPI_ERR_SERVICE, fmt::format("\"{}\" is not published with that port", service)});
}

Result lookup_name(std::string_view service, const Info& /*info*/, char* port_name) {
  const messaging::NameService::Reply reply = rendezvous->names.look_up(std::string(service));
  if (reply.port) copy_text(*reply.port, port_name, MPI_MAX_PORT_NAME);
  return conclude(reply,
                  {MPI_ERR_NAME, fmt::format("\"{}\" is not published in this job", service)});
}

}  // namespace tocsin::mpi
