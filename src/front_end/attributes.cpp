// Attributes in C.
#include "front_end/hand_written.hpp"

namespace tocsin::front_end {
namespace {

using Copy = CopyFunction;
using Delete = DeleteFunction;

int duplicate(void* /*owner*/, int /*keyval*/, void* /*state*/, void* value, void* copy,
              int* flag) {
  *static_cast<void**>(copy) = value;
  *flag = 1;
  return MPI_SUCCESS;
}

template <typename Owner>
struct Key {
  Copy* on_copy;
  Delete* on_delete;
  void* state;

  bool operator<(const Key& other) const { return bytes_precede(*this, other); }

  static int copy(int owner, int keyval, void* state, void* value, void* copy, int* flag) {
    const auto* key = static_cast<Key*>(state);
    return Error::to_core(
        key->on_copy(Pointer<Owner>::from_core(owner), keyval, key->state, value, copy, flag));
  }
  static int erase(int owner, int keyval, void* value, void* state) {
    const auto* key = static_cast<Key*>(state);
    return Error::to_core(
        key->on_delete(Pointer<Owner>::from_core(owner), keyval, value, key->state));
  }
};

template <typename Owner>
int create_keyval(decltype(core::Comm_create_keyval) create, Key<Owner> key, int* keyval) {
  key.on_copy = to_copy_function(key.on_copy, duplicate);
  return conclude(create(key.on_copy != nullptr ? Key<Owner>::copy : nullptr,
                         key.on_delete != nullptr ? Key<Owner>::erase : nullptr, keyval,
                         keep(key)));
}

}  // namespace

// Some predefined attributes point to a constant of their own family.
int get_attribute(decltype(core::Comm_get_attr) get, int owner, int keyval, void* value,
                  int* flag) {
  keyval = Keyval::to_core(keyval);
  const int error = get(owner, keyval, value, flag);
  int (*const from_core)(int) = keyval == MPI_HOST || keyval == MPI_IO ? Rank::from_core
                                : keyval == MPI_WIN_MODEL              ? Model::from_core
                                : keyval == MPI_WIN_CREATE_FLAVOR      ? Flavor::from_core
                                                                       : nullptr;
  if (error == MPI_SUCCESS && *flag != 0 && from_core != nullptr) {
    int*& number = *static_cast<int**>(value);
    number = keep(from_core(*number));
  }
  return conclude(error);
}

TOCSIN_C_CALL(Comm_create_keyval, (Copy * on_copy, Delete* on_delete, int* keyval, void* state)) {
  return create_keyval<Comm>(core::Comm_create_keyval, {on_copy, on_delete, state}, keyval);
}
TOCSIN_C_CALL(Keyval_create, (Copy * on_copy, Delete* on_delete, int* keyval, void* state)) {
  return create_keyval<Comm>(core::Keyval_create, {on_copy, on_delete, state}, keyval);
}
TOCSIN_C_CALL(Type_create_keyval, (Copy * on_copy, Delete* on_delete, int* keyval, void* state)) {
  return create_keyval<Datatype>(core::Type_create_keyval, {on_copy, on_delete, state}, keyval);
}
TOCSIN_C_CALL(Win_create_keyval, (Copy * on_copy, Delete* on_delete, int* keyval, void* state)) {
  return create_keyval<Win>(core::Win_create_keyval, {on_copy, on_delete, state}, keyval);
}

TOCSIN_C_CALL(Comm_get_attr, (void* comm, int keyval, void* value, int* flag)) {
  return get_attribute(core::Comm_get_attr, Pointer<Comm>::to_core(comm), keyval, value, flag);
}
TOCSIN_C_CALL(Attr_get, (void* comm, int keyval, void* value, int* flag)) {
  return get_attribute(core::Attr_get, Pointer<Comm>::to_core(comm), keyval, value, flag);
}
TOCSIN_C_CALL(Win_get_attr, (void* win, int keyval, void* value, int* flag)) {
  return get_attribute(core::Win_get_attr, Pointer<Win>::to_core(win), keyval, value, flag);
}

}  // namespace tocsin::front_end
