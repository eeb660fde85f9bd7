#include "preload/executed_commands.hpp"

#include "base/command_report.hpp"
#include "preload/agent_socket.hpp"
#include "preload/opened_scripts.hpp"
#include "preload/own_libraries.hpp"

namespace tocsin::preload {
namespace {

constinit AgentSocket agent;

[[gnu::constructor]] void find_agent() { agent.find(command_socket_variable); }

iovec with_null_byte(const char* text) { return {const_cast<char*>(text), std::strlen(text) + 1}; }

}  // namespace

void report_command(const char* file, std::span<char* const> arguments) {
  on_command_start();
  if (!agent.is_found() || file == nullptr) return;
  Path folder{};
  kernel::read_link("/proc/self/cwd", std::span(folder).first(folder.size() - 1));
  const char* search_path = std::getenv("PATH");
  std::array<iovec, 64> parts{with_null_byte(folder.data()),
                              with_null_byte(search_path != nullptr ? search_path : "/usr/bin"),
                              with_null_byte(file)};
  std::size_t next = 1;  // The first argument is only the program's name.
  do {
    std::size_t count = 3;
    std::size_t size = parts[0].iov_len + parts[1].iov_len + parts[2].iov_len;
    for (; next < arguments.size() && count < parts.size(); ++next, ++count) {
      parts[count] = with_null_byte(arguments[next]);
      size += parts[count].iov_len;
      if (size > command_report_size_max && count > 3) break;
    }
    agent.send(std::span(parts).first(count));
  } while (next < arguments.size());
}

}  // namespace tocsin::preload
