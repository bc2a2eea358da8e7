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
