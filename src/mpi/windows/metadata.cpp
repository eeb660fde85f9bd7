// A window's attributes, name and hints.
#include <optional>
#include <utility>

#include "mpi/calls/communicators.hpp"
#include "mpi/calls/windows.hpp"
#include "mpi/entry/text.hpp"

namespace tocsin::mpi {
namespace {

// Each hint would let the library promise less. They are kept only to be reported.
constexpr std::pair<std::string_view, std::string_view> default_hints[] = {
    {"no_locks", "false"},
    {"accumulate_ordering", "rar,raw,war,waw"},
    {"accumulate_ops", "same_op_no_op"},
    {"same_size", "false"},
    {"same_disp_unit", "false"},
    {"alloc_shared_noncontig", "false"},
};

MPI_Win handle_of(const Window& win) { return metadata(*win.comm).handle; }

std::optional<void*> predefined_attribute(Window& win, int keyval) {
  static int model = MPI_WIN_UNIFIED;
  Window::Region& own = win.regions[win.comm->rank()];
  switch (keyval) {
    case MPI_WIN_BASE:
      return own.base;
    case MPI_WIN_SIZE:
      return &own.size;
    case MPI_WIN_DISP_UNIT:
      return &own.unit;
    case MPI_WIN_CREATE_FLAVOR:
      return &win.flavor;
    case MPI_WIN_MODEL:
      return &model;
    default:
      return std::nullopt;
  }
}

}  // namespace

void win_create_keyval(MPI_Win_copy_attr_function* win_copy_attr_fn,
                       MPI_Win_delete_attr_function* win_delete_attr_fn, int& win_keyval,
                       void* extra_state) {
  win_keyval =
      create_keyval(AttributeOwner::window, win_copy_attr_fn, win_delete_attr_fn, extra_state);
}

void win_free_keyval(int& win_keyval) { free_keyval(AttributeOwner::window, win_keyval); }

Result win_set_attr(Window& win, int win_keyval, void* attribute_val) {
  return win.attributes.set(handle_of(win), win_keyval, attribute_val);
}

void win_get_attr(Window& win, int win_keyval, void*& attribute_val, int& flag) {
  const std::optional<void*> predefined = predefined_attribute(win, win_keyval);
  if (predefined) attribute_val = *predefined;
  flag = predefined || win.attributes.get(win_keyval, attribute_val);
}

Result win_delete_attr(Window& win, int win_keyval) {
  return win.attributes.erase(handle_of(win), win_keyval);
}

void win_set_name(Window& win, std::string_view win_name) { win.name = to_name(win_name); }

void win_get_name(MPI_Win win, char* win_name, int& resultlen) {
  resultlen = copy_text(win == MPI_WIN_NULL ? "MPI_WIN_NULL" : to_win(win, "win").name, win_name,
                        MPI_MAX_OBJECT_NAME);
}

void win_set_info(Window& win, const Info& info) {
  comm_set_info(*win.comm, info);
  for (const auto& [key, value] : default_hints) {
    if (const auto given = info.get(key)) win.hints.set(key, *given);
  }
}

void win_get_info(Window& win, MPI_Info& info_used) {
  comm_get_info(*win.comm, info_used);
  for (const auto& [key, value] : default_hints) {
    to_info(info_used, "info_used").set(key, win.hints.get(key).value_or(value));
  }
}

}  // namespace tocsin::mpi
