#include "tools/own_stack.hpp"

#include <pthread.h>
#include <sys/resource.h>
#include <ucontext.h>

#include "base/error.hpp"
#include "base/mapping.hpp"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/common_interface_defs.h>
#endif

namespace tocsin::tools {
namespace {

constexpr std::size_t stack_size_min = 1 << 20;

// makecontext passes only integers.
const std::function<int()>* pending_body = nullptr;
int result = 0;

void run_body() {
#ifdef __SANITIZE_ADDRESS__
  // It has to know the stack, to clean up after an exception.
  const void* outer_bottom = nullptr;
  std::size_t outer_size = 0;
  __sanitizer_finish_switch_fiber(nullptr, &outer_bottom, &outer_size);
#endif
  result = (*pending_body)();
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_start_switch_fiber(nullptr, outer_bottom, outer_size);
#endif
}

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
  ::makecontext(&inner, run_body, 0);
#ifdef __SANITIZE_ADDRESS__
  void* fake_stack = nullptr;
  __sanitizer_start_switch_fiber(&fake_stack, inner.uc_stack.ss_sp, inner.uc_stack.ss_size);
#endif
  ::swapcontext(&outer, &inner);
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr);
#endif
  return result;
}

}  // namespace tocsin::tools
