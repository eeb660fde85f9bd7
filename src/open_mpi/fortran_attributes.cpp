// Attributes in Fortran. `Integer` holds a value: an address, or a default integer in MPI-1.
#include "front_end/hand_written.hpp"

namespace tocsin::front_end {
namespace {

template <typename Integer>
using Copy = void(int* owner, int* keyval, Integer* state, Integer* value, Integer* copy, int* flag,
                  int* ierror);
template <typename Integer>
using Delete = void(int* owner, int* keyval, Integer* value, Integer* state, int* ierror);

template <typename Integer>
Integer number_in(void* value) {
  return static_cast<Integer>(reinterpret_cast<MPI_Aint>(value));
}

template <typename Owner, typename Integer>
struct Key {
  Copy<Integer>* on_copy;
  Delete<Integer>* on_delete;
  MPI_Aint state;

  bool operator<(const Key& other) const { return bytes_precede(*this, other); }

  static int copy(int owner, int keyval, void* state, void* value, void* copy, int* flag) {
    const auto* key = static_cast<Key*>(state);
    auto extra = static_cast<Integer>(key->state);
    auto original = number_in<Integer>(value);
    Integer copied = 0;
    int error = MPI_SUCCESS;
    owner = Owner::from_core(owner);
    key->on_copy(&owner, &keyval, &extra, &original, &copied, flag, &error);
    *static_cast<void**>(copy) = reinterpret_cast<void*>(MPI_Aint{copied});
    return Error::to_core(error);
  }
  static int erase(int owner, int keyval, void* value, void* state) {
    const auto* key = static_cast<Key*>(state);
    auto extra = static_cast<Integer>(key->state);
    auto number = number_in<Integer>(value);
    int error = MPI_SUCCESS;
    owner = Owner::from_core(owner);
    key->on_delete(&owner, &keyval, &number, &extra, &error);
    return Error::to_core(error);
  }
};

// Fortran gets the number itself, where C gets its address.
template <typename Integer>
void get_fortran_attribute(decltype(core::Comm_get_attr) get, int owner, int keyval, Integer* value,
                           int* flag, int* ierror) {
  int* found = nullptr;
  const int error = get_attribute(get, owner, mpi::with_fortran_mark(keyval), &found, flag);
  if (ierror != nullptr) *ierror = error;
  if (error != MPI_SUCCESS || *flag == 0) return;
  const int ours = Keyval::to_core(keyval);
  if (ours == keyval || ours == MPI_WIN_BASE) {
    *value = number_in<Integer>(found);
  } else {
    *value =
        ours == MPI_WIN_SIZE ? static_cast<Integer>(*reinterpret_cast<MPI_Aint*>(found)) : *found;
  }
}

}  // namespace

extern "C" {

#define TOCSIN_CREATE_KEYVAL(name, Call, Owner, Integer)                               \
  void mpi_##name##_(Copy<Integer>* on_copy, Delete<Integer>* on_delete, int* keyval,  \
                     const Integer* state, int* ierror) {                              \
    using Adapter = Key<Owner, Integer>;                                               \
    const int error = conclude(core::Call(Adapter::copy, Adapter::erase, keyval,       \
                                          keep(Adapter{on_copy, on_delete, *state}))); \
    if (ierror != nullptr) *ierror = error;                                            \
  }
TOCSIN_CREATE_KEYVAL(comm_create_keyval, Comm_create_keyval, Comm, MPI_Aint)
TOCSIN_CREATE_KEYVAL(type_create_keyval, Type_create_keyval, Datatype, MPI_Aint)
TOCSIN_CREATE_KEYVAL(win_create_keyval, Win_create_keyval, Win, MPI_Aint)
TOCSIN_CREATE_KEYVAL(keyval_create, Keyval_create, Comm, int)

void mpi_comm_get_attr_(const int* comm, const int* keyval, MPI_Aint* value, int* flag,
                        int* ierror) {
  get_fortran_attribute(core::Comm_get_attr, Comm::to_core(*comm), *keyval, value, flag, ierror);
}
void mpi_attr_get_(const int* comm, const int* keyval, int* value, int* flag, int* ierror) {
  get_fortran_attribute(core::Attr_get, Comm::to_core(*comm), *keyval, value, flag, ierror);
}
void mpi_win_get_attr_(const int* win, const int* keyval, MPI_Aint* value, int* flag, int* ierror) {
  get_fortran_attribute(core::Win_get_attr, Win::to_core(*win), *keyval, value, flag, ierror);
}
void mpi_type_get_attr_(const int* type, const int* keyval, MPI_Aint* value, int* flag,
                        int* ierror) {
  get_fortran_attribute(core::Type_get_attr, Datatype::to_core(*type), *keyval, value, flag,
                        ierror);
}

// In mpi_f08 they differ only in that `ierror` is optional.
#define TOCSIN_F08_NAME(call) \
  [[gnu::alias("mpi_" #call "_")]] decltype(mpi_##call##_) mpi_##call##_f08_
TOCSIN_F08_NAME(comm_create_keyval);
TOCSIN_F08_NAME(comm_get_attr);
TOCSIN_F08_NAME(type_create_keyval);
TOCSIN_F08_NAME(type_get_attr);
TOCSIN_F08_NAME(win_create_keyval);
TOCSIN_F08_NAME(win_get_attr);
}

}  // namespace tocsin::front_end
