#pragma once

#include <stdexcept>
#include <string>

namespace vuora {

inline constexpr int kHttpOk = 200;
inline constexpr int kHttpBadRequest = 400;
inline constexpr int kHttpUnauthorized = 401;
inline constexpr int kHttpForbidden = 403;
inline constexpr int kHttpNotFound = 404;
inline constexpr int kHttpInternalError = 500;
inline constexpr int kHttpUnavailable = 503;

struct HttpResponse {
  int status_code = kHttpOk;
  std::string body;
  std::string content_type = "application/json";
};

/// A request failed with `status_code`.
struct HttpError : std::runtime_error {
  HttpError(int code, const std::string& message) : std::runtime_error(message), status_code(code) {}

  int status_code;
};

}  // namespace vuora
