#pragma once

#include <boost/container/flat_map.hpp>

#include "endpoint/address_prefetch.h"
#include "endpoint/socket_link.h"

namespace vuora {

class EndpointDriver;

/// Has exactly one entry for each endpoint that is not closed.
using EndpointTimerQueue = std::multimap<Timestamp, EndpointDriver*>;

/// Connects one endpoint to its links and to its entry in the timer queue.
class EndpointDriver final : public EndpointIo, public LinkOwner {
 public:
  EndpointDriver(LinkEnvironment& environment, EndpointTimerQueue& timers,
                 const EndpointLoop::EndpointFactory& create_endpoint, LinkOptions options);
  EndpointDriver(const EndpointDriver&) = delete;
  EndpointDriver& operator=(const EndpointDriver&) = delete;
  ~EndpointDriver() override;

  /// Returns the endpoint's timeout, or the time at which it set one that had already passed.
  [[nodiscard]] Timestamp get_due_time() const { return std::max(timer_->first, timer_update_time_); }

  void fire_timer();

  void open_link(LinkId link_id, const std::string& address, const Token& token) override;
  void prefetch_addresses(std::span<const std::string> addresses) override;
  void close_link(LinkId link_id) override;
  void send_stream_message(LinkId link_id, ByteView message, ByteView payload) override;
  [[nodiscard]] std::size_t get_unsent_size(LinkId link_id) const override;
  void send_datagram(LinkId link_id, ByteView datagram, bool is_tunnelled) override;

  [[nodiscard]] Endpoint& get_endpoint() override { return *endpoint_; }
  [[nodiscard]] const LinkOptions& get_options() const override { return options_; }
  void update_timer() override;
  void handle_link_failure(LinkId link_id, LinkError error) override;

 private:
  [[nodiscard]] SocketLink* find_link(LinkId link_id) const;
  void release_links_and_timer();

  LinkEnvironment& environment_;
  EndpointTimerQueue& timers_;
  LinkOptions options_;
  std::shared_ptr<AddressPrefetch> prefetch_;
  boost::container::flat_map<LinkId, std::shared_ptr<SocketLink>> links_;
  std::unique_ptr<Endpoint> endpoint_;
  EndpointTimerQueue::iterator timer_;  // The queue's end once the endpoint is closed.
  Timestamp timer_update_time_;
};

}  // namespace vuora
