# Build time and CI

**Problem.** A file-by-file release build took about 12 CPU-minutes, mostly to parse the same headers. CI builds three
times and runs clang-tidy.

**Choice.** Clean builds compile one translation unit per target. It took five renamed constants. An edit then
recompiles its whole library, so `-DCMAKE_UNITY_BUILD=OFF` remains for daily work.

Single runs on the 8-core VM at a load average of 25 to 50, so they overstate the cost. Unlike the figure above, they
include the unit tests; the two modes were not timed alternately.

| Unity build | User CPU time |
|---|---|
| Release | 11.0 min |
| ASan with UBSan | 15.2 min |
| TSan | 9.4 min |
| clang-tidy | 9.7 min |

## What the first complete runs found

- ASan: a request body with 8,000 nested arrays overflowed a gateway's stack. nlohmann's parser and destructor are
  iterative, but `ordered_json` copies its values recursively when an object grows. The release build passed the same
  test. Request fields now use the plain `json`.
- Two different `vuora::Burst` structs were linked into the experiments. A search for repeated type names found them; no
  compiler reported it. `-flto -Wodr` was not tried.
- A killed gateway has no exit code that could show a sanitizer's finding, so reports go to files that `scripts/test`
  checks.
- A wrong guess: GCC cannot compile the fuzz targets, which need Clang's `FuzzedDataProvider.h`. clang-tidy checks them.

## Running the tests concurrently

CI took 1,413 s on 8 cores, and most cores were idle for most of it. Under TSan, `lab_simulator_test` ran for 417 s on one
core, and `transport_test` for 101 s. The process tests ran one after the other, and mostly wait.

- Those two suites now run as 16 GoogleTest shards each. One CTest entry per test case was not chosen, because each
  PostgreSQL case would start its own server.
- pytest-xdist runs up to four files at once, with two cores for each. All 108 process tests took 117 s that way, in one run
  on a busy machine.
- Building one preset while another's tests run was not chosen: it would take the cores that the real-time tests need.
- `-O2` for the simulator's libraries under TSan took four seeds from 7.6 to 5.3 s of CPU time (one run each). I did not
  keep it: part of that gain goes to compilation, and it needs a list of libraries that somebody maintains.
