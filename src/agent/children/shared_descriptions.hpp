#pragma once

#include <functional>
#include <string>
#include <tuple>
#include <vector>

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace tocsin::agent {

// Open file descriptions that one agent of a machine has made, for its other agents to use too.
// They wait in a socket that all have inherited, so none needs another to be alive. Each call may
// block, and throws Error. Only one thread of a process may make them.
class SharedDescriptions {
 public:
  struct Name {
    Generation generation = 0;
    std::string key;

    bool operator==(const Name&) const = default;
    static auto fields(auto& self) { return std::tie(self.generation, self.key); }
  };
  struct Entry {
    Name name;
    Descriptor file;
  };

  // Make it before the agents are forked.
  SharedDescriptions();

  // Only the machine's first caller has `make` called. Empty if a later generation has begun.
  [[nodiscard]] Descriptor find_or_add(const Name& name,
                                       const std::function<Descriptor()>& make) const;
  // This also drops the locks that those descriptions hold.
  void forget_before(Generation generation) const;
  // For the supervisor, once the agents have ended.
  [[nodiscard]] std::vector<Entry> take_all() const;

 private:
  void put_back(const std::vector<Entry>& entries) const;

  Descriptor entrance_;
  Descriptor exit_;
  Descriptor lock_file_;
};

}  // namespace tocsin::agent
