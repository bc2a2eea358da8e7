#include "lab/simulator/packet_exchange.h"

#include <algorithm>

#include "lab/simulator/virtual_clock.h"

namespace vuora {

PacketExchange::PacketExchange(const Scenario& scenario, const DomainPlan& plan,
                               const std::filesystem::path& run_directory)
    : plan_(plan), domains_(plan.get_domain_count()) {
  const std::shared_ptr<UplinkQueues> uplinks = create_uplink_queues(scenario, kVirtualStartTime);
  for (std::size_t index = 0; index < domains_.size(); ++index) {
    domains_[index].links = create_network(scenario, {.run_directory = run_directory,
                                                      .part_name = "relay-" + std::to_string(index),
                                                      .start_time = kVirtualStartTime,
                                                      .uplinks = uplinks});
    domains_[index].mailboxes.resize(domains_.size());
  }
}

void PacketExchange::post_packet(const PacketHeader& header, ByteView bytes, Timestamp time,
                                 Timestamp uplink_finish_time) {
  const std::size_t source_index = find_domains(header).first;
  ByteVector& buffer = domains_[source_index].posted_bytes;
  get_mailbox(header).packets.push_back({header, time, uplink_finish_time, source_index, buffer.size(), bytes.size()});
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
}

std::span<const PacketExchange::Packet> PacketExchange::collect_packets(std::size_t domain_index) {
  Domain& domain = domains_[domain_index];
  domain.posted_bytes.clear();  // Their receivers have had a step since.
  domain.collected_packets.clear();
  const std::span mailboxes = domain.mailboxes;
  const std::size_t gateway_count = plan_.get_gateway_domain_count();
  for (Mailbox& mailbox :
       domain_index < gateway_count ? mailboxes.subspan(gateway_count) : mailboxes.first(gateway_count)) {
    domain.collected_packets.insert(domain.collected_packets.end(), mailbox.packets.begin(), mailbox.packets.end());
    mailbox.packets.clear();
  }
  std::ranges::stable_sort(domain.collected_packets, {}, &Packet::time);
  return domain.collected_packets;
}

std::pair<std::size_t, std::size_t> PacketExchange::find_domains(const PacketHeader& header) const {
  std::pair domains{plan_.get_gateway_domain(header.gateway), plan_.get_session_domain(header)};
  if (header.direction == Direction::to_gateway) std::swap(domains.first, domains.second);
  return domains;
}

PacketExchange::Mailbox& PacketExchange::get_mailbox(const PacketHeader& header) {
  const auto [source_index, destination_index] = find_domains(header);
  return domains_[destination_index].mailboxes[source_index];
}

}  // namespace vuora
