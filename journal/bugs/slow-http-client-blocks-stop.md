# A slow HTTP client blocked the stop

- **Found by:** independent test of the operator's tools.
- **Symptom:** one header byte a second kept the gateway from exiting.
- **Cause:** the timeout applied to each read, and the stop joined the connection.
- **Fix:** a request has 10 s in all, and each transfer 2 s once the server stops.
- **Cost:** none.
- **Tests:** `test_gateway_process.py::test_endless_request_is_closed_and_delays_no_stop`.
