#include "store/worker.hpp"

#include <pthread.h>

#include <csignal>

namespace tocsin::store {

Worker::Worker(EventLoop& loop, const char* name, std::function<void()> after_round)
    : loop_(loop), thread_([this, name, after = std::move(after_round)] {
        // This also turns SIGPIPE and SIGXFSZ into errors of the calls that raise them.
        sigset_t all;
        ::sigfillset(&all);
        ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
        ::pthread_setname_np(::pthread_self(), name);
        while (!done_) {
          loop_.run_once();
          after();
        }
      }) {}

Worker::~Worker() {
  thread_.request_stop();
  loop_.post([this] { done_ = true; });
  thread_.join();
}

}  // namespace tocsin::store
