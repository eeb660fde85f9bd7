// The job's published names. Rank 0 of its first MPI_COMM_WORLD keeps them, and answers while it is
// in an MPI call. If that process dies, every request reports its death.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "messaging/rendezvous/mailbox.hpp"

namespace tocsin::messaging {

class NameService {
 public:
  struct Reply {
    Status status;
    // The service's port. Empty if the request was refused: for `publish`, because the name is
    // taken, and otherwise because there is no such entry.
    std::optional<std::string> port;
  };

  explicit NameService(Mailbox& mailbox);

  [[nodiscard]] Reply publish(const std::string& service, const std::string& port);
  [[nodiscard]] Reply unpublish(const std::string& service, const std::string& port);
  [[nodiscard]] Reply look_up(const std::string& service);

 private:
  struct Entry {
    std::string port;
    ProcessId publisher;  // The name goes with its death, so that a replacement can take it.
  };

  [[nodiscard]] Reply ask(const char* verb, const std::string& service, const std::string& port);
  // Returns the reply's port, or no words.
  [[nodiscard]] Mailbox::Words answer(ProcessId sender, const std::string& verb,
                                      const std::string& service, const std::string& port);

  Mailbox& mailbox_;
  std::map<std::string, Entry> ports_by_service_;
};

}  // namespace tocsin::messaging
