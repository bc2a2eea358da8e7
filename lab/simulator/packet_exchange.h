#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "lab/link/network.h"
#include "lab/simulator/domain_plan.h"

namespace vuora {

/// The link model of each domain, and the packets on their way between domains.
/// It needs no lock, because the gateways' domains and the sessions' domains never run at the same time, and only the
/// two ends of a flow use its state.
class PacketExchange {
 public:
  struct Packet {
    PacketHeader header;
    Timestamp time;                // When a gateway sent it, or when it reaches a gateway.
    Timestamp uplink_finish_time;  // Of a packet from a gateway.
    std::size_t source_index = 0;  // The sender's domain.
    std::size_t offset = 0;        // In that domain's buffer.
    std::size_t size = 0;
  };
  /// By flow id: the bytes of a stream that were written and not yet read.
  using UnreadSizes = boost::unordered_flat_map<std::uint64_t, std::size_t>;

  /// `scenario` and `plan` must outlive the exchange.
  PacketExchange(const Scenario& scenario, const DomainPlan& plan, const std::filesystem::path& run_directory);

  [[nodiscard]] const DomainPlan& get_plan() const { return plan_; }
  [[nodiscard]] Network& get_links(std::size_t domain_index) { return *domains_[domain_index].links; }
  [[nodiscard]] UnreadSizes& get_unread_sizes(const PacketHeader& header) { return get_mailbox(header).unread_sizes; }

  /// Copies a packet for the domain at the other end of its flow.
  void post_packet(const PacketHeader& header, ByteView bytes, Timestamp time, Timestamp uplink_finish_time = {});
  /// Begins a step of a domain, and returns the packets for it in time order. They are valid during that step.
  [[nodiscard]] std::span<const Packet> collect_packets(std::size_t domain_index);
  [[nodiscard]] MutableByteView get_bytes(const Packet& packet) {
    return MutableByteView(domains_[packet.source_index].posted_bytes).subspan(packet.offset, packet.size);
  }

 private:
  static constexpr std::size_t kCacheLineSize = 64;

  struct alignas(kCacheLineSize) Mailbox {
    std::vector<Packet> packets;
    UnreadSizes unread_sizes;
  };

  struct alignas(kCacheLineSize) Domain {
    std::unique_ptr<Network> links;
    std::vector<Mailbox> mailboxes;  // By the sender's domain.
    alignas(kCacheLineSize) ByteVector posted_bytes;
    std::vector<Packet> collected_packets;
  };

  /// Returns the domains of the sender and the receiver.
  [[nodiscard]] std::pair<std::size_t, std::size_t> find_domains(const PacketHeader& header) const;
  Mailbox& get_mailbox(const PacketHeader& header);

  const DomainPlan& plan_;
  std::vector<Domain> domains_;
};

}  // namespace vuora
