#include "gateway/admin/ledger_routes.h"

#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <sstream>

#include "core/base/error.h"
#include "core/protocol/codec.h"
#include "core/protocol/hex.h"
#include "gateway/admin/request_fields.h"
#include "gateway/archive/ledger_table.h"
#include "gateway/archive/session_events.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

constexpr int kHttpGone = 410;
constexpr std::uint64_t kDefaultPageSize = 1'000;
constexpr std::uint64_t kMaxPageSize = 10'000;
constexpr unsigned kRouteQueryThreadCount = 2;
constexpr Duration kSessionHistoryTimeout = 2s;
constexpr Duration kArchiveRouteTimeout = 20s;

std::optional<std::string> find_parameter(const HttpRequest& request, const std::string& name) {
  const auto position = request.query.find(name);
  return position != request.query.end() ? std::optional(position->second) : std::nullopt;
}

std::size_t parse_page_size(const HttpRequest& request) {
  const std::optional<std::string> text = find_parameter(request, "limit");
  return text ? parse_parameter("limit", *text, 1, kMaxPageSize) : kDefaultPageSize;
}

template <typename Cursor>
std::string format_cursor(const Cursor& cursor) {
  return format_hex(Encoder().encode_message(cursor));
}

template <typename Cursor>
std::optional<Cursor> parse_cursor(const HttpRequest& request) {
  const std::string text = find_parameter(request, "after").value_or("");
  if (text.empty()) return std::nullopt;
  const ByteVector bytes = parse_hex(text).value_or(ByteVector{});
  std::optional<Cursor> cursor = Decoder(bytes).decode_value<Cursor>();
  if (!cursor || format_cursor(*cursor) != text)
    throw InputError("after must be a cursor that this route has returned");
  return cursor;
}

/// The last row of a page.
struct LedgerCursor {
  std::string account;
  SessionId session_id = 0;
  WallTime minute;
  Epoch epoch = 0;
  GatewayId gateway_id = 0;
};

LedgerQuery parse_ledger_query(const HttpRequest& request) {
  LedgerQuery query{.max_group_count = parse_page_size(request) + 1, .is_paged = true};
  LedgerFilter& filter = query.filter;
  filter.account = find_parameter(request, "account");
  if (const auto text = find_parameter(request, "session_id")) filter.session_id = parse_parameter("session_id", *text);
  if (const auto text = find_parameter(request, "gateway_id"))
    filter.gateway_id = parse_parameter("gateway_id", *text, 0, std::numeric_limits<GatewayId>::max());
  if (const auto text = find_parameter(request, "from")) filter.minutes.start = parse_range_start(*text, "from");
  if (const auto text = find_parameter(request, "to")) filter.minutes.end = parse_range_end(*text, "to");
  if (filter.minutes.start >= filter.minutes.end) throw InputError("from must be earlier than to");
  std::vector<std::string> names;
  boost::split(names, find_parameter(request, "group_by").value_or("account,session,epoch,gateway"),
               boost::is_any_of(","));
  for (const std::string& name : names) {
    const std::optional<GroupColumn> column = parse_enum<GroupColumn>(name);
    if (!column)
      throw InputError(fmt::format("group_by must list some of {}", fmt::join(kEnumNames<GroupColumn>, ",")));
    query.group_by.insert(*column);
  }
  if (const auto last = parse_cursor<LedgerCursor>(request))
    query.last_key = {last->account, last->session_id, floor_to_minute(last->minute), last->epoch, last->gateway_id};
  return query;
}

Json describe_session_event(const SessionEvent& event) {
  return {{"cursor", format_cursor(event.cursor)},
          {"type", get_enum_name(event.type)},
          {"time", format_wall_time(event.time)},
          {"session_id", event.connection.session_id},
          {"account", event.account},
          {"epoch", event.connection.epoch},
          {"gateway_id", event.connection.gateway_id},
          {"connection_id", fmt::format("{:016x}", event.connection.connection_id)},
          {"cause", event.cause.empty() ? "unknown" : event.cause}};
}

}  // namespace

LedgerRoutes::LedgerRoutes(LedgerSources sources, FleetMember local_member, const PolicyStore& policy,
                           LedgerService& ledger, PeerLister list_peers)
    : sources_(std::move(sources)),
      local_member_(std::move(local_member)),
      policy_(policy),
      ledger_(ledger),
      list_peers_(std::move(list_peers)),
      event_archive_(
          [this] {
            return std::make_shared<SqlArchive>(
                sources_.archive,
                SqlOptions{.is_writer = true, .timeout = kArchiveRouteTimeout, .is_cancelled = sources_.is_cancelled});
          },
          sources_.is_cancelled) {}

