"""Prints synthetic_wifi.csv: a capacity that wanders around a median, with occasional fades."""

import math
import random

BIN_MS = 200
DURATION_MS = 120_000
MEDIAN_KBPS = 24_000
# The logarithm of the capacity is an AR(1) process with a time constant of about 2 s.
CORRELATION = 0.9
INNOVATION_DEVIATION = 0.15
# A fade starts about every 10 s, lasts about 0.8 s and leaves a fifth of the capacity.
FADE_START_PROBABILITY = 0.02
FADE_END_PROBABILITY = 0.25
FADE_FACTOR = 0.2


def print_trace() -> None:
    generator = random.Random(1)
    log_factor = 0.0
    is_fading = False
    print("time_ms,capacity_kbps")
    for time_ms in range(0, DURATION_MS, BIN_MS):
        capacity_kbps = MEDIAN_KBPS * math.exp(log_factor) * (FADE_FACTOR if is_fading else 1)
        print(f"{time_ms},{round(capacity_kbps)}")
        log_factor = CORRELATION * log_factor + generator.gauss(0, INNOVATION_DEVIATION)
        if generator.random() < (FADE_END_PROBABILITY if is_fading else FADE_START_PROBABILITY):
            is_fading = not is_fading


if __name__ == "__main__":
    print_trace()
