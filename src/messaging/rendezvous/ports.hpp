// MPI's ports, by which two groups of one job find each other's leaders.
//
//   client                      the port's owner
//   "connect" (port, topic) ->  queued until MPI_Comm_accept, or refused if the port is not open
//                           <-  accepted
//   confirmed, or withdrawn ->  a client withdraws if its communicator fails while it waits
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "messaging/rendezvous/from_groups.hpp"

namespace tocsin::messaging {

class Ports {
 public:
  explicit Ports(Mailbox& mailbox);

  // Text that names this process, such as "tocsin:9f3a17c2:2.0.5". A port's name adds a number.
  [[nodiscard]] std::string own_address() const;
  // The process of an address or a port's name. Empty unless it belongs to this job.
  [[nodiscard]] std::optional<ProcessId> process_of(const std::string& address) const;

  [[nodiscard]] std::string open();
  // Returns false unless this process has that port open.
  [[nodiscard]] bool close(const std::string& port);
  void close_all();

  // For the leader of `local`. They wait for the other side, or until `local` has failed. `accept`
  // also fails once deaths have left nobody who could connect.
  [[nodiscard]] OtherLeader accept(const std::string& port, const Communicator& local);
  [[nodiscard]] OtherLeader connect(const std::string& port, const Communicator& local);

 private:
  struct Client {
    ProcessId process;
    std::string topic;
  };

  Mailbox& mailbox_;
  JobId first_job_;  // A job that is resumed from disk gets another id, but keeps its ports.
  std::map<std::string, std::deque<Client>> waiting_by_port_;
};

}  // namespace tocsin::messaging
