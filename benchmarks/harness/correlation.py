"""The correlation between the steps of an order."""

import numpy as np

MAX_LAG = 2000


def pack_features(features: np.ndarray, lengths: np.ndarray, sequence_length: int) -> np.ndarray:
    """Return the mean features over the tokens of each full sequence that the rows give."""
    stops = lengths.cumsum()
    cuts = np.arange(0, stops[-1] + 1, sequence_length)
    rows = stops.searchsorted(cuts)
    totals = (features * lengths[:, None]).cumsum(axis=0)[rows]
    totals -= features[rows] * (stops[rows] - cuts)[:, None]
    return np.diff(totals, axis=0) / sequence_length


def compute_correlations(deviations: np.ndarray) -> list[float]:
    """Return the autocorrelation at lag 1, and its maximum up to `MAX_LAG`.

    `deviations` has a line per step, with that step's mean features minus the corpus's.
    """
    step_count = len(deviations)
    spectrum = np.fft.rfft(deviations.reshape(step_count, -1), 2 * step_count, axis=0)
    sums = np.fft.irfft((np.abs(spectrum) ** 2).sum(axis=1))[: MAX_LAG + 1]
    values = sums / (step_count - np.arange(MAX_LAG + 1))
    return [values[1] / values[0], values[1:].max() / values[0]]
