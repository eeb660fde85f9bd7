#include "preload/python_exec.hpp"

#include <atomic>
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
constexpr std::size_t digested_size = 4096;
constexpr int fast_call_flag = 0x80;  // METH_FASTCALL.

// Python may decode a file, change its line ends and strip it, so only visible ASCII counts.
struct Digest {
  std::uint64_t hash = 0;
  std::size_t count = 0;

  Digest() = default;
  Digest(std::string_view text, std::size_t count_max) {
    for (const char each : text) {
      if (each <= ' ') continue;
      if (count == count_max) break;
      hash = (hash ^ static_cast<unsigned char>(each)) * 0x100'0000'01b3;
      ++count;
    }
  }
  friend bool operator==(const Digest&, const Digest&) = default;
};

// It is read only through the program's own descriptor. To close another would release the
// process's locks on it.
struct OpenedFile {
  Path path{};
  std::size_t size = 0;
  Digest start;                    // Of its first `digested_size` bytes.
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

bool has_text(const OpenedFile& file, std::string_view source) {
  constexpr std::size_t slack = 64;
  if (source.empty() || file.size > 2 * source.size() + slack || source.size() > 2 * file.size)
    return false;
  const std::size_t count_max = file.size > digested_size ? file.start.count : SIZE_MAX;
  return file.start.count > 0 && Digest(source, count_max) == file.start;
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

void watch_for_exec(int descriptor, const Path& path, void (*on_run)(const char*)) {
  struct stat status {};
  if (::syscall(SYS_fstat, descriptor, &status) != 0 || !S_ISREG(status.st_mode) ||
      status.st_size == 0 || status.st_size > size_max)
    return;
  std::array<char, digested_size> text;
  const long size = ::syscall(SYS_pread64, descriptor, text.data(), text.size(), 0L);
  if (size <= 0) return;
  OpenedFile& file = opened_files[opened_count++ % opened_files.size()];
  file.path = path;
  file.size = status.st_size;
  file.start = Digest({text.data(), static_cast<std::size_t>(size)}, SIZE_MAX);
  file.code = nullptr;
  if (report_run.exchange(on_run) == nullptr && Py_AddPendingCall(stand_in, nullptr) != 0)
    report_run = nullptr;
}

}  // namespace tocsin::preload