HttpRoutes LedgerRoutes::create_routes() {
  return {
      {"GET /v1/ledger",
       create_json_route(std::bind_front(&LedgerRoutes::get_ledger_page, this),
                         {"account", "session_id", "gateway_id", "from", "to", "group_by", "limit", "after"})},
      {"GET /v1/events", create_json_route(std::bind_front(&LedgerRoutes::get_event_page, this), {"after", "limit"})}};
}

UploadReply LedgerRoutes::handle_upload_request(const UploadRequest& request) {
  return {ledger_.upload_entries(request.session_id, request.timeout, sources_.is_cancelled), ledger_.list_runs()};
}

LedgerGroups LedgerRoutes::run_query(LedgerQuery query, const std::map<GatewayId, std::string>& peer_errors,
                                     std::vector<std::string>& gaps) {
  const GatewayId local_id = local_member_.addresses.gateway_id;
  LedgerFleet fleet{{}, local_id, sources_.data_directories.front()};
  fleet.request_upload = [&](const FleetMember& gateway, const UploadRequest& request) {
    const GatewayId id = gateway.addresses.gateway_id;
    if (peer_errors.contains(id)) throw std::runtime_error(peer_errors.at(id));
    if (id != local_id) return call_peer(gateway, policy_, request).upload.value();
    try {
      return handle_upload_request(request);
    } catch (const std::runtime_error& error) {
      throw PeerReplyError(error.what());
    }
  };
  try {
    fleet.gateways = list_peers_();
  } catch (const std::exception& error) {
    gaps.push_back(fmt::format("the records of other gateways ({})", error.what()));
  }
  fleet.gateways.push_back(local_member_);
  query.sources.archive = sources_.archive;
  query.sources.is_cancelled = sources_.is_cancelled;
  query.sources.report_gap = [&](const std::string& gap) { gaps.push_back(gap); };
  query.now = get_wall_time();
  query.max_thread_count = kRouteQueryThreadCount;
  try {
    return run_fleet_query(std::move(query), fleet);
  } catch (const std::runtime_error& error) {
    gaps = {fmt::format("every entry ({})", error.what())};
    return {};
  }
}

SessionHistory LedgerRoutes::read_session_history(SessionId session_id, WallTime start_time,
                                                  const std::map<GatewayId, std::string>& peer_errors) {
  const LedgerQuery query{.sources = {.archive_timeout = kSessionHistoryTimeout},
                          .filter = {.session_id = session_id, .minutes = {floor_to_minute(start_time)}},
                          .group_by = {GroupColumn::minute}};
  SessionHistory history;
  for (const auto& [key, totals] : run_query(query, peer_errors, history.gaps))
    history.minutes.push_back({key.minute, totals});
  return history;
}

Json LedgerRoutes::get_ledger_page(const HttpRequest& request) {
  LedgerQuery query = parse_ledger_query(request);
  query.sources.archive_timeout = kArchiveRouteTimeout;
  if (!query_permits_.try_acquire_for(kArchiveRouteTimeout))
    throw HttpError(kHttpUnavailable, "this gateway is answering too many ledger queries");
  const std::shared_ptr<void> permit(nullptr, [this](void*) { query_permits_.release(); });
  std::vector<std::string> gaps;
  LedgerGroups groups = run_query(query, {}, gaps);
  if (!gaps.empty()) throw HttpError(kHttpUnavailable, describe_gaps(gaps));
  Json next_cursor;
  if (groups.size() == query.max_group_count) {
    groups.erase(std::prev(groups.end()));
    const GroupKey& last = groups.rbegin()->first;
    next_cursor = format_cursor(LedgerCursor{last.account, last.session_id, last.minute, last.epoch, last.gateway_id});
  }
  std::stringstream rows;
  print_ledger_groups(rows, TableFormat::json, query.group_by, groups);
  return {{"next_cursor", std::move(next_cursor)}, {"rows", Json::parse(rows)}};
}

Json LedgerRoutes::get_event_page(const HttpRequest& request) {
  const EventCursor cursor = parse_cursor<EventCursor>(request).value_or(EventCursor{});
  const std::size_t page_size = parse_page_size(request);
  std::optional<std::vector<SessionEvent>> events;
  try {
    event_archive_.run_operation(
        [&](SqlArchive& archive) { events = read_session_events(archive.get_connection(), cursor, page_size); });
  } catch (const ArchiveError& error) {
    throw HttpError(kHttpUnavailable, error.what());
  }
  if (!events) {
    throw HttpError(kHttpGone,
                    "the archive does not have this cursor, because it was restored or replaced, or the event has "
                    "expired; read again without `after`");
  }
  Json page{{"next_cursor", format_cursor(events->empty() ? cursor : events->back().cursor)},
            {"events", Json::array()}};
  for (const SessionEvent& event : *events) page["events"].push_back(describe_session_event(event));
  return page;
}

}  // namespace vuora
