#include "messaging/rendezvous/name_service.hpp"

namespace tocsin::messaging {

NameService::NameService(Mailbox& mailbox) : mailbox_(mailbox) {
  mailbox.serve("names", [this](ProcessId sender, const Mailbox::Words& words) {
    mailbox_.send(sender, words.at(0), answer(sender, words.at(1), words.at(2), words.at(3)));
  });
}

NameService::Reply NameService::publish(const std::string& service, const std::string& port) {
  return ask("publish", service, port);
}

NameService::Reply NameService::unpublish(const std::string& service, const std::string& port) {
  return ask("unpublish", service, port);
}

NameService::Reply NameService::look_up(const std::string& service) {
  return ask("look up", service, "");
}

NameService::Reply NameService::ask(const char* verb, const std::string& service,
                                    const std::string& port) {
  const ProcessId server = mailbox_.engine().agent_client().first_processes().front();
  const std::string topic = mailbox_.new_topic();
  mailbox_.send(server, "names", {topic, verb, service, port});
  Mailbox::Words words;
  const Status status = mailbox_.receive(server, topic, words);
  return {status, words.empty() ? std::nullopt : std::optional(words.front())};
}

Mailbox::Words NameService::answer(ProcessId sender, const std::string& verb,
                                   const std::string& service, const std::string& port) {
  std::erase_if(ports_by_service_,
                [&](const auto& each) { return mailbox_.engine().is_dead(each.second.publisher); });
  if (verb == "publish") {
    const auto [entry, is_new] = ports_by_service_.try_emplace(service, Entry{port, sender});
    return is_new ? Mailbox::Words{entry->second.port} : Mailbox::Words();
  }
  const auto entry = ports_by_service_.find(service);
  if (entry == ports_by_service_.end()) return {};
  if (verb == "look up") return {entry->second.port};
  if (entry->second.port != port) return {};
  ports_by_service_.erase(entry);
  return {port};
}

}  // namespace tocsin::messaging
