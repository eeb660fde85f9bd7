#include "base/detached_thread.hpp"

#include <link.h>
#include <pthread.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <memory>
#include <span>

#include "base/error.hpp"

namespace tocsin {
namespace {

using Body = std::function<void()>;

constexpr std::size_t stack_size_min = 2 << 20;

constinit DetachedThreads counts;

std::size_t thread_storage_size() {
  std::size_t size = 0;
  const auto add = [](dl_phdr_info* object, std::size_t, void* sum) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_TLS) continue;
      *static_cast<std::size_t*>(sum) += segment.p_memsz + segment.p_align;
    }
    return 0;
  };
  ::dl_iterate_phdr(add, &size);
  return size;
}

void* run(void* argument) {
  const std::unique_ptr<Body> body(static_cast<Body*>(argument));
  ++counts.started;
  (*body)();
  ++counts.ended;
  return nullptr;
}

}  // namespace

const DetachedThreads& detached_threads() { return counts; }

void count_lasting_thread() { ++counts.started; }

void start_detached_thread(Body body) {
  auto owned = std::make_unique<Body>(std::move(body));
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  std::size_t size = 0;
  ::pthread_attr_getstacksize(&attributes, &size);
  ::pthread_attr_setstacksize(&attributes, std::max(size, stack_size_min) + thread_storage_size());

  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, &before);
  pthread_t thread{};
  Body* const argument = owned.release();
  const int error = ::pthread_create(&thread, &attributes, run, argument);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  ::pthread_attr_destroy(&attributes);
  if (error == 0) return;
  owned.reset(argument);
  errno = error;
  throw_system_error("start a thread");
}

}  // namespace tocsin
