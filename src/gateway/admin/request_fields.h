#pragma once

#include <nlohmann/json.hpp>

#include "platform/http/http_server.h"
#include "platform/text/json_table.h"

namespace vuora {

/// The JSON object in a request body. An empty body is an empty object, and a null field is absent.
/// Each method throws InputError, naming the field and its valid values.
class RequestFields {
 public:
  RequestFields(const HttpRequest& request, std::initializer_list<std::string_view> valid_names);

  [[nodiscard]] std::optional<std::string> read_string(const std::string& name) const;
  /// Also accepts decimal text, because some languages cannot write every 64-bit number in JSON.
  [[nodiscard]] std::optional<std::uint64_t> read_integer(const std::string& name, std::uint64_t minimum,
                                                          std::uint64_t maximum) const;
  [[nodiscard]] std::optional<double> read_number(const std::string& name) const;
  [[nodiscard]] std::optional<bool> read_boolean(const std::string& name) const;
  void require_field(const std::string& name) const;

 private:
  /// Not Json: its ordered map copies values as it grows, and a deeply nested value would overflow the stack.
  nlohmann::json fields_;
};

/// Throws InputError, naming `name`, unless `text` is a decimal integer in the inclusive range.
[[nodiscard]] std::uint64_t parse_parameter(std::string_view name, std::string_view text, std::uint64_t minimum = 0,
                                            std::uint64_t maximum = UINT64_MAX);

/// The route refuses every query parameter but `parameter_names`.
[[nodiscard]] HttpRoute create_json_route(std::function<Json(const HttpRequest&)> handle_request,
                                          std::vector<std::string> parameter_names = {});

}  // namespace vuora
