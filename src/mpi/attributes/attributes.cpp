#include "mpi/attributes/attributes.hpp"

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "mpi/attributes/fortran_keys.hpp"
#include "mpi/entry/handle_table.hpp"
#include "mpi/environment/process.hpp"

int MPIR_Dup_fn(MPI_Comm /*comm*/, int /*keyval*/, void* /*extra_state*/, void* value_in,
                void* value_out, int* flag) {
  *static_cast<void**>(value_out) = value_in;
  *flag = 1;
  return MPI_SUCCESS;
}

namespace tocsin::mpi {

struct Keyval {
  AttributeOwner owner;
  MPI_Copy_function* on_copy;
  MPI_Delete_function* on_delete;
  void* extra_state;
  int handle = MPI_KEYVAL_INVALID;
  bool freed = false;
};

namespace {

constinit HandleTable<std::shared_ptr<Keyval>> keyvals(MPI_KEYVAL_INVALID, MPI_ERR_KEYVAL,
                                                       "a user-created attribute key");

std::shared_ptr<Keyval> to_keyval(AttributeOwner owner, int handle) {
  auto keyval = keyvals.at(without_fortran_mark(handle), "keyval");
  if (keyval->owner != owner) reject(MPI_ERR_KEYVAL, "keyval is for another kind of object");
  return keyval;
}

// Frees the handle if the key has been freed, and only the table and `keyval` still refer to it.
void retire_if_unused(const std::shared_ptr<Keyval>& keyval) {
  if (keyval->freed && keyval.use_count() == 2) keyvals.remove(keyval->handle, "keyval");
}

Failure callback_failure(int code, const char* which) {
  return {.code = code, .detail = fmt::format("an attribute's {} callback failed", which)};
}

}  // namespace

int create_keyval(AttributeOwner owner, MPI_Copy_function* on_copy, MPI_Delete_function* on_delete,
                  void* extra_state) {
  const auto keyval = std::make_shared<Keyval>(Keyval{owner, on_copy, on_delete, extra_state});
  return keyval->handle = keyvals.add(keyval);
}

void free_keyval(AttributeOwner owner, int& keyval) {
  const auto found = to_keyval(owner, keyval);
  keyval = MPI_KEYVAL_INVALID;
  found->freed = true;
  retire_if_unused(found);
}

bool Attributes::get(int keyval, void*& value) {
  const auto found = std::ranges::find(entries_, to_keyval(owner_, keyval), &Entry::keyval);
  if (found == entries_.end()) return false;
  static_assert(std::endian::native == std::endian::little, "C reads MPI-1 attributes as an int");
  value = found->set_in_fortran && !has_fortran_mark(keyval) ? &found->value : found->value;
  return true;
}

Result Attributes::set(int handle, int keyval, void* value) {
  auto found = to_keyval(owner_, keyval);
  Result result = remove(handle, found);
  if (!result.failed()) entries_.push_back({std::move(found), value, has_fortran_mark(keyval)});
  return result;
}

Result Attributes::erase(int handle, int keyval) {
  const auto found = to_keyval(owner_, keyval);
  Result result = remove(handle, found);
  retire_if_unused(found);
  return result;
}

Result Attributes::clear(int handle) {
  while (!entries_.empty()) {
    Result result = erase(handle, entries_.back().keyval->handle);
    if (result.failed()) return result;
  }
  return {};
}

Result Attributes::copy_to(int handle, Attributes& duplicate) const {
  for (const auto& [keyval, value, set_in_fortran] :
       std::vector(entries_.begin(), entries_.end())) {
    if (keyval->on_copy == nullptr) continue;
    void* copy = nullptr;
    int wanted = 0;
    const int code = call_program(keyval->on_copy, handle, keyval->handle, keyval->extra_state,
                                  value, &copy, &wanted);
    if (code != MPI_SUCCESS) return callback_failure(code, "copy");
    if (wanted != 0) duplicate.entries_.push_back({keyval, copy, set_in_fortran});
  }
  return {};
}

// The attribute stays if its callback fails.
Result Attributes::remove(int handle, const std::shared_ptr<Keyval>& keyval) {
  const auto found = std::ranges::find(entries_, keyval, &Entry::keyval);
  if (found == entries_.end()) return {};
  if (keyval->on_delete != nullptr) {
    const int code =
        call_program(keyval->on_delete, handle, keyval->handle, found->value, keyval->extra_state);
    if (code != MPI_SUCCESS) return callback_failure(code, "delete");
  }
  std::erase_if(entries_, [&](const Entry& entry) { return entry.keyval == keyval; });
  return {};
}

}  // namespace tocsin::mpi
