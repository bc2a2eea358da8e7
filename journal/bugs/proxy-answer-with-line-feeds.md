# A proxy's answer with bare line feeds gave `proxy_timeout`

- **Found by:** independent test of the C API, as a lead.
- **Cause:** The parser waited for an empty line that ends in CR LF.
- **Fix:** It accepts either line ending.
- **Test:** the cases of `parse_connect_response` in `tests/unit/endpoint/http_proxy_test.cc`.
