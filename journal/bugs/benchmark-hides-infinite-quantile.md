# The benchmark script hides an infinite p99.9

- **Found by** the [release measurements](../release-measurements.md), as a TypeError.
- **Cause:** a lost frame has an infinite delay, which JSON writes as null. The first fix skipped nulls, so `light_p999_ms`
  became that of a better group.
- **Fix:** a null of a group with frames is infinite. It has no cost.
- **Test:** `test_benchmark_figures.py`.
