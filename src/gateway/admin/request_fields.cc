#include "gateway/admin/request_fields.h"

#include <fmt/format.h>

#include "core/base/error.h"
#include "core/base/parse_number.h"

namespace vuora {

using nlohmann::json;

RequestFields::RequestFields(const HttpRequest& request, std::initializer_list<std::string_view> valid_names)
    : fields_(request.body.empty() ? json::object() : json::parse(request.body, nullptr, false)) {
  if (!fields_.is_object()) throw InputError("the request body must be a JSON object");
  for (const auto& [name, value] : fields_.items()) {
    if (std::ranges::count(valid_names, name) == 0) {
      throw InputError(
          fmt::format("unknown field {:?}; the valid fields are [{}]", name, fmt::join(valid_names, ", ")));
    }
    if (value.is_structured()) throw InputError(name + " must not be an array or an object");
  }
}

std::optional<std::string> RequestFields::read_string(const std::string& name) const {
  const json value = fields_.value(name, json());
  if (value.is_null()) return std::nullopt;
  if (!value.is_string()) throw InputError(name + " must be a string");
  return value.get<std::string>();
}

std::optional<std::uint64_t> RequestFields::read_integer(const std::string& name, std::uint64_t minimum,
                                                         std::uint64_t maximum) const {
  const json value = fields_.value(name, json());
  if (value.is_null()) return std::nullopt;
  return parse_parameter(name, value.is_string() ? value.get<std::string>() : value.dump(), minimum, maximum);
}

std::optional<double> RequestFields::read_number(const std::string& name) const {
  const json value = fields_.value(name, json());
  if (value.is_null()) return std::nullopt;
  if (!value.is_number()) throw InputError(name + " must be a number");
  return value.get<double>();
}

std::optional<bool> RequestFields::read_boolean(const std::string& name) const {
  const json value = fields_.value(name, json());
  if (value.is_null()) return std::nullopt;
  if (!value.is_boolean()) throw InputError(name + " must be true or false");
  return value.get<bool>();
}

void RequestFields::require_field(const std::string& name) const {
  if (fields_.value(name, json()).is_null()) throw InputError(name + " is required");
}

std::uint64_t parse_parameter(std::string_view name, std::string_view text, std::uint64_t minimum,
                              std::uint64_t maximum) {
  const std::optional<std::uint64_t> value = parse_number<std::uint64_t>(text);
  if (value >= minimum && value <= maximum) return *value;
  throw InputError(fmt::format("{} must be an integer from {} to {}, got {:.24}", name, minimum, maximum, text));
}

HttpRoute create_json_route(std::function<Json(const HttpRequest&)> handle_request,
                            std::vector<std::string> parameter_names) {
  return {[handle_request = std::move(handle_request), names = std::move(parameter_names)](const HttpRequest& request) {
    for (const auto& [name, value] : request.query) {
      if (std::ranges::count(names, name) > 0) continue;
      const char* prefix = names.size() > 1 ? "the valid query parameters are " : "the only valid query parameter is ";
      throw InputError(fmt::format("unknown query parameter {:?}; {}{}", name,
                                   names.empty() ? "this route has none" : prefix, fmt::join(names, ", ")));
    }
    return HttpResponse{kHttpOk, format_json(handle_request(request)) + "\n"};
  }};
}

}  // namespace vuora
