#include "endpoint/endpoint_driver.h"

#include <boost/container/small_vector.hpp>
#include <utility>

#include "platform/io/clock.h"

namespace vuora {

EndpointDriver::EndpointDriver(LinkEnvironment& environment, EndpointTimerQueue& timers,
                               const EndpointLoop::EndpointFactory& create_endpoint, LinkOptions options)
    : environment_(environment),
      timers_(timers),
      options_(std::move(options)),
      endpoint_(create_endpoint(*this, get_monotonic_time())),
      timer_(timers.emplace(endpoint_->get_next_timeout(), this)) {
  if (endpoint_->is_closed()) release_links_and_timer();
}

EndpointDriver::~EndpointDriver() { release_links_and_timer(); }

void EndpointDriver::fire_timer() {
  // The timeout may close a link, and a tunnelled datagram in its socket would then count as lost. A delivery may
  // change `links_`.
  const boost::container::small_vector<std::pair<LinkId, std::shared_ptr<SocketLink>>, 4> links(links_.begin(),
                                                                                                links_.end());
  for (const auto& [link_id, link] : links) link->read_tunnel();
  endpoint_->handle_timeout(get_monotonic_time());
  update_timer();
}

void EndpointDriver::open_link(LinkId link_id, const std::string& address, const Token& token) {
  links_.emplace(link_id, open_socket_link(environment_, *this, link_id, options_.apply_override(address), token));
}

void EndpointDriver::prefetch_addresses(std::span<const std::string> addresses) {
  prefetch_ = start_address_prefetch(environment_.context, options_, addresses);
}

void EndpointDriver::close_link(LinkId link_id) {
  if (SocketLink* link = find_link(link_id)) link->close_link();
  links_.erase(link_id);
}

void EndpointDriver::send_stream_message(LinkId link_id, ByteView message, ByteView payload) {
  if (SocketLink* link = find_link(link_id)) link->send_stream_message(message, payload);
}

std::size_t EndpointDriver::get_unsent_size(LinkId link_id) const {
  const SocketLink* link = find_link(link_id);
  return link != nullptr ? link->get_unsent_size() : 0;
}

void EndpointDriver::send_datagram(LinkId link_id, ByteView datagram, bool is_tunnelled) {
  if (SocketLink* link = find_link(link_id)) link->send_datagram(datagram, is_tunnelled);
}

void EndpointDriver::update_timer() {
  if (endpoint_->is_closed()) {
    release_links_and_timer();
    return;
  }
  const Timestamp timeout = endpoint_->get_next_timeout();
  if (timeout == timer_->first) return;
  timer_update_time_ = get_monotonic_time();
  auto node = timers_.extract(timer_);
  node.key() = timeout;
  timer_ = timers_.insert(std::move(node));
}

void EndpointDriver::handle_link_failure(LinkId link_id, LinkError error) {
  endpoint_->handle_link_failed(link_id, error, get_monotonic_time());
  update_timer();
}

SocketLink* EndpointDriver::find_link(LinkId link_id) const {
  const auto entry = links_.find(link_id);
  return entry != links_.end() ? entry->second.get() : nullptr;
}

void EndpointDriver::release_links_and_timer() {
  for (const auto& [link_id, link] : std::exchange(links_, {})) link->close_link();
  if (timer_ != timers_.end()) timers_.erase(std::exchange(timer_, timers_.end()));
}

}  // namespace vuora
