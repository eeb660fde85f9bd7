#include "preload/python_exec.hpp"

#include <atomic>
#include <ranges>
#include <utility>

#include "preload/kernel_calls.hpp"

// Python's interface, which is null in other programs.
// NOLINTBEGIN(readability-identifier-naming)
#pragma GCC visibility push(default)
extern "C" {
struct PyObject;
using PyFastFunction = PyObject*(PyObject* module, PyObject* const* arguments, ssize_t count,
                                 PyObject* keywords);
struct PyMethodDef {
  const char* name;
  PyFastFunction* function;
};
[[gnu::weak]] int Py_IsInitialized();
[[gnu::weak]] int Py_AddPendingCall(int (*call)(void*), void* argument);
[[gnu::weak]] void Py_IncRef(PyObject* object);
[[gnu::weak]] void Py_DecRef(PyObject* object);
[[gnu::weak]] void PyErr_Clear();
[[gnu::weak]] PyObject* PyImport_AddModule(const char* name);
[[gnu::weak]] PyObject* PyObject_GetAttrString(PyObject* object, const char* name);
[[gnu::weak]] long PyLong_AsLong(PyObject* number);
[[gnu::weak]] char* PyBytes_AsString(PyObject* bytes);
[[gnu::weak]] const char* PyUnicode_AsUTF8(PyObject* text);
[[gnu::weak]] int PyCFunction_GetFlags(PyObject* function);
}
#pragma GCC visibility pop
// NOLINTEND(readability-identifier-naming)

namespace tocsin::preload {
namespace {

constexpr off_t size_max = 1 << 20;
constexpr int fast_call_flag = 0x80;  // METH_FASTCALL.

struct OpenedFile {
  Path path{};
  std::size_t size = 0;
  const PyObject* code = nullptr;  // What `compile` has last made of it, which may be a tree.
  PyObject* kept = nullptr;        // A reference to that, so that nothing else gets its address.
};

// Threads may open files at once. A torn entry only fails to match.
constinit std::array<OpenedFile, 8> opened_files;
constinit std::atomic<std::size_t> opened_count;
constinit std::atomic<void (*)(const char*)> report_run;
PyFastFunction* next_exec = nullptr;
PyFastFunction* next_compile = nullptr;

// Empty for anything but a string or bytes.
std::string_view text_of(PyObject* source) {
  const char* text = PyUnicode_AsUTF8(source);
  PyErr_Clear();
  if (text == nullptr) text = PyBytes_AsString(source);
  PyErr_Clear();
  return text != nullptr ? text : "";
}

// Python may have decoded the file, changed its line ends and stripped it.
bool has_text(const OpenedFile& file, std::string_view source) {
  constexpr std::size_t slack = 64;
  if (source.empty() || file.size > 2 * source.size() + slack || source.size() > 2 * file.size)
    return false;
  constexpr auto visible = std::views::filter([](char each) { return each > ' '; });
  const std::span<char> text = kernel::map(file.path.data(), size_max);
  const bool is_same = !text.empty() && std::ranges::equal(text | visible, source | visible);
  kernel::unmap(text);
  return is_same;
}

PyObject* our_exec(PyObject* module, PyObject* const* arguments, ssize_t count,
                   PyObject* keywords) {
  if (count > 0) {
    const std::string_view text = text_of(arguments[0]);
    for (const OpenedFile& file : opened_files) {
      if (file.code == arguments[0] || has_text(file, text)) report_run.load()(file.path.data());
    }
  }
  return next_exec(module, arguments, count, keywords);
}

PyObject* our_compile(PyObject* module, PyObject* const* arguments, ssize_t count,
                      PyObject* keywords) {
  PyObject* const code = next_compile(module, arguments, count, keywords);
  if (code == nullptr || count == 0) return code;
  const std::string_view text = text_of(arguments[0]);
  for (OpenedFile& file : opened_files) {
    if (file.code != arguments[0] && !has_text(file, text)) continue;
    file.code = code;
    Py_IncRef(code);
    Py_DecRef(std::exchange(file.kept, code));
  }
  return code;
}

// In `exec(open(path).read())` Python has looked `exec` up before it opens the file, so that very
// object has to change. Its first field points to its PyMethodDef. Returns the old function.
PyFastFunction* replace_builtin(std::string_view name, PyFastFunction* ours) {
  PyObject* const builtins = PyImport_AddModule("builtins");
  const auto get = [](PyObject* object, const char* attribute) {
    PyObject* const found = object != nullptr ? PyObject_GetAttrString(object, attribute) : nullptr;
    PyErr_Clear();
    return found;  // These live as long as Python does.
  };
  PyObject* const function = get(builtins, name.data());
  PyObject* const header_size = get(get(builtins, "object"), "__basicsize__");
  const int flags = function != nullptr ? PyCFunction_GetFlags(function) : -1;
  PyErr_Clear();
  if (header_size == nullptr || flags == -1 || (flags & fast_call_flag) == 0) return nullptr;
  PyMethodDef* const method = *reinterpret_cast<PyMethodDef**>(reinterpret_cast<char*>(function) +
                                                               PyLong_AsLong(header_size));
  return method->name == name ? std::exchange(method->function, ours) : nullptr;
}

int stand_in(void*) {
  next_exec = replace_builtin("exec", our_exec);
  next_compile = replace_builtin("compile", our_compile);
  return 0;
}

}  // namespace

bool is_python() { return PyUnicode_AsUTF8 != nullptr && Py_IsInitialized() != 0; }

void watch_for_exec(const Path& path, void (*on_run)(const char*)) {
  struct stat status {};
  if (!kernel::get_status(path.data(), status) || !S_ISREG(status.st_mode) || status.st_size == 0 ||
      status.st_size > size_max)
    return;
  OpenedFile& file = opened_files[opened_count++ % opened_files.size()];
  file.path = path;
  file.size = status.st_size;
  file.code = nullptr;
  if (report_run.exchange(on_run) == nullptr && Py_AddPendingCall(stand_in, nullptr) != 0)
    report_run = nullptr;
}

}  // namespace tocsin::preload
