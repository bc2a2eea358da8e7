"""The figures that the benchmarks derive from a run's summary."""

import math
import sys
from types import SimpleNamespace

from lab import PROJECT_ROOT

sys.path.append(str(PROJECT_ROOT / "benchmarks"))

from scenario_runs import DERIVED_FIGURES


def compute_light_p999_ms(*groups):
    rows = [{"light": True, "frames": frame_count, "p999_ms": quantile_ms} for frame_count, quantile_ms in groups]
    return DERIVED_FIGURES["light_p999_ms"](SimpleNamespace(summary={"frame_delay": rows}))


def test_light_group_without_frames_is_skipped():
    assert math.isnan(compute_light_p999_ms((0, None)))
    assert compute_light_p999_ms((0, None), (100, 2.0), (100, 3.0)) == 3.0


def test_infinite_quantile_is_not_hidden_by_another_group():
    assert compute_light_p999_ms((100, 2.0), (100, None)) == math.inf
