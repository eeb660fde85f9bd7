#pragma once

#include <mpi.h>

#include <cstdlib>
#include <memory>
#include <string>
#include <vector>

#include "messaging/groups/communicator.hpp"
#include "messaging/one_sided/window.hpp"
#include "mpi/attributes/attributes.hpp"
#include "mpi/entry/result.hpp"
#include "mpi/info/info.hpp"
#include "mpi/windows/epochs.hpp"

namespace tocsin::mpi {

// The object behind an MPI_Win.
struct Window {
  struct Region {
    MPI_Aint size = 0;
    int unit = 1;
    void* base = nullptr;  // In this process if the window is mapped, and otherwise in the owner.
  };
  struct Free {
    void operator()(void* block) const { std::free(block); }
  };

  // A private communicator, which holds the window's error handler. It is revoked with its parent
  // if the parent has tocsin_revoke_derived set.
  messaging::CommunicatorRef comm;
  int flavor = MPI_WIN_FLAVOR_CREATE;
  bool is_mapped = false;
  std::unique_ptr<void, Free> allocation;  // From MPI_Win_allocate, unless the window is mapped.
  std::unique_ptr<messaging::one_sided::Window> memory;
  std::vector<Region> regions;  // By rank.
  Epochs epochs;
  std::string name;
  Info hints;
  Attributes attributes{AttributeOwner::window};
};

// Null if `handle` is not a window.
[[nodiscard]] Window* find_win(MPI_Win handle);
[[nodiscard]] Window& to_win(MPI_Win handle, const char* argument);

}  // namespace tocsin::mpi
