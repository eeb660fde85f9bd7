#pragma once

#include <cstdint>
#include <string>

#include "base/descriptor.hpp"
#include "messaging/io/range_lock.hpp"

namespace tocsin::io {

// The file pointer that all ranks share. It lives in a small hidden file, so moving it needs no
// other rank to be in MPI. That file is made only when a rank first moves the pointer by
// itself.
class SharedPointer {
 public:
  SharedPointer() = default;
  SharedPointer(Locks& locks, std::string path) : locks_(&locks), path_(std::move(path)) {}

  // Every rank calls this with the same value, once all have ended their earlier moves.
  void reset(std::int64_t value) { initial_ = {initial_.epoch + 1, value}; }
  // `Outcome::size` is the value before the addition.
  [[nodiscard]] Outcome fetch_add(std::int64_t amount);
  // One rank calls this, once all are done with the pointer.
  void remove_file() const;

 private:
  // A record from before the last `reset` is void, which spares `reset` any access to the file.
  struct Record {
    std::int64_t epoch = 0;
    std::int64_t value = 0;
  };

  Locks* locks_ = nullptr;
  std::string path_;
  Descriptor file_;
  bool is_cached_ = false;  // See client_cache.hpp.
  Record initial_;
};

}  // namespace tocsin::io
