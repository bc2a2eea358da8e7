#include "lab/runner/viewer_server.h"

#include <fmt/core.h>

#include <boost/algorithm/string/trim.hpp>

#include "platform/http/bounded_server.h"
#include "platform/io/address.h"

namespace vuora {

ViewerServer::ViewerServer(std::string address, const std::filesystem::path& site_directory)
    : address_(std::move(address)), server_(std::make_unique<BoundedServer>("", "")) {
  server_->set_mount_point("/", site_directory, {{"Cache-Control", "no-cache"}});
  const auto [host, port] = split_address(address_);
  if (!server_->bind_to_port(host, port)) throw std::runtime_error("cannot bind the viewer's address " + address_);
  thread_ = std::jthread([this] { server_->listen_after_bind(); });
  // httplib ignores a stop before its loop runs.
  while (!server_->is_running()) std::this_thread::yield();
}

ViewerServer::~ViewerServer() { server_->stop(); }

std::string ViewerServer::format_link(const std::string& token, std::span<const std::string> client_addresses) const {
  std::string link =
      fmt::format("http://{}/#token={}", address_, httplib::detail::encode_query_param(boost::trim_copy(token)));
  for (const std::string& address : client_addresses) link += "&gateway=ws://" + address;
  return link;
}

}  // namespace vuora
