#include "tools/own_stack.hpp"

#include <pthread.h>
#include <sys/resource.h>
#include <ucontext.h>

#include "base/error.hpp"
#include "base/mapping.hpp"

namespace tocsin::tools {
namespace {

constexpr std::size_t stack_size_min = 1 << 20;

// makecontext passes only integers.
const std::function<int()>* pending_body = nullptr;
int result = 0;

}  // namespace

int run_with_enough_stack(const std::function<int()>& body) {
  rlimit limit{};
  if (::getrlimit(RLIMIT_STACK, &limit) < 0 || limit.rlim_cur >= stack_size_min) return body();

  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, stack_size_min);
  ::pthread_setattr_default_np(&attributes);
  ::pthread_attr_destroy(&attributes);

  const Mapping stack = Mapping::anonymous(stack_size_min);
  if (!stack) throw_system_error("map a stack");
  checked(::mprotect(stack.bytes().data(), 1, PROT_NONE), "guard a stack");
  ucontext_t outer{};
  ucontext_t inner{};
  ::getcontext(&inner);
  inner.uc_stack = {.ss_sp = stack.bytes().data(), .ss_size = stack.bytes().size()};
  inner.uc_link = &outer;
  pending_body = &body;
  ::makecontext(
      &inner, [] { result = (*pending_body)(); }, 0);
  ::swapcontext(&outer, &inner);
  return result;
}

}  // namespace tocsin::tools
