#include "base/event_loop_thread.hpp"

#include <pthread.h>

#include <csignal>

namespace tocsin {

EventLoopThread::EventLoopThread(EventLoop& loop, const char* name, Handlers handlers)
    : loop_(loop),
      handlers_(std::move(handlers)),
      thread_([this, name](const std::stop_token& stop) { work(stop, name); }) {}

EventLoopThread::~EventLoopThread() {
  thread_.request_stop();
  loop_.post([this] { done_ = true; });
  thread_.join();
}

void EventLoopThread::work(const std::stop_token& stop, const char* name) {
  // This also turns SIGPIPE and SIGXFSZ into errors of the calls that raise them.
  sigset_t all;
  ::sigfillset(&all);
  ::sigdelset(&all, SIGBUS);  // For a fault, the kernel would kill in place of running its handler.
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  ::pthread_setname_np(::pthread_self(), name);
  while (!done_) {
    try {
      loop_.run_once();
      handlers_.after_round();
    } catch (const Error& error) {
      handlers_.on_error(error);
      if (stop.stop_requested()) return;  // The destructor's task may have been lost.
    }
  }
}

}  // namespace tocsin
