#include "mpi/errors/codes.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "mpi/calls/errors.hpp"
#include "mpi/entry/text.hpp"

namespace tocsin::mpi {
namespace {

struct ErrorClass {
  int code;
  const char* name;
  const char* meaning;
};

constexpr auto classes = std::to_array<ErrorClass>({
#include "mpi/error_classes.inc"
});

// A class or a code that the program added. They count up from just above MPI_ERR_LASTCODE.
struct AddedCode {
  int error_class;
  std::string text;
};

std::map<int, AddedCode> added_codes;
std::array<std::string, classes.size()> details;

const ErrorClass* find_class(int code) {
  const auto* found = std::ranges::find(classes, code, &ErrorClass::code);
  return found == classes.end() ? nullptr : found;
}

AddedCode* find_added(int code) {
  const auto found = added_codes.find(code);
  return found != added_codes.end() ? &found->second : nullptr;
}

AddedCode& to_added(int code, const char* name) {
  AddedCode* added = find_added(code);
  if (added == nullptr) reject(MPI_ERR_ARG, "{} {} is not user-defined", name, code);
  return *added;
}

void remove(int code) {
  if (!added_codes.at(code).text.empty()) reject(MPI_ERR_ARG, "remove its string first");
  added_codes.erase(code);
}

void check_code(int code, const char* name) {
  if (find_class(code) == nullptr && find_added(code) == nullptr) {
    reject(MPI_ERR_ARG, "{} is {}, which is not an error code", name, code);
  }
}

}  // namespace

std::string meaning_of(int code) {
  if (const ErrorClass* known = find_class(code)) {
    return fmt::format("{} ({})", known->meaning, known->name);
  }
  const AddedCode* added = find_added(code);
  return added != nullptr ? added->text : fmt::format("error code {}", code);
}

void remember_detail(int code, std::string detail) {
  if (const ErrorClass* known = find_class(code))
    details[known - classes.data()] = std::move(detail);
}

int& last_used_code() {
  static int last = MPI_ERR_LASTCODE;
  return last;
}

void error_class(int errorcode, int& errorclass) {
  check_code(errorcode, "errorcode");
  const AddedCode* added = find_added(errorcode);
  errorclass = added != nullptr ? added->error_class : errorcode;
}

void error_string(int errorcode, char* string, int& resultlen) {
  std::string text = meaning_of(errorcode);
  if (const ErrorClass* known = find_class(errorcode)) text += details[known - classes.data()];
  resultlen = copy_text(text, string, MPI_MAX_ERROR_STRING);
}

void add_error_class(int& errorclass) {
  errorclass = ++last_used_code();
  added_codes[errorclass] = {errorclass};
}

void add_error_code(int errorclass, int& errorcode) {
  check_code(errorclass, "errorclass");
  errorcode = ++last_used_code();
  added_codes[errorcode] = {errorclass};
}

void add_error_string(int errorcode, std::string_view string) {
  to_added(errorcode, "errorcode").text = string;
}

void remove_error_class(int errorclass) {
  const AddedCode& added = to_added(errorclass, "errorclass");
  const auto is_member = [&](const auto& each) { return each.second.error_class == errorclass; };
  if (added.error_class != errorclass || std::ranges::count_if(added_codes, is_member) > 1)
    reject(MPI_ERR_ARG, "errorclass {} is not a class, or still has codes", errorclass);
  remove(errorclass);
}

void remove_error_code(int errorcode) {
  const AddedCode& added = to_added(errorcode, "errorcode");
  if (added.error_class == errorcode) reject(MPI_ERR_ARG, "errorcode {} is a class", errorcode);
  remove(errorcode);
}

void remove_error_string(int errorcode) { to_added(errorcode, "errorcode").text.clear(); }

}  // namespace tocsin::mpi
