// Attribute values are pointers in C but integers in Fortran: address-sized, or default integers in
// MPI-1's calls. Fortran callbacks take every argument by reference, and end with an `ierror`.

#include <mutex>
#include <set>
#include <tuple>

#include "fortran/arguments.hpp"

namespace tocsin::fortran {
namespace {

template <typename Value>
using Copy = void(int* handle, int* keyval, Value* extra, Value* in, Value* out, int* flag,
                  int* ierror);
template <typename Value>
using Delete = void(int* handle, int* keyval, Value* value, Value* extra, int* ierror);

template <typename Value>
Value to_value(void* pointer) {
  return static_cast<Value>(reinterpret_cast<MPI_Aint>(pointer));
}

template <typename Value>
struct Callbacks {
  Copy<Value>* on_copy;
  Delete<Value>* on_delete;
  Value extra;

  [[nodiscard]] auto key() const {
    return std::tuple(reinterpret_cast<MPI_Aint>(on_copy), reinterpret_cast<MPI_Aint>(on_delete),
                      extra);
  }
  bool operator<(const Callbacks& other) const { return key() < other.key(); }

  static int copy(int handle, int keyval, void* state, void* in, void* out, int* flag) {
    Callbacks self = *static_cast<Callbacks*>(state);
    auto original = to_value<Value>(in);
    Value duplicate = 0;
    const int error =
        call_back(self.on_copy, &handle, &keyval, &self.extra, &original, &duplicate, flag);
    *static_cast<void**>(out) = to_pointer(duplicate);
    return error;
  }
  static int erase(int handle, int keyval, void* pointer, void* state) {
    Callbacks self = *static_cast<Callbacks*>(state);
    auto value = to_value<Value>(pointer);
    return call_back(self.on_delete, &handle, &keyval, &value, &self.extra);
  }
};

template <typename Value>
int create_keyval(decltype(PMPI_Comm_create_keyval)* create, Callbacks<Value> callbacks,
                  int* keyval) {
  // The C interface does not report a key's last use, so these records are never freed. Keys with
  // equal callbacks share one.
  static std::mutex mutex;
  static auto& known = *new std::set<Callbacks<Value>>;
  std::unique_lock lock(mutex);
  const auto* kept = &*known.insert(callbacks).first;
  lock.unlock();
  return create(Callbacks<Value>::copy, Callbacks<Value>::erase, keyval,
                const_cast<Callbacks<Value>*>(kept));
}

// A predefined key's Fortran value is its C value plus one. C gets a pointer to the attribute's
// value, and Fortran the value itself.
template <typename Value>
int get_attribute(decltype(PMPI_Comm_get_attr)* get, int handle, int keyval, Value* value,
                  int* flag) {
  const bool is_predefined = keyval > MPI_TAG_UB && keyval <= MPI_WIN_MODEL + 1;
  keyval -= is_predefined;
  void* found = nullptr;
  const int error = get(handle, with_fortran_mark(keyval), &found, flag);
  if (error != MPI_SUCCESS || *flag == 0) return error;
  if (!is_predefined || keyval == MPI_WIN_BASE) {
    *value = to_value<Value>(found);
  } else {
    *value = keyval == MPI_WIN_SIZE ? static_cast<Value>(*static_cast<MPI_Aint*>(found))
                                    : *static_cast<int*>(found);
  }
  return error;
}

}  // namespace

extern "C" {

void pmpi_comm_create_keyval_(Copy<MPI_Aint>* copy, Delete<MPI_Aint>* erase, int* keyval,
                              const MPI_Aint* extra, int* ierror) {
  report(create_keyval<MPI_Aint>(PMPI_Comm_create_keyval, {copy, erase, *extra}, keyval), ierror);
}
void pmpi_type_create_keyval_(Copy<MPI_Aint>* copy, Delete<MPI_Aint>* erase, int* keyval,
                              const MPI_Aint* extra, int* ierror) {
  report(create_keyval<MPI_Aint>(PMPI_Type_create_keyval, {copy, erase, *extra}, keyval), ierror);
}
void pmpi_win_create_keyval_(Copy<MPI_Aint>* copy, Delete<MPI_Aint>* erase, int* keyval,
                             const MPI_Aint* extra, int* ierror) {
  report(create_keyval<MPI_Aint>(PMPI_Win_create_keyval, {copy, erase, *extra}, keyval), ierror);
}
void pmpi_keyval_create_(Copy<int>* copy, Delete<int>* erase, int* keyval, const int* extra,
                         int* ierror) {
  report(create_keyval<int>(PMPI_Keyval_create, {copy, erase, *extra}, keyval), ierror);
}

void pmpi_comm_get_attr_(const int* comm, const int* keyval, MPI_Aint* value, int* flag,
                         int* ierror) {
  report(get_attribute(PMPI_Comm_get_attr, *comm, *keyval, value, flag), ierror);
}
void pmpi_type_get_attr_(const int* type, const int* keyval, MPI_Aint* value, int* flag,
                         int* ierror) {
  report(get_attribute(PMPI_Type_get_attr, *type, *keyval, value, flag), ierror);
}
void pmpi_win_get_attr_(const int* win, const int* keyval, MPI_Aint* value, int* flag,
                        int* ierror) {
  report(get_attribute(PMPI_Win_get_attr, *win, *keyval, value, flag), ierror);
}
void pmpi_attr_get_(const int* comm, const int* keyval, int* value, int* flag, int* ierror) {
  report(get_attribute(PMPI_Attr_get, *comm, *keyval, value, flag), ierror);
}

TOCSIN_FORTRAN_NAMES(comm_create_keyval);
TOCSIN_FORTRAN_NAMES(type_create_keyval);
TOCSIN_FORTRAN_NAMES(win_create_keyval);
TOCSIN_FORTRAN_NAMES(keyval_create);
TOCSIN_FORTRAN_NAMES(comm_get_attr);
TOCSIN_FORTRAN_NAMES(type_get_attr);
TOCSIN_FORTRAN_NAMES(win_get_attr);
TOCSIN_FORTRAN_NAMES(attr_get);
}

}  // namespace tocsin::fortran
